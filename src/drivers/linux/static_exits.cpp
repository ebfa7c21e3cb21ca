#include "drivers/linux/static_exits.h"

#include <algorithm>

namespace heliostat {
namespace {

// A bridge may flood a packet to several ports, so it is taken before that.
const LinkState& exit_of(const LinkState& port, const RealTor& tor, const LinkStates& links) {
  const LinkState* master = find_link(links, port.master);
  const auto is_sibling = [&](const std::string& name) {
    return links.contains(name) && links.at(name).master == port.master;
  };
  const bool floods = master != nullptr && master->kind == "bridge" &&
                      std::ranges::count_if(tor.static_interfaces, is_sibling) > 1;
  return floods ? *master : port;
}

// What a packet that is diverted at `exit` would bypass without the operator's leave. Empty if nothing.
Result<std::string> find_protection(const LinkState& exit, const RealTor& tor, const LinkStates& links,
                                    const std::set<unsigned>& enciphering, EgressFilters& filters) {
  for (const LinkState* link : way_out(exit, links, false)) {
    if (is_tunnel(*link) && !tor.bypass_tunnels)
      return fmt::format("the tunnel {}, and bypass_tunnels is not set", link->name);
    // No key gives this up: such a packet may have its IPsec header already, and its receiver would drop it.
    if (enciphering.contains(link->index)) return fmt::format("the IPsec that {} does itself", link->name);
    if (tor.bypass_filters) continue;
    const std::string filter = HELIO_TRY(filters.find(*link, link == &exit));
    if (!filter.empty()) return fmt::format("{} on {}, and bypass_filters is not set", filter, link->name);
  }
  return "";
}

}  // namespace

// Nothing tells whether a tunnel enciphers, or runs inside something that does. So any interface counts as
// one unless its kind is known to send frames as they are. A card has no kind.
bool is_tunnel(const LinkState& link) {
  constexpr auto kPlain = std::to_array<std::string_view>(
      {"", "bond", "bridge", "dsa", "dummy", "ipvlan", "macvlan", "netkit", "team", "veth", "vlan"});
  return !link.ethernet || std::ranges::count(kPlain, link.kind) == 0;
}

std::vector<const LinkState*> way_out(const LinkState& exit, const LinkStates& links, bool beneath_tunnels) {
  std::vector<const LinkState*> way{&exit};
  for (std::size_t next = 0; next < way.size(); ++next) {
    const LinkState& upper = *way[next];
    if (is_tunnel(upper) && !beneath_tunnels) continue;
    for (const auto& [name, link] : links) {
      const bool beneath = link.master == upper.index || link.index == upper.lower;
      if (beneath && std::ranges::count(way, link.index, &LinkState::index) == 0) way.push_back(&link);
    }
  }
  return way;
}

Result<StaticExits> choose_exits(const RealTor& tor, TorId self, const LinkStates& links,
                                 const std::set<unsigned>& enciphering, EgressFilters& filters) {
  HELIO_TRY(filters.read_chains());
  StaticExits exits;
  std::set<unsigned> judged;
  for (const std::string& name : tor.static_interfaces) {
    if (!links.contains(name)) continue;
    const LinkState& exit = exit_of(links.at(name), tor, links);
    if (!judged.insert(exit.index).second) continue;
    const std::string protection = HELIO_TRY(find_protection(exit, tor, links, enciphering, filters));
    if (protection.empty()) {
      exits.names.push_back(exit.name);
    } else {
      exits.guarded.push_back(exit.name);
      exits.limits.push_back(fmt::format("ToR {} keeps the traffic of {} off circuits: they would bypass {}",
                                         self, exit.name, protection));
    }
  }
  return exits;
}

}  // namespace heliostat
