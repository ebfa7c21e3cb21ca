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
    const SpineId spine(to.index);
    for (const CircuitFrame& frame : up->traffic.circuit_frames) used(now, from, up->header, spine, frame);
    for (const PortEpoch& release : up->releases) {
      if (Grant* grant = find(spine, release.src, from.incarnation, up->header.session, release.epoch))
        grant->released = true;
    }
  } else if (const auto* record = std::get_if<Record>(&message)) {
    require(record->ledger.dark_link_packets <= backdated_packets_[from.incarnation], Check::kCircuits,
            "the optics of {} met {} dark-link packets", from.node, record->ledger.dark_link_packets);
  }
}

void CircuitCheck::received(Time now, Life to, NodeId from, const Message& message) {
  const auto* down = std::get_if<Downlink>(&message);
  if (down == nullptr) return;
  for (const Confirmation& confirmation : down->confirmations) {
    if (Grant* grant = find(SpineId(from.index), confirmation.src, to.incarnation, down->header.session,
                            confirmation.epoch))
      grant->installed_at = now;
  }
}

void CircuitCheck::confirmed(Time now, SpineId spine, const LinkHeader& header,
                             const Confirmation& confirmation) {
  const Circuit circuit{spine, confirmation.src, confirmation.dst};
  const Duration least_dark =
      site_.fabric.demand_aware.reconfiguration * 99 / 100;  // The switch's clock may be fast.
  for (Grant& old : grants_[spine]) {
    const bool shares_a_port = old.circuit.src == circuit.src || old.circuit.dst == circuit.dst;
    const bool lit_all_along =
        old.circuit == circuit && (old.switch_boot == header.sender || devices_.outlive_agents());
    if (old.displaced || !shares_a_port || lit_all_along) continue;
    require(old.last_used <= now - least_dark || lease_was_cut_short(spine, old.last_used), Check::kCircuits,
            "spine {} moved for {}->{} while {}->{} was still in use", spine, circuit.src, circuit.dst,
            old.circuit.src, old.circuit.dst);
    old.displaced = true;
    if (!old.released) ++coverage_.rare[Rare::kTakenUnreleased];
  }
  grants_[spine].push_back({header.receiver, header.session, circuit, confirmation.epoch, header.sender});
}

void CircuitCheck::used(Time now, Life host, const LinkHeader& header, SpineId spine,
                        const CircuitFrame& frame) {
  Grant* grant = find(spine, frame.src, host.incarnation, header.session, frame.epoch);
  const char* fault = nullptr;
  if (grant == nullptr || grant->installed_at == Time::min() || grant->circuit.dst != frame.dst) {
    fault = "without a confirmation";
  } else if (grant->released) {
    fault = "after releasing it";
  } else if (grant->displaced && !lease_was_cut_short(spine, now)) {
    fault = "after its port had moved";
  }
  require(fault == nullptr, Check::kCircuits, "{} sent on {}->{} of spine {} in epoch {} {}", host.node,
          frame.src, frame.dst, spine, frame.epoch, fault);
  grant->last_used = now;
  if (jumped_at_[host.node] >= grant->installed_at && now - frame.span < grant->installed_at)
    backdated_packets_[grant->switch_boot] += frame.bytes / site_.fabric.data_plane.packet + 1;
}

CircuitCheck::Grant* CircuitCheck::find(SpineId spine, TorId src, Incarnation host, std::uint64_t session,
                                        Epoch epoch) {
  for (Grant& grant : grants_[spine] | std::views::reverse) {
    if (grant.circuit.src == src && grant.host == host && grant.session == session && grant.epoch == epoch)
      return &grant;
  }
  return nullptr;
}

}  // namespace heliostat::faults
