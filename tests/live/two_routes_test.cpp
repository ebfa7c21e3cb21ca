#include <gmock/gmock.h>

#include "live/virtual_gateways.h"

namespace heliostat {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAreArray;

constexpr Duration kTwoHops = 2 * VirtualGateways::kStep;

// Host 0 prefers the gateways in the order of their numbers.
struct RoutedCluster : VirtualGateways {
  using VirtualGateways::VirtualGateways;

  Process& host() { return (*this)[hosts().front()]; }
  Process& spine() { return (*this)[switches().back()]; }
  Process& gateway(std::size_t index) { return (*this)[gateway_numbered(index)]; }

  void for_each_end(const std::function<void(Process& end, NodeId far_end)>& visit) {
    for (const NodeId one : hosts()) {
      for (const NodeId other : switches()) {
        visit((*this)[one], other);
        visit((*this)[other], one);
      }
    }
  }
  void send_urgent() {
    for_each_end([&](Process& end, NodeId far_end) {
      if (now() >= end.paused_until) end.say(far_end, true);
    });
  }
  // Since the last call, in rising order.
  std::vector<Duration> take_urgent_delays() {
    std::vector<Duration> all;
    for_each_end([&](Process& end, NodeId far_end) {
      std::ranges::copy(std::exchange(end.received[far_end].urgent_delays, {}), std::back_inserter(all));
    });
    std::ranges::sort(all);
    return all;
  }
  Duration longest_silence() {
    Duration longest{};
    for_each_end([&](Process& end, NodeId far_end) {
      const Received& from = end.received.at(far_end);
      longest = std::max({longest, from.longest_silence, now() - from.heard_at});
    });
    return longest;
  }
  void expect_nothing_lost() {
    std::map<std::pair<NodeId, NodeId>, std::uint64_t> sent;
    for_each_end([&](Process& end, NodeId far_end) { sent[{far_end, end.id}] = end.sent[far_end]; });
    run(500ms);
    for_each_end([&](Process& end, NodeId far_end) {
      EXPECT_GE(end.received[far_end].messages, (sent[{end.id, far_end}]));
      EXPECT_TRUE(end.received[far_end].in_order);
      EXPECT_THAT(end.told_dead, IsEmpty());
      EXPECT_EQ(end.refused, 0);
    });
  }
};

// Stops and wakes each process in turn, for 5 to 60 ms each time.
std::function<void()> repeated_stalls(RoutedCluster& cluster, const std::vector<NodeId>& victims,
                                      std::uint64_t seed) {
  return [&cluster, victims, random = std::mt19937_64(seed), next = std::map<NodeId, Time>()]() mutable {
    const auto draw = [&] { return 5ms + (random() % 56) * 1ms; };
    for (const NodeId victim : victims) {
      if (cluster.now() < next[victim] || !cluster.runs(victim)) continue;
      cluster.pause(victim, draw());
      next[victim] = cluster[victim].paused_until + draw();
    }
  };
}

TEST(TwoRoutes, HostsWithOneFirstGatewayDifferInTheirSecond) {
  std::set<std::uint32_t> seconds;
  for (int host = 2; host < 20; host += 5)
    seconds.insert(GatewayRange{0, 5}.preferred(HostId(host), 1).index);
  EXPECT_THAT(seconds, ElementsAre(0, 1, 3, 4));
}

TEST(TwoRoutes, AnUrgentMessageDoesNotWaitForEitherGatewayThatHasJustStopped) {
  for (const std::size_t stopped : {0, 1}) {
    RoutedCluster cluster({.gateways = 6});
    cluster.pause(gateway_numbered(stopped), 1s);
    cluster.run(1s, [&] { cluster.send_urgent(); });
    const std::vector<Duration> delays = cluster.take_urgent_delays();
    ASSERT_GT(delays.size(), 3900);
    EXPECT_EQ(delays.back(), kTwoHops);
    cluster.expect_nothing_lost();
  }
}

TEST(TwoRoutes, RenewalsTakeOneRoute) {
  RoutedCluster cluster({.gateways = 6});
  cluster.run(2s);
  const std::size_t before = cluster.host().relayed_out;
  cluster.run(1s);
  EXPECT_EQ(cluster.host().relayed_out - before, 10 * cluster.switches().size());
}

TEST(TwoRoutes, BeatsShareOneFrameAndReachOnlyTheSwitchesThatItNames) {
  RoutedCluster cluster({.gateways = 2, .demand_aware_spines = 3});
  const std::vector<NodeId>& switches = cluster.switches();
  const NodeId host = cluster.host().id;
  const auto beats_at = [&](NodeId end, NodeId from) { return cluster[end].received[from].beats; };
  for (const NodeId named : {switches[0], switches[1]}) cluster.host().routing->relay(named, LinkBeat{});
  EXPECT_EQ(cluster.host().bundles_out, 0);
  cluster.run(1s);
  EXPECT_EQ(cluster.host().bundles_out, 1);
  EXPECT_EQ(beats_at(switches[0], host), 1);
  EXPECT_EQ(beats_at(switches[1], host), 1);
  EXPECT_EQ(beats_at(switches[2], host), 0);

  cluster[switches[1]].routing->relay(host, LinkBeat{});
  cluster.run(1s);
  EXPECT_EQ(beats_at(host, switches[0]), 0);
  EXPECT_EQ(beats_at(host, switches[1]), 1);
  EXPECT_EQ(beats_at(host, switches[2]), 0);
}

TEST(TwoRoutes, GatewaysThatKeepStallingAreLeftForCalmOnes) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    RoutedCluster cluster({.gateways = 7, .hosts = 7, .seed = seed});
    const auto stall =
        repeated_stalls(cluster, {gateway_numbered(1), gateway_numbered(2), gateway_numbered(3)}, seed);
    cluster.run(1s, stall);
    cluster.run(3s, [&] {
      stall();
      if (cluster.now().time_since_epoch() % 7ms == 0s) cluster.send_urgent();
    });
    const std::vector<Duration> delays = cluster.take_urgent_delays();
    EXPECT_EQ(delays[delays.size() * 99 / 100], kTwoHops) << "seed " << seed;
    cluster.expect_nothing_lost();
  }
}

