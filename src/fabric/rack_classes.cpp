#include "fabric/rack_classes.h"

#include "formats/text/fields.h"

namespace heliostat {

std::vector<TorId> tors_on(const Fabric& fabric, SpineId spine) {
  std::vector<TorId> tors;
  std::ranges::copy_if(id_range<TorId>(0, fabric.tors), std::back_inserter(tors),
                       [&](TorId tor) { return fabric.has_port(spine, tor); });
  return tors;
}

std::size_t count_tors_on(const Fabric& fabric, SpineId spine) {
  std::size_t count = fabric.tors;
  for (const RackClass& racks : fabric.classes.all())
    count -= fabric.has_port(spine, racks.tors.front().first) ? 0 : racks.size();
  return count;
}

std::vector<SpineId> demand_aware_spines_of(const Fabric& fabric, TorId tor) {
  std::vector<SpineId> spines;
  std::ranges::copy_if(fabric.spines(SpineKind::kDemandAware), std::back_inserter(spines),
                       [&](SpineId spine) { return fabric.has_port(spine, tor); });
  return spines;
}

std::size_t demand_aware_uplinks(const Fabric& fabric) {
  std::size_t uplinks = 0;
  fabric.classes.for_each(fabric.tors, [&](const RackClass& racks, std::size_t count) {
    uplinks += count * static_cast<std::size_t>(fabric.demand_aware_port_count(racks));
  });
  return uplinks;
}

Result<> check_has_port(const Fabric& fabric, SpineId spine, TorId tor) {
  if (fabric.has_port(spine, tor)) return {};
  return bad_input(
      "ToR {} has no port on spine {}, which is not among the demand_aware_spines of its class {}", tor,
      spine, in_quotes(fabric.classes.of(tor).name));
}

Rate sure_core_share(const Fabric& fabric) {
  Rate share = fabric.core_share();
  if (fabric.classes.empty()) return share;
  // Each pass finds at least one more class that its links limit, or else the same share.
  for (Rate before; std::exchange(before, share) != share;) {
    Rate left = fabric.packet_core();
    std::int64_t faster = 0;
    fabric.classes.for_each(fabric.tors, [&](const RackClass& racks, std::size_t count) {
      if (const Rate link = fabric.packet_speed(racks); link <= share) {
        left -= link * static_cast<std::int64_t>(count);
      } else {
        faster += static_cast<std::int64_t>(count);
      }
    });
    if (faster > 0) share = left / faster;
  }
  return share;
}

std::vector<std::array<std::size_t, 2>> spine_ranges(const Fabric& fabric, const RackClass& racks) {
  std::vector<std::array<std::size_t, 2>> ranges;
  const PortSet ports = fabric.demand_aware_ports(racks) & PortSet::below(fabric.demand_aware.spines);
  ports.for_each([&](std::size_t port) {
    const std::size_t spine = fabric.first_spine(SpineKind::kDemandAware) + port;
    if (ranges.empty() || ranges.back()[1] + 1 != spine) ranges.push_back({spine, spine});
    ranges.back()[1] = spine;
  });
  return ranges;
}

}  // namespace heliostat
