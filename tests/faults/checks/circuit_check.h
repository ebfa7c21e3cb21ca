#pragma once

#include <map>

#include "faults/coverage.h"
#include "faults/devices.h"
#include "faults/witness.h"

namespace heliostat::faults {

// Promise 1: a ToR sends on a circuit only under a grant that it has been given and has not given up, and
// only while the circuit is lit.
//
// It never sees the optics. A confirmation says that the mirrors began to move at least a dark time before,
// so no circuit that held either port may have been used since then.
class CircuitCheck : public Witness {
 public:
  CircuitCheck(const Site& site, const Devices& devices, const TrueTimes& times, Coverage& coverage)
      : site_(site), devices_(devices), times_(times), coverage_(coverage) {}

  void clock_jumped(Time now, NodeId node) override;
  void sent(Time now, Life from, NodeId to, const Message& message) override;
  void received(Time now, Life to, NodeId from, const Message& message) override;

 private:
  // A switch's confirmation of one circuit to one session of one host.
  struct Grant {
    Incarnation host;
    std::uint64_t session = 0;
    Circuit circuit;
    Incarnation switch_boot;
    Time installed_at = kNever;  // When the confirmation first arrived.
    Time released_at = kNever;   // Or when the host asked for a later session.
    Time displaced_at = kNever;  // The latest at which a mirror can have left it.
    Time last_used = Time::min();
    bool confirmed_after_jump = false;
  };

  void confirmed(Time now, SpineId spine, const LinkHeader& header, const Confirmation& confirmation);
  void used(Time now, Life host, SpineId spine, const CircuitFrame& frame);
  // Whether a use at this time is excused, because the switch's clock had jumped. Leases do not cover that.
  bool lease_was_cut_short(SpineId spine, Time used_at);

  const Site& site_;
  const Devices& devices_;
  const TrueTimes& times_;
  Coverage& coverage_;
  std::map<SpineId, std::map<GrantId, Grant>> grants_;
  std::map<NodeId, Time> jumped_at_;
  // A switch whose clock has just jumped overestimates its hosts' clocks, so that a grant seems to begin
  // later than it did. Its audit may count the packets sent under such a grant. They are still checked here.
  std::map<Incarnation, std::uint64_t> doubted_packets_;
};

}  // namespace heliostat::faults
