#include "fabric/cabling_patterns.h"

#include <algorithm>

#include "base/random.h"
#include "fabric/rack_classes.h"

namespace heliostat {
namespace {

// The pattern of a spine that so many ToRs are cabled to. They are split into the fewest groups that each fit
// one device.
struct SpinePattern {
  SpinePattern(const DemandAwareSpines& spines, std::size_t cabled)
      : kind(spines.cabling.pattern),
        tors(cabled),
        groups(spines.ports == 0 ? 1 : std::max<std::size_t>((cabled + spines.ports - 1) / spines.ports, 1)) {
  }

  [[nodiscard]] bool has_two_stages() const { return kind == CablingPattern::kTwoStage && groups > 1; }
  [[nodiscard]] std::size_t devices() const { return groups * (has_two_stages() ? 2 : 1); }

  // The group of each of those ToRs, on the demand-aware spine with this index. Sizes differ by at most one.
  [[nodiscard]] std::vector<std::size_t> draw_groups(std::size_t index) const {
    std::vector<std::size_t> group_of(tors);
    for (std::size_t rank = 0; rank < tors; ++rank) group_of[rank] = rank * groups / tors;
    if (kind == CablingPattern::kPods) return group_of;
    // A spread keeps its groups until each two of them have met on one spine.
    Random(kind == CablingPattern::kSpread ? index / groups : index).shuffle(group_of);
    return group_of;
  }

  // The device, counted within its spine, that gives its light to a group. Device g takes the light of group
  // g.
  [[nodiscard]] std::size_t last_device_of(std::size_t index, std::size_t group) const {
    if (has_two_stages()) return groups + group;
    return kind == CablingPattern::kSpread ? (index + groups - group) % groups : group;
  }

  CablingPattern kind;
  std::size_t tors;
  std::size_t groups;
};

// Every spine is given as many numbers for its devices as this one needs.
SpinePattern largest_pattern(const Fabric& fabric) {
  std::size_t most = 0;
  for (const SpineId spine : fabric.spines(SpineKind::kDemandAware))
    most = std::max(most, count_tors_on(fabric, spine));
  return {fabric.demand_aware, most};
}

}  // namespace

Result<> check_pattern_fits(const Fabric& fabric) {
  const DemandAwareSpines& spines = fabric.demand_aware;
  if (spines.spines == 0) return {};
  const SpinePattern largest = largest_pattern(fabric);
  // A duplex link within one group takes two fibres of the same bundle.
  const std::size_t least_in_bundle = spines.duplex ? 2 : 1;
  if (largest.has_two_stages() && spines.ports / largest.groups < least_in_bundle) {
    return bad_input("two stages of devices with {} ports can join at most {} ToRs, and {} has {}",
                     spines.ports, spines.ports * std::max<std::size_t>(spines.ports / least_in_bundle, 1),
                     largest.tors == fabric.tors ? "the fabric" : "a spine", largest.tors);
  }
  const std::size_t each = largest.devices();
  if (each > kMaxDevicesInSpine)
    return bad_input("each spine would need {} devices, and the limit is {}", each, kMaxDevicesInSpine);
  if (each * spines.spines > kMaxDevices)
    return bad_input("the fabric would need {} devices, and the limit is {}", each * spines.spines,
                     kMaxDevices);
  return {};
}

std::vector<Fibre> generate_fibres(const Fabric& fabric, SpineId spine) {
  const std::size_t index = spine.value - fabric.first_spine(SpineKind::kDemandAware);
  const std::vector<TorId> tors = tors_on(fabric, spine);
  const SpinePattern pattern(fabric.demand_aware, tors.size());
  const std::size_t groups = pattern.groups;
  const auto end_at = [first = index * largest_pattern(fabric).devices()](std::size_t device,
                                                                          std::size_t port) {
    return FibreEnd{.at = {DeviceId(first + device), static_cast<std::uint16_t>(port)}};
  };

  std::vector<Fibre> fibres;
  const std::vector<std::size_t> group_of = pattern.draw_groups(index);
  const bool has_port_for_every_tor = !fabric.demand_aware.needs_cabling(fabric.tors);
  std::vector<std::size_t> ports_taken(groups);
  for (std::size_t rank = 0; rank < tors.size(); ++rank) {
    const TorId tor = tors[rank];
    const std::size_t group = group_of[rank];
    const std::size_t port = has_port_for_every_tor ? tor.value + 1U : ++ports_taken[group];
    fibres.push_back({spine, {.tor = tor}, end_at(group, port)});
    fibres.push_back({spine, end_at(pattern.last_device_of(index, group), port), {.tor = tor}});
  }
  const std::size_t bundle = pattern.has_two_stages() ? fabric.demand_aware.ports / groups : 0;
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
