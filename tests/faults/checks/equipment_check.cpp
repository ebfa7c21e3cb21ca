#include "faults/checks/equipment_check.h"

#include "faults/scenario.h"
#include "faults/violation.h"

namespace heliostat::faults {

void EquipmentCheck::sent(Time /*now*/, Life from, NodeId /*to*/, const Message& message) {
  const bool duplex = site_.fabric.demand_aware.duplex;
  if (!duplex && site_.cabling.plain() && site_.fabric.classes.empty()) return;
  for (; checked_ < history_.epoch(); checked_ = checked_.next()) {
    const History::Step& step = history_.at(checked_.next());
    check_wiring(step.wiring);
    if (duplex) count_displaced(history_.at(checked_).wiring, step.stage);
  }
  const auto* prepare = std::get_if<SwitchPrepare>(&message);
  if (prepare == nullptr) return;
  for (const auto& [spine, src, dst] : prepare->circuits) {
    require(from.node.role != Role::kController || has_both_ports(site_.fabric, {spine, src, dst}),
            Check::kEquipment, "{} prepared {}->{} on spine {}, where one has no port", from.node, src, dst,
            spine);
    require(!duplex || std::ranges::count(prepare->circuits, Circuit{spine, dst, src}) > 0, Check::kEquipment,
            "{} prepared {}->{} on spine {} without its reverse", from.node, src, dst, spine);
  }
}

void EquipmentCheck::check_wiring(const Wiring& wiring) {
  std::map<BundleId, std::size_t> taken;
  for (const auto& [spine, src, dst] : wiring.circuits()) {
    require(!site_.fabric.demand_aware.duplex || wiring.has({spine, dst, src}), Check::kEquipment,
            "epoch {} has {}->{} on spine {} without its reverse", checked_.next(), src, dst, spine);
    require(has_both_ports(site_.fabric, {spine, src, dst}), Check::kEquipment,
            "epoch {} has {}->{} on spine {}, where one has no port", checked_.next(), src, dst, spine);
    const BundleId bundle = site_.cabling.bundle(spine, src, dst);
    require(++taken[bundle] <= site_.cabling.capacity(bundle), Check::kEquipment,
            "epoch {} leaves no fibre for {}->{} on spine {}", checked_.next(), src, dst, spine);
    coverage_.rare[Rare::kBundleFull] += taken[bundle] == site_.cabling.capacity(bundle) ? 1 : 0;
  }
}

void EquipmentCheck::count_displaced(const Wiring& before, const Stage& stage) {
  for (const auto& [spine, src, dst] : stage.changes) {
    if (dst == kNoTor || dst < src || before.has({spine, src, dst})) continue;
    if (before[spine].dst_of(src) != kNoTor && before[spine].dst_of(dst) != kNoTor)
      ++coverage_.rare[Rare::kTwoLinksDisplaced];
  }
}

}  // namespace heliostat::faults
