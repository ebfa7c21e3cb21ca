#pragma once

#include "fabric/wiring.h"
#include "protocol/node.h"

namespace heliostat {

// A wiring, and how many fibres of each bundle it takes. That may be more than the bundle has.
class FibreCount {
 public:
  // `site` outlives this.
  explicit FibreCount(const Site& site)
      : site_(&site), wiring_(site.fabric), taken_(site.cabling.bundle_count()) {}

  // On a duplex fabric, the first changes the whole link.
  void apply(const Change& change);
  void apply_half(const Change& change);
  void add(const auto& circuits) {
    for (const auto& [spine, src, dst] : circuits) apply_half({spine, src, dst});
  }

  [[nodiscard]] const Wiring& wiring() const { return wiring_; }
  // Whether its ports are free, and a fibre for it or for each half of its link.
  [[nodiscard]] bool has_room_for(const Circuit& circuit) const;
  // One that the circuit or its link crosses, and that holds more circuits than it has fibres.
  [[nodiscard]] std::optional<BundleId> overfull_bundle(const Circuit& circuit) const;

 private:
  const Site* site_;
  Wiring wiring_;
  IdVector<BundleId, std::uint32_t> taken_;
};

}  // namespace heliostat
