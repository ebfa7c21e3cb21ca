// A job's circuits move wherever there is room, and only a fault or --force lets that cost others traffic.
#include "control/dry_run/dry_run.h"
#include "sim/reserving.h"

namespace heliostat::operating {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

const SetDrained kDrainFirst{{.spine = SpineId(4)}, true};

// The job is idle on spine 4. On spine 5, a pair that needs its circuit holds the job's transmit port.
class JobBesideTraffic : public Reserving {
 protected:
  JobBesideTraffic() : Reserving(without_relays()) {
    EXPECT_EQ(outcome_of(job("a", {{0, 1, 100}})), Outcome::kDone);
    send({{0, 2, gbps(250)}});
    wait(500ms);
    expect_as_at_first();
  }

  void expect_as_at_first() {
    EXPECT_THAT(all_lit(), testing::IsSupersetOf({circuit(4, 0, 1), circuit(5, 0, 2)}));
  }
};

TEST_F(JobBesideTraffic, ADrainWaitsWithTheJobLitUnderAnyLeaderUntilItIsForced) {
  EXPECT_EQ(outcome_of(kDrainFirst), Outcome::kCommitted);
  simulator_.restart(leader().first);
  EXPECT_EQ(during(2s).dropped, Bytes());
  expect_as_at_first();
  EXPECT_EQ(outcome_of(job("a", {{0, 1, 100}})), Outcome::kDone);
  EXPECT_EQ(forced(kDrainFirst), Outcome::kDone);
  EXPECT_THAT(lit(5), Contains(circuit(5, 0, 1)));
  EXPECT_THAT(view_of("a").placed, ElementsAre(circuit(5, 0, 1)));
}

TEST_F(JobBesideTraffic, ADryRunForeseesThatWaitAndWhatForcingCosts) {
  send({{0, 2, gbps(200)}});
  wait(300ms);
  const Situation situation = end(begin(ShowSituation{})).situation.value();
  const DryRun unforced = dry_run(site_, situation, {.body = kDrainFirst}).value();
  EXPECT_EQ(unforced.end, DryRun::End::kBlocked);
  EXPECT_THAT(unforced.blocked.at(0).why, HasSubstr("from ToR 0 to ToR 2"));
  const DryRun with_force = dry_run(site_, situation, {.body = kDrainFirst, .force = true}).value();
  EXPECT_EQ(with_force.end, DryRun::End::kDone);
  EXPECT_EQ(with_force.dark.at(0).circuit, circuit(5, 0, 2));
  EXPECT_GT(with_force.dropping, Rate());
}

TEST_F(JobBesideTraffic, APinOfTheCircuitThatAMoveWaitsForCanBeForced) {
  EXPECT_EQ(outcome_of(kDrainFirst), Outcome::kCommitted);
  EXPECT_EQ(forced(SetPins{.pin = {circuit(5, 0, 1)}}), Outcome::kDone);
}

TEST_F(JobBesideTraffic, AnUndrainCallsTheMoveOff) {
  EXPECT_EQ(outcome_of(kDrainFirst), Outcome::kCommitted);
  EXPECT_EQ(outcome_of(SetDrained{kDrainFirst.part, false}), Outcome::kDone);
  wait(2s);
  expect_as_at_first();
  EXPECT_THAT(leader().second.blocked, IsEmpty());
}

TEST_F(JobBesideTraffic, ARestoreDoesNotMakeAMoveThatWasCalledOff) {
  EXPECT_EQ(outcome_of(kDrainFirst), Outcome::kCommitted);
  const std::string backup = end(begin(TakeBackup{})).backup;
  EXPECT_EQ(outcome_of(SetDrained{kDrainFirst.part, false}), Outcome::kDone);
  EXPECT_EQ(outcome_of(Restore{backup, true}), Outcome::kDone);
  wait(2s);
  expect_as_at_first();
}

TEST_F(JobBesideTraffic, ARestoreLeavesTheJobWhereItIsWhileTheDrainWaits) {
  const std::string before = end(begin(TakeBackup{})).backup;
  EXPECT_EQ(outcome_of(kDrainFirst), Outcome::kCommitted);
  for (const std::string& backup : {end(begin(TakeBackup{})).backup, before}) {
    EXPECT_EQ(outcome_of(Restore{backup, true}), Outcome::kDone);
    EXPECT_EQ(during(2s).dropped, Bytes());
    expect_as_at_first();
    EXPECT_THAT(view_of("a").placed, ElementsAre(circuit(4, 0, 1)));
  }
  EXPECT_EQ(forced(kDrainFirst), Outcome::kDone);
  EXPECT_THAT(view_of("a").placed, ElementsAre(circuit(5, 0, 1)));
}

TEST_F(JobBesideTraffic, AFaultOvertakesAWaitingDrain) {
  EXPECT_EQ(outcome_of(kDrainFirst), Outcome::kCommitted);
  simulator_.kill(spine(4));
  wait(2s);
  EXPECT_THAT(lit(5), Contains(circuit(5, 0, 1)));
}

TEST_F(JobBesideTraffic, ARestartForcesNothingUnlessTheSwitchStaysAway) {
  ask<OperatorReply>(leader().first, OperatorRequest{.body = SpareSwitch{SpineId(4)}});
  simulator_.kill(spine(4));
  wait(1s);
  simulator_.restart(spine(4));
  wait(2s);
  expect_as_at_first();
  EXPECT_THAT(leader().second.blocked, IsEmpty());
  ask<OperatorReply>(leader().first, OperatorRequest{.body = SpareSwitch{SpineId(4)}});
  simulator_.kill(spine(4));
  wait(8s);
  EXPECT_THAT(lit(5), Contains(circuit(5, 0, 1)));
}

TEST_F(JobBesideTraffic, ACircuitThatIsNotBuiltYetIsDarkAndAPauseWaitsForIt) {
  begin(job("b", {{0, 3, 100}}));
  wait(300ms);
  EXPECT_EQ(view_of("b").dark, 1);
  EXPECT_EQ(outcome_of(SetPaused{true}), Outcome::kDone);
  const std::vector<Circuit> paused = committed();
  wait(2s);
  EXPECT_EQ(committed(), paused);
  EXPECT_EQ(view_of("b").dark, 0);
}

TEST_F(JobBesideTraffic, AWaitingMoveTakesNoCircuitOnceAPauseIsDone) {
  EXPECT_EQ(outcome_of(kDrainFirst), Outcome::kCommitted);
  EXPECT_EQ(outcome_of(SetPaused{true}), Outcome::kDone);
  wait(40s);
  expect_as_at_first();
  EXPECT_EQ(outcome_of(SetPaused{false}), Outcome::kDone);
  wait(2s);
  EXPECT_THAT(view_of("a").placed, ElementsAre(circuit(5, 0, 1)));
}

TEST_F(JobBesideTraffic, ARollbackLeavesAJobWhereItHasMoved) {
  ASSERT_EQ(outcome_of(connect(circuit(5, 8, 9))), Outcome::kDone);
  ASSERT_EQ(outcome_of(SetPaused{false}), Outcome::kDone);
  ASSERT_EQ(forced(kDrainFirst), Outcome::kDone);
  const OperatorReply reply = end(begin(RollBack{}));
  EXPECT_EQ(reply.outcome, Outcome::kDone);
  EXPECT_THAT(reply.text, HasSubstr("2 of the earlier circuits are left out, as job a has moved"));
  EXPECT_THAT(all_lit(), ElementsAre(circuit(5, 0, 1)));
}

TEST_F(Reserving, ALaterJobForAPairThatWasWiredMakesARollbackInvalid) {
  ApplySchedule second = connect(circuit(4, 0, 3));
  second.schedule.steps[0].stage.changes.push_back({SpineId(5), TorId(7), TorId(2)});
  for (const ApplySchedule& each : {connect(circuit(4, 0, 1)), connect(circuit(5, 0, 2)), second})
    ASSERT_EQ(outcome_of(each), Outcome::kDone);
  ASSERT_EQ(outcome_of(job("late", {{0, 1, 100}})), Outcome::kDone);
  EXPECT_EQ(end(begin(RollBack{})).reason, Reason::kReserved);
}

// Job a has 0->1 on spine 4, and 0->2 on spine 5. The first can leave only for spine 5, since a pin holds its
// receiver on spine 6. So the second must make way.
class JobInItsOwnWay : public Reserving {
 protected:
  JobInItsOwnWay() : Reserving(without_relays(3)) {
    place("a", {circuit(4, 0, 1), circuit(5, 0, 2)});
    EXPECT_EQ(outcome_of(SetPins{.pin = {circuit(6, 9, 1), circuit(6, 10, 7)}}), Outcome::kDone);
  }

