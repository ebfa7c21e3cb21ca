#include "experiment/sim/rehearsed_network.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>

#include "experiment/sim/simulator.h"

namespace heliostat {
namespace {

using testing::ElementsAre;

constexpr NodeId kLeaderNode{Role::kController, 0};
constexpr NodeId kSwitchNode{Role::kSwitch, 0};
constexpr NodeId kObserverNode{Role::kClient, 0};

// Sends numbered messages at set microseconds, and notes the microsecond at which others come.
class Talker : public Node {
 public:
  Talker(NodeId to, std::vector<std::int64_t> times) : to_(to), times_(std::move(times)) {}

  void receive(Time now, NodeId /*from*/, Message message, Outbox& /*out*/) override {
    EXPECT_EQ(std::get<RecordRequest>(message).next_event, heard.size());
    heard.push_back(whole_us(now - Simulator::kStart));
  }
  Time tick(Time now, Outbox& out) override {
    for (; sent_ < times_.size(); ++sent_) {
      const Time at = Simulator::kStart + 1us * times_[sent_];
      if (at > now) return at;
      out.send(to_, RecordRequest{.next_event = sent_});
    }
    return kNever;
  }

  std::vector<std::int64_t> heard;

 private:
  NodeId to_;
  std::vector<std::int64_t> times_;
  std::size_t sent_ = 0;
};

std::vector<std::int64_t> arrival_times(const RehearsalSettings& settings,
                                        const std::vector<std::int64_t>& sent, NodeId to = kSwitchNode,
                                        std::uint64_t seed = 1) {
  const Site site(Fabric{.tors = 8, .rehearsal = settings}, Layout::for_one_machine(8));
  RehearsedNetwork network(site, seed);
  Simulator simulator(network, seed);
  simulator.add(kLeaderNode, [&](const Boot&) { return std::make_unique<Talker>(to, sent); });
  simulator.add(to, [&](const Boot&) { return std::make_unique<Talker>(to, std::vector<std::int64_t>()); });
  simulator.run_until(Simulator::kStart + 1h);
  return dynamic_cast<const Talker&>(*simulator.node(to)).heard;
}

std::vector<std::int64_t> evenly(std::int64_t count, std::int64_t gap_us) {
  std::vector<std::int64_t> times(count);
  for (std::int64_t i = 0; i < count; ++i) times[i] = i * gap_us;
  return times;
}

TEST(RehearsedNetwork, ABusySenderMakesItsLaterMessagesWait) {
  EXPECT_THAT(arrival_times({.message = 10us}, {0, 0, 5, 500}), ElementsAre(110, 120, 130, 610));
}

TEST(RehearsedNetwork, BytesFillTheSendersLinkAndTheReceivers) {
  const RehearsalSettings settings{.network = Rate(1), .message = 0us};
  const std::vector<std::int64_t> alone = arrival_times(settings, {0, 0, 50'000});
  const std::int64_t each = alone[0] - 100;
  EXPECT_GT(each, 800);  // The headers take that long.
  EXPECT_THAT(alone, ElementsAre(100 + each, 100 + (2 * each), 50'100 + each));

  struct Listener : Talker {
    Listener() : Talker({}, {}) {}
    void receive(Time now, NodeId /*from*/, Message /*message*/, Outbox& /*out*/) override {
      heard.push_back(whole_us(now - Simulator::kStart));
    }
  };
  const Site site(Fabric{.tors = 8, .rehearsal = settings}, Layout::for_one_machine(8));
  RehearsedNetwork network(site, 1);
  Simulator simulator(network, 1);
  simulator.add(kLeaderNode, [](const Boot&) { return std::make_unique<Listener>(); });
  for (const NodeId sender : {kSwitchNode, {Role::kSwitch, 1}})
    simulator.add(sender, [](const Boot&) { return std::make_unique<Talker>(kLeaderNode, evenly(1, 0)); });
  simulator.run_until(Simulator::kStart + 1h);
  EXPECT_THAT(dynamic_cast<const Talker&>(*simulator.node(kLeaderNode)).heard,
              ElementsAre(100 + each, 100 + (2 * each)));
}

TEST(RehearsedNetwork, AnObserverCostsOnlyTheHop) {
  EXPECT_THAT(arrival_times({.hop_jitter = 1ms, .message = 10us}, {0, 0}, kObserverNode),
              ElementsAre(100, 100));
}

TEST(RehearsedNetwork, DemandRowsCostTheReceiver) {
  const Site site(Fabric{.tors = 8, .rehearsal = {.message = 10us, .demand_row = 2us}},
                  Layout::for_one_machine(8));
  Reports reports;
  reports.rows.heads.resize(5);
  const Conditions::Handling cost =
      RehearsedNetwork(site, 1).handling({Role::kTor, 0}, {Role::kCollector, 0}, reports);
  EXPECT_EQ(cost.sender, 10us);
  EXPECT_EQ(cost.receiver, 20us);
}

TEST(RehearsedNetwork, TheCircuitsOfACommandCostTheLeaderAndTheSwitch) {
  const Site site(Fabric{.tors = 8}, Layout::for_one_machine(8));
  const auto cost_of = [&](std::size_t changes) {
    return RehearsedNetwork(site, 1).handling(kLeaderNode, kSwitchNode,
                                              SwitchCommand{.changes = std::vector<Change>(changes)});
  };
  EXPECT_EQ(cost_of(0).sender, 6us);
  EXPECT_EQ(cost_of(0).first, 0us);
  EXPECT_EQ(cost_of(1000).sender, 86us);
  EXPECT_EQ(cost_of(1000).first, 250us);
}

TEST(RehearsedNetwork, MessagesThatComeFasterThanThePaceShareWrites) {
  std::vector<std::int64_t> times =
      arrival_times({.message = 0us, .packet_budget = 25'000}, evenly(10'000, 100));
  ASSERT_EQ(times.size(), 10'000);
  times.erase(std::ranges::unique(times).begin(), times.end());
  const Duration gap = write_gap({25'000, 4, 2}, Fabric(), Role::kController);
  EXPECT_NEAR(times.size(), 1.0s / gap + Pace::kBurst, 2);
}

TEST(RehearsedNetwork, JitterHasItsMeanAndALongTailAndFollowsTheSeed) {
  const std::vector<std::int64_t> sent = evenly(20'000, 50'000);
  const RehearsalSettings settings{.hop_jitter = 300us, .message = 0us};
  std::vector<std::int64_t> late = arrival_times(settings, sent);
  EXPECT_EQ(arrival_times(settings, sent), late);
  EXPECT_NE(arrival_times(settings, sent, kSwitchNode, 2), late);
  std::ranges::transform(late, sent, late.begin(), [](auto came, auto left) { return came - left - 100; });
  std::ranges::sort(late);
  EXPECT_GE(late.front(), 0);
  EXPECT_NEAR(std::reduce(late.begin(), late.end(), 0.0) / static_cast<double>(late.size()), 300, 30);
  EXPECT_GT(late[late.size() * 99 / 100], 1500);
}

TEST(RehearsedNetwork, JitterKeepsAConnectionInOrder) {
  EXPECT_EQ(arrival_times({.hop_jitter = 1ms}, evenly(5'000, 20)).size(), 5'000);
}

}  // namespace
}  // namespace heliostat
