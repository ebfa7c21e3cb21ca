#include "drivers/linux/firewall_counts.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <limits>
#include <utility>

namespace heliostat {
namespace {

std::string sort_set(std::string_view place, std::size_t sort) { return fmt::format("{}_{}", place, sort); }

// Those of the routed static interfaces, and then those of the uplinks.
std::vector<std::pair<std::string, unsigned>> counted_interfaces(const TorLinks& links) {
  std::vector<std::pair<std::string, unsigned>> found;
  for (const LinkState* link : links.routed_statics()) found.emplace_back(link->name, link->index);
  for (std::uint32_t uplink = 0; uplink < links.uplink_count(); ++uplink)
    found.emplace_back(links.uplink(uplink).name, links.uplink(uplink).index);
  return found;
}

// The chains for one sort of packet. A static interface counts only the pairs of addresses that circuits have
// lately brought, since other traffic says nothing of theirs. A connection is known by its port too.
std::string sort_rules(std::size_t sort) {
  const bool opening = sort % kSortsInFamily == std::to_underlying(PacketSort::kOpening);
  const std::string key = fmt::format("{0} saddr . {0} daddr{1}", sort < kSortsInFamily ? "ip" : "ip6",
                                      opening ? " . tcp dport" : "");
  return fmt::format(R"(
set came_{0} {{ type ifname; size 65535; flags dynamic; }}
set passed_{0} {{ type ifname; size 65535; flags dynamic; }}
set brought_{0} {{ typeof {1}; size 65535; flags dynamic, timeout; timeout 10s; }}
chain circuit_came_{0} {{
  update @came_{0} {{ meta iifname counter }}
  update @brought_{0} {{ {1} }}
}}
chain circuit_passed_{0} {{ update @passed_{0} {{ meta iifname counter }}; }}
chain static_came_{0} {{ {1} @brought_{0} update @brought_{0} {{ {1} }} update @came_{0} {{ meta iifname counter }}; }}
chain static_passed_{0} {{ {1} @brought_{0} update @passed_{0} {{ meta iifname counter }}; }}
)",
                     sort, key);
}

// A rule for each PacketSort of a family, in that order.
std::string sorting_rules(const RealTor& tor, std::string_view chain, bool six) {
  std::vector<std::string> own;
  std::ranges::copy_if(tor.prefixes, std::back_inserter(own),
                       [&](const std::string& prefix) { return prefix.contains(':') == six; });
  const std::array<std::string, kSortsInFamily> tests{
      own.empty() ? "" : fmt::format("{} daddr != {{ {} }}", six ? "ip6" : "ip", fmt::join(own, ", ")),
      "tcp flags & (syn | ack) == syn", "meta l4proto tcp", ""};
  std::string text = six ? "ip6 daddr ff00::/8 accept\n" : "ip daddr 224.0.0.0/3 accept\n";
  for (std::size_t sort = 0; sort < tests.size(); ++sort) {
    text += fmt::format("meta nfproto {} {} goto {}\n", six ? "ipv6" : "ipv4", tests.at(sort),
                        sort_set(chain, sort + (six ? kSortsInFamily : 0)));
  }
  return text;
}

// Packets are counted at the ingress hook, so that a netdev table's drops show too. Interfaces go by their
// names, since a saved index could not be loaded again before its interface is there.
std::string counting_rules(const RealTor& tor, const TorLinks& links) {
  constexpr int kFirstPriority = std::numeric_limits<int>::min() + 1;
  std::string text;
  for (std::size_t sort = 0; sort < 2 * kSortsInFamily; ++sort) text += sort_rules(sort);
  for (const std::string_view chain : {"circuit_came", "circuit_passed", "static_came", "static_passed"}) {
    text += fmt::format("chain {} {{\n{}{}}}\n", chain, sorting_rules(tor, chain, false),
                        sorting_rules(tor, chain, true));
  }
  std::string leaving;
  int hooks = 0;
  const auto count = [&](std::string_view kind, const std::string& name) {
    text += fmt::format(
        "chain enter_{} {{ type filter hook ingress device \"{}\" priority {}; goto {}_came; }}\n", hooks++,
        name, kFirstPriority, kind);
    leaving += fmt::format("iifname \"{}\" goto {}_passed\n", name, kind);
  };
  for (const std::string& name : links.hooks().circuits) count("circuit", name);
  for (const LinkState* link : links.routed_statics()) count("static", link->name);
  for (const std::string_view hook : {"input", "postrouting"})
    text += fmt::format("chain leave_{0} {{ type filter hook {0} priority {1};\n{2}}}\n", hook, kLastPriority,
                        leaving);
  return text;
}

}  // namespace

Result<FirewallCounts> FirewallCounts::load(const RealTor& tor, TorId self, const TorLinks& links) {
  FirewallCounts counts;
  counts.table_ = HELIO_TRY(NftTable::create(fmt::format("{}{}_arrivals", kSteeringTablePrefix, self),
                                             counting_rules(tor, links), NftTable::Family::kInet));
  HELIO_TRY(counts.table_.watch({}));
  counts.interfaces_ = counted_interfaces(links);
  return counts;
}

Result<FirewallCounts::Counts> FirewallCounts::read_sets(std::string_view place) {
  Counts counts;
  for (std::size_t sort = 0; sort < counts.size(); ++sort) {
    HELIO_TRY(table_.read_keys(sort_set(place, sort).c_str(), [&](std::string_view name, ByteCounter bytes) {
      counts[sort][std::string(name.substr(0, name.find('\0')))] = bytes;
    }));
  }
  return counts;
}

// The sets cannot be read at one instant. So what passed is taken over a span that encloses the period.
Result<FirewallCounts::Period> FirewallCounts::read(const TorLinks& links) {
  if (table_.disturbed() || counted_interfaces(links) != interfaces_)
    return failed("its table is out of date");
  Counts passed_before = std::exchange(passed_, HELIO_TRY(read_sets("passed")));
  Counts came_before = std::exchange(came_, HELIO_TRY(read_sets("came")));
  Counts passed = HELIO_TRY(read_sets("passed"));
  Period period{std::vector<BySort<RackArrivals>>(links.uplink_count())};
  const std::size_t statics = interfaces_.size() - period.uplinks.size();
  for (std::size_t place = 0; place < interfaces_.size(); ++place) {
    BySort<RackArrivals>& sums = place < statics ? period.statics : period.uplinks[place - statics];
    const std::string& name = interfaces_[place].first;
    for (std::size_t sort = 0; sort < sums.size(); ++sort) {
      const Bytes came = came_[sort][name] - came_before[sort][name];
      sums[sort].came += came;
      sums[sort].lost += std::max(came - (passed[sort][name] - passed_before[sort][name]), Bytes());
    }
  }
  return period;
}

}  // namespace heliostat
