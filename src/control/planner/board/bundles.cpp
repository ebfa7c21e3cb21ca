#include "control/planner/board/bundles.h"

#include <algorithm>
#include <map>

namespace heliostat::planning {

Bundles::Bundles(const Fabric& fabric)
    : cabling_(fabric),
      first_spine_(fabric.first_spine(SpineKind::kDemandAware)),
      spines_(fabric.demand_aware.spines),
      duplex_(fabric.demand_aware.duplex),
      ends_(fabric.tors * spines_),
      bundles_(cabling_.bundle_count()) {
  for (Spine spine = 0; spine < spines_; ++spine) add_spine(spine, fabric.tors);
}

void Bundles::add_spine(Spine spine, std::size_t tors) {
  const SpineId id(first_spine_ + spine);
  const auto number = [&](TorId src, TorId dst) {
    return static_cast<std::int32_t>(cabling_.bundle(id, src, dst).value);
  };
  all_spines_ |= only(spine);
  std::map<DeviceId, std::size_t> group_of;
  for (const TorId tor : id_range<TorId>(0, tors)) {
    // An old log may still have a circuit from a ToR that has no port here. It counts in the first bundles.
    const DeviceId device = cabling_.has_port(id, tor) ? cabling_.entry(id, tor).device
                                                       : cabling_.ends(cabling_.bundles(id).front()).first;
    const auto [group, is_new] = group_of.try_emplace(device, groups_.size());
    std::vector<TorId>& senders = is_new ? groups_.emplace_back() : groups_[group->second];
    ends_[(tor.value * spines_) + spine] = {
        number(tor, TorId(0)), static_cast<std::int16_t>(number(TorId(0), tor) - number(TorId(0), TorId(0))),
        static_cast<std::uint16_t>(senders.size())};
    senders.push_back(tor);
  }
  for (const BundleId each : cabling_.bundles(id)) {
    Bundle& bundle = bundles_[each];
    bundle.free = static_cast<std::int32_t>(cabling_.capacity(each));
    bundle.group = static_cast<std::uint32_t>(group_of.at(cabling_.ends(each).first));
    bundle.first_word = static_cast<std::uint32_t>(used_.size());
    used_.resize(used_.size() + ((groups_[bundle.group].size() + kBits - 1) / kBits));
    joins_all_ = joins_all_ && bundle.free >= (duplex_ ? 2 : 1);
  }
}

void Bundles::note_overfull(BundleId bundle) { overfull_.insert(bundle); }

SpineSet Bundles::find_joining(TorPair pair) const {
  SpineSet spines = 0;
  for (Spine spine = 0; spine < spines_; ++spine) {
    const BundleId there = of({spine, pair.src, pair.dst});
    const BundleId back = duplex_ ? of({spine, pair.dst, pair.src}) : there;
    const std::size_t needed = duplex_ && there == back ? 2 : 1;
    spines |= SpineSet{std::min(cabling_.capacity(there), cabling_.capacity(back)) >= needed} << spine;
  }
  return spines;
}

bool Bundles::set_failed(BundleId bundle, std::size_t fibres) {
  const auto failed = static_cast<int>(std::min(fibres, cabling_.fibres(bundle).size()));
  const int repaired = std::exchange(bundles_[bundle].failed, failed) - failed;
  bundles_[bundle].free += repaired;
  if (free(bundle) < 0) note_overfull(bundle);
  return repaired > 0;
}

}  // namespace heliostat::planning
