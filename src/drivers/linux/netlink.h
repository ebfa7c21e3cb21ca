#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "base/result.h"
#include "base/units.h"

struct mnl_socket;
struct nlattr;
struct nlmsghdr;

namespace heliostat {

// A netlink socket, in the network namespace of the thread that opened it. One thread at a time.
class Netlink {
 public:
  // With `groups`, the socket is for take_events() only.
  static Result<Netlink> open(int bus, std::initializer_list<int> groups = {});

  // Has the kernel drop the events that `other` causes.
  Result<> ignore(const Netlink& other);
  // Passes on the events that wait. Returns false if some were lost.
  bool take_events(const std::function<void(const nlmsghdr&)>& each);

  // Discards the events that wait, and returns whether there were any.
  bool take_any_events();

  // Sends messages that ask for no answer. The kernel has acted on them when this returns.
  Result<> tell(std::span<const char> messages);
  // Sends a request for a dump, or one that asks to be acknowledged, and passes on each answer.
  Result<> dump(const nlmsghdr& request, const std::function<void(const nlmsghdr&)>& each);

 private:
  std::shared_ptr<mnl_socket> socket_;
  std::vector<char> answer_;
};

// These three return null if there is none. `header_bytes` is the size of the bus's own header.
const nlattr* find_attribute(const nlmsghdr& message, std::size_t header_bytes, int type);
const nlattr* find_attribute(const nlattr& nest, std::initializer_list<int> path);
const nlattr* find_attribute(std::string_view attributes, int type);
// These four take null for an attribute with nothing in it.
void for_each_attribute(const nlattr* nest, const std::function<void(const nlattr*)>& each);
std::uint32_t number_in(const nlattr* attribute);
std::string bytes_in(const nlattr* attribute);
std::string text_in(const nlattr* attribute);

struct QueueState {
  Bytes waiting;
  std::uint64_t sent = 0;   // Bytes that have left it.
  std::uint32_t drops = 0;  // Packets.

  friend bool operator==(const QueueState&, const QueueState&) = default;
};
// The queueing discipline of each interface, by its index. `route` is on NETLINK_ROUTE.
Result<std::map<unsigned, QueueState>> read_queue_states(Netlink& route);

struct LinkState {
  unsigned index = 0;  // 0 if there is no such interface.
  bool up = false;
  bool carrier = false;  // Without it, Linux discards what is sent.
  std::uint32_t mtu = 0;
  bool ipv6 = false;       // Without it, Linux discards the IPv6 packets that arrive.
  bool rp_filter = false;  // With it, Linux discards IPv4 packets from where it has no route back.
  bool forwards_ipv4 = false;
  bool forwards_ipv6 = false;
  bool ethernet = false;
  unsigned master = 0;        // The index of the bond or bridge that it is a port of.
  unsigned lower = 0;         // The index of the interface that it sends through, as a VLAN does.
  bool lower_abroad = false;  // That one is in another network namespace, and so has no index here.
  std::string kind;           // Such as "bridge". A card has none.
  std::string name;           // Its first, which is the one that rules must use.
};
using LinkStates = std::map<std::string, LinkState>;  // By each of its names.
// `route` is on NETLINK_ROUTE.
Result<LinkStates> read_links(Netlink& route);
// All that the interface has received with a wrong checksum. Empty if there is no such interface.
std::optional<std::uint64_t> read_bad_packets(Netlink& route, unsigned interface);
// Null if there is none.
const LinkState* find_link(const LinkStates& links, unsigned index);

struct KernelRoute {
  unsigned interface = 0;  // 0 if there is no route.
  std::string gateway;     // The bytes of its address, if the route has one.

  friend auto operator<=>(const KernelRoute&, const KernelRoute&) = default;
};
// From a route's attributes RTA_GATEWAY and RTA_VIA, either of which may be null.
std::string gateway_in(const nlattr* gateway, const nlattr* via);
// How the ToR would send to the first address of a network, such as 10.1.0.0/16.
KernelRoute find_route(Netlink& route, const std::string& prefix);

// The addresses at which the ToR's routing may change: where a route to a network begins, or any route has
// ended. Each is its family's number, and then its bytes.
using RouteEdges = std::set<std::vector<std::uint8_t>>;
RouteEdges read_route_edges(Netlink& route);
// The first few of those that lie in a network, in the form that find_route() takes.
std::vector<std::string> edges_within(const RouteEdges& edges, const std::string& prefix);

// Whether Linux would take the name, and it needs no escaping in a rule.
bool is_interface_name(std::string_view name);
Result<unsigned> interface_index(const std::string& name);

}  // namespace heliostat