TEST(TwoRoutes, AHostReturnsToTheGatewayThatItPrefersOnceThatIsCalm) {
  RoutedCluster cluster({.gateways = 6});
  cluster.pause(gateway_numbered(0), 400ms);
  cluster.run(5s);
  const std::size_t before = cluster.gateway(0).relayed_out;
  cluster.run(1s);
  EXPECT_EQ(cluster.gateway(0).relayed_out - before, 20 * cluster.switches().size());
}

// Bug 761.
TEST(TwoRoutes, NoRouteChangesWhenEveryGatewayIsSlowOrAnEndStalls) {
  RoutedCluster cluster({.gateways = 6});
  cluster.run(2s);
  const std::size_t before = cluster.gateway(1).relayed_out;
  const std::size_t handshakes = cluster.host().handshakes;
  for (int second = 0; second < 40; ++second) {
    for (std::size_t index = 0; index < 6; ++index) {
      cluster.gateway(index).lag = (second % 4) * 50ms;
      if (second % 2 == 0) cluster.pause(gateway_numbered(index), 400ms);
    }
    if (second % 4 == 1) cluster.pause(second % 8 == 1 ? cluster.host().id : cluster.spine().id, 400ms);
    cluster.run(1s);
  }
  EXPECT_EQ(cluster.gateway(1).relayed_out, before);
  EXPECT_EQ(cluster.host().handshakes, handshakes);
}

// Each runs for an agent and for an emulator, with few gateways and with many.
class FailingGateways : public testing::TestWithParam<std::tuple<Connections, std::uint32_t>> {
 protected:
  static VirtualGateways::Shape shape() {
    return {.gateways = std::get<1>(GetParam()), .connections = std::get<0>(GetParam())};
  }

  RoutedCluster cluster_{shape()};
};

TEST_P(FailingGateways, NoLinkFallsQuietWheneverAGatewayStops) {
  for (Duration phase{}; phase < 500ms; phase += 7ms) {
    RoutedCluster cluster(shape());
    cluster.run(phase);
    cluster.pause(gateway_numbered(0), 400ms);
    cluster.run(1s);
    EXPECT_LT(cluster.longest_silence(), cluster.control().quiet_after) << in_ms(phase);
  }
}

// Bug 3154. A link may fall quiet here, as an answer takes a third of `quiet_after` and a message as long.
TEST_P(FailingGateways, EachSilentGatewayInARowIsLeftAsSoonThoughTheOthersAreSlow) {
  for (std::size_t index = 0; index < shape().gateways; ++index) cluster_.gateway(index).lag = 40ms;
  cluster_.run(3s);
  for (std::size_t silent = 0; silent < 6; ++silent) {
    cluster_.pause(gateway_numbered(silent % std::min(shape().gateways, 3U)), 900ms);
    cluster_.run(1200ms);
  }
  EXPECT_LT(cluster_.longest_silence(), 2 * cluster_.control().quiet_after);
  cluster_.expect_nothing_lost();
}

