#pragma once

#include <map>
#include <span>

#include "agents/switch/host_sessions.h"

namespace heliostat {

// Tells the leader of the hosts whose interface is not down, and yet takes nothing. One with no carrier may
// only lack light, so it counts as deaf only once light has failed to help. Nothing but light can show that
// its fibre has been mended, so that verdict lapses.
class ReceiverWatch {
 public:
  static constexpr Duration kTimeToGainCarrier = 10s;
  static constexpr Duration kVerdictLasts = 60s;

  // The arguments outlive this.
  ReceiverWatch(const Layout& layout, const HostSessions& sessions) : layout_(layout), sessions_(sessions) {}

  // `unreceived` are the lit circuits whose receivers take nothing. Sets `deaf`, and adds to `dark`.
  void report(Time now, std::span<const Circuit> unreceived, SwitchStatus& status);
  // The hosts that light has given no carrier.
  [[nodiscard]] std::vector<HostId> given_up(Time now) const;

 private:
  const Layout& layout_;
  const HostSessions& sessions_;
  std::map<HostId, Time> lit_since_;  // These two are of hosts with no carrier.
  std::map<HostId, Time> given_up_until_;
};

}  // namespace heliostat
