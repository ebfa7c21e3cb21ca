// What works now: the fabric less its absent, drained, restarting, dead and cut-off parts.
#pragma once

#include "fabric/link_fault.h"
#include "fabric/topology.h"

namespace heliostat {

// Every capacity of the static spines, the rotors and the packet network derives from this. It does not tell
// why a part is out of use, so a dead part counts for exactly as much as a drained one.
class WorkingFabric {
 public:
  // Everything works at first. `fabric` outlives this.
  explicit WorkingFabric(const Fabric& fabric);

  // `closed` holds the parts that are absent, drained or about to restart.
  void set(const LinkFaults& faults, const DrainSet& closed);
  // Rises whenever any answer may have changed, so that what was derived from them can be thrown away.
  [[nodiscard]] std::uint64_t version() const { return version_; }

  [[nodiscard]] const Fabric& fabric() const { return fabric_; }
  // For finding routes.
  [[nodiscard]] const Outages& outages() const { return outages_; }
  // Whether the ToR passes on the traffic of others, and all that do not, in rising order.
  [[nodiscard]] bool relays(TorId tor) const { return tors_[tor].relays; }
  [[nodiscard]] const std::vector<TorId>& tors_out() const { return tors_out_; }

  // How many spines of a kind are in use. The packet network counts as one while either of its switches is.
  // Demand-aware spines are not counted, since what they carry depends on their circuits.
  [[nodiscard]] std::int64_t spines(SpineKind kind) const { return spines_[kind]; }
  // How many of those the ToR can use.
  [[nodiscard]] std::int64_t ports(SpineKind kind, TorId tor) const { return tors_[tor].ports[kind]; }
  // What those carry each way: for an average ToR that has all its ports, and for this one.
  [[nodiscard]] Rate rate(SpineKind kind) const { return port_rates_[kind] * spines(kind); }
  [[nodiscard]] Rate rate(SpineKind kind, TorId tor) const {
    return (kind == SpineKind::kPacket ? fabric_.packet_speed(tor) : port_rates_[kind]) * ports(kind, tor);
  }
  // The part of some room on static and rotor links that leads to ToRs which relay. A lack stays whole.
  [[nodiscard]] Rate to_tors_in_service(Rate room) const {
    if (tors_out_.empty() || room <= Rate()) return room;
    return room - room / std::ssize(tors_) * std::ssize(tors_out_);
  }

 private:
  using Counts = EnumArray<SpineKind, std::int16_t>;
  struct Tor {
    Counts ports;
    bool relays = true;
  };

  void count_ports();

  const Fabric& fabric_;
  EnumArray<SpineKind, Rate> port_rates_;
  Outages outages_;
  std::uint64_t version_ = 0;
  Counts spines_{};
  IdVector<TorId, Tor> tors_;
  std::vector<TorId> tors_out_;
};

}  // namespace heliostat
