#pragma once

#include <vector>

#include "fabric/cabling.h"

namespace heliostat {

// One spine's part of a Cabling, in the terms of its drivers, and searchable from a device's ports. A driver
// takes a TorId for the number of a port, counted from its device's `first_port`. Immutable.
class SpineCabling {
 public:
  using Place = Id<struct PlaceTag, std::uint16_t>;    // A device's position in Cabling::devices().
  using FibreId = Id<struct FibreTag, std::uint32_t>;  // Counts the spine's fibres between devices.
  static constexpr FibreId kNoFibre{0xffff'ffffU};

  struct End {
    Place device;
    TorId port;
  };
  struct Inner {
    End from;
    End to;
    BundleId bundle;
  };
  // What a port is cabled to: a ToR, another device, or neither.
  struct Plug {
    TorId tor = kNoTor;
    FibreId fibre = kNoFibre;

    [[nodiscard]] bool cabled() const { return tor != kNoTor || fibre != kNoFibre; }
  };
  struct Device {
    DeviceId id;
    std::uint16_t first_port =
        1;  // The cabling's number for TorId(0). It is 0 only if the cabling uses that.
    IdVector<TorId, Plug> inputs;  // These two have the same size, which reaches the highest port in use.
    IdVector<TorId, Plug> outputs;
  };

  // The cabling outlives this.
  SpineCabling(const Cabling& cabling, std::size_t tors, SpineId spine);

  [[nodiscard]] const IdVector<Place, Device>& devices() const { return devices_; }
  [[nodiscard]] Place place_of(DeviceId device) const;
  // Whether the ToR has the two ends below. A spine of one device with a port for each ToR has them for all.
  [[nodiscard]] bool has_ends(TorId tor) const { return cabling_.plain() || cabling_.has_port(spine_, tor); }
  [[nodiscard]] End entry(TorId src) const { return entries_[src]; }
  [[nodiscard]] End exit(TorId dst) const { return exits_[dst]; }
  [[nodiscard]] const IdVector<FibreId, Inner>& fibres() const { return fibres_; }

  // Counts the spine's bundles from 0.
  [[nodiscard]] std::size_t bundle(TorId src, TorId dst) const {
    return cabling_.bundle(spine_, src, dst).value - first_bundle_.value;
  }
  [[nodiscard]] std::size_t bundle_count() const { return first_fibres_.size() - 1; }
  [[nodiscard]] auto fibres_in(std::size_t bundle) const {
    return id_range<FibreId>(first_fibres_[bundle], first_fibres_[bundle + 1]);
  }

 private:
  void find_first_ports(std::size_t tors);
  End plug_in(DevicePort at, bool output, Plug plug);

  const Cabling& cabling_;
  SpineId spine_;
  BundleId first_bundle_;
  IdVector<Place, Device> devices_;
  IdVector<TorId, End> entries_;
  IdVector<TorId, End> exits_;
  IdVector<FibreId, Inner> fibres_;           // In order of bundle.
  std::vector<std::size_t> first_fibres_{0};  // By bundle, with one more at the end.
};

}  // namespace heliostat
