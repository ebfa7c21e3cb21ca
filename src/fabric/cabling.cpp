#include "fabric/cabling.h"

#include <algorithm>
#include <boost/container/flat_set.hpp>

#include "fabric/cabling_patterns.h"

namespace heliostat {
namespace {

std::size_t rank_among(const std::vector<DeviceId>& devices, DeviceId device) {
  return static_cast<std::size_t>(std::ranges::lower_bound(devices, device) - devices.begin());
}

std::uint16_t plain_port(TorId tor) { return tor.next().value; }

}  // namespace

std::vector<Fibre> fibres_of(const Fabric& fabric, SpineId spine) {
  const auto& own = fabric.demand_aware.cabling.own;
  if (!own) return generate_fibres(fabric, spine);
  const auto fibres = std::ranges::equal_range(*own, spine, {}, &Fibre::spine);
  return {fibres.begin(), fibres.end()};
}

Cabling::Cabling(const Fabric& fabric)
    : first_spine_(fabric.first_spine(SpineKind::kDemandAware)),
      duplex_(fabric.demand_aware.duplex),
      parts_(fabric.demand_aware.spines) {
  if (!fabric.all_ports_cabled()) {
    for (const TorId tor : id_range<TorId>(0, fabric.tors)) ports_.push_back(fabric.demand_aware_ports(tor));
  }
  if (fabric.demand_aware.needs_cabling(fabric.tors)) {
    ends_.resize(fabric.tors * parts_.size());
    rows_.resize(ends_.size());
    columns_.resize(ends_.size());
  }
  for (const SpineId spine : fabric.spines(SpineKind::kDemandAware)) {
    Part& own = parts_[spine.value - first_spine_];
    if (plain()) {
      const std::vector only{DeviceId(spine.value - first_spine_)};
      own = {only, only, only, bundle_count()};
      add_bundles(own, {});
    } else {
      add_spine(spine, fibres_of(fabric, spine));
    }
    device_count_ += own.devices.size();
    spines_of_devices_.resize(std::max<std::size_t>(spines_of_devices_.size(), own.devices.back().value + 1));
    for (const DeviceId device : own.devices) spines_of_devices_[device] = spine;
  }
}

void Cabling::add_spine(SpineId spine, std::span<const Fibre> fibres) {
  boost::container::flat_set<DeviceId> entries;
  boost::container::flat_set<DeviceId> exits;
  for (const auto& [_, from, to] : fibres) {
    if (from.is_tor()) entries.insert(to.at.device);
    if (to.is_tor()) exits.insert(from.at.device);
  }
  Part& own = parts_[spine.value - first_spine_];
  own = {{}, {entries.begin(), entries.end()}, {exits.begin(), exits.end()}, bundle_count()};
  std::ranges::set_union(entries, exits, std::back_inserter(own.devices));

  for (const TorId tor : ports_.ids())
    rows_[place(spine, tor)] = static_cast<std::uint32_t>(own.first_bundle);
  std::vector<InnerFibre> inner;
  for (const auto& [_, from, to] : fibres) {
    if (from.is_tor()) {
      const std::size_t row = own.first_bundle + rank_among(own.entries, to.at.device) * own.exits.size();
      ends_[place(spine, from.tor)].entry = to.at;
      rows_[place(spine, from.tor)] = static_cast<std::uint32_t>(row);
    } else if (to.is_tor()) {
      ends_[place(spine, to.tor)].exit = from.at;
      columns_[place(spine, to.tor)] = static_cast<std::uint16_t>(rank_among(own.exits, from.at.device));
    } else {
      inner.push_back({from.at, to.at});
    }
  }
  add_bundles(own, std::move(inner));
}

void Cabling::add_bundles(const Part& part, std::vector<InnerFibre> inner) {
  const auto devices_of = [](const InnerFibre& fibre) {
    return std::pair(fibre.from.device, fibre.to.device);
  };
  std::ranges::stable_sort(inner, {}, devices_of);
  for (const DeviceId first : part.entries) {
    for (const DeviceId last : part.exits) {
      const auto between = std::ranges::equal_range(inner, std::pair(first, last), {}, devices_of);
      capacities_.push_back(static_cast<std::uint16_t>(first == last ? kNeverFull : between.size()));
      inner_.insert(inner_.end(), between.begin(), between.end());
      first_inner_.push_back(static_cast<std::uint32_t>(inner_.size()));
    }
  }
}

std::optional<SpineId> Cabling::spine_of(DeviceId device) const {
  return device.value < spines_of_devices_.size() ? spines_of_devices_[device] : std::nullopt;
}

Result<std::pair<SpineId, DeviceId>> Cabling::find_device(std::int64_t number) const {
  const bool in_range = number >= 0 && std::cmp_less(number, kMaxDevices);
  const std::optional<SpineId> spine = in_range ? spine_of(DeviceId(number)) : std::nullopt;
  if (!spine) return bad_input("there is no device {}; `heliostat fabric cabling` lists them", number);
  return std::pair(*spine, DeviceId(number));
}

DevicePort Cabling::entry(SpineId spine, TorId src) const {
  return plain() ? DevicePort{devices(spine).front(), plain_port(src)} : ends_[place(spine, src)].entry;
}

DevicePort Cabling::exit(SpineId spine, TorId dst) const {
  return plain() ? DevicePort{devices(spine).front(), plain_port(dst)} : ends_[place(spine, dst)].exit;
}

Cabling::Ends Cabling::ends(BundleId bundle) const {
  const auto own = std::ranges::upper_bound(parts_, bundle.value, {}, &Part::first_bundle) - 1;
  const std::size_t within = bundle.value - own->first_bundle;
  return {SpineId(first_spine_ + static_cast<std::size_t>(own - parts_.begin())),
          own->entries[within / own->exits.size()], own->exits[within % own->exits.size()]};
}

bool Cabling::needs(SpineId spine, SwitchPort port, DeviceId device) const {
  if (!has_port(spine, port.tor)) return false;
  return ((duplex_ || !port.receives) && entry(spine, port.tor).device == device) ||
         ((duplex_ || port.receives) && exit(spine, port.tor).device == device);
}

bool Cabling::joins(SpineId spine, TorId src, TorId dst) const {
  if (!has_port(spine, src) || !has_port(spine, dst)) return false;
  const BundleId there = bundle(spine, src, dst);
  if (!duplex_) return capacity(there) > 0;
  const BundleId back = bundle(spine, dst, src);
  return there == back ? capacity(there) > 1 : capacity(there) > 0 && capacity(back) > 0;
}

}  // namespace heliostat
