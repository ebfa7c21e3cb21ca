#include "experiment/sim/simulator.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace heliostat {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr NodeId kA{Role::kClient, 1};
constexpr NodeId kB{Role::kClient, 2};
constexpr NodeId kC{Role::kClient, 3};

Message numbered(std::uint64_t number) { return RecordRequest{.next_event = number}; }
std::uint64_t number_of(const Message& message) { return std::get<RecordRequest>(message).next_event; }

DiskOp write(std::uint64_t id, std::uint64_t offset, std::string bytes) {
  return {.id = id, .file = "log", .offset = offset, .bytes = std::move(bytes)};
}

using Script = std::map<Duration, std::function<void(Outbox&)>>;

// Follows a script, and writes down its input with the microsecond at which it came.
class Actor : public Node {
 public:
  Actor(Script script, std::vector<std::string>& seen) : script_(std::move(script)), seen_(seen) {}

  void receive(Time now, NodeId from, Message message, Outbox& /*out*/) override {
    see(now, fmt::format("{} from {}", number_of(message), from.index));
  }
  void disconnected(Time now, NodeId peer) override { see(now, fmt::format("lost {}", peer.index)); }
  void disk_done(Time now, const DiskDone& done) override {
    see(now, fmt::format("synced {}", done.id));
    if (!done.error.empty()) failure_ = Error{.message = done.error};
  }
  void kept(Time now, KeptPart /*part*/, std::string_view bytes) override {
    see(now, fmt::format("kept {}", bytes));
  }
  Time tick(Time now, Outbox& out) override {
    for (; !script_.empty(); script_.erase(script_.begin())) {
      const Time at = Simulator::kStart + script_.begin()->first;
      if (at > now) return at;
      script_.begin()->second(out);
    }
    return kNever;
  }
  [[nodiscard]] std::optional<Error> failure() const override { return failure_; }

 private:
  void see(Time now, const std::string& what) {
    seen_.push_back(fmt::format("{}: {}", whole_us(now - Simulator::kStart), what));
  }

  Script script_;
  std::vector<std::string>& seen_;
  std::optional<Error> failure_;
};

class Adjustable : public Conditions {
 public:
  Adjustable() : Conditions({}) {}

  Delays carry(Time /*now*/, NodeId /*from*/, NodeId /*to*/, const Message* /*message*/) override {
    return delays;
  }
  std::string finish(NodeId node, const DiskOp& op, DiskImage& image) override {
    return disk_error.empty() ? Conditions::finish(node, op, image) : disk_error;
  }

  Delays delays{0ns};
  std::string disk_error;
};

class SimulatorTest : public testing::Test {
 protected:
  NodeFactory actor(NodeId id, Script script) {
    return [this, id, script = std::move(script)](const Boot& boot) mutable {
      boots_.push_back(boot);
      return std::make_unique<Actor>(std::exchange(script, {}), seen_[id]);
    };
  }
  void add(NodeId id, Script script = {}) { simulator_.add(id, actor(id, std::move(script))); }
  void run_to(Duration offset) { simulator_.run_until(Simulator::kStart + offset); }
  static auto sends(NodeId to, std::uint64_t number) {
    return [=](Outbox& out) { out.send(to, numbered(number)); };
  }
  static auto asks(const DiskOp& op) {
    return [=](Outbox& out) { out.disk.push_back(op); };
  }

  std::map<NodeId, std::vector<std::string>> seen_;
  std::vector<Boot> boots_;
  Adjustable conditions_;
  Simulator simulator_{conditions_, 1};
};

TEST_F(SimulatorTest, AKeptRecordOutlastsAFullDiskAndARestart) {
  conditions_.disk_error = "no space";
  add(kA, {{5us, [](Outbox& out) { out.keep[KeptPart::kDrains] = "drained"; }}});
  run_to(1s);
  EXPECT_THAT(seen_[kA], IsEmpty());
  conditions_.disk_error.clear();
  run_to(2s);
  EXPECT_THAT(seen_[kA], ElementsAre(testing::EndsWith("kept drained")));
  simulator_.restart(kA);
  EXPECT_EQ(boots_.back().kept[KeptPart::kDrains].bytes, "drained");
  EXPECT_THAT(boots_.back().disk, IsEmpty());
}

TEST_F(SimulatorTest, MessagesTakeAHopAndTiesGoBySender) {
  add(kB, {{5us, sends(kC, 1)}});
  add(kA, {{5us, [](Outbox& out) { out.send(kC, numbered(9)), out.send(kC, numbered(8)); }}});
  add(kC);
  run_to(1s);
  EXPECT_THAT(seen_[kC], ElementsAre("105: 9 from 1", "105: 8 from 1", "105: 1 from 2"));
}

TEST_F(SimulatorTest, IdleTimeIsSkippedAndTimersRoundUp) {
  add(kA, {{24h + 1ns, sends(kB, 1)}});
  add(kB);
  int steps = 0;
  for (; simulator_.now() != kNever; ++steps) simulator_.step();
  EXPECT_THAT(seen_[kB], ElementsAre("86400000101: 1 from 1"));
  EXPECT_EQ(steps, 4);
}

TEST_F(SimulatorTest, ConditionsLoseDelayAndRepeatMessages) {
  add(kA, {{0ms, sends(kB, 1)}, {1ms, sends(kB, 2)}});
  add(kB);
  conditions_.delays = {};
  run_to(1ms);
  conditions_.delays = {50us, 7us};
  run_to(1s);
  EXPECT_THAT(seen_[kB], ElementsAre("1107: 2 from 1", "1150: 2 from 1"));
}

