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

// A rule for each PacketSort of a family, in that order. `accept` ends only this table's part.
std::string sorting_rules(const RealTor& tor, std::string_view place, bool six) {
  const std::string_view ip = six ? "ip6" : "ip";
  std::vector<std::string> own;
  std::ranges::copy_if(tor.prefixes, std::back_inserter(own),
                       [&](const std::string& prefix) { return prefix.contains(':') == six; });
  const std::array<std::string, kSortsInFamily> tests{
      own.empty() ? "" : fmt::format("{} daddr != {{ {} }}", ip, fmt::join(own, ", ")),
      "tcp flags & (syn | ack) == syn", "meta l4proto tcp", ""};
  std::string text;
  for (std::size_t sort = 0; sort < tests.size(); ++sort) {
    text += fmt::format("meta nfproto {} {} update @{} {{ meta iifname counter }} accept\n",
                        six ? "ipv6" : "ipv4", tests.at(sort),
                        sort_set(place, sort + (six ? kSortsInFamily : 0)));
  }
  return text;
}

// An uplink is counted at its ingress hook, so that a netdev table's drops show too. Interfaces go by
// their names, since a saved index could not be loaded again before its interface is there.
std::string counting_rules(const RealTor& tor, const TorLinks& links) {
  constexpr int kFirstPriority = std::numeric_limits<int>::min() + 1;
  std::string text;
  for (const std::string_view place : {"came", "passed"}) {
    for (std::size_t sort = 0; sort < 2 * kSortsInFamily; ++sort)
      text += fmt::format("set {} {{ type ifname; size 65535; flags dynamic; }}\n", sort_set(place, sort));
    text += fmt::format("chain {} {{\nip daddr 224.0.0.0/3 accept\nip6 daddr ff00::/8 accept\n{}{}}}\n",
                        place, sorting_rules(tor, place, false), sorting_rules(tor, place, true));
  }
  const auto hook = [&](std::string_view name, std::string_view where, int priority, std::string_view rules) {
    text += fmt::format("chain {} {{ type filter hook {} priority {};\n{}}}\n", name, where, priority, rules);
  };
  std::string entering;
  std::string leaving;
  for (const LinkState* link : links.routed_statics()) {
    entering += fmt::format("iifname \"{}\" goto came\n", link->name);
    leaving += fmt::format("iifname \"{}\" goto passed\n", link->name);
  }
  for (const std::string& name : links.hooks().circuits) {
    hook("circuit_" + std::to_string(text.size()), fmt::format("ingress device \"{}\"", name), kFirstPriority,
         "goto came\n");
    leaving += fmt::format("iifname \"{}\" goto passed\n", name);
  }
  hook("statics", "prerouting", kFirstPriority, entering);
  hook("delivered", "input", kLastPriority, leaving);
  hook("forwarded", "postrouting", kLastPriority, leaving);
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
  Period period{std::vector<BySort<Passage>>(links.uplink_count())};
  const std::size_t statics = interfaces_.size() - period.uplinks.size();
  for (std::size_t place = 0; place < interfaces_.size(); ++place) {
    BySort<Passage>& sums = place < statics ? period.statics : period.uplinks[place - statics];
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
