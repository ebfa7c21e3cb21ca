#include "drivers/linux/stand_ins.h"

#include <linux/rtnetlink.h>

#include <optional>
#include <utility>

namespace heliostat {
namespace {

constexpr Duration kStandInRenewal = 1s;  // As often as the kernel would ask.
constexpr Duration kLeastGatewayRest = 100ms;
constexpr Duration kRestPerGateway = 10ms;

}  // namespace

Result<StandIns> StandIns::open() {
  StandIns made;
  made.route_ = HELIO_TRY(Netlink::open(NETLINK_ROUTE));
  made.route_events_ =
      HELIO_TRY(Netlink::open(NETLINK_ROUTE, {RTNLGRP_LINK, RTNLGRP_IPV4_ROUTE, RTNLGRP_IPV6_ROUTE,
                                              RTNLGRP_NEXTHOP, RTNLGRP_IPV4_NETCONF, RTNLGRP_IPV6_NETCONF}));
  return made;
}

void StandIns::review(Time now, const TorLinks& links,
                      const std::function<std::set<std::string>()>& answered) {
  gateways_stale_ = route_events_.take_any_events() || gateways_stale_;
  std::optional<std::set<std::string>> answers;
  const std::map<KernelRoute, Silent> before = std::exchange(silent_, {});
  for (const LinkState* link : links.routed_statics()) {
    for (const auto& [way, state] : read_unresolved(route_, link->index)) {
      Silent silent = before.contains(way) ? before.at(way) : Silent{now, link->carrier};
      const bool stands = state == NeighbourState::kStandIn;
      if (stands && !answers) answers = answered();
      const bool carrier_is_back = !std::exchange(silent.carrier, link->carrier) && link->carrier;
      if (carrier_is_back || (stands && answers->contains(way.gateway))) silent.since = now;
      if (!links.diverts_from(*link) || !is_needed(now, way, silent, before)) {
        if (stands) forget_neighbour(route_, way);
        // A gateway that has been given up may only have been idle since.
        if (stands || (silent.since == now && gateways_.contains(way))) ask_for_neighbour(route_, way);
      } else if (!stands || now >= silent.renew_at) {
        renew(way, stands && link->carrier);
        silent.renew_at = now + kStandInRenewal;
      }
      silent_[way] = silent;
    }
  }
}

// With no carrier, nothing can answer. Otherwise a neighbour that is no gateway is just a host that is down.
bool StandIns::is_needed(Time now, const KernelRoute& way, const Silent& silent,
                         const std::map<KernelRoute, Silent>& all_silent) {
  if (gateways_stale_ && now >= gateways_due_) {
    gateways_ = read_gateways(route_);
    gateways_stale_ = false;
    gateways_due_ = now + std::max(kLeastGatewayRest, std::ssize(gateways_) * kRestPerGateway);
  }
  const auto gateway = gateways_.find(way);
  if (gateway == gateways_.end()) return !silent.carrier;
  bool all_dead = silent.is_dead(now);
  for (const KernelRoute& other : gateway->second) {
    const auto found = all_silent.find(other);
    if (found == all_silent.end()) ask_if_unknown(route_, other);  // No packet may have been routed to it.
    all_dead = all_dead && found != all_silent.end() && found->second.is_dead(now);
  }
  return all_dead;
}

// The kernel asks everybody only for a neighbour that it has no address of. It queues packets meanwhile.
void StandIns::renew(const KernelRoute& way, bool asks) {
  if (asks) {
    forget_neighbour(route_, way);
    ask_for_neighbour(route_, way);
  }
  enter_stand_in(route_, way);
}

}  // namespace heliostat
