#include "faults/checks/circuit_check.h"

#include "faults/violation.h"

namespace heliostat::faults {

void CircuitCheck::clock_jumped(Time now, NodeId node) { jumped_at_[node] = now; }

// A jump can end early only a lease that began before it, and the host's clock may be slow.
bool CircuitCheck::lease_was_cut_short(SpineId spine, Time used_at) {
  return used_at < jumped_at_[node_of(spine)] + site_.fabric.control.lease * 100 / 99;
}

void CircuitCheck::sent(Time now, Life from, NodeId to, const Message& message) {
  if (const auto* down = std::get_if<Downlink>(&message)) {
    for (const Confirmation& confirmation : down->confirmations)
      confirmed(now, SpineId(from.node.index), down->header, confirmation);
    if (down->closed) ++coverage_.rare[Rare::kSessionRefused];
  } else if (const auto* up = std::get_if<Uplink>(&message)) {
    for (auto& [id, grant] : grants_[SpineId(to.index)]) {
      if (grant.host != from.incarnation || grant.released_at != kNever) continue;
      if (grant.session < up->header.session || std::ranges::count(up->releases, id, &PortGrant::grant) > 0)
        grant.released_at = now;
    }
  } else if (const auto* frames = std::get_if<Frames>(&message)) {
    for_each_circuit_use(site_.fabric, to, *frames,
                         [&](const CircuitFrame& frame) { used(now, from, SpineId(to.index), frame); });
  } else if (const auto* record = std::get_if<Record>(&message)) {
    require(record->ledger.dark_link_packets <= doubted_packets_[from.incarnation], Check::kCircuits,
            "the optics of {} met {} dark-link packets", from.node, record->ledger.dark_link_packets);
  }
}

void CircuitCheck::received(Time now, Life to, NodeId from, const Message& message) {
  const auto* down = std::get_if<Downlink>(&message);
  if (down == nullptr) return;
  for (const Confirmation& confirmation : down->confirmations) {
    Grant& grant = grants_[SpineId(from.index)].at(confirmation.grant);
    if (grant.host == to.incarnation) grant.installed_at = std::min(grant.installed_at, now);
  }
}

void CircuitCheck::confirmed(Time now, SpineId spine, const LinkHeader& header,
                             const Confirmation& confirmation) {
  const Circuit circuit{spine, confirmation.src, confirmation.dst};
  const Duration least_dark =
      site_.fabric.demand_aware.reconfiguration * 99 / 100;  // The switch's clock may be fast.
  for (Grant& old : grants_[spine] | std::views::values) {
    const bool shares_a_port = old.circuit.src == circuit.src || old.circuit.dst == circuit.dst;
    const bool lit_all_along =
        old.circuit == circuit && (old.switch_boot == header.sender || devices_.outlive_agents());
    if (old.displaced_at != kNever || !shares_a_port || lit_all_along) continue;
    require(old.last_used <= now - least_dark || lease_was_cut_short(spine, old.last_used), Check::kCircuits,
            "spine {} moved for {}->{} while {}->{} was still in use", spine, circuit.src, circuit.dst,
            old.circuit.src, old.circuit.dst);
    old.displaced_at = now - least_dark;
    if (old.released_at == kNever) ++coverage_.rare[Rare::kTakenUnreleased];
  }
  const Grant grant{header.receiver, header.session, circuit, header.sender};
  const auto [entry, is_new] = grants_[spine].emplace(confirmation.grant, grant);
  require(is_new, Check::kCircuits, "spine {} gave grant {} twice", spine, confirmation.grant);
  entry->second.confirmed_after_jump = lease_was_cut_short(spine, now);
}

void CircuitCheck::used(Time now, Life host, SpineId spine, const CircuitFrame& frame) {
  const auto [start, end] = times_.of(host, frame.start, frame.span);
  const auto found = grants_[spine].find(frame.grant);
  Grant* grant = found == grants_[spine].end() ? nullptr : &found->second;
  const char* fault = nullptr;
  if (grant == nullptr || grant->host != host.incarnation || start < grant->installed_at ||
      grant->circuit != Circuit{spine, frame.src, frame.dst}) {
    fault = "without a confirmation";
  } else if (end > now) {
    fault = "in the future";
  } else if (end > grant->released_at) {
    fault = "after releasing it";
  } else if (end > grant->displaced_at && !lease_was_cut_short(spine, end)) {
    fault = "after its port had moved";
  }
  require(fault == nullptr, Check::kCircuits, "{} sent on {}->{} of spine {} {}", host.node, frame.src,
          frame.dst, spine, fault);
  grant->last_used = std::max(grant->last_used, end);
  if (grant->confirmed_after_jump)
    doubted_packets_[grant->switch_boot] += frame.bytes / site_.fabric.data_plane.packet + 1;
}

}  // namespace heliostat::faults
