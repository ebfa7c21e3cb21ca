#include "runtime/net/queue_gauge.h"

#include <gtest/gtest.h>

#include <map>

#include "runtime/net/link_rules.h"

namespace heliostat {
namespace {

// A switch writes to each of its hosts whenever the pace allows, through a machine that takes `per_packet`
// for each. The hosts, whose clocks are an hour ahead, answer at once. Returns the last packet's wait in that
// machine.
Duration standing_queue(Duration per_packet, bool adapting) {
  constexpr std::size_t kHosts = 16;
  constexpr Duration kHop = 1ms;
  struct Link {
    Pace pace{{25'000, kHosts}, Fabric{}, Role::kSwitch, Role::kTor};
    QueueGauge near;
    QueueGauge far;
  };
  std::array<Link, kHosts> links;
  std::multimap<Time, std::pair<Link*, QueueGauge::Stamp>> answers;
  Time free_at;
  Time now(100s);
  for (; now < Time(103s); now += 20us) {
    for (; !answers.empty() && answers.begin()->first <= now; answers.erase(answers.begin())) {
      const auto [link, stamp] = answers.begin()->second;
      link->near.take(now, stamp);
      if (adapting) link->pace.yield_to(link->near.queueing());
    }
    for (Link& link : links) {
      if (now < link.pace.due(true)) continue;
      link.pace.wrote(now);
      free_at = std::max(free_at, now) + per_packet;
      const std::optional<QueueGauge::Stamp> stamp = link.near.stamp(now);
      if (!stamp) continue;
      link.far.take(free_at + kHop + 1h, *stamp);
      if (const auto answer = link.far.stamp(free_at + kHop + 1h))
        answers.insert({free_at + 2 * kHop, {&link, *answer}});
    }
  }
  return free_at - now;
}

TEST(QueueGauge, APaceThatYieldsKeepsASlowMachinesQueueShort) {
  EXPECT_GT(standing_queue(125us, false), 1s);
  EXPECT_LT(standing_queue(125us, true), 8ms);
}

TEST(QueueGauge, FramesThatCanWaitDoSoLongerOnAConnectionThatWasAlwaysSlow) {
  const Fabric fabric;
  Pace pace({25'000, 865, 21, 45}, fabric, Role::kGateway, Role::kSwitch);
  QueueGauge gauge;
  Time now(100s);
  const auto hold_after_trips_of = [&](Duration trip) {
    for (int sample = 0; sample < 20; ++sample, now += 1s) gauge.take(now, {.echo = now - trip});
    pace.await_trips_of(gauge.trip());
    pace.wrote(now);
    EXPECT_LE(pace.due(true), now);
    return pace.due(false) - now;
  };
  const Duration slow = hold_after_trips_of(300ms);
  EXPECT_GT(slow, 4 * fabric.data_plane.frame_period);
  EXPECT_LT(slow, fabric.control.heartbeat());
  EXPECT_LT(hold_after_trips_of(2ms), fabric.data_plane.frame_period);
}

TEST(ResendFloor, OutlastsTheSilencesOfAConnectionWhoseBurstsNeedItsWindow) {
  const Fabric fabric{.consensus = {.election_timeout = 70ms}};
  EXPECT_GT(resend_floor(fabric, Role::kController, Role::kController, true), 70ms / 3);
  EXPECT_EQ(resend_floor(fabric, Role::kController, Role::kController, false), 8ms);
  EXPECT_EQ(resend_floor(fabric, Role::kController, Role::kSwitch, true), 8ms);
}

TEST(QueueGauge, ALongPathOrOneLatePacketIsNoQueue) {
  QueueGauge gauge;
  Time now(100s);
  for (const Duration trip : {30ms, 30ms, 30ms, 90ms, 30ms}) {
    now += 100ms;
    gauge.take(now, {.echo = now - trip - 5ms, .held = 5ms});
    EXPECT_EQ(gauge.queueing(), 0s);
  }
}

}  // namespace
}  // namespace heliostat