TEST_P(FailingGateways, ADeadGatewayIsLeftWithNoHandshake) {
  const std::size_t handshakes = cluster_.host().handshakes;
  cluster_.kill(gateway_numbered(0));
  cluster_.run(2s);
  EXPECT_LT(cluster_.longest_silence(), 2 * cluster_.control().heartbeat());
  EXPECT_EQ(cluster_.host().handshakes, handshakes);
  EXPECT_EQ(cluster_.host().routing->short_of_routes().size(), cluster_.switches().size());
  cluster_.start(gateway_numbered(0));
  cluster_.expect_nothing_lost();
  EXPECT_THAT(cluster_.host().routing->short_of_routes(), IsEmpty());
}

TEST_P(FailingGateways, AHostGoesAroundAGatewayThatIsCutOffFromOneSwitch) {
  cluster_.cut(gateway_numbered(0), cluster_.spine().id);
  cluster_.run(3s);
  EXPECT_LT(cluster_.longest_silence(), 2 * cluster_.control().quiet_after);
  cluster_.expect_nothing_lost();
}

TEST_P(FailingGateways, ADeathTogetherWithAGatewaysIsNoticedAtOnce) {
  for (const bool gateway_first : {false, true}) {
    for (const bool of_host : {false, true}) {
      RoutedCluster cluster(shape());
      const NodeId dead = of_host ? cluster.host().id : cluster.spine().id;
      const auto& told = (of_host ? cluster.spine() : cluster.host()).told_dead;
      cluster.pause(gateway_numbered(0), 1s);
      cluster.kill(gateway_first ? gateway_numbered(0) : dead);
      cluster.run(5ms);
      cluster.kill(gateway_first ? dead : gateway_numbered(0));
      cluster.run(5ms);
      EXPECT_THAT(told, ElementsAre(dead)) << gateway_first << of_host;
    }
  }
}

TEST_P(FailingGateways, ADeathThatNoGatewaySawIsNoticedAfterALease) {
  const NodeId host = cluster_.host().id;
  for (const NodeId gateway : std::set(cluster_.host().peers)) cluster_.kill(gateway);
  cluster_.kill(host);
  cluster_.start(gateway_numbered(0));
  cluster_.run(cluster_.control().lease + 200ms);
  EXPECT_THAT(cluster_.spine().told_dead, ElementsAre(host));
}

// Bug 4301, what was left of it.
TEST_P(FailingGateways, AProcessThatIsPausedAsItsGatewayDiesIsNotTakenForDead) {
  for (const bool of_host : {false, true}) {
    RoutedCluster cluster(shape());
    cluster.pause(of_host ? cluster.host().id : cluster.spine().id, 3s);
    cluster.kill(gateway_numbered(0));
    cluster.run(4s);
    cluster.for_each_end([](auto& end, NodeId /*far_end*/) { EXPECT_THAT(end.told_dead, IsEmpty()); });
  }
}

// Bug 4321. With emulators, each switch keeps a gateway for control.
TEST_P(FailingGateways, NobodyIsTakenForDeadWhileAllTheirGatewaysAre) {
  for (std::size_t index = 0; index < shape().gateways; ++index) cluster_.kill(gateway_numbered(index));
  cluster_.run(3s);
  for (std::size_t index = 0; index < shape().gateways; ++index) cluster_.start(gateway_numbered(index));
  cluster_.run(3s);
  cluster_.for_each_end([&](auto& end, NodeId far_end) {
    EXPECT_THAT(end.told_dead, IsEmpty());
    EXPECT_LT(cluster_.now() - end.received[far_end].heard_at, cluster_.control().quiet_after);
  });
}

