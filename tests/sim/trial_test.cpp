// A circuit in use rests before it goes for good, and is given back if the fabric then drops traffic.
#include "control/dry_run/dry_run.h"
#include "control/operator/sparing_probe.h"
#include "emulation/link_model/steady_losses.h"
#include "sim/carrying.h"

namespace heliostat::operating {
namespace {

using testing::HasSubstr;

Fabric eight_tors() {
  Fabric fabric = two_of_each_kind();
  fabric.tors = 8;
  return fabric;
}

class Trying : public Carrying {
 protected:
  Trying() : Carrying(eight_tors()) {}

  // By the estimate, this can do without more of spine 4 than it can.
  void send_deceiving_traffic(Duration span = 30s) {
    send({{6, 2, gbps(157)},
          {0, 1, gbps(50)},
          {5, 1, gbps(136)},
          {4, 3, gbps(50)},
          {4, 6, gbps(53)},
          {3, 4, gbps(51)},
          {4, 2, gbps(95)},
          {6, 1, gbps(156)},
          {2, 3, gbps(91)},
          {1, 3, gbps(89)},
          {0, 6, gbps(136)},
          {5, 3, gbps(54)},
          {2, 6, gbps(53)},
          {1, 4, gbps(73)},
          {0, 7, gbps(118)}},
         span);
    wait(1500ms);
    EXPECT_EQ(during(300ms).dropped, Bytes());
  }
  // This fits without its circuits, though not on one link.
  void load_two_circuits() {
    for (const int src : {0, 1}) EXPECT_EQ(outcome_of(connect(circuit(4, src, src + 2))), Outcome::kDone);
    send({{0, 2, gbps(60)}, {1, 3, gbps(60)}});
    wait(300ms);
  }
  const OperatorCall& drain(Duration patience = 4s, bool force = false) {
    return start(OperatorCall(
        replicas_, {.id = RequestId(901), .body = SetDrained{{.spine = SpineId(4)}, true}, .force = force},
        patience));
  }
  void rest_two_circuits() {
    load_two_circuits();
    drain();
    wait(100ms);
    EXPECT_EQ(during(40ms).by_circuit, Bytes());
    EXPECT_EQ(lit(4).size(), 2);
  }
  void expect_back_within(Duration span) {
    wait(span);
    EXPECT_GT(during(100ms).by_circuit, gbps(100) * 100ms);
  }
};

TEST_F(Trying, AHarmlessDrainEndsAfterOneTrial) {
  load_two_circuits();
  EXPECT_EQ(end(drain(600ms)).outcome, Outcome::kDone);
  EXPECT_EQ(totals().dropped, Bytes());
}

TEST_F(Trying, AHarmfulDrainIsTriedNoMoreUntilItIsForced) {
  send_deceiving_traffic();
  EXPECT_EQ(end(drain()).outcome, Outcome::kCommitted);
  EXPECT_EQ(during(10s).dropped, Bytes());
  EXPECT_EQ(end(drain(4s, true)).outcome, Outcome::kDone);
}

TEST_F(Trying, ADryRunForeseesThatItsTrialsFail) {
  send_deceiving_traffic();
  const Situation situation = end(begin(ShowSituation{})).situation.value();
  const OperatorRequest request{.body = SetDrained{{.spine = SpineId(4)}, true}};
  const DryRun result = dry_run(site_, situation, request, steady_losses).value();
  EXPECT_EQ(result.end, DryRun::End::kBlocked);
  EXPECT_EQ(result.dropping, Rate());
}

TEST_F(Trying, AHarmfulDrainEndsOnceTheLoadHasFallen) {
  send_deceiving_traffic(6s);
  EXPECT_EQ(end(drain()).outcome, Outcome::kCommitted);
  EXPECT_EQ(end(drain(20s)).outcome, Outcome::kDone);
}

TEST_F(Trying, DropsElsewhereDoNotHoldAHarmlessDrain) {
  ASSERT_EQ(outcome_of(connect(circuit(4, 0, 2))), Outcome::kDone);
  ASSERT_EQ(outcome_of(connect(circuit(5, 0, 2))), Outcome::kDone);
  send({{0, 2, gbps(100)}, {6, 7, gbps(500)}});
  wait(1s);
  ASSERT_GT(during(300ms).dropped, Bytes());
  EXPECT_EQ(end(drain()).outcome, Outcome::kDone);
}

TEST_F(Trying, AnUndrainEndsTheRests) {
  rest_two_circuits();
  EXPECT_EQ(outcome_of(SetDrained{{.spine = SpineId(4)}, false}), Outcome::kDone);
  expect_back_within(50ms);
}

TEST_F(Trying, RestsEndAtOnceWhenEveryReplicaDies) {
  rest_two_circuits();
  for (const NodeId id : replicas_) simulator_.kill(id);
  expect_back_within(site_.fabric.control.stuck_after + 30ms);
}

TEST_F(Trying, RestsLapseWhenEveryReplicaFreezes) {
  rest_two_circuits();
  for (const NodeId id : replicas_) simulator_.pause(id);
  expect_back_within(site_.fabric.control.stuck_after + 30ms);
}

TEST_F(Trying, ATrialThatWasBrokenBeginsAgainWithLongerRests) {
  rest_two_circuits();
  const NodeId leading = leader().first;
  // Each break is over `stuck_after`, and each rest between two is shorter than a trial.
  for (int breaks = 0; breaks < 10; ++breaks) {
    conditions_.cut.insert({leading, spine(4)});
    wait(30ms);
    conditions_.cut.clear();
    wait(150ms);
    // An unbroken trial would have passed by now.
    if (breaks == 0) {
      EXPECT_EQ(lit(4).size(), 2);
    }
  }
  EXPECT_EQ(lit(4).size(), 0);
}

TEST_F(Trying, ATrialDoesNotPassOnTheOldWordOfASilentSwitch) {
  rest_two_circuits();
  const NodeId leading = leader().first;
  cut(leading, spine(4));
  wait(200ms);
  EXPECT_EQ(end(begin(ShowWiring{})).wiring.value().committed.size(), 2);
}

TEST_F(Trying, RestsLapseWhenTheLeaderLosesTheSwitch) {
  rest_two_circuits();
  for (const NodeId id : replicas_) cut(id, spine(4));
  expect_back_within(site_.fabric.control.stuck_after + 30ms);
}

TEST_F(Trying, RestsEndWhenTheLeaderLosesItsMajority) {
  const NodeId leading = leader().first;
  rest_two_circuits();
  for (const NodeId id : replicas_) {
    if (id != leading) simulator_.pause(id);
  }
  expect_back_within(150ms);
}

TEST_F(Trying, ANewLeaderTriesAgain) {
  const NodeId leading = leader().first;
  rest_two_circuits();
  simulator_.kill(leading);
  EXPECT_EQ(end(drain()).outcome, Outcome::kDone);
  EXPECT_EQ(totals().dropped, Bytes());
}

TEST_F(Trying, ARestartIsTriedAndItsCircuitsAreGivenBack) {
  load_two_circuits();
  const SparingProbe& probe = start(SparingProbe(replicas_, SpineId(4), RequestId(1)));
  wait(150ms);
  EXPECT_EQ(during(40ms).by_circuit, Bytes());
  EXPECT_THAT(probe.why_not(), HasSubstr("yet to see"));
  expect_back_within(400ms);
  EXPECT_TRUE(probe.is_spare());
}

TEST_F(Trying, AScheduleThatTakesTurnsKeepsItsTimes) {
  load_two_circuits();
  ApplySchedule turns;
  for (int step = 0; step < 10; ++step)
    turns.schedule.steps.push_back({step * 50ms, {{{SpineId(4), TorId(0), TorId(step % 2 == 0 ? 5 : 2)}}}});
  const Epoch before = leader().second.epoch;
  EXPECT_EQ(end(start(OperatorCall(replicas_, {RequestId(902), turns}, 600ms))).outcome, Outcome::kDone);
  EXPECT_EQ(leader().second.epoch.value, before.value + 10);
}

}  // namespace
}  // namespace heliostat::operating
