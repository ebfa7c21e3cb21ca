#include "control/controller/live/switch_links.h"

#include <gmock/gmock.h>

#include "control/controller/requests/awaited_moves.h"
#include "support/driver.h"

namespace heliostat {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

constexpr SpineId kSpine{2};
constexpr Incarnation kBoot{100};
constexpr Token kTerm{5};

class Links : public testing::Test, public Proposer {
 protected:
  void propose(const Entry& entry) override { proposed_.push_back(entry); }

  void hear(EpochStamp applied, bool wants_whole = false) {
    links_.take(now_, kSpine,
                {.boot = kBoot,
                 .sequence = ++statuses_,
                 .token = kTerm,
                 .applied = applied,
                 .wants_whole = wants_whole});
  }
  void commit_proposed() {
    for (const Entry& entry : std::exchange(proposed_, {})) ASSERT_TRUE(state_.apply(kTerm, entry));
  }
  void commit_stage(int src, int dst) {
    const Stage stage{{{kSpine, TorId(src), TorId(dst)}}};
    ASSERT_TRUE(state_.apply(kTerm, StageEntry{.stage = stage}));
    links_.committed(stage, out_);
  }
  // All but heartbeats.
  std::vector<SwitchCommand> commands() {
    links_.advance(now_, out_);
    auto sent = take_sent<SwitchCommand>(out_, node_of(kSpine));
    std::erase_if(sent,
                  [](const SwitchCommand& command) { return !command.whole && command.changes.empty(); });
    return sent;
  }

  Time now_ = kStart;
  Site site_{tiny_fabric(), kTinyLayout};
  CommittedState state_{site_.fabric};
  SwitchLinks links_{site_, now_, kTerm, state_, *this};
  std::vector<Entry> proposed_;
  Outbox out_;
  std::uint64_t statuses_ = 0;
};

TEST_F(Links, AnImpossibleEpochHaltsNothingAndIsNoFloorForLaterOnes) {
  hear({Epoch(std::numeric_limits<std::uint64_t>::max()), kTerm});
  EXPECT_THAT(proposed_, IsEmpty());
  EXPECT_EQ(links_.highest_epoch(), Epoch());
  EXPECT_THAT(commands(), IsEmpty());
  EXPECT_THAT(out_.notes, testing::ElementsAre(testing::HasSubstr("is not believed")));
}

TEST_F(Links, TellsANewBootTheLeaseOfTheLast) {
  links_.take(now_, kSpine, {.boot = Incarnation(7), .sequence = 1, .token = kTerm, .lease = 3s});
  commit_proposed();
  EXPECT_EQ(commands().at(0).earlier_lease, 0s);
  hear({});
  commit_proposed();
  EXPECT_EQ(commands().at(0).earlier_lease, 3s);
}

TEST_F(Links, SendsNothingUntilTheBootIsCommittedThenTheWholeMatching) {
  commit_stage(0, 1);
  hear({});
  hear({});
  EXPECT_THAT(proposed_, SizeIs(1));
  EXPECT_THAT(commands(), IsEmpty());
  commit_proposed();
  const SwitchCommand first = commands().at(0);
  EXPECT_TRUE(first.whole);
  EXPECT_THAT(first.changes, SizeIs(1));

  commit_stage(2, 3);
  const SwitchCommand second = commands().at(0);
  EXPECT_FALSE(second.whole);
  EXPECT_EQ(second.previous, first.stamp.epoch);
}

class Prepares : public Links {
 protected:
  void SetUp() override {
    hear({});
    commit_proposed();
    commit_stage(0, 1);
    commands();
  }
  void propose_stage(int src, int dst) { links_.proposed(now_, {{{kSpine, TorId(src), TorId(dst)}}}, out_); }
  std::vector<SwitchPrepare> prepares() { return take_sent<SwitchPrepare>(out_, node_of(kSpine)); }
};

TEST_F(Prepares, GoWithTheProposalAndTheCommandWithTheCommit) {
  propose_stage(2, 3);
  EXPECT_THAT(prepares().at(0).circuits, testing::ElementsAre(Circuit{kSpine, TorId(2), TorId(3)}));
  EXPECT_THAT(commands(), IsEmpty());
  out_ = {};
  commit_stage(2, 3);
  propose_stage(4, 5);
  ASSERT_THAT(out_.messages, SizeIs(2));
  EXPECT_EQ(std::get<SwitchCommand>(out_.messages[0].message).stamp.epoch,
            std::get<SwitchPrepare>(out_.messages[1].message).after);
}

TEST_F(Prepares, StopWhileACommitIsOverdue) {
  propose_stage(2, 3);
  now_ += site_.fabric.control.stuck_after;
  propose_stage(4, 5);
  EXPECT_THAT(prepares(), SizeIs(1));
}

class Evidence : public Prepares {
 protected:
  static constexpr Circuit kCircuit{kSpine, TorId(0), TorId(1)};

