#include "drivers/linux/neighbours.h"

#include <arpa/inet.h>
#include <libmnl/libmnl.h>
#include <linux/nexthop.h>
#include <linux/rtnetlink.h>

#include <algorithm>
#include <cstring>
#include <optional>

#include "base/files.h"

namespace heliostat {
namespace {

// This is NDA_FLAGS_EXT, which is newer than some headers. Its flags are those of managed entries.
constexpr int kMoreNeighbourFlags = 15;

class NeighbourRequest {
 public:
  NeighbourRequest(std::uint16_t type, std::uint16_t flags) : header_(mnl_nlmsg_put_header(bytes_.data())) {
    header_->nlmsg_type = type;
    header_->nlmsg_flags = NLM_F_REQUEST | flags;
    mnl_nlmsg_put_extra_header(header_, sizeof(ndmsg));
  }
  NeighbourRequest(std::uint16_t type, std::uint16_t flags, const KernelRoute& way)
      : NeighbourRequest(type, flags | NLM_F_ACK) {
    entry().ndm_family = way.gateway.size() == sizeof(in_addr) ? AF_INET : AF_INET6;
    entry().ndm_ifindex = static_cast<int>(way.interface);
    mnl_attr_put(header_, NDA_DST, way.gateway.size(), way.gateway.data());
  }
  NeighbourRequest(const NeighbourRequest&) = delete;
  NeighbourRequest& operator=(const NeighbourRequest&) = delete;

  nlmsghdr* get() { return header_; }
  ndmsg& entry() { return *static_cast<ndmsg*>(mnl_nlmsg_get_payload(header_)); }
  // It fails if the neighbour or its interface has gone, which leaves nothing to do.
  void send(
      Netlink& route, const std::function<void(const nlmsghdr&)>& each = [](const nlmsghdr& /*answer*/) {}) {
    std::ignore = route.dump(*header_, each);
  }

