#pragma once

#include <functional>
#include <map>
#include <set>

#include "agents/switch/spine_cabling.h"
#include "emulation/switch/optics.h"
#include "faults/checks/history.h"
#include "faults/coverage.h"
#include "faults/true_times.h"

namespace heliostat::faults {

// The optics of the demand-aware spines: their faults, and the checks that look at them.
//
// In some seeds they go with their agent's process. In the others they outlive it, as a real device does, and
// in most of those they also vary their times, fail moves and ports, reboot, and lose contact. On a spine of
// several devices, each fault strikes one, and excuses only the circuits that cross it.
class Devices : public Witness {
 public:
  // Draws the settings of the optics into the fabric. Has random numbers of its own.
  Devices(std::uint64_t seed, Fabric& fabric, Coverage& coverage);
  // The first three outlive this.
  void watch(const Site& site, const History& history, const TrueTimes& times, Time heal_at);
  // Call before any agent boots. The optics then have faults, of which half last until `mend_at`.
  void break_until(Time mend_at);
  // Call after watch(). The optics then have no faults.
  void spare() { next_strike_ = kNever; }

  // For an agent that boots.
  const SpineOptics& optics_for(SpineId spine);
  // Does what is due, and returns when more is. By `heal_at` every brief fault has been undone.
  Time act(Time now);

  [[nodiscard]] bool outlive_agents() const { return outlive_; }
  // Whether a fault has struck this port's circuit, and the agent cannot vouch for the port again yet. That
  // is a reason to recall the circuit, and to withhold it.
  [[nodiscard]] bool harmed(SpineId spine, TorId src) const {
    return harmed_.contains({spine, src}) || lossy_.contains({spine, src});
  }
  [[nodiscard]] bool is_well(const Circuit& circuit) const {
    return follow(circuit.spine, circuit.src).dst == circuit.dst && is_well(circuit.spine, circuit.src);
  }
  // How many circuits its bundle can carry now. Zero if one of its own ports or devices has failed.
  [[nodiscard]] std::size_t working_ways(const Circuit& circuit) const;

  void clock_jumped(Time now, NodeId node) override;
  void ticked(Time now, Life life) override;
  void sent(Time now, Life from, NodeId to, const Message& message) override;
  void received(Time now, Life to, NodeId from, const Message& message) override;

 private:
  struct Grant {
    Confirmation confirmation;
    Incarnation switch_boot;
    std::pair<Incarnation, std::uint64_t> session;
    bool recalled = false;
    Time lit_until = kNever;
    bool cut = false;  // It was a fault that ended its light.
  };

  struct Spine {
    SpineCabling cabling;
    SpineOptics optics;
  };
  // Where the mirrors lead a sender's light, whatever the agent may believe.
  struct Path {
    std::vector<std::pair<Optics*, TorId>> inputs;  // Of each cross-connect.
    TorId dst = kNoTor;
  };

  void strike(Time now);
  void fail_port(Time now, Time until, SpineId spine, Optics& optics);
  void cut_light(Time now, SpineId spine, Optics& optics, SwitchPort port);
  void harm(Time now, SpineId spine, TorId src);
  void harm_one_way(Time now, SpineId spine, TorId src);
  [[nodiscard]] Path follow(SpineId spine, TorId src) const;
  [[nodiscard]] bool is_well(SpineId spine, TorId src) const;
  [[nodiscard]] bool duplex() const { return site_->fabric.demand_aware.duplex; }
  void used(Life host, SpineId spine, const CircuitFrame& frame) const;
  void told_host(Life from, const Downlink& downlink);
  [[nodiscard]] bool is_lit(SpineId spine, TorId src, TorId dst) const;

  Random random_;
  Coverage& coverage_;
  bool outlive_;
  bool faulty_;
  const Site* site_ = nullptr;
  const History* history_ = nullptr;
  const TrueTimes* times_ = nullptr;
  Time heal_at_;
  std::optional<Time> mend_at_;
  Time next_strike_ = kNever;
  std::multimap<Time, std::function<void()>> repairs_;
  std::map<SpineId, Spine> spines_;
  std::map<GrantId, Grant> grants_;
  std::map<SpineId, std::map<TorId, Grant*>> latest_;  // For each port, by any boot.
  std::map<SpineId, std::vector<Grant*>> lit_;         // Those whose light has stayed so far.
  std::map<std::pair<SpineId, TorId>, Time> harmed_;   // With when the agent first found it well again.
  std::set<std::pair<SpineId, TorId>> lossy_;
  std::set<NodeId> jumped_;
};

}  // namespace heliostat::faults
