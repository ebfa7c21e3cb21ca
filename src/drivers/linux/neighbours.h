// The kernel's table of neighbours: the link addresses of the next hops that it has asked for. `route` is on
// NETLINK_ROUTE. A neighbour is named by its interface and the bytes of its IP address, as a route's gateway
// is.
#pragma once

#include <array>

#include "drivers/linux/netlink.h"

namespace heliostat {

// A next hop that has not answered for so long counts as dead.
inline constexpr Duration kTimeToResolve = 500ms;
// The link address that is entered for a dead one. It is locally administered, so no card is made with it.
inline constexpr std::array<std::uint8_t, 6> kStandInAddress{0x02, 0x68, 0x65, 0x6c, 0x69, 0x6f};

enum class NeighbourState : std::uint8_t { kAsked, kGivenUp, kStandIn };

// Those of the interface that have not answered, apart from any that another program manages.
std::map<KernelRoute, NeighbourState> read_unresolved(Netlink& route, unsigned interface);

// Returns whether the kernel has asked for the gateway's link address, and had no answer. If it has given up,
// it is made to ask again, since it would otherwise notice a repair only when traffic comes.
bool retry_unresolved_gateway(Netlink& route, const KernelRoute& way);

// Has the kernel ask at once, unless it has a link address.
void ask_for_neighbour(Netlink& route, const KernelRoute& way);
// The same, but it leaves alone any entry that there is, such as a permanent one.
void ask_if_unknown(Netlink& route, const KernelRoute& way);
// Enters kStandInAddress, unless the neighbour has answered. The kernel gives it up by itself, within about
// 8 s of its next use.
void enter_stand_in(Netlink& route, const KernelRoute& way);
void forget_neighbour(Netlink& route, const KernelRoute& way);

// Every gateway of the ToR's routes, and the next hops that the kernel would choose while it does not answer.
using Gateways = std::map<KernelRoute, std::set<KernelRoute>>;
Gateways read_gateways(Netlink& route);

}  // namespace heliostat