TEST_F(SimulatorTest, OnlyPeersHearOfAKillAndInputIsLostUntilTheRestart) {
  add(kA, {{0ms, sends(kB, 1)}, {2ms, sends(kB, 2)}, {4ms, sends(kB, 3)}});
  add(kB);
  add(kC);
  run_to(1ms);
  simulator_.kill(kB);
  run_to(3ms);
  simulator_.restart(kB);
  run_to(1s);
  EXPECT_THAT(seen_[kA], ElementsAre("1100: lost 2"));
  EXPECT_THAT(seen_[kB], ElementsAre("100: 1 from 1", "4100: 3 from 1"));
  EXPECT_THAT(seen_[kC], IsEmpty());
  EXPECT_NE(boots_[1].incarnation, boots_[3].incarnation);
}

TEST_F(SimulatorTest, APausedNodeGetsItsInputAndTimersOnResuming) {
  add(kA, {{1ms, sends(kB, 1)}, {2ms, sends(kB, 2)}});
  add(kB, {{1ms, sends(kA, 3)}});
  simulator_.pause(kB);
  run_to(5ms);
  simulator_.resume(kB);
  run_to(1s);
  EXPECT_THAT(seen_[kB], ElementsAre("5000: 1 from 1", "5000: 2 from 1"));
  EXPECT_THAT(seen_[kA], ElementsAre("5100: 3 from 2"));
}

TEST_F(SimulatorTest, RestartingAPausedNodeLosesItsWaitingInput) {
  add(kA, {{1ms, sends(kB, 1)}, {6ms, sends(kB, 2)}});
  add(kB);
  simulator_.pause(kB);
  run_to(5ms);
  simulator_.restart(kB);
  run_to(1s);
  EXPECT_THAT(seen_[kB], ElementsAre("6100: 2 from 1"));
}

TEST_F(SimulatorTest, WritesQueuedBehindASyncShareTheNext) {
  const DiskOp snapshot{4, DiskOp::Kind::kReplace, DiskOp::Lane::kBackground, "snapshot", 0, "s"};
  add(kA, {{0us, asks(write(1, 0, "abc"))},
           {100us, asks(write(2, 2, "XY"))},
           {200us, asks(write(3, 5, "z"))},
           {300us, asks(snapshot)}});
  run_to(1s);
  EXPECT_THAT(seen_[kA], ElementsAre("500: synced 1", "800: synced 4", "1000: synced 2", "1000: synced 3"));
  EXPECT_EQ(simulator_.disk(kA), (DiskImage{{"log", std::string("abXY\0z", 6)}, {"snapshot", "s"}}));
}

TEST_F(SimulatorTest, ARestartKeepsOnlyWhatWasSynced) {
  add(kA, {{0us, asks(write(1, 0, "old"))}, {600us, asks(write(2, 0, "new"))}});
  run_to(700us);
  simulator_.restart(kA);
  run_to(1s);
  EXPECT_EQ(boots_.back().disk, (DiskImage{{"log", "old"}}));
  EXPECT_THAT(seen_[kA], ElementsAre("500: synced 1"));
}

TEST_F(SimulatorTest, ANodeThatFailsIsStoppedAndSaysWhy) {
  conditions_.disk_error = "no space";
  add(kA, {{0us, asks(write(1, 0, "x"))}});
  run_to(1s);
  EXPECT_EQ(simulator_.node(kA), nullptr);
  EXPECT_THAT(simulator_.notes(), ElementsAre(testing::Field(&Note::text, "stopped: no space")));
}

TEST_F(SimulatorTest, TheConductorActsAtItsExactInstant) {
  add(kA, {{1000us, sends(kB, 1)}, {1029us, sends(kB, 2)}, {1030us, sends(kB, 3)}});
  add(kB);
  simulator_.add_conductor(kC, actor(kC, {{1030us, [&](Outbox& /*out*/) { simulator_.kill(kA); }}}));
  run_to(1s);
  EXPECT_THAT(seen_[kB], ElementsAre("1100: 1 from 1", "1129: 2 from 1", "1130: lost 1"));
}

// What it says depends on the order of everything that it has heard.
class Gossip : public Node {
 public:
  static constexpr std::uint32_t kCount = 40;

  explicit Gossip(const Boot& boot) : random_(boot.incarnation.value) {}

  void receive(Time /*now*/, NodeId from, Message message, Outbox& /*out*/) override {
    heard_ = heard_ * 31 + number_of(message) + from.index;
  }
  Time tick(Time now, Outbox& out) override {
    if (now < next_) return next_;
    out.send({Role::kClient, static_cast<std::uint32_t>(heard_ % kCount)}, numbered(heard_ + random_.next()));
    return next_ = now + 20us * random_.between(1, 9);
  }

 private:
  Random random_;
  std::uint64_t heard_ = 0;
  Time next_;
};

std::uint64_t gossip_digest(std::uint64_t seed, std::size_t threads, Duration stride) {
  Conditions conditions({});
  Simulator simulator(conditions, seed, threads);
  for (std::uint32_t index = 0; index < Gossip::kCount; ++index)
    simulator.add({Role::kClient, index}, [](const Boot& boot) { return std::make_unique<Gossip>(boot); });
  while (simulator.now() < Simulator::kStart + 63ms) simulator.run_until(simulator.now() + stride);
  return simulator.digest();
}

TEST(Determinism, TheDigestDependsOnTheSeedAndNotOnThreadsOrWindows) {
  const std::uint64_t expected = gossip_digest(1, 1, 63ms);
  EXPECT_EQ(gossip_digest(1, 2, 63ms), expected);
  EXPECT_EQ(gossip_digest(1, 7, 63ms), expected);
  EXPECT_EQ(gossip_digest(1, 3, 63us), expected);
  EXPECT_NE(gossip_digest(2, 1, 63ms), expected);
}

}  // namespace
}  // namespace heliostat