  void place(const std::string& name, const std::vector<Circuit>& circuits) {
    Reserve request = job(name, {});
    for (const Circuit& each : circuits) {
      EXPECT_EQ(outcome_of(connect(each)), Outcome::kDone);
      request.pairs.push_back({each.src, each.dst, gbps(100)});
    }
    EXPECT_EQ(outcome_of(request), Outcome::kDone);
    EXPECT_EQ(outcome_of(SetPaused{false}), Outcome::kDone);
  }
  // A pair that needs its circuit then holds the sender of 0->2 on spine 6.
  void load_the_way_out() {
    EXPECT_EQ(outcome_of(SetPins{.pin = {circuit(6, 0, 8)}}), Outcome::kDone);
    send({{0, 8, gbps(250)}});
    wait(300ms);
    EXPECT_EQ(outcome_of(SetPins{.unpin = {circuit(6, 0, 8)}}), Outcome::kDone);
  }
};

TEST_F(JobInItsOwnWay, ADrainMovesOneCircuitAfterTheOtherAndNoneIsEverDark) {
  const OperatorCall& drain = begin(kDrainFirst);
  while (!drain.result()) ASSERT_EQ(view_of("a").dark, 0);
  EXPECT_EQ(end(drain).outcome, Outcome::kDone);
  EXPECT_THAT(view_of("a").placed, ElementsAre(circuit(5, 0, 1), circuit(6, 0, 2)));
}

TEST_F(JobInItsOwnWay, ItStaysLitUnderAnyLeaderWhileTrafficHoldsUpTheFirstMove) {
  load_the_way_out();
  EXPECT_EQ(outcome_of(kDrainFirst), Outcome::kCommitted);
  EXPECT_EQ(view_of("a").dark, 0);
  simulator_.restart(leader().first);
  wait(2s);
  EXPECT_EQ(view_of("a").dark, 0);
  const OperatorRequest force{.id = RequestId(901), .body = kDrainFirst, .force = true};
  EXPECT_EQ(end(start(OperatorCall(replicas_, force, 6s))).outcome, Outcome::kDone);
  wait(100ms);
  EXPECT_THAT(view_of("a").placed, ElementsAre(circuit(5, 0, 1), circuit(6, 0, 2)));
}

TEST_F(JobInItsOwnWay, ASecondDrainMayNotCloseThePortsOfALaterStep) {
  load_the_way_out();
  EXPECT_EQ(outcome_of(kDrainFirst), Outcome::kCommitted);
  EXPECT_EQ(end(begin(SetDrained{{.spine = SpineId(5), .tor = TorId(1)}, true})).reason, Reason::kReserved);
}

TEST_F(JobInItsOwnWay, ADrainThatAPinHasLeftNoRoomSaysSoAndCanBeForced) {
  load_the_way_out();
  EXPECT_EQ(outcome_of(kDrainFirst), Outcome::kCommitted);
  ASSERT_EQ(outcome_of(SetPins{.pin = {circuit(5, 11, 1)}}), Outcome::kDone);
  wait(40s);
  EXPECT_THAT(leader().second.drains.at(0).waits, HasSubstr("job a has yet to find room"));
  EXPECT_EQ(forced(kDrainFirst), Outcome::kDone);
  EXPECT_EQ(view_of("a").dark, 1);
}

TEST_F(JobInItsOwnWay, AnUndrainOrTheEndOfARestartCallsTheFirstMoveOff) {
  load_the_way_out();
  EXPECT_EQ(outcome_of(kDrainFirst), Outcome::kCommitted);
  EXPECT_EQ(outcome_of(SetDrained{kDrainFirst.part, false}), Outcome::kDone);
  ask<OperatorReply>(leader().first, OperatorRequest{.body = SpareSwitch{SpineId(4)}});
  wait(300ms);
  simulator_.restart(spine(4));
  wait(3s);
  EXPECT_THAT(all_lit(), testing::IsSupersetOf({circuit(4, 0, 1), circuit(5, 0, 2), circuit(6, 0, 8)}));
  EXPECT_THAT(leader().second.blocked, IsEmpty());
}

TEST_F(JobInItsOwnWay, AMoveThatTrafficHoldsUpTakesRoomThatComesLater) {
  ASSERT_EQ(outcome_of(job("a", {})), Outcome::kDone);
  place("a", {circuit(4, 0, 2)});
  ASSERT_EQ(outcome_of(SetPins{.pin = {circuit(5, 11, 2), circuit(5, 12, 8)}}), Outcome::kDone);
  load_the_way_out();
  EXPECT_EQ(outcome_of(kDrainFirst), Outcome::kCommitted);
  ASSERT_EQ(outcome_of(SetPins{.unpin = {circuit(5, 11, 2)}}), Outcome::kDone);
  wait(2s);
  EXPECT_THAT(lit(6), Contains(circuit(6, 0, 8)));
  EXPECT_THAT(view_of("a").placed, ElementsAre(circuit(5, 0, 2)));
}

TEST_F(JobInItsOwnWay, ADryRunListsTheIdleCircuitsOfASwap) {
  place("a", {circuit(4, 0, 1), circuit(5, 0, 2), circuit(6, 3, 2)});
  const Situation situation = end(begin(ShowSituation{})).situation.value();
  EXPECT_THAT(dry_run(site_, situation, {.body = kDrainFirst}).value().dark,
              Contains(testing::Field(&DarkCircuit::circuit, circuit(5, 0, 2))));
}

// With 3->2 on spine 6 as well, the two circuits to ToR 2 must swap spines, which no order does in the light.
TEST_F(JobInItsOwnWay, ASwapThatTrafficHoldsUpLeavesItLit) {
  place("a", {circuit(4, 0, 1), circuit(5, 0, 2), circuit(6, 3, 2)});
  send({{3, 7, gbps(250)}}, 8s);
  wait(300ms);
  EXPECT_EQ(outcome_of(kDrainFirst), Outcome::kCommitted);
  for (int look = 0; look < 200; ++look, wait(10ms)) ASSERT_EQ(view_of("a").dark, 0);
  EXPECT_THAT(lit(5), Contains(circuit(5, 3, 7)));
  wait(20s);
  EXPECT_EQ(outcome_of(kDrainFirst), Outcome::kDone);
  EXPECT_EQ(view_of("a").dark, 0);
}

// The swap frees the transmit port of ToR 3 on spine 6, and the parameter chooses who then asks for that.
class SwapThatIsHeldUp : public JobInItsOwnWay, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(PinScheduleOrJob, SwapThatIsHeldUp, testing::Range(0, 3));

TEST_P(SwapThatIsHeldUp, NoRequestTakesItsWayBack) {
  place("a", {circuit(4, 0, 1), circuit(5, 0, 2), circuit(6, 3, 2)});
  send({{3, 7, gbps(250)}});
  wait(300ms);
  begin(kDrainFirst);
  wait(300ms);
  ASSERT_GT(view_of("a").dark, 0);
  const auto rivals = std::to_array<decltype(OperatorRequest::body)>(
      {SetPins{.pin = {circuit(6, 3, 11)}}, connect(circuit(6, 3, 11)), job("b", {{3, 10, 100}})});
  EXPECT_EQ(outcome_of(rivals.at(GetParam())), GetParam() < 2 ? Outcome::kInvalid : Outcome::kDone);
  wait(2s);
  EXPECT_EQ(view_of("a").dark, 0);
}

TEST_F(JobInItsOwnWay, ABackupFromTheMiddleOfASwapRestoresIt) {
  place("a", {circuit(4, 0, 1), circuit(5, 0, 2), circuit(6, 3, 2)});
  send({{3, 7, gbps(250)}}, 2s);
  wait(300ms);
  begin(kDrainFirst);
  wait(300ms);
  const OperatorReply saved = end(begin(TakeBackup{}));
  ASSERT_EQ(saved.outcome, Outcome::kDone) << saved.text;
  wait(20s);
  ASSERT_EQ(outcome_of(job("a", {})), Outcome::kDone);
  EXPECT_EQ(outcome_of(Restore{saved.backup, true}), Outcome::kDone);
  EXPECT_THAT(view_of("a").placed, ElementsAre(circuit(5, 0, 1), circuit(5, 3, 2), circuit(6, 0, 2)));
  EXPECT_EQ(view_of("a").dark, 0);
}

TEST_F(JobInItsOwnWay, ForceEndsTheWaitOfASwap) {
  place("a", {circuit(4, 0, 1), circuit(5, 0, 2), circuit(6, 3, 2)});
  send({{3, 7, gbps(250)}});
  wait(300ms);
  EXPECT_EQ(outcome_of(kDrainFirst), Outcome::kCommitted);
  EXPECT_EQ(forced(kDrainFirst), Outcome::kDone);
  wait(3s);
  EXPECT_EQ(view_of("a").dark, 0);
}

// The job's two circuits must swap spines, and one of them then takes a port of the drained one.
class SwapOfADrainedCircuit : public Reserving {
 protected:
  SwapOfADrainedCircuit() : Reserving(without_relays()) {
    EXPECT_EQ(outcome_of(job("a", {{0, 1, 100}})), Outcome::kDone);
    EXPECT_EQ(outcome_of(job("a", {{0, 1, 100}, {0, 2, 100}})), Outcome::kDone);
  }

