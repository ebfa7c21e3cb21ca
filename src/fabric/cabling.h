// Which devices make up each demand-aware spine, and so which circuits it can carry.
//
// On each spine, a ToR sends its light into one device, its *entry*, and takes light from one, its *exit*. A
// circuit whose sender's entry is its receiver's exit crosses that device alone. Any other crosses both, and
// takes one fibre of the *bundle* that runs from the first to the second. So all that a planner needs is
//
//   circuits in bundle(spine, src, dst) <= capacity(that bundle)
//
// where two devices with no fibres between them are a bundle of capacity 0, and a device with itself is one
// that never fills. A duplex link is two circuits, each in its own bundle, or both in the same one.
#pragma once

#include <limits>
#include <optional>
#include <span>
#include <vector>

#include "base/result.h"
#include "fabric/circuit.h"
#include "fabric/fabric.h"

namespace heliostat {

// Counts from 0 across all spines.
using BundleId = Id<struct BundleTag, std::uint32_t>;

// From an output of a bundle's first device to an input of its last.
struct InnerFibre {
  DevicePort from;
  DevicePort to;
};

// One demand-aware spine's fibres, sorted: the operator's own, or else those of the fabric's pattern.
std::vector<Fibre> fibres_of(const Fabric& fabric, SpineId spine);

// Immutable, so any number of threads may share one. Every `spine` must be a demand-aware one.
class Cabling {
 public:
  static constexpr std::size_t kNeverFull = std::numeric_limits<std::uint16_t>::max();

  struct Ends {
    SpineId spine;
    DeviceId first;
    DeviceId last;
  };

  explicit Cabling(const Fabric& fabric);

  // Whether each spine is one device with ToR n on its ports n + 1. Then no bundle limits anything.
  [[nodiscard]] bool plain() const { return ends_.empty(); }

  // In rising order. An operator's own numbers may have gaps.
  [[nodiscard]] std::span<const DeviceId> devices(SpineId spine) const { return part(spine).devices; }
  [[nodiscard]] std::size_t device_count() const { return device_count_; }
  // Empty if the fabric has no such device.
  [[nodiscard]] std::optional<SpineId> spine_of(DeviceId device) const;
  // The same for a number that an operator has given.
  [[nodiscard]] Result<std::pair<SpineId, DeviceId>> find_device(std::int64_t number) const;

  // A ToR's class may leave it without a port on some spines, whether or not the cabling is plain.
  [[nodiscard]] bool has_port(SpineId spine, TorId tor) const {
    return ports_.empty() || ports_[tor].has(spine.value - first_spine_);
  }
  [[nodiscard]] bool has_all_ports() const { return ports_.empty(); }
  // The input that takes a ToR's light, and the output that gives it light. It must have a port there.
  [[nodiscard]] DevicePort entry(SpineId spine, TorId src) const;
  [[nodiscard]] DevicePort exit(SpineId spine, TorId dst) const;

  [[nodiscard]] std::size_t bundle_count() const { return capacities_.size(); }
  [[nodiscard]] auto bundles(SpineId spine) const {
    const Part& own = part(spine);
    return id_range<BundleId>(own.first_bundle, own.first_bundle + own.entries.size() * own.exits.size());
  }
  // If either ToR lacks a port there, this is some bundle of the spine, and says nothing about the pair.
  [[nodiscard]] BundleId bundle(SpineId spine, TorId src, TorId dst) const {
    if (plain()) return BundleId(spine.value - first_spine_);
    return BundleId(rows_[place(spine, src)] + columns_[place(spine, dst)]);
  }
  [[nodiscard]] BundleId bundle(const Circuit& circuit) const {
    return bundle(circuit.spine, circuit.src, circuit.dst);
  }
  // How many circuits it can hold at once.
  [[nodiscard]] std::size_t capacity(BundleId bundle) const { return capacities_[bundle]; }
  [[nodiscard]] Ends ends(BundleId bundle) const;
  // In order of the first device's ports. Empty for a device with itself.
  [[nodiscard]] std::span<const InnerFibre> fibres(BundleId bundle) const {
    return std::span(inner_).subspan(first_inner_[bundle],
                                     first_inner_[bundle.next()] - first_inner_[bundle]);
  }

  // Whether a circuit on this port needs the device. On a duplex spine, that includes what its reverse needs.
  [[nodiscard]] bool needs(SpineId spine, SwitchPort port, DeviceId device) const;

  // Whether the spine could carry this circuit, with its reverse if circuits are duplex, if it had no other.
  [[nodiscard]] bool joins(SpineId spine, TorId src, TorId dst) const;

 private:
  struct Part {
    std::vector<DeviceId> devices;
    std::vector<DeviceId> entries;  // The spine's bundles are a table with a row for each of these,
    std::vector<DeviceId> exits;    // and a column for each of these.
    std::size_t first_bundle = 0;
  };
  struct TorEnds {
    DevicePort entry;
    DevicePort exit;
  };

  [[nodiscard]] const Part& part(SpineId spine) const { return parts_[spine.value - first_spine_]; }
  // By ToR, then spine, so that a search over a pair's spines reads few cache lines.
  [[nodiscard]] std::size_t place(SpineId spine, TorId tor) const {
    return tor.value * parts_.size() + spine.value - first_spine_;
  }
  void add_spine(SpineId spine, std::span<const Fibre> fibres);
  void add_bundles(const Part& part, std::vector<InnerFibre> inner);

  std::size_t first_spine_;
  bool duplex_;
  std::vector<Part> parts_;
  IdVector<TorId, PortSet> ports_;  // Empty if every ToR has them all.
  std::size_t device_count_ = 0;
  IdVector<DeviceId, std::optional<SpineId>> spines_of_devices_;
  std::vector<TorEnds> ends_;  // These three are by place(), and empty for a plain cabling.
  std::vector<std::uint32_t> rows_;
  std::vector<std::uint16_t> columns_;
  IdVector<BundleId, std::uint16_t> capacities_;
  IdVector<BundleId, std::uint32_t> first_inner_{0};  // With one more at the end.
  std::vector<InnerFibre> inner_;
};

}  // namespace heliostat
