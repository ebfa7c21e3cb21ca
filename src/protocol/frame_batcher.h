#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "protocol/node.h"

namespace heliostat {

// For how many frame periods traffic that can afford to wait is gathered. Only a large cluster needs to.
inline std::int64_t steady_periods(const Site& site) {
  constexpr std::size_t kManyHosts = 16;
  constexpr std::size_t kManyTors = 4096;
  return site.layout.hosts >= kManyHosts || site.fabric.tors >= kManyTors ? 3 : 1;
}

// The longest step of a ToR that has room to spare. Servers that can be too slow need to know when bytes
// came.
inline Duration longest_quiet_step(const Site& site) {
  const Duration usual = site.fabric.data_plane.longest_step();
  if (steady_periods(site) == 1 || !site.fabric.servers_keep_up()) return usual;
  return std::max<Duration>(usual, std::min<Duration>(2 * steady_periods(site) * usual, 100ms));
}

// The time between a busy host's reports to the link model. It keeps that switch to 8,000 messages a second.
inline Duration load_report_period(const Site& site) {
  return std::max<Duration>(site.fabric.data_plane.longest_step() / 2,
                            125us * static_cast<std::int64_t>(std::max<std::size_t>(site.layout.hosts, 4)));
}

// The time between two messages of frames, each way, between a host and a spine. Frames on static spines
// cannot wait, as they have many hops. Nor can those on circuits if the receiver's servers may be too slow
// for them.
inline Duration message_period(const Site& site, SpineKind kind) {
  const bool can_wait =
      kind == SpineKind::kRotor || (kind == SpineKind::kDemandAware && site.fabric.servers_keep_up());
  return site.fabric.data_plane.frame_period * (can_wait ? steady_periods(site) : 1);
}

// Collects frames for each peer, so that a peer gets one message a period. Peers are served in groups, evenly
// spread over the period, and a group with nothing to send costs nothing.
template <class Peer>
class FrameBatcher {
 public:
  // Processes with different values of `turn` send at different times.
  FrameBatcher(std::size_t peers, std::size_t turn, auto&& period_of)
      : waiting_(peers),
        group_size_(std::max(kLeastGroup, peers / kMostGroups)),
        groups_((peers + group_size_ - 1) / group_size_) {
    for (const Peer peer : waiting_.ids()) {
      const std::size_t index = peer.value / group_size_;
      Group& group = groups_[index];
      group.period = std::min<Duration>(group.period, period_of(peer));
      group.phase = group.period * static_cast<std::int64_t>(index * kTurns + turn % kTurns) /
                    (std::ssize(groups_) * kTurns);
    }
  }

  Traffic& operator[](Peer peer) {
    groups_[peer.value / group_size_].filled = true;
    return waiting_[peer];
  }

  // Moves what is due into `ports.traffic_for(peer)`, and returns when more is.
  Time advance(Time now, auto& ports) {
    Time next = kNever;
    for (std::size_t index = 0; index < groups_.size(); ++index) {
      Group& group = groups_[index];
      if (group.filled && group.due == kNever) group.due = next_multiple(now, group.period, group.phase);
      if (group.due <= now) {
        flush_group(index, ports);
        group.filled = false;
        group.due = kNever;
      }
      next = std::min(next, group.due);
    }
    return next;
  }

  // The first time after `now` at which some peer's frames could fall due.
  [[nodiscard]] Time next_turn(Time now) const {
    Time next = kNever;
    for (const Group& group : groups_) next = std::min(next, next_multiple(now, group.period, group.phase));
    return next;
  }

  [[nodiscard]] bool empty() const { return std::ranges::none_of(groups_, &Group::filled); }
  void count_held(ByteCounter& held) const {
    for (const Traffic& traffic : waiting_) held += traffic.bytes();
  }

 private:
  static constexpr std::size_t kLeastGroup = 8;
  static constexpr std::size_t kMostGroups = 16;
  static constexpr std::int64_t kTurns = 16;

  struct Group {
    Duration period = Duration::max();
    Duration phase{};
    Time due = kNever;
    bool filled = false;
  };

  void flush_group(std::size_t index, auto& ports) {
    const std::size_t first = index * group_size_;
    for (const Peer peer : id_range<Peer>(first, std::min(first + group_size_, waiting_.size()))) {
      if (!waiting_[peer].empty()) ports.traffic_for(peer).take(waiting_[peer]);
    }
  }

  IdVector<Peer, Traffic> waiting_;
  std::size_t group_size_;
  std::vector<Group> groups_;
};

}  // namespace heliostat