  bool outlasts_the_drain(const Circuit& needed) {
    send({{needed.src.value, needed.dst.value, gbps(250)}});
    wait(500ms);
    EXPECT_THAT(all_lit(), Contains(needed));
    begin(SetDrained{{.spine = SpineId(4), .tor = TorId(1)}, true});
    bool stays = true;
    for (int look = 0; look < 45; ++look, wait(100ms)) stays &= std::ranges::count(all_lit(), needed) > 0;
    return stays;
  }
};

TEST_F(SwapOfADrainedCircuit, ThatOneGoesLastSoTrafficThatHoldsUpAnotherIsNotForcedOff) {
  EXPECT_TRUE(outlasts_the_drain(circuit(5, 7, 1)));
  EXPECT_EQ(view_of("a").dark, 0);
  EXPECT_EQ(forced(SetDrained{{.spine = SpineId(4), .tor = TorId(1)}, true}), Outcome::kDone);
  wait(100ms);
  EXPECT_THAT(all_lit(), testing::IsSupersetOf({circuit(4, 0, 2), circuit(5, 0, 1)}));
}

TEST_F(SwapOfADrainedCircuit, TrafficThatHoldsUpTheLastMoveIsNotForcedOff) {
  EXPECT_TRUE(outlasts_the_drain(circuit(4, 7, 2)));
  EXPECT_EQ(view_of("a").dark, 0);
  EXPECT_EQ(forced(SetDrained{{.spine = SpineId(4), .tor = TorId(1)}, true}), Outcome::kDone);
  wait(100ms);
  EXPECT_THAT(all_lit(), testing::IsSupersetOf({circuit(4, 0, 2), circuit(5, 0, 1)}));
}

TEST_F(SwapOfADrainedCircuit, TheJobsOwnTrafficDoesNotHoldItUp) {
  send({{0, 1, gbps(100)}, {0, 2, gbps(100)}});
  wait(500ms);
  EXPECT_EQ(outcome_of(SetDrained{{.spine = SpineId(4), .tor = TorId(1)}, true}), Outcome::kDone);
  wait(100ms);
  EXPECT_EQ(view_of("a").dark, 0);
}

// The job has a drained circuit in each direction, so its swap has two last moves. Traffic holds up one.
class SwapOfTwoDrainedCircuits : public Reserving, public testing::WithParamInterface<Circuit> {
 protected:
  SwapOfTwoDrainedCircuits() : Reserving(without_relays()) {}
};
INSTANTIATE_TEST_SUITE_P(Either, SwapOfTwoDrainedCircuits,
                         testing::Values(circuit(4, 7, 2), circuit(4, 5, 8)));

TEST_P(SwapOfTwoDrainedCircuits, NeitherGoesWithoutTheOther) {
  const SetDrained drain{{.spine = SpineId(4), .tor = TorId(1)}, true};
  ASSERT_EQ(outcome_of(job("a", {{0, 1, 100}, {1, 3, 100}})), Outcome::kDone);
  ASSERT_EQ(outcome_of(job("a", {{0, 1, 100}, {0, 2, 100}, {1, 3, 100}, {5, 3, 100}})), Outcome::kDone);
  send({{GetParam().src.value, GetParam().dst.value, gbps(200)}}, 7s);
  wait(500ms);
  const std::vector<Circuit> before = all_lit();
  ASSERT_THAT(before, testing::IsSupersetOf({circuit(4, 0, 1), circuit(4, 1, 3), GetParam()}));
  begin(drain);
  wait(500ms);
  simulator_.restart(leader().first);
  for (int look = 0; look < 40; ++look, wait(100ms))
    ASSERT_THAT(all_lit(), testing::IsSupersetOf({circuit(4, 0, 1), circuit(4, 1, 3), GetParam()}));
  EXPECT_EQ(view_of("a").dark, 0);
  wait(20s);
  EXPECT_EQ(outcome_of(drain), Outcome::kDone);
  EXPECT_EQ(view_of("a").dark, 0);
}

class ManyRivals : public Reserving {
 protected:
  ManyRivals() : Reserving(wide_fabric()) {}

