// A job gets all of its circuits or none, and keeps them until its reservation ends.
#include "control/controller/requests/fibre_count.h"
#include "control/dry_run/dry_run.h"
#include "sim/reserving.h"

namespace heliostat::operating {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;
using testing::UnorderedElementsAre;

TEST_F(Reserving, AJobGetsAllOrNoneAndIsToldWhy) {
  const OperatorReply made = end(begin(job("a", {{0, 1, 101}, {2, 3, 1}})));
  EXPECT_THAT(made.reservations.at(0).placed, SizeIs(3));
  EXPECT_EQ(all_lit(), made.reservations[0].placed);
  const OperatorReply refused = end(begin(job("b", {{8, 9, 100}, {2, 4, 100}, {2, 5, 100}})));
  EXPECT_EQ(refused.outcome, Outcome::kRefused);
  EXPECT_EQ(refused.reason, Reason::kNoPort);
  EXPECT_THAT(refused.text, HasSubstr("ToR 2 needs 2 transmit ports, and has 1 free"));
  EXPECT_EQ(outcome_of(job("a", {{0, 1, 200}, {0, 2, 100}})), Outcome::kRefused);
  EXPECT_EQ(outcome_of(job("c", {{8, 9, 300}})), Outcome::kInvalid);
  EXPECT_EQ(outcome_of(job("c", {{8, 9, 10}, {8, 9, 20}})), Outcome::kInvalid);
  EXPECT_EQ(all_lit(), made.reservations[0].placed);
  EXPECT_THAT(end(begin(Explain{TorId(2), TorId(3)})).text, HasSubstr("Job a has reserved its circuit"));
  EXPECT_THAT(end(begin(Explain{TorId(0), TorId(9)})).text, HasSubstr("On 2 of the spines"));
}

TEST_F(Reserving, AHigherPriorityEndsOnlyTheLowestThatAreInItsWay) {
  for (const Reserve& each :
       {job("mid", {{0, 1, 100}}, 2), job("low", {{0, 2, 100}, {6, 7, 100}}, 1), job("far", {{8, 9, 200}})})
    ASSERT_EQ(outcome_of(each), Outcome::kDone);
  EXPECT_EQ(outcome_of(job("peer", {{0, 3, 100}}, 1)), Outcome::kRefused);
  EXPECT_EQ(outcome_of(job("large", {{0, 3, 200}}, 2)), Outcome::kRefused);
  EXPECT_THAT(standing(), SizeIs(3));
  EXPECT_EQ(outcome_of(job("high", {{0, 3, 100}}, 3)), Outcome::kDone);
  EXPECT_THAT(standing(), UnorderedElementsAre("mid", "far", "high"));
  EXPECT_THAT(listed().back().ended, HasSubstr("job high, of priority 3"));
}

TEST_F(Reserving, TheLowestEndsEvenIfAnotherHasTheVeryCircuit) {
  for (const Reserve& each :
       {job("mid", {{0, 1, 100}}, 4), job("low", {{0, 2, 100}}), job("high", {{0, 1, 100}}, 9)})
    ASSERT_EQ(outcome_of(each), Outcome::kDone);
  EXPECT_THAT(standing(), UnorderedElementsAre("mid", "high"));
}

TEST_F(Reserving, NoScheduleBlacksOutItsSpines) {
  ASSERT_EQ(outcome_of(job("a", {{0, 1, 100}})), Outcome::kDone);
  for (const int id : {4, 5}) {
    ApplySchedule apply = connect(circuit(id, 8, 9), true);
    apply.schedule.steps[0].stage.blackout = true;
    EXPECT_EQ(outcome_of(apply), id == 4 ? Outcome::kInvalid : Outcome::kDone);
  }
}

TEST_F(Reserving, ALateRepeatOfAReleaseIsDoneAndReleasesNothing) {
  const OperatorCall release(replicas_, {RequestId(901), job("a", {})}, kPatience);
  for (int round = 0; round < 2; ++round) {
    ASSERT_EQ(outcome_of(job("a", {{0, 1, 100}})), Outcome::kDone);
    EXPECT_EQ(end(start(release)).outcome, Outcome::kDone);
    EXPECT_THAT(standing(), SizeIs(round));
  }
}

TEST_F(Reserving, ItTakesThePortsOfOtherTrafficAndGivesThemBackOnTime) {
  send({{0, 5, gbps(270)}});
  wait(300ms);
  const Time asked_at = simulator_.now();
  ASSERT_EQ(outcome_of(job("a", {{0, 1, 200}}, 0, 4s)), Outcome::kDone);
  simulator_.restart(leader().first);
  simulator_.run_until(asked_at + 3900ms);
  EXPECT_THAT(all_lit(), testing::IsSupersetOf({circuit(4, 0, 1), circuit(5, 0, 1)}));
  wait(1600ms);
  EXPECT_EQ(listed().at(0).ended, "its time ran out");
  EXPECT_THAT(all_lit(), testing::IsSupersetOf({circuit(4, 0, 5), circuit(5, 0, 5)}));
}

TEST_F(Reserving, ItPrefersItsPairsOwnCircuitsAndThenFreePorts) {
  send({{0, 5, gbps(90)}, {2, 3, gbps(90)}});
  wait(300ms);
  const std::vector<Circuit> before = all_lit();
  ASSERT_EQ(outcome_of(job("a", {{0, 1, 100}, {2, 3, 100}})), Outcome::kDone);
  EXPECT_THAT(all_lit(), testing::AllOf(testing::IsSupersetOf(before), SizeIs(3)));
}

TEST_F(Reserving, ARenewalKeepsItsCircuitsEvenBesideAScheduleAndLeavesNoRecord) {
  ASSERT_EQ(outcome_of(job("a", {{0, 1, 200}}, 0, 1s)), Outcome::kDone);
  EXPECT_EQ(end(begin(connect(circuit(4, 0, 2)))).reason, Reason::kReserved);
  EXPECT_EQ(end(begin(SetPins{.pin = {circuit(5, 2, 1)}})).reason, Reason::kReserved);
  ApplySchedule later = connect(circuit(4, 8, 9));
  later.schedule.steps[0].at = 1h;
  begin(later);
  wait(500ms);
  EXPECT_EQ(end(begin(job("b", {{2, 3, 100}}))).reason, Reason::kScheduleRunning);
  EXPECT_EQ(outcome_of(job("a", {{0, 1, 200}}, 0, 2s)), Outcome::kDone);
  wait(1500ms);
  EXPECT_THAT(standing(), ElementsAre("a"));
  EXPECT_THAT(end(begin(ShowAccess{})).access.value().history, SizeIs(2));
}

TEST_F(Reserving, WhilePlanningIsPausedItLeavesTheOperatorsCircuitsAlone) {
  ASSERT_EQ(outcome_of(connect(circuit(4, 0, 2))), Outcome::kDone);
  EXPECT_THAT(end(begin(job("a", {{0, 1, 200}}))).text, HasSubstr("Planning is paused"));
  EXPECT_EQ(outcome_of(job("a", {{0, 1, 100}, {0, 2, 100}})), Outcome::kDone);
  EXPECT_THAT(all_lit(), ElementsAre(circuit(4, 0, 2), circuit(5, 0, 1)));
}

TEST_F(Reserving, WhilePausedItAdoptsWhicheverCircuitOfItsPairWorks) {
  for (const int id : {4, 5}) ASSERT_EQ(outcome_of(connect(circuit(id, 0, 2))), Outcome::kDone);
  simulator_.kill(spine(4));
  wait(500ms);
  EXPECT_EQ(outcome_of(job("a", {{0, 2, 100}})), Outcome::kDone);
}

TEST_F(Reserving, ACircuitToAToRThatIsOffCountsAsDark) {
  ASSERT_EQ(outcome_of(job("a", {{0, 15, 100}})), Outcome::kDone);
  simulator_.kill(host(3));
  wait(5s);
  EXPECT_EQ(view_of("a").dark, 1);
}

TEST_F(Reserving, ItsCircuitsMoveOffWhatFails) {
  ASSERT_EQ(outcome_of(job("a", {{0, 1, 100}, {2, 3, 200}})), Outcome::kDone);
  simulator_.kill(spine(4));
  wait(600ms);
  EXPECT_THAT(lit(5), ElementsAre(circuit(5, 0, 1), circuit(5, 2, 3)));
  EXPECT_EQ(leader().second.reservations.at(0).dark, 1);
  simulator_.restart(spine(4));
  wait(2s);
  EXPECT_EQ(leader().second.reservations.at(0).dark, 0);
  Survey fault(10ms);
  fault.ask(spine(5), PortFault{TorId(0), true});
  start(fault);
  wait(2s);
  EXPECT_THAT(lit(4), ElementsAre(circuit(4, 0, 1), circuit(4, 2, 3)));
}

TEST_F(Reserving, ADrainMovesItsCircuitsOrIsInvalid) {
  ASSERT_EQ(outcome_of(job("a", {{0, 1, 100}})), Outcome::kDone);
  const SetDrained drain{{.spine = SpineId(4)}, true};
  const DryRun foreseen =
      dry_run(site_, end(begin(ShowSituation{})).situation.value(), {.body = drain}).value();
  EXPECT_EQ(foreseen.dark.at(0).circuit, circuit(4, 0, 1));
  EXPECT_EQ(outcome_of(drain), Outcome::kDone);
  EXPECT_THAT(all_lit(), ElementsAre(circuit(5, 0, 1)));
  EXPECT_EQ(end(begin(SetDrained{{SpineId(5), TorId(1)}, true})).reason, Reason::kReserved);
}

TEST_F(Reserving, ARestoreBringsItBackWithTheTimeThatItHadLeft) {
  ASSERT_EQ(outcome_of(job("a", {{0, 1, 200}}, 0, 2s)), Outcome::kDone);
  const std::string backup = end(begin(TakeBackup{})).backup;
  wait(5s);
  ASSERT_EQ(outcome_of(job("b", {{0, 2, 200}})), Outcome::kDone);
  ASSERT_EQ(outcome_of(Restore{backup, true}), Outcome::kDone);
  wait(1500ms);
  EXPECT_THAT(standing(), ElementsAre("a"));
  EXPECT_THAT(all_lit(), ElementsAre(circuit(4, 0, 1), circuit(5, 0, 1)));
  wait(600ms);
  EXPECT_THAT(standing(), IsEmpty());
}

Fabric eight_spines(bool duplex, std::size_t ports) {
  Fabric fabric = two_of_each_kind();
  fabric.demand_aware.spines = 8;
  fabric.demand_aware.duplex = duplex;
  fabric.demand_aware.ports = ports;
  return fabric;
}

class FullReservations : public Reserving, public testing::WithParamInterface<std::tuple<bool, std::size_t>> {
 protected:
  FullReservations() : Reserving(std::apply(eight_spines, GetParam())) {}
};
INSTANTIATE_TEST_SUITE_P(DuplexAndPorts, FullReservations,
                         testing::Combine(testing::Bool(), testing::Values(0, 8)));

// Each job is the pairs of a random wiring to which no circuit can be added, so it is known to fit.
TEST_P(FullReservations, AJobThatJustFitsIsPlaced) {
  Random random(7);
  for (int round = 0; round < 10; ++round) {
    FibreCount wiring(site_);
    std::map<std::pair<int, int>, int> rates;
    for (int attempt = 0; attempt < 20'000; ++attempt) {
      const Circuit drawn{SpineId(4 + random.below(8)), TorId(random.below(16)), TorId(random.below(16))};
      if (drawn.src == drawn.dst || (site_.fabric.demand_aware.duplex && drawn.src > drawn.dst) ||
          !wiring.has_room_for(drawn))
        continue;
      wiring.apply({drawn.spine, drawn.src, drawn.dst});
      rates[{drawn.src.value, drawn.dst.value}] += 100;
    }
    Reserve request = job("a", {});
    for (const auto& [pair, rate] : rates)
      request.pairs.push_back({TorId(pair.first), TorId(pair.second), gbps(rate)});
    const OperatorReply reply = end(begin(request));
    ASSERT_EQ(reply.outcome, Outcome::kDone) << round << ": " << reply.text;
    EXPECT_THAT(reply.reservations.at(0).placed, SizeIs(wiring.wiring().circuits().size()));
    EXPECT_THAT(all_lit(), testing::IsSupersetOf(reply.reservations[0].placed));
  }
}

}  // namespace
}  // namespace heliostat::operating
