// Every log is lost under traffic, and a backup is restored while the controller is halted.
#include "sim/carrying.h"

namespace heliostat::operating {
namespace {

using testing::Contains;
using testing::IsEmpty;

Fabric fabric_to_restore(bool is_duplex_with_few_fibres) {
  Fabric fabric = two_of_each_kind();
  fabric.demand_aware.spines = 4;
  fabric.demand_aware.duplex = is_duplex_with_few_fibres;
  fabric.demand_aware.ports = is_duplex_with_few_fibres ? 8 : 0;
  return fabric;
}

// The traffic would take the pin's port if planning came first, and could then not do without it.
class RestoredUnderTraffic : public Carrying, public testing::WithParamInterface<bool> {
 protected:
  RestoredUnderTraffic() : Carrying(fabric_to_restore(GetParam())) {}

  void SetUp() override {
    ASSERT_EQ(outcome_of(SetPins{{pin_}}), Outcome::kDone);
    send({{0, 5, gbps(280)}, {1, 5, gbps(280)}, {0, -1, gbps(150)}, {1, -1, gbps(150)}}, 60s);
    wait(1s);
  }
  void lose_every_log_and_restore() {
    const std::string backup = end(begin(TakeBackup{})).backup;
    for (const NodeId id : replicas_) simulator_.cut_power(id);
    for (const NodeId id : replicas_) simulator_.replace_disk(id, {});
    for (const NodeId id : replicas_) simulator_.restart(id);
    ASSERT_EQ(force_resume(), "");
    wait(500ms);
    ASSERT_EQ(outcome_of(Restore{backup}), Outcome::kDone);
  }
  void clear_halt_without_the_pins_switch() {
    simulator_.kill(spine(4));
    wait(1s);
    ASSERT_EQ(outcome_of(ClearHalt{}), Outcome::kDone);
    wait(1s);
    simulator_.restart(spine(4));
  }
  void expect_the_restore_to_end_with_the_pin() {
    wait(3s);
    EXPECT_THAT(lit(4), Contains(pin_));
    EXPECT_EQ(leader().second.target_changes_left, 0);
  }

  Circuit pin_ = circuit(4, 0, 9);
};
INSTANTIATE_TEST_SUITE_P(OnAnyEquipment, RestoredUnderTraffic, testing::Bool());

TEST_P(RestoredUnderTraffic, APinStaysLitWhenTheHaltIsCleared) {
  lose_every_log_and_restore();
  const OperatorCall& clearing = begin(ClearHalt{});
  for (const Time until = simulator_.now() + 200ms; simulator_.now() < until;)
    ASSERT_THAT(lit(4), Contains(pin_));
  ASSERT_EQ(end(clearing).outcome, Outcome::kDone);
  expect_the_restore_to_end_with_the_pin();
}

TEST_P(RestoredUnderTraffic, APinComesBackUnderAnotherLeader) {
  lose_every_log_and_restore();
  for (const NodeId id : replicas_) simulator_.restart(id);
  wait(2s);
  ASSERT_EQ(outcome_of(ClearHalt{}), Outcome::kDone);
  expect_the_restore_to_end_with_the_pin();
}

TEST_P(RestoredUnderTraffic, APinComesBackWithASwitchThatWasDown) {
  lose_every_log_and_restore();
  clear_halt_without_the_pins_switch();
  expect_the_restore_to_end_with_the_pin();
}

TEST_P(RestoredUnderTraffic, APinThatWaitedDuringTheBackupIsLitBesideTheOthers) {
  const Circuit waiting = circuit(5, 12, 13);
  simulator_.kill(spine(5));
  ASSERT_EQ(outcome_of(SetPins{{waiting}}), Outcome::kCommitted);
  lose_every_log_and_restore();
  simulator_.restart(spine(5));
  ASSERT_EQ(outcome_of(ClearHalt{}), Outcome::kDone);
  wait(3s);
  EXPECT_THAT(lit(4), Contains(pin_));
  EXPECT_THAT(lit(5), Contains(waiting));
}

TEST_P(RestoredUnderTraffic, APinComesBackWithASwitchThatWasDownThoughARequestWasOpen) {
  simulator_.kill(spine(5));
  ASSERT_EQ(outcome_of(SetPins{{circuit(5, 12, 13)}}), Outcome::kCommitted);
  lose_every_log_and_restore();
  simulator_.restart(spine(5));
  clear_halt_without_the_pins_switch();
  expect_the_restore_to_end_with_the_pin();
}

TEST_P(RestoredUnderTraffic, ARollbackReturnsToTheWiringOfTheLog) {
  ASSERT_EQ(outcome_of(SetPins{.unpin = {pin_}}), Outcome::kDone);
  ASSERT_EQ(outcome_of(SetPaused{true}), Outcome::kDone);
  lose_every_log_and_restore();
  ASSERT_EQ(outcome_of(ClearHalt{}), Outcome::kDone);
  wait(1s);
  ASSERT_FALSE(lit(5).empty());
  const OperatorRequest back{.id = RequestId(9001), .body = RollBack{}, .force = true};
  ASSERT_EQ(end(start(OperatorCall(replicas_, back, 10s))).outcome, Outcome::kDone);
  EXPECT_THAT(lit(5), IsEmpty());
}

}  // namespace
}  // namespace heliostat::operating