 private:
  alignas(nlmsghdr) std::array<char, 128> bytes_{};
  nlmsghdr* header_;
};

const ndmsg& neighbour_in(const nlmsghdr& message) {
  return *static_cast<const ndmsg*>(mnl_nlmsg_get_payload(&message));
}

// Empty if it has answered.
std::optional<NeighbourState> state_of_neighbour(const nlmsghdr& message) {
  if (neighbour_in(message).ndm_state == NUD_INCOMPLETE) return NeighbourState::kAsked;
  if (neighbour_in(message).ndm_state == NUD_FAILED) return NeighbourState::kGivenUp;
  const std::string address = bytes_in(find_attribute(message, sizeof(ndmsg), NDA_LLADDR));
  return std::ranges::equal(address, kStandInAddress) ? std::optional(NeighbourState::kStandIn)
                                                      : std::nullopt;
}

std::vector<KernelRoute> gateways_of_route(const nlmsghdr& message) {
  const auto attribute = [&](int type) { return find_attribute(message, sizeof(rtmsg), type); };
  std::vector<KernelRoute> found{
      {number_in(attribute(RTA_OIF)), gateway_in(attribute(RTA_GATEWAY), attribute(RTA_VIA))}};
  const std::string hops = bytes_in(attribute(RTA_MULTIPATH));
  rtnexthop hop{};
  for (std::size_t at = 0; at + sizeof(hop) <= hops.size(); at += MNL_ALIGN(hop.rtnh_len)) {
    std::memcpy(&hop, &hops[at], sizeof(hop));
    if (hop.rtnh_len < sizeof(hop)) break;
    const std::string_view rest = std::string_view(hops).substr(at + sizeof(hop), hop.rtnh_len - sizeof(hop));
    found.push_back({static_cast<unsigned>(hop.rtnh_ifindex),
                     gateway_in(find_attribute(rest, RTA_GATEWAY), find_attribute(rest, RTA_VIA))});
  }
  std::erase_if(found, [](const KernelRoute& way) { return way.gateway.empty(); });
  return found;
}

void note_choice(const std::set<KernelRoute>& ways, Gateways& gateways) {
  for (const KernelRoute& way : ways) {
    std::set<KernelRoute>& others = gateways[way];
    others.insert(ways.begin(), ways.end());
    others.erase(way);
  }
}

// Routes may name these objects in place of gateways. A group of them always avoids a silent member.
Gateways read_next_hop_objects(Netlink& route) {
  struct Request {
    nlmsghdr header{sizeof(Request), RTM_GETNEXTHOP, NLM_F_REQUEST | NLM_F_DUMP};
    nhmsg filter{};
  };
  std::map<std::uint32_t, KernelRoute> ways;  // By id.
  std::map<std::uint32_t, std::set<std::uint32_t>> groups;
  const Request request;
  std::ignore = route.dump(request.header, [&](const nlmsghdr& message) {
    const auto attribute = [&](int type) { return find_attribute(message, sizeof(nhmsg), type); };
    const std::uint32_t id = number_in(attribute(NHA_ID));
    ways[id] = {number_in(attribute(NHA_OIF)), bytes_in(attribute(NHA_GATEWAY))};
    const std::string members = bytes_in(attribute(NHA_GROUP));
    nexthop_grp member{};
    for (std::size_t at = 0; members.size() > sizeof(member) && at + sizeof(member) <= members.size();
         at += sizeof(member)) {
      std::memcpy(&member, &members[at], sizeof(member));
      groups[id].insert(member.id);
    }
  });
  Gateways gateways;
  for (const auto& [id, way] : ways) gateways.try_emplace(way);
  for (const auto& [id, members] : groups) {
    std::set<KernelRoute> choice;
    for (const std::uint32_t member : members) choice.insert(ways[member]);
    note_choice(choice, gateways);
  }
  return gateways;
}

bool is_switched_on(std::string_view setting) {
  return !read_whole_file(fmt::format("/proc/sys/net/{}", setting)).value_or("0").starts_with('0');
}

}  // namespace

std::map<KernelRoute, NeighbourState> read_unresolved(Netlink& route, unsigned interface) {
  NeighbourRequest request(RTM_GETNEIGH, NLM_F_DUMP);
  mnl_attr_put_u32(request.get(), NDA_IFINDEX, interface);
  std::map<KernelRoute, NeighbourState> found;
  request.send(route, [&](const nlmsghdr& message) {
    const ndmsg& entry = neighbour_in(message);
    const std::optional<NeighbourState> state = state_of_neighbour(message);
    const bool managed = (entry.ndm_flags & NTF_EXT_LEARNED) != 0 ||
                         number_in(find_attribute(message, sizeof(ndmsg), kMoreNeighbourFlags)) != 0;
    if (state && !managed && (entry.ndm_family == AF_INET || entry.ndm_family == AF_INET6))
      found[{interface, bytes_in(find_attribute(message, sizeof(ndmsg), NDA_DST))}] = *state;
  });
  return found;
}

bool retry_unresolved_gateway(Netlink& route, const KernelRoute& way) {
  if (way.gateway.empty()) return false;
  std::optional<NeighbourState> state;
  NeighbourRequest(RTM_GETNEIGH, 0, way).send(route, [&](const nlmsghdr& message) {
    state = state_of_neighbour(message);
  });
  if (state == NeighbourState::kGivenUp) ask_for_neighbour(route, way);
  return state.has_value();
}

void ask_for_neighbour(Netlink& route, const KernelRoute& way) {
  NeighbourRequest request(RTM_NEWNEIGH, NLM_F_CREATE, way);
  request.entry().ndm_flags = NTF_USE;
  request.send(route);
}

void ask_if_unknown(Netlink& route, const KernelRoute& way) {
  if (way.gateway.empty()) return;
  NeighbourRequest request(RTM_NEWNEIGH, NLM_F_CREATE | NLM_F_EXCL, way);
  request.entry().ndm_flags = NTF_USE;
  request.send(route);
}

// Without NLM_F_REPLACE, the kernel keeps any other address that it has.
void enter_stand_in(Netlink& route, const KernelRoute& way) {
  NeighbourRequest request(RTM_NEWNEIGH, 0, way);
  request.entry().ndm_state = NUD_STALE;
  mnl_attr_put(request.get(), NDA_LLADDR, kStandInAddress.size(), kStandInAddress.data());
  request.send(route);
}

void forget_neighbour(Netlink& route, const KernelRoute& way) {
  NeighbourRequest(RTM_DELNEIGH, 0, way).send(route);
}

// IPv4 avoids a silent gateway among several default routes, and within one route if it is told to. IPv6 does
// so only on a machine that is no router.
Gateways read_gateways(Netlink& route) {
  struct Request {
    nlmsghdr header{sizeof(Request), RTM_GETROUTE, NLM_F_REQUEST | NLM_F_DUMP};
    rtmsg filter{};
  };
  const bool multipath_avoids = is_switched_on("ipv4/fib_multipath_use_neigh");
  const bool ipv6_avoids = !is_switched_on("ipv6/conf/all/forwarding");
  Gateways gateways = read_next_hop_objects(route);
  std::map<std::string, std::set<KernelRoute>> choices;  // By the table and network that they serve.
  const Request request;
  std::ignore = route.dump(request.header, [&](const nlmsghdr& message) {
    const auto& head = *static_cast<const rtmsg*>(mnl_nlmsg_get_payload(&message));
    const std::vector<KernelRoute> ways = gateways_of_route(message);
    for (const KernelRoute& way : ways) gateways.try_emplace(way);
    const bool avoids_in_ipv4 = ways.size() > 1 ? multipath_avoids : head.rtm_dst_len == 0;
    if (!(head.rtm_family == AF_INET ? avoids_in_ipv4 : ipv6_avoids)) return;
    const std::string network = fmt::format(
        "{} {} {} {}", head.rtm_family, number_in(find_attribute(message, sizeof(rtmsg), RTA_TABLE)),
        head.rtm_dst_len, bytes_in(find_attribute(message, sizeof(rtmsg), RTA_DST)));
    choices[network].insert(ways.begin(), ways.end());
  });
  for (const auto& [network, ways] : choices) note_choice(ways, gateways);
  return gateways;
}

}  // namespace heliostat
