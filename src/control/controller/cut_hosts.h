#pragma once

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
  // `ports` is sorted, and stays so.
  void add_ports(const Layout& layout, std::vector<SwitchPort>& ports) const;

 private:
  std::map<HostId, Time> since_;
  std::vector<HostId> cut_;
};

}  // namespace heliostat
