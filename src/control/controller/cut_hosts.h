#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <span>

#include "fabric/fabric.h"
#include "fabric/layout.h"
#include "protocol/switch_control.h"

namespace heliostat {

// The hosts that are running, by their reports, and that one demand-aware switch cannot serve. No circuit on
// their ports there can be confirmed, so the planner takes those for failed.
class CutHosts {
 public:
  using IsFresh = std::function<bool(HostId)>;

  // `unreached` is sorted. Returns whether add_ports() has changed.
  bool update(Time now, const ControlSettings& control, std::span<const HostId> unreached,
              const IsFresh& fresh);
  // Leaves `ports` sorted, with no repeats.
  void add_ports(const Layout& layout, std::vector<SwitchPort>& ports) const;
  // Whether an unreached host has not reported for a while either, so that no other spine would serve it
  // better.
  [[nodiscard]] bool is_off(HostId host) const { return std::ranges::binary_search(off_, host); }

 private:
  struct Unreached {
    bool fresh = false;
    Time since;  // That has been so.
  };

  std::map<HostId, Unreached> hosts_;
  std::vector<HostId> off_;
  std::vector<HostId> cut_;
};

}  // namespace heliostat
