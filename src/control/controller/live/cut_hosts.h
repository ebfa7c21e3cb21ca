#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <span>

#include "base/work_list.h"
#include "control/controller/live/spine_ends.h"
#include "control/controller/state/entries.h"
#include "fabric/fabric.h"
#include "fabric/layout.h"
#include "fabric/port_set.h"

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
//
// Thousands of hosts may be off for months. So a host is judged again only when something that is known of it
// has changed, or when a verdict on it has stood for long enough to count.
class CutHosts {
 public:
  using IsFresh = std::function<bool(HostId)>;

  // The arguments outlive this.
  CutHosts(const Fabric& fabric, const Layout& layout);

  // Call it with each status of a switch, and the one before.
  void hear(SpineId spine, const SwitchStatus& before, const SwitchStatus& status);
  void set_serving(SpineId spine, bool serves) { serving_.set(port_of(spine), serves); }
  // Whether any switch that serves reaches the host. Empty if none serves.
  [[nodiscard]] std::optional<bool> reach(HostId host) const;

  // Adds the spines at which add_ports() has changed. `spines` are all the demand-aware ones, in order.
  void update(Time now, std::span<const SpineEnds> spines, const IsFresh& fresh, std::set<SpineId>& changed);
  void add_ports(SpineId spine, std::vector<SwitchPort>& ports) const;
  // Of an unusable circuit: whether nothing is known to be wrong with it, but that an end is off.
  [[nodiscard]] bool excuses(const Circuit& circuit, const SwitchStatus& status) const;
  [[nodiscard]] KnownFaults faults(SpineId spine) const;
  // Takes over an earlier leader's.
  void recall(SpineId spine, const KnownFaults& faults);

  // How often a host has been judged, which is a measure of the work.
  [[nodiscard]] std::uint64_t judged() const { return judged_; }

 private:
  // Since when each of these has held of one host at one spine.
  struct Timers {
    Time cut = kNever;
    Time off = kNever;
    Time worse = kNever;  // The spine serves it worse than another does.
    Time mended = kNever;
  };
  // A host of which some switch has complained. The sets are of demand-aware spines.
  struct Host {
    PortSet unreached;  // These three are by the newest statuses.
    PortSet deaf;
    PortSet shut;
    PortSet off;
    bool fresh = false;
    Time due = kNever;  // When a timer next runs out.
    std::vector<Timers> timers;
  };
  struct Unusable {
    Time both_run = kNever;  // Since then.
    bool spoilt = false;     // It has been unusable while both ends ran, so being off is not the cause.
  };
  struct AtSpine {
    std::set<HostId> cut;
    std::set<HostId> spoilt;  // It has served them worse than another, and has not served them well since.
    std::map<Circuit, Unusable> unusable;
  };
  // What bears on the verdicts on all hosts.
  struct Switches {
    PortSet answering;
    PortSet serving;
    bool all_serve = false;  // But for those that have been emptied.
    bool blind = false;      // Some do not answer, and no host's reports arrive.

    friend bool operator==(const Switches&, const Switches&) = default;
  };

  [[nodiscard]] std::size_t port_of(SpineId spine) const { return spine.value - first_spine_; }
  Host& enter(HostId host);
  [[nodiscard]] const Host* find(HostId host) const;
  void flip(SpineId spine, std::span<const HostId> before, std::span<const HostId> after,
            PortSet Host::* set);
  [[nodiscard]] std::vector<HostId> deaf_hosts(const SwitchStatus& status) const;
  void find_news(Time now, std::span<const SpineEnds> spines, const IsFresh& fresh);
  [[nodiscard]] bool served(HostId host) const;
  [[nodiscard]] bool has_circuit_at_silent_switch(HostId host, std::span<const SpineEnds> spines) const;
  void judge(Time now, HostId id, std::span<const SpineEnds> spines, std::set<SpineId>& changed);
  void note_spoilt(Time now, const SpineEnds& ends);

  const ControlSettings& control_;
  const Layout& layout_;
  std::size_t first_spine_;
  std::vector<AtSpine> spines_;  // By port_of().
  PortSet serving_;              // Now. The next has them as of the last update.
  Switches switches_;
  std::vector<std::pair<HostId, Host>> hosts_;
  IdVector<HostId, std::uint32_t> places_;  // In `hosts_`, counted from 1.
  WorkList<HostId> news_;
  std::uint64_t judged_ = 0;
};

}  // namespace heliostat
