#pragma once

#include <map>
#include <set>
#include <span>

#include "control/controller/live/spine_ends.h"
#include "fabric/drain.h"
#include "fabric/layout.h"

namespace heliostat {

// Keeps a ToR's circuits to the spines on which it has carrier, or light that may bring one.
//
// A port with neither cannot simply count as failed: where carrier needs light, somebody must send first. So
// a ToR is confined only once it has waited in vain on such a port while it had a better one, and only for a
// while. The ToRs whose light it moves to stay put meanwhile, or the two ends of a pair would swap for ever.
class MuteSenders {
 public:
  static constexpr Duration kPatience = 1s;
  static constexpr Duration kConfinement = 10s;

  // `layout` outlives this.
  MuteSenders(const Layout& layout, const Cabling& cabling) : layout_(layout), cabling_(cabling) {}

  // `spines` are those that serve. Adds the spines at which add_ports() has changed.
  void update(Time now, std::span<const SpineEnds> spines, const DrainSet& drains,
              std::set<SpineId>& changed);
  void add_ports(SpineId spine, std::vector<SwitchPort>& ports) const;

 private:
  void find_waiting(Time now, std::span<const SpineEnds> spines);
  [[nodiscard]] bool can_send_somewhere(TorId tor, std::span<const SpineEnds> spines,
                                        const DrainSet& drains) const;
  void hold_sources_of(Time now, TorId tor, std::span<const SpineEnds> spines, std::set<TorId>& visited);

  const Layout& layout_;
  const Cabling& cabling_;
  std::map<TorId, Time> waiting_since_;
  std::map<TorId, Time> confined_until_;
  std::set<std::pair<SpineId, TorId>> mute_;
};

}  // namespace heliostat
