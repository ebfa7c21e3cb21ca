#pragma once

#include <functional>
#include <map>
#include <set>
#include <span>

#include "control/controller/live/spine_ends.h"
#include "control/controller/state/entries.h"
#include "fabric/fabric.h"
#include "fabric/layout.h"

namespace heliostat {

// Judges the hosts that a demand-aware switch cannot serve, by what all switches and collectors see.
//
//   It is heard by                     Some switch can serve it   No switch can
//   this switch: "interface down"      cut                        cut and off
//   another switch, or a collector     cut                        cut
//   nobody                                                        off
//
// The planner takes the ports of a host that is cut for failed. One that is off holds up no request, as no
// spine would serve it better and operators must be able to wire it. A mistake there costs a working circuit,
// so a host is off only after longer than a restart takes, and not while a silent switch might serve it.
class CutHosts {
 public:
  using IsFresh = std::function<bool(HostId)>;

  // The arguments outlive this.
  CutHosts(const Fabric& fabric, const Layout& layout)
      : control_(fabric.control), layout_(layout), spines_(fabric.spine_count()) {}

  // Adds the spines at which add_ports() has changed.
  void update(Time now, std::span<const SpineEnds> spines, const IsFresh& fresh, std::set<SpineId>& changed);
  void add_ports(SpineId spine, std::vector<SwitchPort>& ports) const;
  // Of an unusable circuit: whether nothing is known to be wrong with it, but that an end is off.
  [[nodiscard]] bool excuses(const Circuit& circuit, const SwitchStatus& status) const;
  [[nodiscard]] KnownFaults faults(SpineId spine) const;
  // Takes over an earlier leader's.
  void recall(SpineId spine, const KnownFaults& faults);

 private:
  // Since when each verdict has held.
  struct Pending {
    Time cut = kNever;
    Time off = kNever;
  };
  struct Unusable {
    Time both_run = kNever;  // Since then.
    bool spoilt = false;     // It has been unusable while both ends ran, so being off is not the cause.
  };
  struct Worse {
    Time since = kNever;
    Time mended = kNever;  // Since then.
    bool spoilt = false;   // This spine has served it worse than another, and has not served it well since.
  };
  struct AtSpine {
    std::map<HostId, Worse> worse;
    std::map<HostId, Pending> unreached;
    std::map<Circuit, Unusable> unusable;
    std::vector<HostId> off;  // These two are sorted.
    std::vector<HostId> cut;
  };
  struct Sightings {
    bool served = false;
    bool receives = false;  // At some spine.
    bool heard = false;
    bool hidden = false;  // Only a switch that does not answer could tell.
  };

  [[nodiscard]] IdVector<HostId, Sightings> gather(std::span<const SpineEnds> spines,
                                                   const IsFresh& fresh) const;
  void note_spoilt(Time now, const SpineEnds& ends, const IdVector<HostId, Sightings>& seen);
  void note_worse(Time now, const SpineEnds& ends, const IdVector<HostId, Sightings>& seen);

  const ControlSettings& control_;
  const Layout& layout_;
  IdVector<SpineId, AtSpine> spines_;
};

}  // namespace heliostat
