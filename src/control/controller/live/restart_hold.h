#pragma once

#include "control/planner/planner.h"
#include "protocol/node.h"

namespace heliostat {

// The switch that a client wants to restart, for as long as that client goes on asking one leader. Nothing of
// it is in the log, and no committed circuit is removed for it, so a client that dies leaves nothing to undo.
class RestartHold {
 public:
  // Longer than a switch takes to shed its traffic once the client has stopped asking.
  static constexpr Duration kLasts = 3s;

  // Empty if the switch may restart now. Else why not. `claims` are the last that the planner was given.
  std::string ask(Time now, NodeId client, SpineId spine, const Planner* planner, const Claims& claims);
  void client_left(NodeId client) {
    if (client == client_) spine_.reset();
  }
  // Lets the hold lapse.
  void advance(Time now) {
    if (now >= asked_at_ + kLasts) spine_.reset();
  }
  [[nodiscard]] std::optional<SpineId> spine() const { return spine_; }
  [[nodiscard]] bool is_held() const { return spine_.has_value(); }

 private:
  std::optional<SpineId> spine_;
  NodeId client_;
  Time asked_at_;
};

}  // namespace heliostat
