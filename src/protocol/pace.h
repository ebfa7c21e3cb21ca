// How often processes may write to each other, live and in rehearsal.
#pragma once

#include "fabric/fabric.h"
#include "fabric/layout.h"

namespace heliostat {

// A limit on each process, and the numbers of peers among which it is divided.
struct PacketBudget {
  std::int64_t per_second = 0;  // Each way. 0 means any.
  std::size_t hosts = 1;
  std::size_t collectors = 1;
  std::size_t gateways = 0;
  bool gateways_carry_frames = true;  // If not, they have no connection to a static or rotor spine.
};

constexpr bool steers(Role role) { return role == Role::kController || role == Role::kCollector; }

// The mean time between writes on each busy connection of a role that keeps it within the packet budget.
Duration write_gap(const PacketBudget& budget, const Fabric& fabric, Role role);
// The packets a second that a leader's budget has for reports that come straight from hosts.
constexpr std::int64_t share_of_hosts(std::int64_t per_second) { return (per_second + 2) / 3; }
// What a packet carries at an MTU of 1,500.
inline constexpr std::int64_t kOrdinaryPacketBytes = 1448;

// When one connection may be written to. A frame that finds it idle never waits.
class Pace {
 public:
  // Urgent writes that may follow each other at once, after a lull.
  static constexpr int kBurst = 8;

  Pace() = default;  // Nothing waits.
  // The same at both ends, and slow enough for the busier one. But a switch has one leader and a host one
  // collector, so those connections keep the pace of the leader or the collector. Hosts divide their share of
  // a leader evenly.
  Pace(const PacketBudget& budget, const Fabric& fabric, Role one, Role other);

  [[nodiscard]] bool adapts() const { return most_slack_ > 0s; }
  [[nodiscard]] Duration longest_gap() const { return gap_ + std::max(most_slack_, most_restraint_); }
  // Widens the gap by the time for which packets queue on the way. Waiting here instead lets them merge.
  void yield_to(Duration queueing) { for_queues_ = std::min(queueing, most_slack_); }
  // What is sent by the clock waits for about a round trip after a write, once that is longer than its
  // period. So a network or a peer that cannot keep up gets fewer and fuller packets until it can, even if it
  // was never seen with empty queues.
  void await_trips_of(Duration trip) {
    hold_ = std::clamp(trip, least_hold_, most_hold_);
    for_trips_ = std::clamp<Duration>(trip - harmless_trip_, 0s, most_for_trips_);
  }
  // Widens the gap for a process at either end that is short of budget. At 100 the pace is its slowest.
  void restrain(std::int64_t percent) { for_budget_ = most_restraint_ * percent / 100; }

  [[nodiscard]] Time due(bool urgent) const {
    const Time earliest = paid_until_ - (kBurst - 1) * (gap_ + slack());
    return urgent ? earliest : std::max(earliest, last_write_ + hold_);
  }
  // A write of several packets costs more, so the next ones merge and fill theirs.
  void wrote(Time now, std::int64_t packets = 1) {
    last_write_ = now;
    paid_until_ = std::max(paid_until_, now) + gap_ +
                  std::max(std::min(for_queues_ + (packets - 1) * gap_, most_slack_), slack());
  }

 private:
  [[nodiscard]] Duration slack() const { return std::max({for_queues_, for_budget_, for_trips_}); }

  Duration gap_{};
  Duration for_queues_{};
  Duration for_budget_{};
  Duration for_trips_{};  // These three are only for reports.
  Duration harmless_trip_{};
  Duration most_for_trips_{};
  Duration most_slack_{};
  Duration most_restraint_{};
  Duration hold_{};  // After a write, for frames that are not urgent.
  Duration least_hold_{};
  Duration most_hold_{};
  Time last_write_;
  Time paid_until_;  // Each packet costs one gap.
};

}  // namespace heliostat
