#include "control/planner/bundles.h"

#include <algorithm>

namespace heliostat::planning {

Bundles::Bundles(const Fabric& fabric)
    : cabling_(fabric),
      first_spine_(fabric.first_spine(SpineKind::kDemandAware)),
      free_(cabling_.bundle_count()),
      failed_(cabling_.bundle_count()),
      senders_(cabling_.bundle_count()) {
  for (Spine spine = 0; spine < fabric.demand_aware.spines; ++spine) all_spines_ |= only(spine);
  for (const BundleId bundle : free_.ids()) {
    free_[bundle] = static_cast<int>(cabling_.capacity(bundle));
    joins_all_ = joins_all_ && free_[bundle] >= (fabric.demand_aware.duplex ? 2 : 1);
  }
}

SpineSet Bundles::find_joining(TorPair pair) const {
  SpineSet spines = 0;
  for_each_spine(all_spines_, [&](Spine spine) {
    assign(spines, spine, cabling_.joins(SpineId(first_spine_ + spine), pair.src, pair.dst));
  });
  return spines;
}

void Bundles::add(CrossConnect circuit) {
  const BundleId bundle = of(circuit);
  if (cabling_.capacity(bundle) == Cabling::kNeverFull) return;
  std::vector<TorId>& senders = senders_[bundle];
  senders.insert(std::ranges::lower_bound(senders, circuit.src), circuit.src);
  if (--free_[bundle] < 0) overfull_.insert(bundle);
}

void Bundles::remove(CrossConnect circuit) {
  const BundleId bundle = of(circuit);
  if (cabling_.capacity(bundle) == Cabling::kNeverFull) return;
  std::vector<TorId>& senders = senders_[bundle];
  senders.erase(std::ranges::lower_bound(senders, circuit.src));
  ++free_[bundle];
}

bool Bundles::set_failed(BundleId bundle, std::size_t fibres) {
  const auto failed = static_cast<int>(std::min(fibres, cabling_.fibres(bundle).size()));
  const int repaired = std::exchange(failed_[bundle], failed) - failed;
  free_[bundle] += repaired;
  if (free_[bundle] < 0) overfull_.insert(bundle);
  return repaired > 0;
}

}  // namespace heliostat::planning
