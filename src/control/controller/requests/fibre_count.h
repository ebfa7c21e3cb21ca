#pragma once

#include <expected>
#include <functional>

#include "fabric/taken_fibres.h"
#include "fabric/wiring.h"
#include "protocol/node.h"

namespace heliostat {

// What is lost if a circuit, or its duplex link, gives up its fibre. Empty if it must keep it.
using FibrePrice = std::function<std::optional<Rate>(const Circuit&)>;

// A wiring, and how many fibres of each bundle it takes. That may be more than the bundle has.
//
// It also says what a change displaces there: the circuits on its ports, both halves of their links, and
// those whose fibres it needs.
class FibreCount {
 public:
  // The circuits that go, sorted and with both halves of each link. Or a change that can get no fibre.
  using Displaced = std::expected<std::vector<Circuit>, Change>;

  // `site` outlives this.
  explicit FibreCount(const Site& site);

  // From then on, only the fibres that work are counted as room.
  void set_failed(std::span<const FailedFibres> failed);

  // These take ports, but no fibres. On a duplex fabric, the first changes the whole link.
  void apply(const Change& change);
  void apply_half(const Change& change);
  void add(const auto& circuits) {
    for (const auto& [spine, src, dst] : circuits) apply_half({spine, src, dst});
  }
  void remove(std::span<const Circuit> circuits);

  // Applies the changes in order, and then removes the cheapest other circuits until each new one has a
  // fibre. A failure changes nothing.
  Displaced make(std::span<const Change> changes, const FibrePrice& price);
  // What make() would return. It leaves the wiring as it was.
  Displaced displaced_by(std::span<const Change> changes, const FibrePrice& price);

  // Everything between the first and either of the others is one trial. make() is one too, and they do not
  // nest.
  void begin_trial() { in_trial_ = true; }
  void keep_trial();
  void undo_trial();

  [[nodiscard]] const Wiring& wiring() const { return wiring_; }
  // Both are for each half of a link. The second wants a fibre as well.
  [[nodiscard]] bool has_ports_for(const Circuit& circuit) const;
  [[nodiscard]] bool has_room_for(const Circuit& circuit) const;
  // One that the circuit or its link crosses, and that holds more circuits than it has fibres.
  [[nodiscard]] std::optional<BundleId> overfull_bundle(const Circuit& circuit) const;
  // One that would, if the circuit took the place of those at its ports.
  [[nodiscard]] std::optional<BundleId> bundle_in_way_of(const Circuit& circuit) const;
  // In no particular order. Requires a cabling that is not plain.
  [[nodiscard]] std::vector<Circuit> circuits_in(BundleId bundle) const;

 private:
  struct Bundle {
    int taken = 0;
    int working = 0;
    TorId first = kNoTor;  // Its circuits form a list, by their senders.
  };
  struct Neighbours {
    TorId before = kNoTor;
    TorId after = kNoTor;
  };

  [[nodiscard]] std::size_t index_of(SpineId spine, TorId src) const {
    return ((spine.value - wiring_.spines().front().value) * site_->fabric.tors) + src.value;
  }
  [[nodiscard]] FibreNeed need_of(const Circuit& circuit) const;
  [[nodiscard]] int free_in(BundleId bundle) const {
    return bundles_[bundle].working - bundles_[bundle].taken;
  }
  void connect(const Circuit& circuit);
  void disconnect(const Circuit& circuit);
  Displaced try_changes(std::span<const Change> changes, const FibrePrice& price);
  [[nodiscard]] std::vector<Circuit> gone_in_trial() const;

  const Site* site_;
  Wiring wiring_;
  IdVector<BundleId, Bundle> bundles_;
  std::vector<Neighbours> neighbours_;  // By transmit port. Empty for a plain cabling.
  bool in_trial_ = false;
  std::vector<Change> undo_;  // What each transmit port held before each step of the trial.
};

}  // namespace heliostat