  // As of the last commit.
  void say(SwitchStatus status) {
    status.boot = kBoot;
    status.sequence = ++statuses_;
    status.applied = state_.spine(kSpine).last;
    status.serving = !status.device_lost;
    links_.take(now_, kSpine, status);
  }
};

TEST_F(Evidence, ACircuitIsLitOnlyWhileItsSwitchSaysSo) {
  EXPECT_FALSE(links_.lit(kCircuit));
  say({.dark = {TorId(5)}});
  EXPECT_TRUE(links_.lit(kCircuit));
  EXPECT_FALSE(links_.lit({kSpine, TorId(0), TorId(2)}));
  say({.failed = {{kCircuit.dst, true}}, .dark = {kCircuit.src}});
  EXPECT_FALSE(links_.lit(kCircuit));
  EXPECT_TRUE(links_.failed(kCircuit));
  say({});
  links_.disconnected(now_, kSpine);
  EXPECT_FALSE(links_.lit(kCircuit));
}

TEST_F(Evidence, ADeafTorLosesOnlyItsReceivePort) {
  say({.deaf = {kCircuit.src}});
  EXPECT_FALSE(links_.failed(kCircuit));
  say({.deaf = {kCircuit.dst}});
  EXPECT_TRUE(links_.failed(kCircuit));
  say({});
  EXPECT_FALSE(links_.failed(kCircuit));
}

TEST_F(Evidence, AStatusSaysNothingOfPortsThatHaveChangedSince) {
  say({});
  commit_stage(2, 3);
  EXPECT_TRUE(links_.lit(kCircuit));
  const auto gone = [&] {
    return AwaitedMoves(state_, kCircuit.spine).are_over(state_, links_, [](TorId /*src*/) { return true; });
  };
  commit_stage(4, 1);
  EXPECT_FALSE(gone());
  say({.uncleared = {kCircuit.src}});
  EXPECT_FALSE(gone());
  say({});
  EXPECT_TRUE(gone());
  commit_stage(0, 1);
  EXPECT_FALSE(gone());
  EXPECT_FALSE(links_.lit(kCircuit));
}

TEST_F(Evidence, ASwitchThatHasLostItsDeviceIsDownOnceItKnowsTheWiring) {
  say({.device_lost = true});
  EXPECT_TRUE(links_.down(now_, kSpine));
  commit_stage(4, 1);
  EXPECT_FALSE(links_.down(now_, kSpine));
}

TEST_F(Links, MendsAGap) {
  hear({});
  commit_proposed();
  commit_stage(0, 1);
  commands();
  now_ += 20ms;
  hear({Epoch(1), kTerm}, true);
  EXPECT_TRUE(commands().at(0).whole);
}

TEST_F(Links, HaltsWhenASwitchHoldsWhatTheLogHasLost) {
  hear({Epoch(40), Token(4)});
  commit_proposed();
  EXPECT_THAT(state_.facts().halted, testing::HasSubstr("switch 2 holds epoch 40"));
  commit_stage(0, 1);
  EXPECT_THAT(commands(), IsEmpty());

  propose(ClearHaltEntry{RequestId(1), links_.highest_epoch()});
  commit_proposed();
  hear({Epoch(40), Token(4)});
  commit_proposed();
  EXPECT_GT(commands().at(0).stamp.epoch, Epoch(40));
}

TEST_F(Links, HaltsAgainAfterAHaltWasCleared) {
  hear({Epoch(40), Token(4)});
  commit_proposed();
  commands();
  hear({Epoch(40), Token(4)});
  propose(ClearHaltEntry{RequestId(1), Epoch(20)});
  commit_proposed();
  commands();
  hear({Epoch(40), Token(4)});
  commit_proposed();
  EXPECT_THAT(state_.facts().halted, testing::HasSubstr("switch 2 holds epoch 40"));
}

}  // namespace
}  // namespace heliostat
