// A drain that waits for room keeps its circuits through faults that pass.
#include <gtest/gtest-spi.h>

#include "sim/carrying.h"

namespace heliostat::operating {
namespace {

using testing::Each;
using testing::Field;
using testing::Ne;

Fabric without_rotors() {
  Fabric fabric = two_of_each_kind();
  fabric.rotors.spines = 0;
  return fabric;
}

// Spines 0 and 1 are static, and 2 and 3 demand-aware. ToR 0 is on host 0, and ToR 5 on host 1.
class WaitingDrains : public Carrying {
 protected:
  WaitingDrains() : Carrying(without_rotors()) {}

  void drain_under_load(Rate rate, const std::vector<int>& spines) {
    send({{0, 5, rate}});
    wait(1s);
    for (const int id : spines) begin(SetDrained{{.spine = SpineId(id)}, true});
    wait(500ms);
    expect_waiting_with_no_loss();
  }
  void expect_waiting_with_no_loss() {
    const Fate fate = during(500ms);
    EXPECT_GT(fate.by_circuit, Bytes());
    EXPECT_EQ(fate.dropped.value, 0);
    EXPECT_THAT(leader().second.drains, Each(Field(&DrainView::waits, Ne(""))));
  }
  void expect_to_outlast_a_stall(const std::vector<NodeId>& nodes) {
    drain_under_load(gbps(225), {2, 3});
    for (const Duration stall : {Duration(400ms), Duration(1500ms), Duration(7s)}) {
      for (const NodeId node : nodes) simulator_.pause(node);
      wait(stall);
      for (const NodeId node : nodes) simulator_.resume(node);
      wait(2s);
      expect_waiting_with_no_loss();
    }
  }
  void expect_to_outlast_a_restart(NodeId node) {
    drain_under_load(gbps(225), {2, 3});
    simulator_.kill(node);
    wait(100ms);
    simulator_.restart(node);
    wait(3s);
    expect_waiting_with_no_loss();
  }
};

TEST_F(WaitingDrains, OutlastARestartOfTheReceiver) { expect_to_outlast_a_restart(host(1)); }
TEST_F(WaitingDrains, OutlastARestartOfASwitch) { expect_to_outlast_a_restart(spine(2)); }
TEST_F(WaitingDrains, OutlastAStallOfASwitch) { expect_to_outlast_a_stall({spine(2)}); }
TEST_F(WaitingDrains, OutlastAStallOfTheSender) { expect_to_outlast_a_stall({host(0)}); }
TEST_F(WaitingDrains, OutlastAStallOfTheReceiver) { expect_to_outlast_a_stall({host(1)}); }
TEST_F(WaitingDrains, OutlastAStallOfTheControllers) { expect_to_outlast_a_stall(replicas_); }

TEST_F(WaitingDrains, OutlastABriefBreakOfALink) {
  drain_under_load(gbps(225), {2, 3});
  cut(spine(2), host(1));
  wait(800ms);
  conditions_.cut.clear();
  wait(2s);
  expect_waiting_with_no_loss();
}

TEST_F(WaitingDrains, ANewLeaderTakesNoCircuitOverABrokenLinkForAReplacement) {
  cut(spine(3), host(1));
  wait(2s);
  drain_under_load(gbps(160), {2});
  simulator_.restart(leader().first);
  wait(2s);
  expect_waiting_with_no_loss();
}

TEST_F(WaitingDrains, OutlastARebootOfTheirSwitch) {
  drain_under_load(gbps(225), {2, 3});
  simulator_.kill(spine(2));
  wait(8s);
  simulator_.restart(spine(2));
  wait(3s);
  expect_waiting_with_no_loss();
}

// After the longer silence, other changes take the sender for dead.
class UnheardSender : public WaitingDrains, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Seconds, UnheardSender, testing::Values(1, 5));

TEST_P(UnheardSender, HoldsADrainThoughNoOtherHasHadTraffic) {
  send({{0, 5, gbps(350)}});
  wait(1s);
  simulator_.pause(host(0));
  wait(300ms);
  for (const NodeId id : replicas_) simulator_.restart(id);
  wait(1s * GetParam());
  begin(SetDrained{{.spine = SpineId(0)}, true});
  wait(500ms);
  simulator_.resume(host(0));
  wait(3s);
  expect_waiting_with_no_loss();
}

TEST_P(UnheardSender, HoldsADrainInANewLog) {
  send({{0, 5, gbps(350)}});
  wait(1s);
  simulator_.pause(host(0));
  wait(300ms);
  for (const NodeId id : replicas_) simulator_.replace_disk(id, {});
  for (const NodeId id : replicas_) simulator_.restart(id);
  ASSERT_EQ(force_resume(), "");
  wait(1s * GetParam());
  ASSERT_EQ(outcome_of(ClearHalt{}), Outcome::kDone);
  begin(SetDrained{{.spine = SpineId(0)}, true});
  wait(500ms);
  simulator_.resume(host(0));
  wait(3s);
  expect_waiting_with_no_loss();
}

TEST_F(WaitingDrains, AreNotForcedByALateRepeatOfAnEarlierDrain) {
  const auto force_the_first = [&] {
    const OperatorRequest request{
        .id = RequestId(901), .body = SetDrained{{.spine = SpineId(2)}, true}, .force = true};
    return end(start(OperatorCall(replicas_, request, kPatience))).outcome;
  };
  ASSERT_EQ(force_the_first(), Outcome::kDone);
  ASSERT_EQ(outcome_of(SetDrained{{.spine = SpineId(2)}, false}), Outcome::kDone);
  drain_under_load(gbps(325), {2});
  EXPECT_EQ(force_the_first(), Outcome::kReplaced);
  expect_waiting_with_no_loss();
}

TEST_F(WaitingDrains, AreNotForcedByARepeatThatIsOlderThanTheHistory) {
  const OperatorRequest first{
      .id = RequestId(90001), .body = SetDrained{{.spine = SpineId(2)}, true}, .force = true};
  ASSERT_EQ(end(start(OperatorCall(replicas_, first, kPatience))).outcome, Outcome::kDone);
  ASSERT_EQ(outcome_of(SetDrained{{.spine = SpineId(2)}, false}), Outcome::kDone);
  for (int request = 0; request < 520; ++request) ASSERT_EQ(outcome_of(SetPaused{false}), Outcome::kDone);
  drain_under_load(gbps(325), {2});
  start(OperatorCall(replicas_, first, kPatience));
  wait(1s);
  expect_waiting_with_no_loss();
}

// ToR 0 needs both static spines beside its two circuits.
class RestoredDrains : public WaitingDrains {
 protected:
  RestoredDrains() {
    EXPECT_EQ(outcome_of(SetDrained{{.spine = SpineId(0)}, true}), Outcome::kDone);
    backup_ = end(begin(TakeBackup{})).backup;
    for (const NodeId id : replicas_) simulator_.replace_disk(id, {});
    for (const NodeId id : replicas_) simulator_.restart(id);
    EXPECT_EQ(force_resume(), "");
    wait(4s);
    EXPECT_EQ(outcome_of(ClearHalt{}), Outcome::kDone);
    send({{0, 5, gbps(350)}}, 10s);
    wait(1s);
    EXPECT_EQ(during(500ms).dropped, Bytes());
  }

