#pragma once

#include <map>
#include <span>

#include "agents/switch/host_sessions.h"
#include "fabric/matching.h"
#include "protocol/switch_control.h"

namespace heliostat {

// Tells the leader what the hosts can do with this switch's circuits. One with no carrier may only lack
// light, so it counts as deaf only once light has failed to help. Nothing but light can show that its fibre
// has been mended, so that verdict lapses.
class EndWatch {
 public:
  static constexpr Duration kTimeToGainCarrier = 10s;
  static constexpr Duration kVerdictLasts = 60s;

  // The arguments outlive this.
  EndWatch(const Layout& layout, const HostSessions& sessions) : layout_(layout), sessions_(sessions) {}

  // Sets the fields that concern hosts. `unreceived` are the lit circuits whose receivers take nothing.
  void report(Time now, const Matching& target, std::span<const Circuit> unreceived, SwitchStatus& status);
  // The hosts that light has given no carrier.
  [[nodiscard]] std::vector<HostId> given_up(Time now) const;

 private:
  void try_receivers(Time now, std::span<const Circuit> unreceived);

  const Layout& layout_;
  const HostSessions& sessions_;
  std::map<HostId, Time> lit_since_;  // These two are of hosts with no carrier.
  std::map<HostId, Time> given_up_until_;
};

}  // namespace heliostat
