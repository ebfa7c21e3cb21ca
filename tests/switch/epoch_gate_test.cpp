#include "agents/switch/epoch_gate.h"

#include <gtest/gtest.h>

#include "base/codec.h"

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

TEST(EpochGate, KeepsItsLeadersGenerationAndOriginAcrossABoot) {
  const Token forced = start_generation(Token(5), ReplicaId(2), 1);
  const auto from = [](Token token, int log, std::uint64_t voter_changes) {
    return SwitchCommand{.token = token, .origin = {LogId(log), voter_changes}};
  };
  EpochGate before(kBoot);
  before.judge(from(forced, 1, 2));
  const std::string bytes = before.take_bytes_to_keep().value();
  EXPECT_FALSE(before.remembers());
  before.kept(bytes);
  EXPECT_TRUE(before.remembers());
  before.judge(from(forced.next(), 1, 2));
  EXPECT_FALSE(before.take_bytes_to_keep());

  EpochGate gate(kBoot.next(), {bytes});
  EXPECT_EQ(gate.judge(from(Token(1000), 1, 2)), kFenced);
  EXPECT_EQ(gate.judge(from(forced.next(), 2, 2)), kFenced);
  EXPECT_EQ(gate.judge(from(forced.next(), 1, 1)), kFenced);
  EXPECT_EQ(gate.judge(from(forced, 1, 3)), kNothing);
  EXPECT_EQ(gate.judge(from(start_generation(forced, ReplicaId(0), 1), 2, 0)), kNothing);
}

TEST(EpochGate, RefusesAResumeThatItsLeaderGaveUpThoughItsTokenIsHigher) {
  const auto from = [](Token token, Duration forced_at) {
    return SwitchCommand{.token = token, .origin = {.log = LogId(1), .resumed_at = Time(forced_at)}};
  };
  const Token held = start_generation(Token(5), ReplicaId(0), 1);
  const Token rival = start_generation(Token(5), ReplicaId(2), 9);
  const Token next = start_generation(held, ReplicaId(2), 1);
  EpochGate gate(kBoot);
  gate.judge(from(held, 20s));
  EXPECT_EQ(gate.judge(from(rival, 10s)), kFenced);
  EXPECT_EQ(gate.judge(from(rival, 30s)), kFenced);  // Its clock was ahead.
  EXPECT_EQ(gate.judge(from(next, 10s)), kFenced);   // It was forced twice.
  EXPECT_EQ(gate.judge(from(next, 30s)), kNothing);
}

TEST(EpochGate, WithADamagedRecordObeysAnyLeaderButDoesNotPassForNew) {
  EpochGate gate(kBoot, {.damaged = true});
  EXPECT_NE(gate.token(), Token());
  EXPECT_EQ(gate.judge(whole(1, 3)), kApply);
}

TEST(KeptVoters, OutlastARestartAndMayBeAbsentFromAnEarlierFile) {
  Origin origin{LogId(7), 2, Time(), ReplicaSet::first(3)};
  EpochGate gate(Incarnation(1), KeptRecord());
  gate.judge({.token = Token(5), .origin = origin});
  std::string bytes = gate.take_bytes_to_keep().value();
  EXPECT_EQ(EpochGate(Incarnation(2), {.bytes = bytes}).origin(), origin);
  bytes.resize(1 + (4 * sizeof(std::uint64_t)) + sizeof origin.voters);
  bytes[0] = 2;
  EXPECT_EQ(EpochGate(Incarnation(2), {.bytes = bytes}).origin(), origin);
  EXPECT_FALSE(EpochGate(Incarnation(2), {.bytes = bytes}).blank());
  bytes.resize(bytes.size() - sizeof origin.voters);
  bytes[0] = 1;
  origin.voters = {};
  EXPECT_EQ(EpochGate(Incarnation(2), {.bytes = bytes}).origin(), origin);
}

TEST(EpochGate, StaysBlankAcrossBootsUntilALeaderVouchesForTheBootThatRuns) {
  EpochGate first(kBoot);
  first.judge({.token = Token(1), .origin = {LogId(1)}});
  EpochGate second(kBoot.next(), {first.take_bytes_to_keep().value()});
  second.judge({.token = Token(1), .origin = {LogId(1)}, .vouched = kBoot});
  EXPECT_TRUE(second.blank());
  second.judge({.token = Token(1), .origin = {LogId(1)}, .vouched = kBoot.next()});
  EXPECT_FALSE(EpochGate(kBoot, {second.take_bytes_to_keep().value()}).blank());
}

TEST(EpochGate, WritesTheRecordOfAnEarlierReleaseAgainSoThatItsCopiesCanBeTold) {
  const std::string old = "\2" + encode(Token(5)) + encode(LogId(1)) + encode(std::uint64_t{0}) +
                          encode(Time()) + encode(ReplicaSet());
  const std::optional<std::string> again = EpochGate(kBoot, {old}).take_bytes_to_keep();
  ASSERT_TRUE(again);
  EpochGate next(kBoot.next(), {*again});
  EXPECT_EQ(next.token(), Token(5));
  EXPECT_FALSE(next.blank());
  EXPECT_FALSE(next.take_bytes_to_keep());
}

TEST(EpochGate, CountsForMoreSpinesOnceThatIsStoredAndNeverAgainForFewer) {
  const SwitchCommand command{.token = Token(1), .origin = {LogId(1)}};
  EpochGate first(kBoot, {}, 2);
  first.judge(command);
  EpochGate grown(kBoot, {first.take_bytes_to_keep().value()}, 6);
  grown.judge(command);
  EXPECT_FALSE(grown.remembers());
  const std::string bytes = grown.take_bytes_to_keep().value();
  grown.kept(bytes);
  EXPECT_TRUE(grown.remembers());

  EpochGate gone_back(kBoot, {bytes}, 2);
  gone_back.judge({.token = Token(2), .origin = {LogId(1), 1}});
  gone_back.kept(gone_back.take_bytes_to_keep().value());
  EXPECT_FALSE(gone_back.remembers());
}

TEST(EpochGate, ACopiedRecordIsBlankAndStillFences) {
  EpochGate first(kBoot);
  first.judge({.token = Token(2), .origin = {LogId(1)}, .vouched = kBoot});
  EpochGate copy(kBoot.next(), {.bytes = first.take_bytes_to_keep().value(), .copied = true});
  EXPECT_TRUE(copy.blank());
  EXPECT_EQ(copy.judge({.token = Token(1), .origin = {LogId(1)}}), EpochGate::Verdict::kFenced);
  copy.judge({.token = Token(2), .origin = {LogId(1)}, .vouched = kBoot.next()});
  EXPECT_FALSE(EpochGate(kBoot, {copy.take_bytes_to_keep().value()}).blank());
}

TEST(EpochGate, BuildsOnNoEpochOfAnotherBranch) {
  EpochGate gate(kBoot);
  ASSERT_EQ(gate.judge(whole(1, 3)), kApply);
  SwitchCommand next = changes(1, 4, 3);
  next.origin.branch = {{Token(1), 9}, Incarnation(5)};
  EXPECT_EQ(gate.judge(next), kNothing);
  EXPECT_TRUE(gate.wants_whole());
}

}  // namespace
}  // namespace heliostat
