#pragma once

#include <boost/container/flat_set.hpp>
#include <queue>

#include "agents/switch/port_timers.h"
#include "agents/switch/switch_driver.h"
#include "base/random.h"
#include "emulation/switch/light.h"
#include "fabric/fabric.h"
#include "fabric/matching.h"
#include "protocol/node.h"

namespace heliostat {

// An emulated optical circuit switch. Its move times and faults follow from the fabric's settings and the
// seed.
class Optics final : public SwitchDriver, public Light {
 public:
  Optics(DemandAwareSpines spines, std::size_t ports, std::uint64_t seed);
  // With a port for each ToR.
  explicit Optics(const Fabric& fabric, std::uint64_t seed = 0)
      : Optics(fabric.demand_aware, fabric.tors, seed) {}

  // A new agent takes over, with a clock of its own. Moves that are under way start again.
  void attach(Time now);
  void apply(Time now, Authority authority, std::span<const PortSetting> batch) override;
  Time poll(Time now, DeviceNews& news) override;

  // Breaks whatever held either port at once. The new circuit is blocked.
  void connect(Time now, TorId src, TorId dst);
  void disconnect(TorId src);
  void unblock(Time now, TorId src);

  void set_failed(SwitchPort port, bool failed);
  // Whether the agent can reach the device. The circuits do not depend on it.
  void set_reachable(bool reachable);
  // Every circuit is forgotten, and the device is unreachable until it is said to be reachable.
  void reboot();

  [[nodiscard]] std::size_t ports() const { return ports_.size(); }
  [[nodiscard]] const Matching& matching() const { return matching_; }
  [[nodiscard]] TorId dst_of(TorId src) const override { return matching_.dst_of(src); }
  [[nodiscard]] TorId src_of(TorId dst) const override { return matching_.src_of(dst); }
  [[nodiscard]] bool has_failed(SwitchPort port) const { return failed_.contains(port); }
  // As of the last poll.
  [[nodiscard]] bool tuned(TorId src) const { return ports_[src].tuned; }
  [[nodiscard]] bool carried(TorId src, TorId dst, Time since) const override {
    return matching_.dst_of(src) == dst && !ports_[src].spoiled && ports_[src].due() <= since - spines_.lock;
  }
  // When the last mirror that has been moved stops turning.
  [[nodiscard]] Time busy_until() const { return busy_until_; }
  [[nodiscard]] bool in_contact() const { return in_contact_; }

 private:
  struct alignas(32) Port {
    Time turned_at = kNever;
    Time unblocked_at = kNever;
    bool spoiled = false;  // No light will pass until it is moved again.
    bool tuned = false;

    [[nodiscard]] Time due() const { return std::max(turned_at, unblocked_at); }
  };

  void set(Time now, const PortSetting& setting);
  void darken(TorId src, Cause cause);
  void spoil(TorId src);
  Time finish_moves(Time now, std::vector<PortReport>& reports);
  Time draw_failures(Time now);
  [[nodiscard]] std::vector<PortSetting> contents() const;

  DemandAwareSpines spines_;
  Random random_;
  Matching matching_;
  IdVector<TorId, Port> ports_;
  boost::container::flat_set<SwitchPort> failed_;
  PortTimers moves_;
  std::queue<std::pair<Time, SwitchPort>> repairs_;
  Time next_failure_ = kNever;
  Time last_start_ = kLongAgo;
  Time busy_until_ = kLongAgo;
  bool claimed_ = false;
  bool reachable_ = true;
  bool in_contact_ = false;
  bool contact_lost_ = false;
  bool failures_changed_ = false;
};

// One for each device of a spine, in the order of Cabling::devices().
using SpineOptics = std::vector<std::shared_ptr<Optics>>;
SpineOptics make_optics(const Site& site, SpineId spine, std::uint64_t seed);

}  // namespace heliostat
