#pragma once

#include <optional>

#include "runtime/net/gateway_range.h"

namespace heliostat {

// When a host tries which of the gateways that it does not keep connected. It does so only while those that
// it has leave some switch unheard. Each trial costs a handshake, and no gateway hears a switch that is dead.
// So it tries one at a time, and ever more seldom once it has been round them all.
class GatewaySearch {
 public:
  static constexpr int kHeartbeatsPerTrial = 8;
  static constexpr int kMostHeartbeatsPerTrial = 512;
  // Gateways that do not answer a new host are most likely starting, or busy with handshakes.
  static constexpr int kHeartbeatsAtStart = 48;

  struct Step {
    std::optional<NodeId> next;  // To be dialled now.
    Time due = kNever;
  };

  // The host's first `standing` preferences are left out.
  GatewaySearch(HostId host, GatewayRange range, std::size_t standing, Duration heartbeat)
      : host_(host), range_(range), standing_(standing), heartbeat_(heartbeat) {}

  [[nodiscard]] bool has_others() const { return range_.count > standing_; }
  [[nodiscard]] std::optional<NodeId> on_trial() const { return on_trial_; }

  // The gateway has answered, and hears some switch.
  void found_working(NodeId gateway);
  // It refuses the host, or hears no switch at all. That says nothing of the switch, so the next comes
  // sooner.
  void found_useless(NodeId gateway);
  // `has_gateway` is false if no gateway that the host has is usable.
  Step step(Time now, bool all_heard, bool has_gateway);

 private:
  [[nodiscard]] std::size_t others() const { return range_.count - standing_; }

  HostId host_;
  GatewayRange range_;
  std::size_t standing_;
  Duration heartbeat_;
  bool ever_worked_ = false;
  Time began_at_ = kNever;  // Of the present trial, or of the wait for the first.
  std::optional<NodeId> on_trial_;
  bool trial_is_useless_ = false;
  std::size_t trials_ = 0;  // Of this search.
  int heartbeats_per_trial_ = kHeartbeatsPerTrial;
};

}  // namespace heliostat
