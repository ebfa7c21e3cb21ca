#pragma once

#include <map>

#include "faults/coverage.h"
#include "faults/devices.h"
#include "faults/witness.h"

namespace heliostat::faults {

// Promise 1: a ToR sends on a circuit only in the epoch that its switch confirmed, and only while the
// circuit is lit.
//
// It never sees the optics. A confirmation says that the mirrors began to move at least a dark time before,
// so no circuit that held either port may have been used since then.
class CircuitCheck : public Witness {
 public:
  CircuitCheck(const Site& site, const Devices& devices, Coverage& coverage)
      : site_(site), devices_(devices), coverage_(coverage) {}

  void clock_jumped(Time now, NodeId node) override;
  void sent(Time now, Life from, NodeId to, const Message& message) override;
  void received(Time now, Life to, NodeId from, const Message& message) override;

 private:
  // A switch's confirmation of one circuit to one session of one host.
  struct Grant {
    Incarnation host;
    std::uint64_t session = 0;
    Circuit circuit;
    Epoch epoch;
    Incarnation switch_boot;
    Time installed_at = Time::min();  // Until the confirmation arrives.
    bool released = false;
    Time last_used = Time::min();
    bool displaced = false;
  };

  void confirmed(Time now, SpineId spine, const LinkHeader& header, const Confirmation& confirmation);
  void used(Time now, Life host, const LinkHeader& header, SpineId spine, const CircuitFrame& frame);
  // Whether a use at this time is excused, because the switch's clock had jumped. Leases do not cover that.
  bool lease_was_cut_short(SpineId spine, Time used_at);
  // The latest with these, or null.
  Grant* find(SpineId spine, TorId src, Incarnation host, std::uint64_t session, Epoch epoch);

  const Site& site_;
  const Devices& devices_;
  Coverage& coverage_;
  std::map<SpineId, std::vector<Grant>> grants_;
  std::map<NodeId, Time> jumped_at_;
  // A ToR whose clock jumps during a circuit's first frame gives that frame a span from before the circuit
  // was lit. The optics may count these packets, though none went early.
  std::map<Incarnation, std::uint64_t> backdated_packets_;
};

}  // namespace heliostat::faults