  std::string backup_;
};

TEST_F(RestoredDrains, WaitForRoomUnderAnyLeader) {
  const OperatorReply reply = end(begin(Restore{backup_, true}));
  EXPECT_THAT(reply.text, testing::HasSubstr("stay in use"));
  wait(500ms);
  expect_waiting_with_no_loss();
  for (const NodeId id : replicas_) simulator_.restart(id);
  wait(2s);
  expect_waiting_with_no_loss();
  wait(15s);
  EXPECT_THAT(leader().second.drains, testing::ElementsAre(Field(&DrainView::waits, "")));
}

TEST_F(RestoredDrains, WaitThoughTheLeaderHasHeardNoHostYet) {
  for (std::uint32_t id = 0; id < site_.layout.collectors; ++id) simulator_.kill({Role::kCollector, id});
  for (const NodeId id : replicas_) simulator_.restart(id);
  wait(1s);
  EXPECT_THAT(end(begin(Restore{backup_, true})).text, testing::HasSubstr("stay in use"));
  for (std::uint32_t id = 0; id < site_.layout.collectors; ++id) simulator_.restart({Role::kCollector, id});
  wait(2s);
  expect_waiting_with_no_loss();
}

TEST_F(RestoredDrains, DoNotWaitIfTheRestoreIsForced) {
  const OperatorRequest force{.id = RequestId(901), .body = Restore{backup_, true}, .force = true};
  end(start(OperatorCall(replicas_, force, kPatience)));
  wait(1s);
  EXPECT_THAT(leader().second.drains, testing::ElementsAre(Field(&DrainView::waits, "")));
}

class RestoredDuringAHalt : public Carrying, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(RackOrSpine, RestoredDuringAHalt, testing::Bool());

// Expected to fail for the rack (bug 3201): its host is only stale when the restore is checked.
TEST_P(RestoredDuringAHalt, TheDrainOfAPartThatIsOffWaitsForNoRoom) {
  ASSERT_EQ(outcome_of(GetParam() ? SetDrained{{.tor = TorId(12)}, true, TorId(15)}
                                  : SetDrained{{.spine = SpineId(0)}, true}),
            Outcome::kDone);
  ASSERT_EQ(outcome_of(connect(circuit(4, 8, 9))), Outcome::kDone);
  const std::string backup = end(begin(TakeBackup{})).backup;
  simulator_.kill(GetParam() ? host(3) : spine(0));
  for (const NodeId id : replicas_) simulator_.replace_disk(id, {});
  for (const NodeId id : replicas_) simulator_.restart(id);
  ASSERT_EQ(force_resume(), "");
  send({{0, 5, gbps(300)}});
  wait(4s);
  const bool told_to_wait = end(begin(Restore{backup})).text.find("stay in use") != std::string::npos;
  ASSERT_EQ(outcome_of(ClearHalt{}), Outcome::kDone);
  wait(1s);
  const auto drains = leader().second.drains;
  ASSERT_FALSE(drains.empty());
  const bool waits = std::ranges::any_of(drains, [](const DrainView& each) { return !each.waits.empty(); });
  EXPECT_EQ(told_to_wait, waits);
  if (GetParam()) {
    EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(waits), "waits");
  } else {
    EXPECT_FALSE(waits);
  }
}