  static Fabric wide_fabric() {
    Fabric fabric = without_relays(16);
    fabric.tors = 512;
    return fabric;
  }
};

TEST_F(ManyRivals, ALargeJobEndsThemWithoutASearchForEach) {
  Reserve large = job("large", {}, 1);
  for (int src = 0; src < 512; ++src) {
    Reserve small = job(fmt::format("small{}", src), {});
    for (int step = 1; step <= 16; ++step)
      small.pairs.push_back({TorId(src), TorId((src + step) % 512), gbps(100)});
    std::ranges::sort(small.pairs);
    std::ranges::copy(small.pairs, std::back_inserter(large.pairs));
    if (src < 300) {
      ASSERT_EQ(outcome_of(small), Outcome::kDone);
    }
  }
  EXPECT_EQ(outcome_of(large), Outcome::kDone);
}

class MovingJobs : public Reserving {
 protected:
  MovingJobs() : Reserving(without_relays(4)) {}

  // Three rings through eight ToRs, so it needs every port of three spines.
  static Reserve three_rings(Random& random) {
    std::map<std::pair<int, int>, int> rates;
    std::array ring{0, 1, 2, 3, 4, 5, 6, 7};
    for (int round = 0; round < 3; ++round) {
      for (std::size_t place = 1; place < 8; ++place) std::swap(ring[place], ring[random.below(place + 1)]);
      for (std::size_t place = 0; place < 8; ++place) rates[{ring[place], ring[(place + 1) % 8]}] += 100;
    }
    Reserve request = job("a", {});
    for (const auto& [pair, rate] : rates)
      request.pairs.push_back({TorId(pair.first), TorId(pair.second), gbps(rate)});
    return request;
  }
  void book(Duration ahead, std::vector<Change> changes) {
    begin(ApplySchedule{.schedule = {.steps = {{ahead, {std::move(changes)}}}}, .pause_planning = false});
    wait(100ms);
  }
};

TEST_F(MovingJobs, AJobIsRearrangedIfItFitsOnlySo) {
  Random random(1);
  for (int round = 0; round < 12; ++round) {
    ASSERT_EQ(outcome_of(three_rings(random)), Outcome::kDone);
    if (round % 2 == 0) {
      ASSERT_EQ(outcome_of(kDrainFirst), Outcome::kDone) << round;
    } else {
      simulator_.kill(spine(4));
      wait(600ms);
    }
    EXPECT_EQ(view_of("a").dark, 0) << round;
    simulator_.restart(spine(4));
    ASSERT_EQ(outcome_of(SetDrained{kDrainFirst.part, false}), Outcome::kDone);
    wait(1500ms);
  }
}

TEST_F(MovingJobs, AJobThatCannotMoveDelaysNoOther) {
  ASSERT_EQ(outcome_of(job("wide", {{8, 9, 400}})), Outcome::kDone);
  ASSERT_EQ(outcome_of(job("a", {{0, 1, 100}})), Outcome::kDone);
  simulator_.kill(spine(7));
  wait(300ms);
  simulator_.kill(spine(4));
  wait(400ms);
  EXPECT_THAT(lit(5), Contains(circuit(5, 0, 1)));
}

// Bug 3220. The stalls end at different times in the second between two searches.
TEST_F(MovingJobs, AJobThatFoundNoSwitchMovesAsSoonAsOneAnswers) {
  ASSERT_EQ(outcome_of(job("a", {{0, 1, 100}})), Outcome::kDone);
  for (const int id : {5, 6, 7}) simulator_.pause(spine(id));
  Duration stall = 600ms;
  for (const int next : {5, 6, 7}) {
    simulator_.kill(spine(next - 1));
    wait(std::exchange(stall, stall + 300ms));
    simulator_.resume(spine(next));
    wait(site_.fabric.control.quiet_after);
    EXPECT_THAT(lit(next), Contains(circuit(next, 0, 1)));
    wait(1s);
  }
}

TEST_F(MovingJobs, ItMovesRoundThePortsOfABookedSchedule) {
  ASSERT_EQ(outcome_of(job("a", {{0, 1, 100}})), Outcome::kDone);
  book(24h, {{SpineId(5), TorId(0), TorId(2)}});
  simulator_.kill(spine(4));
  wait(400ms);
  EXPECT_THAT(lit(6), Contains(circuit(6, 0, 1)));
}

TEST_F(MovingJobs, WithNoOtherPlaceItHoldsUpTheStepUntilItCanMoveAway) {
  ASSERT_EQ(outcome_of(job("a", {{0, 1, 300}})), Outcome::kDone);
  book(1s, {{SpineId(7), TorId(0), TorId(2)}});
  simulator_.kill(spine(4));
  wait(2500ms);
  EXPECT_EQ(view_of("a").dark, 0);
  EXPECT_THAT(leader().second.blocked.at(0).why, HasSubstr("job a"));
  simulator_.restart(spine(4));
  wait(3s);
  EXPECT_EQ(view_of("a").dark, 0);
  EXPECT_THAT(lit(7), Contains(circuit(7, 0, 2)));
}

}  // namespace
}  // namespace heliostat::operating
