#include "fabric/cabling_patterns.h"

#include <algorithm>

#include "base/random.h"

namespace heliostat {
namespace {

// The ToRs are split into the fewest groups that each fit one device.
std::size_t group_count(const Fabric& fabric) {
  const std::size_t ports = fabric.demand_aware.ports;
  return ports == 0 ? 1 : (fabric.tors + ports - 1) / ports;
}

bool has_two_stages(const Fabric& fabric) {
  return fabric.demand_aware.cabling.pattern == CablingPattern::kTwoStage && group_count(fabric) > 1;
}

std::size_t devices_in_spine(const Fabric& fabric) {
  return group_count(fabric) * (has_two_stages(fabric) ? 2 : 1);
}

// The group of each ToR on the demand-aware spine with this index. Sizes differ by at most one.
IdVector<TorId, std::size_t> draw_groups(const Fabric& fabric, std::size_t index) {
  const std::size_t groups = group_count(fabric);
  IdVector<TorId, std::size_t> group_of(fabric.tors);
  for (const TorId tor : group_of.ids()) group_of[tor] = tor.value * groups / fabric.tors;
  const CablingPattern pattern = fabric.demand_aware.cabling.pattern;
  if (pattern == CablingPattern::kPods) return group_of;
  // A spread keeps its groups until each two of them have met on one spine.
  Random(pattern == CablingPattern::kSpread ? index / groups : index).shuffle(group_of);
  return group_of;
}

// The device, counted within its spine, that gives its light to a group. Device g takes the light of group g.
std::size_t last_device_of(const Fabric& fabric, std::size_t index, std::size_t group) {
  const std::size_t groups = group_count(fabric);
  if (has_two_stages(fabric)) return groups + group;
  if (fabric.demand_aware.cabling.pattern == CablingPattern::kSpread)
    return (index + groups - group) % groups;
  return group;
}

}  // namespace

Result<> check_pattern_fits(const Fabric& fabric) {
  const DemandAwareSpines& spines = fabric.demand_aware;
  if (spines.spines == 0) return {};
  // A duplex link within one group takes two fibres of the same bundle.
  const std::size_t least_in_bundle = spines.duplex ? 2 : 1;
  if (has_two_stages(fabric) && spines.ports / group_count(fabric) < least_in_bundle) {
    return bad_input("two stages of devices with {} ports can join at most {} ToRs, and the fabric has {}",
                     spines.ports, spines.ports * std::max<std::size_t>(spines.ports / least_in_bundle, 1),
                     fabric.tors);
  }
  const std::size_t each = devices_in_spine(fabric);
  if (each > kMaxDevicesInSpine)
    return bad_input("each spine would need {} devices, and the limit is {}", each, kMaxDevicesInSpine);
  if (each * spines.spines > kMaxDevices)
    return bad_input("the fabric would need {} devices, and the limit is {}", each * spines.spines,
                     kMaxDevices);
  return {};
}

std::vector<Fibre> generate_fibres(const Fabric& fabric, SpineId spine) {
  const std::size_t index = spine.value - fabric.first_spine(SpineKind::kDemandAware);
  const std::size_t groups = group_count(fabric);
  const auto end_at = [first = index * devices_in_spine(fabric)](std::size_t device, std::size_t port) {
    return FibreEnd{.at = {DeviceId(first + device), static_cast<std::uint16_t>(port)}};
  };

  std::vector<Fibre> fibres;
  const IdVector<TorId, std::size_t> group_of = draw_groups(fabric, index);
  std::vector<std::size_t> ports_taken(groups);
  for (const TorId tor : group_of.ids()) {
    const std::size_t group = group_of[tor];
    const std::size_t port = ++ports_taken[group];
    fibres.push_back({spine, {.tor = tor}, end_at(group, port)});
    fibres.push_back({spine, end_at(last_device_of(fabric, index, group), port), {.tor = tor}});
  }
  const std::size_t bundle = has_two_stages(fabric) ? fabric.demand_aware.ports / groups : 0;
  for (std::size_t first = 0; first < groups; ++first) {
    for (std::size_t last = 0; last < groups; ++last) {
      for (std::size_t fibre = 1; fibre <= bundle; ++fibre) {
        fibres.push_back(
            {spine, end_at(first, last * bundle + fibre), end_at(groups + last, first * bundle + fibre)});
      }
    }
  }
  std::ranges::sort(fibres);
  return fibres;
}

}  // namespace heliostat
