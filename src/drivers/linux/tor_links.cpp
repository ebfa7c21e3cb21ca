#include "drivers/linux/tor_links.h"

#include <algorithm>

namespace heliostat {

TorLinks::TorLinks(const RealTor& tor, TorId self, LinkStates links, StaticExits exits)
    : links_(std::move(links)),
      hooks_{.exits = std::move(exits.names), .guarded_exits = std::move(exits.guarded)},
      limits_(std::move(exits.limits)) {
  const auto take = [&](std::string_view kind, const std::string& name, std::vector<std::string>& hooked) {
    const LinkState state = links_.contains(name) ? links_.at(name) : LinkState();
    indexes_.push_back(state.index);
    if (state.index != 0) hooked.push_back(state.name);
    return Link{fmt::format("{} interface {} of ToR {}", kind, name, self), state, Intake::nothing()};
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

// A family in which the ToR has no network is not worth a note. But it is judged too, as a sender may have
// read a later tors.toml.
Intake TorLinks::judge(const RealTor& tor, const Link& link) {
  const auto six = [](const std::string& prefix) { return prefix.contains(':'); };
  const bool has_ipv6 = std::ranges::any_of(tor.prefixes, six);
  const bool has_ipv4 = !std::ranges::all_of(tor.prefixes, six);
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
  intake.narrow = narrow;
  intake.transit =
      tor.relay &&
      !limited(intake.ipv4 && !state.forwards_ipv4, true, "relays nothing, as it does not forward IPv4") &&
      !limited(intake.ipv6 && !state.forwards_ipv6, true, "relays nothing, as it does not forward IPv6");
  // A circuit that brings anything counts as lit, and so may replace one that works. Only IPv6 is optional.
  return (has_ipv4 ? intake.ipv4 : has_ipv6 && intake.ipv6) ? intake : Intake::nothing(InterfaceState::kUp);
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