// All but the last gateway keep stalling, and are killed, paused, cut off and started at random.
TEST_P(FailingGateways, NothingIsLostAndNobodyBlamedUnderRandomFaults) {
  for (std::uint64_t seed = 0; seed < 30 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    VirtualGateways::Shape drawn = shape();
    drawn.gateways = std::min(drawn.gateways, 3U);
    drawn.hosts = 3;
    drawn.seed = seed;
    RoutedCluster cluster(drawn);
    std::vector<NodeId> stalling = cluster.hosts();
    stalling.push_back(cluster.spine().id);
    for (std::size_t index = 0; index < drawn.gateways; ++index) stalling.push_back(gateway_numbered(index));
    const auto stall = repeated_stalls(cluster, stalling, seed);
    std::mt19937_64 random(seed);
    for (int fault = 0; fault < 20; ++fault) {
      const NodeId victim = gateway_numbered(random() % (drawn.gateways - 1));
      const std::uint64_t kind = random() % 4;
      if (!cluster.runs(victim)) cluster.start(victim);
      if (kind == 0) cluster.kill(victim);
      if (kind == 1) cluster.pause(victim, (random() % 600) * 1ms);
      if (kind == 2) cluster.cut(victim, stalling[random() % 4]);
      if (kind == 3) cluster.heal();
      cluster.run((random() % 400) * 1ms, [&] {
        if (kind != 1) stall();
        if (random() % 20 == 0) cluster.send_urgent();
      });
    }
    cluster.expect_nothing_lost();
  }
}

TEST_P(FailingGateways, NothingIsLostAndNobodyBlamedWhileEveryProcessKeepsStallingForLong) {
  std::vector<NodeId> all = cluster_.hosts();
  std::ranges::copy(cluster_.switches(), std::back_inserter(all));
  for (std::size_t index = 0; index < shape().gateways; ++index) all.push_back(gateway_numbered(index));
  for (std::uint64_t seed = 0; seed < 30; ++seed) {
    std::mt19937_64 random(seed);
    for (const NodeId victim : all) {
      if (random() % 2 == 0) cluster_.pause(victim, 50ms + (random() % 551) * 1ms);
    }
    cluster_.run(750ms, [&] {
      if (random() % 20 == 0) cluster_.send_urgent();
    });
  }
  cluster_.expect_nothing_lost();
}

INSTANTIATE_TEST_SUITE_P(Ends, FailingGateways,
                         testing::Combine(testing::Values(Connections::kOnlyControl,
                                                          Connections::kWithoutControl),
                                          testing::Values(2, 6)));

TEST(GatewaySearch, FindsTheOneGatewayThatRunsAndHangsUpOnceItIsNotNeeded) {
  RoutedCluster cluster({.gateways = 47});
  const std::set<NodeId> standing = cluster.host().peers;
  for (std::size_t index = 0; index < 46; ++index) cluster.kill(gateway_numbered(index));
  cluster.run(47 * cluster.control().heartbeat());
  EXPECT_LT(cluster.now() - cluster.host().received[cluster.spine().id].heard_at, 100ms);
  for (const NodeId gateway : standing) cluster.start(gateway);
  for (const NodeId spine : cluster.switches()) cluster[spine].told_dead.clear();
  cluster.run(3s);
  EXPECT_THAT(cluster.host().peers, UnorderedElementsAreArray(standing));
  EXPECT_THAT(cluster.spine().told_dead, IsEmpty());
}

TEST(GatewaySearch, FindsTheOneGatewayThatHearsASwitch) {
  RoutedCluster cluster({.gateways = 47});
  for (std::size_t index = 0; index < 46; ++index) cluster.cut(gateway_numbered(index), cluster.spine().id);
  cluster.run(45 * 2 * cluster.control().quiet_after);
  EXPECT_LT(cluster.now() - cluster.host().received[cluster.spine().id].heard_at, 100ms);
  cluster.run(5s);
  EXPECT_EQ(cluster.host().peers.size(), 5);
}

TEST(GatewaySearch, AsksEverMoreSeldomForADeadSwitch) {
  RoutedCluster cluster({.gateways = 6});
  const std::size_t before = cluster.host().handshakes;
  cluster.kill(cluster.spine().id);
  cluster.run(1000 * cluster.control().heartbeat());
  EXPECT_LE(cluster.host().handshakes - before, 7);
}

TEST(GatewaySearch, ANewHostAsksSeldomWhileGatewaysAreTooBusyToAnswer) {
  RoutedCluster cluster({.gateways = 45});
  const NodeId host = cluster.host().id;
  cluster.kill(host);
  for (std::size_t index = 0; index < 45; ++index) cluster.gateway(index).lag = 1min;
  cluster.start(host);
  cluster.run(320 * cluster.control().heartbeat());
  EXPECT_LE(cluster.host().handshakes, 12);
}

}  // namespace
}  // namespace heliostat
