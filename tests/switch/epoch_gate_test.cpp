#include "agents/switch/epoch_gate.h"

#include <gtest/gtest.h>

namespace heliostat {
namespace {

using enum EpochGate::Verdict;
constexpr Incarnation kBoot{7};

SwitchCommand changes(int token, int epoch, int previous) {
  return {.token = Token(token),
          .boot = kBoot,
          .stamp = {Epoch(epoch), Token(token)},
          .previous = Epoch(previous)};
}
SwitchCommand whole(int token, int epoch) {
  SwitchCommand command = changes(token, epoch, 0);
  command.whole = true;
  return command;
}

TEST(EpochGate, AppliesEpochsInRisingOrderOnly) {
  EpochGate gate(kBoot);
  EXPECT_EQ(gate.judge(whole(1, 3)), kApply);
  EXPECT_EQ(gate.judge(changes(1, 5, 3)), kApply);
  EXPECT_EQ(gate.judge(changes(1, 5, 3)), kNothing);
  EXPECT_EQ(gate.judge(whole(1, 4)), kNothing);
  EXPECT_EQ(gate.applied().epoch, Epoch(5));
}

TEST(EpochGate, FencesAStaleTokenEvenWithANewerEpoch) {
  EpochGate gate(kBoot);
  gate.judge(whole(2, 3));
  EXPECT_EQ(gate.judge(whole(1, 9)), kFenced);
  EXPECT_EQ(gate.applied().epoch, Epoch(3));
}

TEST(EpochGate, AHeartbeatRaisesTheToken) {
  EpochGate gate(kBoot);
  gate.judge(whole(1, 3));
  gate.judge({.token = Token(2)});
  EXPECT_EQ(gate.judge(changes(1, 4, 3)), kFenced);
}

TEST(EpochGate, AsksForTheWholeMatchingAfterAGap) {
  EpochGate gate(kBoot);
  gate.judge(whole(1, 3));
  EXPECT_EQ(gate.judge(changes(1, 6, 5)), kNothing);
  EXPECT_TRUE(gate.wants_whole());
  EXPECT_EQ(gate.judge(whole(1, 6)), kApply);
  EXPECT_FALSE(gate.wants_whole());
}

TEST(EpochGate, IgnoresCommandsForAnotherBoot) {
  EpochGate gate(Incarnation(8));
  EXPECT_EQ(gate.judge(whole(1, 3)), kNothing);
  EXPECT_FALSE(gate.admitted());
}

}  // namespace
}  // namespace heliostat
