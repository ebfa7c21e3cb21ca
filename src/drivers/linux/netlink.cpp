#include "drivers/linux/netlink.h"

#include <arpa/inet.h>
#include <libmnl/libmnl.h>
#include <linux/filter.h>
#include <linux/netconf.h>
#include <linux/pkt_sched.h>
#include <linux/rtnetlink.h>
#include <net/if.h>
#include <net/if_arp.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <optional>

#include "base/files.h"

namespace heliostat {
namespace {

constexpr std::size_t kLargestNetlinkAnswer = 32768;

const nlattr* find_among(const void* start, std::size_t bytes, auto&& wanted) {
  const char* end = static_cast<const char*>(start) + bytes;
  for (const auto* each = static_cast<const nlattr*>(start);
       mnl_attr_ok(each, static_cast<int>(end - reinterpret_cast<const char*>(each)));
       each = mnl_attr_next(each)) {
    if (wanted(each)) return each;
  }
  return nullptr;
}

auto of_type(int type) {
  return [type](const nlattr* attribute) { return mnl_attr_get_type(attribute) == type; };
}

std::string kind_of_link(const nlmsghdr& link) {
  const nlattr* info = find_attribute(link, sizeof(ifinfomsg), IFLA_LINKINFO);
  return info == nullptr ? "" : text_in(find_attribute(*info, {IFLA_INFO_KIND}));
}

// The attributes that name a lower interface also name the far end of a pair.
bool is_paired(const nlmsghdr& link) {
  const std::string kind = kind_of_link(link);
  return kind == "veth" || kind == "netkit";
}

bool has_lower_abroad(const nlmsghdr& link) {
  return !is_paired(link) && find_attribute(link, sizeof(ifinfomsg), IFLA_LINK_NETNSID) != nullptr;
}

unsigned lower_link(const nlmsghdr& link) {
  if (is_paired(link) || has_lower_abroad(link)) return 0;
  const nlattr* info = find_attribute(link, sizeof(ifinfomsg), IFLA_LINKINFO);
  if (info != nullptr && kind_of_link(link) == "vxlan")
    return number_in(find_attribute(*info, {IFLA_INFO_DATA, IFLA_VXLAN_LINK}));
  return number_in(find_attribute(link, sizeof(ifinfomsg), IFLA_LINK));
}

// These are DEVCONF_DISABLE_IPV6 and DEVCONF_FORCE_FORWARDING, whose header clashes with the C library's.
constexpr std::size_t kDisableIpv6 = 26;
constexpr std::size_t kForceForwarding = 59;

// Empty if the interface has no IPv6, or the kernel no such setting.
std::optional<bool> ipv6_setting(const nlmsghdr& link, std::size_t index) {
  const nlattr* families = find_attribute(link, sizeof(ifinfomsg), IFLA_AF_SPEC);
  const std::string settings =
      families == nullptr ? "" : bytes_in(find_attribute(*families, {AF_INET6, IFLA_INET6_CONF}));
  std::int32_t value = 0;
  if (settings.size() < (index + 1) * sizeof(value)) return std::nullopt;
  std::memcpy(&value, &settings[index * sizeof(value)], sizeof(value));
  return value != 0;
}

// An interface filters by its own rp_filter or by that of "all", whichever is higher.
struct FamilySettings {
  bool rp_filter = false;
  bool forwards = false;
};

// By the index of each interface, and NETCONFA_IFINDEX_ALL.
Result<std::map<unsigned, FamilySettings>> read_family_settings(Netlink& route, std::uint8_t family) {
  struct Request {
    nlmsghdr header{sizeof(Request), RTM_GETNETCONF, NLM_F_REQUEST | NLM_F_DUMP};
    netconfmsg filter{};
  };
  const Request request{.filter = {family}};
  std::map<unsigned, FamilySettings> by_index;
  HELIO_TRY(route.dump(request.header, [&](const nlmsghdr& message) {
    // A kernel that lacks the family answers for all others.
    if (static_cast<const netconfmsg*>(mnl_nlmsg_get_payload(&message))->ncm_family != family) return;
    const auto number = [&](int type) {
      return number_in(find_attribute(message, sizeof(netconfmsg), type));
    };
    by_index[number(NETCONFA_IFINDEX)] = {number(NETCONFA_RP_FILTER) != 0, number(NETCONFA_FORWARDING) != 0};
  }));
  return by_index;
}

Result<> read_ip_settings(Netlink& route, LinkStates& links) {
  constexpr auto kAll = static_cast<unsigned>(NETCONFA_IFINDEX_ALL);
  std::map<unsigned, FamilySettings> ipv4 = HELIO_TRY(read_family_settings(route, AF_INET));
  std::map<unsigned, FamilySettings> ipv6 = HELIO_TRY(read_family_settings(route, AF_INET6));
  for (auto& [name, link] : links) {
    link.rp_filter = ipv4[kAll].rp_filter || ipv4[link.index].rp_filter;
    link.forwards_ipv4 = ipv4[link.index].forwards;
    link.forwards_ipv6 = link.forwards_ipv6 || ipv6[kAll].forwards;
  }
  return {};
}

}  // namespace

Result<Netlink> Netlink::open(int bus, std::initializer_list<int> groups) {
  mnl_socket* socket = mnl_socket_open2(bus, SOCK_CLOEXEC);
  if (socket == nullptr) return system_failure("open", "a netlink socket");
  Netlink link;
  link.socket_.reset(socket, mnl_socket_close);
  link.answer_.resize(kLargestNetlinkAnswer);
  if (mnl_socket_bind(socket, 0, MNL_SOCKET_AUTOPID) != 0) return system_failure("bind", "a netlink socket");
  for (int group : groups) {
    if (mnl_socket_setsockopt(socket, NETLINK_ADD_MEMBERSHIP, &group, sizeof(group)) != 0)
      return system_failure("listen to", "the kernel");
  }
  return link;
}

Result<> Netlink::ignore(const Netlink& other) {
  std::array<sock_filter, 4> steps{
      {{BPF_LD | BPF_W | BPF_ABS, 0, 0, offsetof(nlmsghdr, nlmsg_pid)},
       {BPF_JMP | BPF_JEQ | BPF_K, 0, 1, htobe32(mnl_socket_get_portid(other.socket_.get()))},
       {BPF_RET | BPF_K, 0, 0, 0},
       {BPF_RET | BPF_K, 0, 0, ~0U}}};
  const sock_fprog filter{steps.size(), steps.data()};
  if (setsockopt(mnl_socket_get_fd(socket_.get()), SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof(filter)) !=
      0)
    return system_failure("filter", "a netlink socket");
  return {};
}

bool Netlink::take_events(const std::function<void(const nlmsghdr&)>& each) {
  for (bool whole = true;;) {
    auto left = static_cast<int>(
        recv(mnl_socket_get_fd(socket_.get()), answer_.data(), answer_.size(), MSG_DONTWAIT));
    if (left < 0 && errno != ENOBUFS) return whole;
    whole = whole && left >= 0;
    for (const auto* message = reinterpret_cast<const nlmsghdr*>(answer_.data()); mnl_nlmsg_ok(message, left);
         message = mnl_nlmsg_next(message, &left))
      each(*message);
  }
}

bool Netlink::take_any_events() {
  bool any = false;
  return !take_events([&](const nlmsghdr& /*event*/) { any = true; }) || any;
}

Result<> Netlink::tell(std::span<const char> messages) {
  if (mnl_socket_sendto(socket_.get(), messages.data(), messages.size()) < 0)
    return system_failure("write to", "the kernel");
  Result<> outcome;
  ssize_t size = 0;
  while ((size = recv(mnl_socket_get_fd(socket_.get()), answer_.data(), answer_.size(), MSG_DONTWAIT)) > 0) {
    if (outcome && mnl_cb_run(answer_.data(), size, 0, 0, nullptr, nullptr) == MNL_CB_ERROR)
      outcome = system_failure("change", "the kernel's rules");
  }
  if (outcome && errno != EAGAIN) return system_failure("read from", "the kernel");
  return outcome;
}

Result<> Netlink::dump(const nlmsghdr& request, const std::function<void(const nlmsghdr&)>& each) {
  if (mnl_socket_sendto(socket_.get(), &request, request.nlmsg_len) < 0)
    return system_failure("write to", "the kernel");
  while (true) {
    const ssize_t size = mnl_socket_recvfrom(socket_.get(), answer_.data(), answer_.size());
    if (size < 0) return system_failure("read from", "the kernel");
    // Not mnl_cb_run(), which gives up on a dump whenever anyone changes any table during it.
    auto left = static_cast<int>(size);
    for (const auto* message = reinterpret_cast<const nlmsghdr*>(answer_.data()); mnl_nlmsg_ok(message, left);
         message = mnl_nlmsg_next(message, &left)) {
      if (message->nlmsg_type >= NLMSG_MIN_TYPE) {
        each(*message);
        continue;
      }
      errno = -*static_cast<const int*>(mnl_nlmsg_get_payload(message));  // In an error, and in the end mark.
      return errno == 0 ? Result<>() : system_failure("read", "the kernel's state");
    }
  }
}

const nlattr* find_attribute(const nlmsghdr& message, std::size_t header_bytes, int type) {
  return find_among(mnl_nlmsg_get_payload_offset(&message, header_bytes),
                    mnl_nlmsg_get_payload_len(&message) - MNL_ALIGN(header_bytes), of_type(type));
}

const nlattr* find_attribute(std::string_view attributes, int type) {
  return find_among(attributes.data(), attributes.size(), of_type(type));
}

const nlattr* find_attribute(const nlattr& nest, std::initializer_list<int> path) {
  const nlattr* found = &nest;
  for (const int type : path) {
    if (found != nullptr)
      found = find_among(mnl_attr_get_payload(found), mnl_attr_get_payload_len(found), of_type(type));
  }
  return found;
}

void for_each_attribute(const nlattr* nest, const std::function<void(const nlattr*)>& each) {
  if (nest == nullptr) return;
  find_among(mnl_attr_get_payload(nest), mnl_attr_get_payload_len(nest), [&](const nlattr* inner) {
    each(inner);
    return false;
  });
}

std::uint32_t number_in(const nlattr* attribute) {
  return attribute == nullptr ? 0 : mnl_attr_get_u32(attribute);
}

std::string bytes_in(const nlattr* attribute) {
  if (attribute == nullptr) return {};
  return {static_cast<const char*>(mnl_attr_get_payload(attribute)), mnl_attr_get_payload_len(attribute)};
}

std::string text_in(const nlattr* attribute) {
  const std::string bytes = bytes_in(attribute);
  return bytes.substr(0, bytes.find('\0'));
}

Result<std::map<unsigned, QueueState>> read_queue_states(Netlink& route) {
  struct Request {
    nlmsghdr header{sizeof(Request), RTM_GETQDISC, NLM_F_REQUEST | NLM_F_DUMP};
    tcmsg filter{};
  };
  const Request request;
  std::map<unsigned, QueueState> states;
  HELIO_TRY(route.dump(request.header, [&](const nlmsghdr& message) {
    const auto* queue = static_cast<const tcmsg*>(mnl_nlmsg_get_payload(&message));
    const nlattr* found = find_attribute(message, sizeof(tcmsg), TCA_STATS);
    if (queue->tcm_parent != TC_H_ROOT || found == nullptr) return;
    tc_stats stats{};
    std::memcpy(&stats, mnl_attr_get_payload(found),
                std::min<std::size_t>(sizeof(stats), mnl_attr_get_payload_len(found)));
    // Some count only the packets that wait.
    states[queue->tcm_ifindex] = {Bytes(std::max(stats.backlog, stats.qlen)), stats.bytes, stats.drops};
  }));
  return states;
}

Result<LinkStates> read_links(Netlink& route) {
  constexpr unsigned kCarrier = 1 << 16;  // IFF_LOWER_UP, whose header clashes with the C library's.
  struct Request {
    nlmsghdr header{sizeof(Request), RTM_GETLINK, NLM_F_REQUEST | NLM_F_DUMP};
    ifinfomsg filter{};
  };
  const Request request;
  LinkStates links;
  HELIO_TRY(route.dump(request.header, [&](const nlmsghdr& message) {
    const auto* link = static_cast<const ifinfomsg*>(mnl_nlmsg_get_payload(&message));
    const nlattr* name = find_attribute(message, sizeof(ifinfomsg), IFLA_IFNAME);
    if (name == nullptr || !is_interface_name(mnl_attr_get_str(name))) return;
    const LinkState state{.index = static_cast<unsigned>(link->ifi_index),
                          .up = (link->ifi_flags & IFF_UP) != 0,
                          .carrier = (link->ifi_flags & kCarrier) != 0,
                          .mtu = number_in(find_attribute(message, sizeof(ifinfomsg), IFLA_MTU)),
                          .ipv6 = ipv6_setting(message, kDisableIpv6) == false,
                          .forwards_ipv6 = ipv6_setting(message, kForceForwarding) == true,
                          .ethernet = link->ifi_type == ARPHRD_ETHER,
                          .master = number_in(find_attribute(message, sizeof(ifinfomsg), IFLA_MASTER)),
                          .lower = lower_link(message),
                          .lower_abroad = has_lower_abroad(message),
                          .kind = kind_of_link(message),
                          .name = mnl_attr_get_str(name)};
    links[state.name] = state;
    for_each_attribute(find_attribute(message, sizeof(ifinfomsg), IFLA_PROP_LIST), [&](const nlattr* other) {
      if (mnl_attr_get_type(other) == IFLA_ALT_IFNAME) links[text_in(other)] = state;
    });
  }));
  HELIO_TRY(read_ip_settings(route, links));
  return links;
}

// The count of all errors would also have packets that were only too long, or found the card busy.
std::optional<std::uint64_t> read_bad_packets(Netlink& route, unsigned interface) {
  struct Request {
    nlmsghdr header{sizeof(Request), RTM_GETSTATS, NLM_F_REQUEST | NLM_F_ACK};
    if_stats_msg filter{};
  };
  const Request request{
      .filter = {.ifindex = interface, .filter_mask = IFLA_STATS_FILTER_BIT(IFLA_STATS_LINK_64)}};
  std::optional<std::uint64_t> count;
  std::ignore = route.dump(request.header, [&](const nlmsghdr& message) {
    const std::string bytes = bytes_in(find_attribute(message, sizeof(if_stats_msg), IFLA_STATS_LINK_64));
    rtnl_link_stats64 counts{};
    std::memcpy(&counts, bytes.data(), std::min(sizeof(counts), bytes.size()));
    if (!bytes.empty()) count = counts.rx_crc_errors;
  });
  return count;
}

const LinkState* find_link(const LinkStates& links, unsigned index) {
  const auto found = std::ranges::find(links, index, [](const auto& link) { return link.second.index; });
  return found == links.end() ? nullptr : &found->second;
}

// A gateway of the other family comes with that family's number first.
std::string gateway_in(const nlattr* gateway, const nlattr* via) {
  return via == nullptr ? bytes_in(gateway) : bytes_in(via).substr(sizeof(sa_family_t));
}

KernelRoute find_route(Netlink& route, const std::string& prefix) {
  const bool six = prefix.contains(':');
  const std::uint8_t family = six ? AF_INET6 : AF_INET;
  in6_addr address{};
  inet_pton(family, prefix.substr(0, prefix.find('/')).c_str(), &address);
  alignas(nlmsghdr) std::array<char, 64> bytes{};
  nlmsghdr* request = mnl_nlmsg_put_header(bytes.data());
  request->nlmsg_type = RTM_GETROUTE;
  request->nlmsg_flags = NLM_F_REQUEST | NLM_F_ACK;
  static_cast<rtmsg*>(mnl_nlmsg_put_extra_header(request, sizeof(rtmsg)))->rtm_family = family;
  mnl_attr_put(request, RTA_DST, six ? sizeof(in6_addr) : sizeof(in_addr), &address);
  KernelRoute way;
  const Result<> found = route.dump(*request, [&](const nlmsghdr& message) {
    way.interface = number_in(find_attribute(message, sizeof(rtmsg), RTA_OIF));
    way.gateway = gateway_in(find_attribute(message, sizeof(rtmsg), RTA_GATEWAY),
                             find_attribute(message, sizeof(rtmsg), RTA_VIA));
  });
  return found ? way : KernelRoute();
}

namespace {

// The first address beyond a network. After a family's last address, the carry goes into the family's number.
RouteEdges::value_type edge_after(RouteEdges::value_type edge, std::size_t length) {
  const std::size_t last_bit = length + 7;
  unsigned carry = 0x80U >> (last_bit % 8);
  for (std::size_t index = std::min((last_bit / 8) + 1, edge.size()); index-- > 0; carry >>= 8U) {
    carry += edge[index];
    edge[index] = static_cast<std::uint8_t>(carry);
  }
  return edge;
}

}  // namespace

RouteEdges read_route_edges(Netlink& route) {
  alignas(nlmsghdr) std::array<char, 64> bytes{};
  nlmsghdr* request = mnl_nlmsg_put_header(bytes.data());
  request->nlmsg_type = RTM_GETROUTE;
  request->nlmsg_flags = NLM_F_REQUEST | NLM_F_DUMP;
  mnl_nlmsg_put_extra_header(request, sizeof(rtmsg));
  RouteEdges edges;
  // An edge that is missed can only keep a relay unused.
  std::ignore = route.dump(*request, [&](const nlmsghdr& message) {
    const auto& head = *static_cast<const rtmsg*>(mnl_nlmsg_get_payload(&message));
    if (head.rtm_table == RT_TABLE_LOCAL || head.rtm_dst_len == 0) return;
    const std::string address = bytes_in(find_attribute(message, sizeof(rtmsg), RTA_DST));
    RouteEdges::value_type first{head.rtm_family};
    for (const char byte : address) first.push_back(static_cast<std::uint8_t>(byte));
    edges.insert(edge_after(first, head.rtm_dst_len));
    // Four addresses or fewer are a router's own, or a link's, and say nothing of a rack's servers.
    if (head.rtm_dst_len + 2U < 8 * address.size()) edges.insert(std::move(first));
  });
  return edges;
}

std::vector<std::string> edges_within(const RouteEdges& edges, const std::string& prefix) {
  constexpr std::size_t kMostEdges = 16;
  const std::size_t slash = prefix.find('/');
  if (slash == std::string::npos) return {};
  const bool six = prefix.contains(':');
  const std::uint8_t family = six ? AF_INET6 : AF_INET;
  RouteEdges::value_type first(1 + (six ? sizeof(in6_addr) : sizeof(in_addr)), family);
  inet_pton(family, prefix.substr(0, slash).c_str(), &first[1]);
  const auto end = edge_after(first, std::stoul(prefix.substr(slash + 1)));
  std::vector<std::string> found;
  for (auto edge = edges.upper_bound(first); edge != edges.end() && *edge < end && found.size() < kMostEdges;
       ++edge) {
    std::array<char, INET6_ADDRSTRLEN> text{};
    inet_ntop(family, &(*edge)[1], text.data(), text.size());
    found.emplace_back(text.data());
  }
  return found;
}

bool is_interface_name(std::string_view name) {
  return !name.empty() && name.size() < IF_NAMESIZE &&
         std::ranges::all_of(
             name,
             [](unsigned char letter) {
               return std::isalnum(letter) != 0 || letter == '_' || letter == '-' || letter == '.';
             });
}

Result<unsigned> interface_index(const std::string& name) {
  const unsigned index = is_interface_name(name) ? if_nametoindex(name.c_str()) : 0;
  if (index == 0) return bad_input("this machine has no network interface \"{}\"", name);
  return index;
}

}  // namespace heliostat
