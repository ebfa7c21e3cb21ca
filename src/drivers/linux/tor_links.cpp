#include "drivers/linux/tor_links.h"

#include <algorithm>

namespace heliostat {
namespace {

bool is_ipv6_prefix(const std::string& prefix) { return prefix.contains(':'); }

}  // namespace

TorLinks::TorLinks(const RealTor& tor, TorId self, LinkStates links, StaticExits exits)
    : links_(std::move(links)),
      hooks_{.exits = std::move(exits.names), .guarded_exits = std::move(exits.guarded)},
      limits_(std::move(exits.limits)) {
  const auto take = [&](std::string_view kind, const std::string& name, std::vector<std::string>& hooked) {
    const LinkState state = links_.contains(name) ? links_.at(name) : LinkState();
    indexes_.push_back(state.index);
    if (state.index != 0) hooked.push_back(state.name);
    return Link{fmt::format("{} interface {} of ToR {}", kind, name, self), state, Intake::nothing(),
                find_queues(state)};
  };
  for (const std::string& name : tor.static_interfaces) {
    const Link link = take("static", name, hooks_.entrances);
    // A port's packets are routed by its bond or bridge, whose settings are the ones that count.
    const LinkState* routed = &link.state;
    over_statics_.push_back(routed->index);
    while (const LinkState* master = find(routed->master)) {
      if (master->kind == "vrf") break;
      routed = master;
      over_statics_.push_back(routed->index);
    }
    if (routed->index != 0) routed_statics_.insert(routed->index);
    static_queues_.insert(link.queues.begin(), link.queues.end());
    static_mtu_ = std::max(static_mtu_, link.state.mtu);
    forwards_ipv4_ = forwards_ipv4_ || routed->forwards_ipv4;
    forwards_ipv6_ = forwards_ipv6_ || routed->forwards_ipv6;
    if (link.state.index == 0) {
      missing_statics_.push_back(link.title + " is missing");
    } else if (!link.state.carrier) {
      dead_statics_.push_back(link.title + (link.state.up ? " has no carrier" : " is down"));
    }
  }
  for (const std::string& name : tor.circuit_interfaces) {
    Link& link = uplinks_.emplace_back(take("circuit", name, hooks_.circuits));
    if (link.state.up && link.state.ethernet) link.intake = judge(tor, link);
    if (link.intake.any() && !link.state.carrier) link.intake = Intake::nothing(InterfaceState::kNoCarrier);
  }
}

std::set<unsigned> TorLinks::find_queues(const LinkState& link) {
  std::set<unsigned> queues;
  if (link.index == 0) return queues;
  for (const LinkState* passed : way_out(link, links_, true)) {
    queues.insert(passed->index);
    if (!is_tunnel(*passed)) continue;
    for (const auto& [name, any] : links_) dropping_queues_.insert(any.index);
  }
  dropping_queues_.insert(queues.begin(), queues.end());
  return queues;
}

bool TorLinks::hides_a_queue(std::uint32_t index) const {
  return std::ranges::any_of(uplink_queues(index), [&](unsigned interface) {
    const LinkState* link = find(interface);
    return link != nullptr && (link->lower_abroad || (is_tunnel(*link) && link->lower == 0));
  });
}

std::vector<const LinkState*> TorLinks::routed_statics() const {
  std::vector<const LinkState*> found;
  found.reserve(routed_statics_.size());
  for (const unsigned index : routed_statics_) found.push_back(find(index));
  return found;
}

// A bridge would send a frame for an unknown address to all its ports, the servers' too.
bool TorLinks::diverts_from(const LinkState& routed) const {
  return std::ranges::any_of(hooks_.exits, [&](const std::string& name) {
    return name == routed.name || (links_.at(name).master == routed.index && routed.kind != "bridge");
  });
}

// A family in which the ToR has no network is not worth a note. But it is judged too, as a sender may have
// read a later tors.toml.
Intake TorLinks::judge(const RealTor& tor, const Link& link) {
  const bool has_ipv6 = std::ranges::any_of(tor.prefixes, is_ipv6_prefix);
  const bool has_ipv4 = !std::ranges::all_of(tor.prefixes, is_ipv6_prefix);
  const auto limited = [&](bool holds, bool matters, std::string_view why) {
    if (holds && matters) limits_.push_back(fmt::format("{} {}", link.title, why));
    return holds;
  };
  const LinkState& state = link.state;
  const bool narrow =
      limited(state.mtu < static_mtu_, true, fmt::format("has an MTU of {}, not {}", state.mtu, static_mtu_));
  Intake intake{.mtu = static_cast<std::uint16_t>(std::min<std::uint32_t>(state.mtu, Intake::kAnySize)),
                .ipv4 = !limited(state.rp_filter, has_ipv4, "has rp_filter on") &&
                        !limited(forwards_ipv4_ && !state.forwards_ipv4, has_ipv4, "does not forward IPv4"),
                .ipv6 = !limited(!state.ipv6, has_ipv6, "has IPv6 off") &&
                        !limited(forwards_ipv6_ && !state.forwards_ipv6, has_ipv6, "does not forward IPv6")};
  intake.narrow = narrow || (has_ipv6 && !intake.ipv6);
  intake.transit =
      tor.relay &&
      !limited(intake.ipv4 && !state.forwards_ipv4, true, "relays nothing, as it does not forward IPv4") &&
      !limited(intake.ipv6 && !state.forwards_ipv6, true, "relays nothing, as it does not forward IPv6");
  return unless_useless(tor, intake);
}

Intake unless_useless(const RealTor& tor, Intake intake) {
  const bool has_ipv4 = !std::ranges::all_of(tor.prefixes, is_ipv6_prefix);
  const bool useful = has_ipv4 ? intake.ipv4 : !tor.prefixes.empty() && intake.ipv6;
  return useful ? intake : Intake::nothing(intake.interface);
}

Intake TorLinks::sendable(std::uint32_t index, Intake receiver) const {
  const std::uint32_t mtu = std::min<std::uint32_t>(receiver.mtu, uplink(index).mtu);
  // Below this size Linux forgets IPv6 on an interface, and so could not address a tunnel's packets to it.
  constexpr std::uint32_t kLeastIpv6Mtu = 1280;
  return {.mtu = mtu < static_mtu_ ? static_cast<std::uint16_t>(mtu) : Intake::kAnySize,
          .ipv4 = receiver.ipv4,
          .ipv6 = receiver.ipv6 && uplink(index).mtu >= kLeastIpv6Mtu};
}

std::optional<std::string> TorLinks::fault(std::uint32_t index, bool has_circuit) const {
  const LinkState& state = uplink(index);
  if (state.ethernet && (state.carrier || (state.up && !has_circuit))) return std::nullopt;
  std::string_view fault = state.up ? "has no carrier" : "is down";
  if (!state.ethernet) fault = "is not Ethernet";
  if (state.index == 0) fault = "is missing";
  return fmt::format("{} {}", uplinks_[index].title, fault);
}

}  // namespace heliostat
