// A drain that waits for room keeps its circuits through faults that pass.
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
