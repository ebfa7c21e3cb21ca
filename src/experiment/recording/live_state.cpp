#include "experiment/recording/live_state.h"

#include "fabric/sweep.h"

namespace heliostat {

Result<Fabric> fabric_in_force(const Fabric& local, const ControllerStatus& leader) {
  Fabric fabric = local;
  for (const auto& [name, value] : settings_unlike(leader.settings, list_settings(local))) {
    Result<Fabric> changed = SettingSweep{name}.apply(fabric, value);
    if (!changed) {
      return failed("the leader runs with other settings than the fabric.toml here. Copy its file here. {}",
                    changed.error().message);
    }
    fabric = *std::move(changed);
  }
  return fabric;
}

DrainSet failed_parts(const ControllerStatus& leader, std::span<const NodeId> silent) {
  DrainSet parts;
  for (const NodeId node : silent) {
    if (node.role == Role::kSwitch) parts.set({.spine = SpineId(node.index)}, true);
  }
  for (const SwitchView& view : leader.switches) {
    parts.set({.spine = view.spine}, !view.serving);
    for (const DeviceId device : view.lost_devices) parts.set({.spine = view.spine, .device = device}, true);
    for (const SwitchPort port : view.failed) parts.set({view.spine, port.tor}, true);
  }
  for (const DrainView& drain : leader.drains) parts.set(drain.part, false);
  return parts;
}

FabricState state_of(const Site& site, const ControllerStatus& leader, const WiringView& wiring,
                     const DrainSet& failed) {
  FabricState state{.circuits = wiring.committed, .pins = wiring.pins, .paused = leader.paused};
  for (const DrainView& drain : leader.drains)
    (drain.waits.empty() ? state.drains : state.waiting_drains).set(drain.part, true);
  for (const Drain& part : failed.parts | std::views::take(kMostDrains - state.drain_count())) {
    const SpineKind kind = site.fabric.kind_of(part.spine.value_or(SpineId()));
    state.drains.set(part, kind != SpineKind::kPacket);
    if (kind != SpineKind::kDemandAware && site.pairs_cut_off_by(state.drains, {}) > 0)
      state.drains.set(part, false);
  }
  const auto is_out = [&](const Circuit& circuit) {
    return state.drains.covering(site.cabling, circuit).has_value();
  };
  std::erase_if(state.circuits, is_out);
  std::erase_if(state.pins, is_out);
  return state;
}

}  // namespace heliostat