// ToR 5 needs both of its rotor ports.
class RestoredDuringAStall : public Carrying {};

TEST_F(RestoredDuringAStall, TheDrainsOfTheHostsPortsWaitForRoom) {
  ASSERT_EQ(outcome_of(connect(circuit(4, 8, 9))), Outcome::kDone);
  for (const int rotor : {2, 3})
    ASSERT_EQ(outcome_of(SetDrained{{.spine = SpineId(rotor), .tor = TorId(5)}, true}), Outcome::kDone);
  const std::string backup = end(begin(TakeBackup{})).backup;
  for (const NodeId id : replicas_) simulator_.replace_disk(id, {});
  for (const NodeId id : replicas_) simulator_.restart(id);
  ASSERT_EQ(force_resume(), "");
  wait(4s);
  ASSERT_EQ(outcome_of(ClearHalt{}), Outcome::kDone);
  send({{0, 5, gbps(430)}});
  wait(1s);
  simulator_.pause(host(1));
  wait(150ms);
  begin(Restore{backup, true});
  wait(100ms);
  simulator_.resume(host(1));
  wait(2s);
  EXPECT_THAT(leader().second.drains,
              testing::Contains(Field(&DrainView::waits, testing::HasSubstr("no other room"))));
}

TEST_F(WaitingDrains, EndIfTheirSwitchWasDeadAlready) {
  send({{0, 5, gbps(325)}});
  wait(1s);
  simulator_.kill(spine(2));
  wait(3s);
  EXPECT_EQ(outcome_of(SetDrained{{.spine = SpineId(2)}, true}), Outcome::kDone);
}

TEST_F(WaitingDrains, ANewLeaderTakesNoLullForRoom) {
  send({{0, 5, gbps(225)}}, 1s);
  wait(1100ms);
  for (const int id : {2, 3}) begin(SetDrained{{.spine = SpineId(id)}, true});
  wait(100ms);
  simulator_.restart(leader().first);
  wait(2s);
  send({{0, 5, gbps(225)}});
  wait(100ms);
  expect_waiting_with_no_loss();
}

TEST_F(Carrying, ADrainCountsNoLinkThatTheSendersHostHasLost) {
  send({{0, 5, gbps(200)}});
  wait(1s);
  for (const int id : {1, 2, 3}) cut(spine(id), host(0));
  wait(500ms);
  for (const int id : {4, 5}) begin(SetDrained{{.spine = SpineId(id)}, true});
  expect_no_loss_once_noticed();
}

}  // namespace
}  // namespace heliostat::operating
