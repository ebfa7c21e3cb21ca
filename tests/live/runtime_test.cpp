#include "deploy/readiness.h"
#include "experiment/runner/usage_tally.h"
#include "live/live_fixture.h"
#include "runtime/clients/client_thread.h"

namespace heliostat {
namespace {

using testing::HasSubstr;

using RuntimeTest = NetworkTest;

// Says whether it is ready, and wakes at the times that it is given.
class Puppet : public Node {
 public:
  void receive(Time /*now*/, NodeId from, Message /*message*/, Outbox& out) override {
    out.send(from, Record{.incarnation = Incarnation(7), .ready = ready});
  }
  Time tick(Time now, Outbox& /*out*/) override {
    ticks.push_back(now);
    return wake_at;
  }
  [[nodiscard]] std::optional<Error> failure() const override { return error; }

  bool ready = false;
  Time wake_at = kNever;
  std::optional<Error> error;
  std::vector<Time> ticks;
};

TEST_F(RuntimeTest, TicksAtTheStartAndNotAgainBeforeTheTimeAskedFor) {
  const auto runtime = must(Runtime::create(cluster_));
  Puppet node;
  node.wake_at = clock_now() + 20ms;
  must(runtime->run(node, [&] { return node.ticks.size() == 2; }));
  EXPECT_GE(node.ticks[1], node.wake_at);
}

TEST_F(RuntimeTest, PostedWorkIsFollowedByATickAndAFailureEndsTheRun) {
  const auto runtime = must(Runtime::create(cluster_));
  Puppet node;
  const std::jthread other([&] { runtime->post([&] { node.error = Error{.message = "disk full"}; }); });
  EXPECT_EQ(error_of(runtime->run(node)), "disk full");
  EXPECT_EQ(node.ticks.size(), 2);
}

TEST_F(RuntimeTest, AwaitingReadinessNamesWhoIsMissingAndWhy) {
  Puppet node;
  ClientThread collector(must(Runtime::create(cluster_, kCollector)));
  collector.start([&](Runtime& own) { must(own.run(node)); });
  const auto client = must(Runtime::create(cluster_));
  EXPECT_THAT(error_of(await_ready(cluster_, *client, any_boot({kCollector, kHost}), 1s)),
              HasSubstr("collector:0, tor:0 (Connection refused)"));

  collector.post([&] { node.ready = true; });
  EXPECT_EQ(must(await_ready(cluster_, *client, any_boot({kCollector}), 60s)).at(kCollector), Incarnation(7));
  EXPECT_FALSE(await_ready(cluster_, *client, {{kCollector, Incarnation(7)}}, 200ms));
}

TEST_F(RuntimeTest, ControlOvertakesBulkAndALossIsToldAfterBoth) {
  Endpoint& host = start(kHost);
  Endpoint& spine = start(kSwitch);
  connect(host, spine);
  host.transport->send(kSwitch, RecordRequest{});
  host.transport->send(kSwitch, numbered<Uplink>(7));
  host.step();
  kill(host);
  const Time give_up = clock_now() + 60s;
  while (spine.counters().broken == 0 && clock_now() < give_up) spine.loop.wait(clock_now() + 1ms);
  EXPECT_THAT(spine.numbers_from<Uplink>(kHost), testing::ElementsAre(7));
  EXPECT_THAT(spine.lost, testing::IsEmpty());
  spine.step();
  EXPECT_TRUE(std::holds_alternative<RecordRequest>(spine.heard.back().message));
  EXPECT_THAT(spine.lost, testing::ElementsAre(kHost));
}

TEST_F(RuntimeTest, AFlushWritesControlWhileTheTickGoesOn) {
  struct Hasty : Node {
    void receive(Time /*now*/, NodeId /*from*/, Message /*message*/, Outbox& /*out*/) override {}
    Time tick(Time now, Outbox& out) override {
      during_tick(out);
      return now + 1ms;
    }
    std::function<void(Outbox&)> during_tick;
  } node;
  Endpoint& spine = start(kSwitch);
  const auto runtime = must(Runtime::create(cluster_, kHost));
  node.during_tick = [&](Outbox& out) {
    out.send(kSwitch, numbered<Uplink>(0));
    spine.step();
  };
  must(runtime->run(node, [&] { return !spine.heard.empty(); }));

  node.during_tick = [&](Outbox& out) {
    out.send(kSwitch, RecordRequest{});
    auto release = numbered<Uplink>(1);
    release.releases.push_back({TorId(0)});
    out.send(kSwitch, release);
    out.flush();
    EXPECT_TRUE(eventually([&] { return spine.numbers_from<Uplink>(kHost).back() == 1; }));
    EXPECT_THAT(out.messages, testing::SizeIs(1));
  };
  must(runtime->run(node, [] { return true; }));
}

TEST(LongestTurn, LastsForAtLeastAMinute) {
  LongestTurn turns;
  turns.add(Time(100s), Time(100s + 7ms));
  turns.add(Time(159s), Time(159s + 1ms));
  EXPECT_EQ(turns.longest(Time(161s)), 7ms);
  EXPECT_EQ(turns.longest(Time(400s)), 0s);
}

TEST(Clock, StartsAtUnixTime) {
  const Duration before = std::chrono::system_clock::now().time_since_epoch();
  const Duration ours = clock_now().time_since_epoch();
  EXPECT_GE(ours, before - 1ms);
  EXPECT_LE(ours, std::chrono::system_clock::now().time_since_epoch() + 1ms);
}

TEST(UsageTally, TakesRatesWithinEachBootOnly) {
  const Fabric fabric = small_fabric();
  UsageTally tally(fabric);
  tally.count_from(Time(10s), 1s);
  const auto sample = [&](Duration boot, Duration at, Duration cpu, std::uint64_t packets) {
    const ProcessUsage usage{.asked_at = Time(at),
                             .as_of = Time(at),
                             .started_at = Time(boot),
                             .cpu = cpu,
                             .net = {.packets = {.in = packets}}};
    tally.add(kHost, usage, Time(at + 2ms));
  };
  sample(0s, 10s, 5s, 9000);
  sample(0s, 11s, 5500ms, 9100);
  sample(11s, 12s, 100ms, 50);
  sample(11s, 13s, 200ms, 350);
  const Json summary = tally.summarise();
  EXPECT_EQ(summary["cost"]["tor"]["cores"], 0.3);
  EXPECT_EQ(summary["cost"]["tor"]["peak_packets_in_per_second"], 300);
  EXPECT_EQ(summary["round_trip_us"], 2000);
}

TEST(UsageTally, TakesNoRateOverAMomentOrBeforeTheStart) {
  const Fabric fabric = small_fabric();
  UsageTally tally(fabric);
  tally.count_from(Time(10s), 1s);
  const auto sample = [&](Duration asked, Duration answered, std::uint64_t packets) {
    tally.add(kHost, {.asked_at = Time(asked), .as_of = Time(answered), .net = {.packets = {.in = packets}}},
              Time(answered));
  };
  sample(9s, 9s, 0);
  sample(10s, 10s, 5000);
  sample(10001ms, 10001ms, 5064);  // Asked twice in a row.
  sample(11s, 11s, 5200);
  sample(12s, 13s, 5300);
  sample(13s, 13001ms, 5364);  // Answered twice in a row.
  EXPECT_EQ(tally.summarise()["cost"]["tor"]["peak_packets_in_per_second"], 200);
}

}  // namespace
}  // namespace heliostat
