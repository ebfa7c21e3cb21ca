// Which circuits use the fibres between each two devices.
#pragma once

#include <set>
#include <span>
#include <vector>

#include "control/planner/terms.h"
#include "fabric/cabling.h"

namespace heliostat::planning {

// Follows the port table. The switch agent picks the fibres, so only their number matters here.
class Bundles {
 public:
  explicit Bundles(const Fabric& fabric);

  [[nodiscard]] BundleId of(CrossConnect circuit) const {
    return cabling_.bundle(SpineId(first_spine_ + circuit.spine), circuit.src, circuit.dst);
  }
  [[nodiscard]] Spine spine_of(BundleId bundle) const {
    return static_cast<Spine>(cabling_.ends(bundle).spine.value - first_spine_);
  }
  [[nodiscard]] std::size_t size() const { return free_.size(); }
  // Below zero if it holds more circuits than it has fibres that work.
  [[nodiscard]] int free(BundleId bundle) const { return free_[bundle]; }
  // In rising order. Empty for a device with itself, which never fills.
  [[nodiscard]] std::span<const TorId> senders(BundleId bundle) const { return senders_[bundle]; }
  // The spines that could join the pair if they had no other circuit.
  [[nodiscard]] SpineSet joining(TorPair pair) const { return joins_all_ ? all_spines_ : find_joining(pair); }
  // Those that have been overfull, and may still be.
  [[nodiscard]] std::set<BundleId>& overfull() { return overfull_; }

  void add(CrossConnect circuit);
  void remove(CrossConnect circuit);
  // Returns whether it has more fibres than before.
  bool set_failed(BundleId bundle, std::size_t fibres);

 private:
  [[nodiscard]] SpineSet find_joining(TorPair pair) const;

  Cabling cabling_;
  std::size_t first_spine_;
  SpineSet all_spines_ = 0;
  bool joins_all_ = true;
  IdVector<BundleId, int> free_;
  IdVector<BundleId, int> failed_;
  IdVector<BundleId, std::vector<TorId>> senders_;
  std::set<BundleId> overfull_;
};

}  // namespace heliostat::planning
