#include "control/controller/requests/fibre_count.h"

#include "control/controller/state/intents.h"
#include "protocol/final_ports.h"

namespace heliostat {

void FibreCount::apply(const Change& change) {
  const std::optional<Change> other = other_half(wiring_[change.spine], change);
  apply_half(change);
  if (other && site_->fabric.demand_aware.duplex) apply_half(*other);
}

void FibreCount::apply_half(const Change& change) {
  if (wiring_[change.spine].dst_of(change.src) == change.dst) return;
  const Cabling& cabling = site_->cabling;
  for_each_displaced(wiring_, change, [&](const Circuit& old) { --taken_[cabling.bundle(old)]; });
  wiring_.apply(change);
  if (change.dst != kNoTor) ++taken_[cabling.bundle(change.spine, change.src, change.dst)];
}

bool FibreCount::has_room_for(const Circuit& circuit) const {
  const auto [spine, src, dst] = circuit;
  if (wiring_[spine].dst_of(src) != kNoTor || wiring_[spine].src_of(dst) != kNoTor) return false;
  const Cabling& cabling = site_->cabling;
  const BundleId out = cabling.bundle(circuit);
  if (taken_[out] >= cabling.capacity(out)) return false;
  if (!site_->fabric.demand_aware.duplex) return true;
  const BundleId back = cabling.bundle(spine, dst, src);
  return taken_[back] + (back == out ? 1 : 0) < cabling.capacity(back);
}

std::optional<BundleId> FibreCount::overfull_bundle(const Circuit& circuit) const {
  const Cabling& cabling = site_->cabling;
  const auto [spine, src, dst] = circuit;
  const BundleId out = cabling.bundle(circuit);
  for (const BundleId bundle :
       {out, site_->fabric.demand_aware.duplex ? cabling.bundle(spine, dst, src) : out}) {
    if (taken_[bundle] > cabling.capacity(bundle)) return bundle;
  }
  return std::nullopt;
}

}  // namespace heliostat
