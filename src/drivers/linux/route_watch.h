#pragma once

#include <set>

#include "drivers/linux/tor_links.h"

namespace heliostat {

// Follows whether a Linux ToR's routes to other racks work. A circuit depends on its pair's route, since a
// packet is diverted only as it leaves a static interface for its next hop. A relay depends on them all.
class RouteWatch {
 public:
  struct CircuitEnd {
    TorId tor;
    bool counted = false;  // Its packets have lately reached the rules.
  };

  // `relay` is whether advance() will be called.
  static Result<RouteWatch> open(TorId self, bool relay);

  void check_ends(Time now, const RealTors& tors, const TorLinks& links, std::span<const CircuitEnd> ends);
  // These are clauses about those ends.
  [[nodiscard]] const std::vector<std::string>& limits() const { return limits_; }
  [[nodiscard]] const std::vector<std::string>& faults() const { return faults_; }

  // Looks up a few more of the routes to all racks, if that is due.
  void advance(Time now, const RealTors& tors, const TorLinks& links);
  // As Intake::unrouted, for the families that `intake` takes.
  [[nodiscard]] std::uint64_t unrouted(Intake intake) const {
    return (intake.ipv4 ? unrouted_.ipv4 : 0) | (intake.ipv6 ? unrouted_.ipv6 : 0);
  }

 private:
  struct Unrouted {
    std::uint64_t ipv4 = 0;
    std::uint64_t ipv6 = 0;
  };
  struct Round {
    std::size_t tor = 0;
    std::size_t prefix = 0;
    std::int64_t lookups = 0;
    Unrouted found;
  };

  KernelRoute route_into(Time now, const std::string& prefix, const TorLinks& links);
  bool next_hop_is_dead(Time now, const KernelRoute& route);

  TorId self_;
  Netlink route_;
  Netlink route_events_;
  std::map<KernelRoute, Time> unresolved_since_;
  std::vector<std::string> limits_;
  std::vector<std::string> faults_;
  Unrouted unrouted_{UINT64_MAX, UINT64_MAX};
  RouteEdges edges_;
  bool edges_stale_ = true;
  Time edges_due_ = kLongAgo;
  Round round_;
  Time round_due_ = kLongAgo;
};

}  // namespace heliostat
