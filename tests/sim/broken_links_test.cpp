// Single links between switches and hosts that break and return, and nodes that stall.
#include <gtest/gtest-spi.h>

#include "emulation/feeders/pinger.h"
#include "sim/carrying.h"

namespace heliostat::operating {
namespace {

class BrokenLink : public Carrying, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(StaticRotorAndDemandAware, BrokenLink, testing::Values(0, 2, 4));

TEST_P(BrokenLink, IsAvoided) {
  ASSERT_EQ(outcome_of(connect(circuit(4, 0, 5))), Outcome::kDone);
  send_everywhere();
  send({{1, 6, gbps(200)}});  // More than the rotors take.
  wait(200ms);
  cut(spine(GetParam()), host(1));
  expect_no_loss_once_noticed();
}

TEST_P(BrokenLink, IsAvoidedIfOnlyTheWayToTheHostIsLost) {
  ASSERT_EQ(outcome_of(connect(circuit(4, 0, 5))), Outcome::kDone);
  send_everywhere();
  send({{1, 6, gbps(200)}});
  wait(200ms);
  conditions_.cut = {{spine(GetParam()), host(1)}};
  wait(site_.fabric.control.quiet_after);
  expect_no_loss_once_noticed();
}

TEST_P(BrokenLink, IsAvoidedAsSoonIfOnlyTheWayFromTheHostIsLost) {
  ASSERT_EQ(outcome_of(connect(circuit(4, 5, 0))), Outcome::kDone);
  send_everywhere();
  wait(200ms);
  conditions_.cut = {{host(1), spine(GetParam())}};
  wait(site_.fabric.control.quiet_after * 5 / 4);
  EXPECT_THAT(ask<Record>(host(1), RecordRequest{}).host.value().unusable_spines,
              testing::Contains(SpineId(GetParam())));
}

using Links = Carrying;

TEST_F(Links, ASpineThatReturnsIsUsedOnlyForTheHostsThatItReaches) {
  simulator_.kill(spine(2));
  send_everywhere();
  wait(1s);
  cut(spine(2), host(1));
  simulator_.restart(spine(2));
  const Fate before = totals();
  wait(500ms);
  conditions_.cut.clear();
  wait(500ms);
  EXPECT_EQ(since(before).dropped, Bytes());
}

TEST_F(Links, AHostThatMostSpinesHaveLostIsReachedOverTheRest) {
  send_everywhere();
  for (const int id : {0, 1, 2, 4, 5}) cut(spine(id), host(1));
  expect_no_loss_once_noticed();
}

TEST_F(Links, HostsWithNoSpineInCommonReachEachOtherThroughAThird) {
  send({{0, 5, gbps(5)}, {6, 1, gbps(5)}});
  for (const int id : {0, 2}) cut(spine(id), host(0));
  for (const int id : {1, 3}) cut(spine(id), host(1));
  expect_no_loss_once_noticed();
}

TEST_F(Links, AProbeTakesThatWayToo) {
  cut(spine(2), host(0));
  cut(spine(3), host(1));
  wait(1s);
  const NodeId client{Role::kClient, ++clients_};
  simulator_.add(client, [this](const Boot&) {
    return std::make_unique<Pinger>(site_, PingRequest{TorId(0), TorId(5), ProbeVia::kRotor, "hello", 1});
  });
  wait(3s);
  const Result<PingReply> reply = dynamic_cast<const Pinger&>(*simulator_.node(client)).outcome().value();
  EXPECT_TRUE(reply) << reply.error().message;
}

class CutOffEnd : public Carrying, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(SenderAndReceiver, CutOffEnd, testing::Values(0, 1));

TEST_P(CutOffEnd, ItsPairGetsACircuitOnAnotherSpine) {
  cut(spine(4), host(GetParam()));
  send({{0, 5, gbps(80)}});
  wait(1s);
  const Fate fate = during(200ms);
  EXPECT_GT(fate.by_circuit.value, fate.delivered.value * 9 / 10);
  EXPECT_THAT(lit(4), testing::IsEmpty());
}

TEST_F(Links, ExplainDoesNotCallACircuitLitThatItsSenderCannotBeToldOf) {
  ASSERT_EQ(outcome_of(SetPins{.pin = {circuit(4, 0, 5)}}), Outcome::kDone);
  cut(spine(4), host(0));
  wait(1s);
  EXPECT_THAT(end(begin(Explain{TorId(0), TorId(5)})).text, testing::HasSubstr("its switch cannot reach"));
}

TEST_P(CutOffEnd, ItsCircuitReplacesNoOtherAndIsNotDoneUnderAnyLeader) {
  ASSERT_EQ(outcome_of(connect(circuit(4, 0, 5))), Outcome::kDone);
  cut(spine(5), host(GetParam()));
  wait(1s);
  const ApplySchedule move{
      {.steps = {{0s, {{{SpineId(5), TorId(0), TorId(5)}}}}, {100ms, {{{SpineId(4), TorId(0), kNoTor}}}}}}};
  EXPECT_EQ(outcome_of(move), Outcome::kCommitted);
  simulator_.kill(leader().first);
  wait(2s);
  EXPECT_THAT(lit(4), testing::ElementsAre(circuit(4, 0, 5)));
  conditions_.cut.clear();
  wait(2s);
  EXPECT_THAT(lit(4), testing::IsEmpty());
}

// Expected to fail (bug 2807): the switch has yet to miss the receiver.
TEST_F(Links, ACircuitThatHasJustBrokenReplacesNoOther) {
  ASSERT_EQ(outcome_of(connect(circuit(4, 0, 5))), Outcome::kDone);
  cut(spine(5), host(1));
  begin(ApplySchedule{
      {.steps = {{0s, {{{SpineId(5), TorId(0), TorId(5)}}}}, {50ms, {{{SpineId(4), TorId(0), kNoTor}}}}}}});
  wait(1s);
  const std::vector<Circuit> kept = lit(4);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(kept.size(), 1), "kept");
}

TEST_F(Links, ACircuitToAHostThatIsOffIsDoneWhenItIsLit) {
  simulator_.kill(host(1));
  wait(1s);
  EXPECT_EQ(outcome_of(connect(circuit(4, 0, 5))), Outcome::kDone);
}

TEST_F(Links, ADisconnectWaitsOutAConnectionThatIsReset) {
  ASSERT_EQ(outcome_of(connect(circuit(4, 0, 5))), Outcome::kDone);
  const NodeId leading = leader().first;
  cut(leading, spine(4));
  simulator_.node(leading)->disconnected(simulator_.now(), spine(4));
  const OperatorCall& asking = begin(connect({SpineId(4), TorId(0), kNoTor}));
  wait(site_.fabric.control.quiet_after / 2);
  EXPECT_FALSE(asking.result()) << asking.result()->text;
  conditions_.cut.clear();
  const OperatorReply reply = end(asking);
  EXPECT_EQ(reply.outcome, Outcome::kDone);
  EXPECT_EQ(reply.text, "");
  EXPECT_THAT(lit(4), testing::IsEmpty());
}

// A rollback, or the restore of a paused backup, asks for 0->1 on both spines while switch 5 is down.
class EarlierWiring : public Carrying, public testing::WithParamInterface<std::tuple<bool, bool>> {
 protected:
  static ApplySchedule both_spines_to(int dst) {
    return {{.steps = {{0s, {{{SpineId(4), TorId(0), TorId(dst)}, {SpineId(5), TorId(0), TorId(dst)}}}}}}};
  }
};
INSTANTIATE_TEST_SUITE_P(RollbackOrRestoreUnderTheSameLeaderOrAnother, EarlierWiring,
                         testing::Combine(testing::Bool(), testing::Bool()));

TEST_P(EarlierWiring, IsReplacedIfResumedPlanningTakesItsPortsFirst) {
  const auto [restores, changes_leader] = GetParam();
  ASSERT_EQ(outcome_of(both_spines_to(1)), Outcome::kDone);
  OperatorRequest request{RequestId(1001), RollBack{}};
  if (restores) request.body = Restore{.backup = end(begin(TakeBackup{})).backup, .undo_later = true};
  ASSERT_EQ(outcome_of(both_spines_to(2)), Outcome::kDone);
  simulator_.kill(spine(5));
  wait(500ms);
  const OperatorCall& asking = start(OperatorCall(replicas_, request, 30s));
  wait(200ms);
  if (changes_leader) simulator_.kill(leader().first);
  wait(1s);
  ASSERT_THAT(lit(4), testing::ElementsAre(circuit(4, 0, 1)));
  ASSERT_EQ(outcome_of(SetPaused{false}), Outcome::kDone);
  send({{0, 9, gbps(80)}});
  wait(2s);
  ASSERT_THAT(lit(4), testing::ElementsAre(circuit(4, 0, 9)));
  simulator_.restart(spine(5));
  EXPECT_EQ(end(asking).outcome, Outcome::kReplaced);
}

class FourSwitches : public Carrying {
 protected:
  static Fabric four_switches() {
    Fabric fabric = two_of_each_kind();
    fabric.demand_aware.spines = 4;
    return fabric;
  }
  FourSwitches() : Carrying(four_switches()) {}
};

TEST_F(FourSwitches, ANeedPassesOverThreeThatAreSilent) {
  for (const int id : {4, 5, 6}) simulator_.pause(spine(id));
  send({{0, 5, gbps(80)}});
  wait(120ms);
  EXPECT_THAT(lit(7), testing::ElementsAre(circuit(7, 0, 5)));
}

TEST_F(Links, AFreezeOfTheWholeClusterIsNobodysSilence) {
  send_everywhere();
  wait(200ms);
  for (const NodeId node : switches_and_hosts(site_)) simulator_.pause(node);
  wait(300ms);
  for (const NodeId node : switches_and_hosts(site_)) simulator_.resume(node);
  wait(1s);
  for (const NodeId node : switches_and_hosts(site_)) {
    const Ledger ledger = ask<Record>(node, RecordRequest{}).ledger;
    EXPECT_EQ(ledger.dropped[DropCause::kNoRoute] - ByteCounter(), Bytes()) << node.name();
    EXPECT_EQ(ledger.dropped[DropCause::kTorDown] - ByteCounter(), Bytes()) << node.name();
  }
}

TEST_F(Links, AHostThatWakesStillHasItsSpines) {
  send({{0, 5, gbps(20)}, {1, 10, gbps(20)}});
  for (const Duration pause : {300ms, 700ms, 1500ms}) {
    wait(500ms);
    simulator_.pause(host(0));
    wait(pause);
    simulator_.resume(host(0));
  }
  wait(500ms);
  EXPECT_EQ(ask<Record>(host(0), RecordRequest{}).ledger.dropped[DropCause::kNoRoute] - ByteCounter(),
            Bytes());
}

}  // namespace
}  // namespace heliostat::operating
