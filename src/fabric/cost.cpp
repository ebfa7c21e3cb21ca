#include "fabric/cost.h"

#include "fabric/cabling.h"

namespace heliostat {
namespace {

// A device is bought whole, so all of its ports count. One with no stated size has as many as are cabled.
std::int64_t demand_aware_ports(const Fabric& fabric) {
  const Cabling cabling(fabric);
  std::size_t ports = cabling.device_count() * fabric.demand_aware.ports;
  if (fabric.demand_aware.ports == 0) {
    ports = fabric.tors * fabric.demand_aware.spines;
    for (const BundleId bundle : id_range<BundleId>(0, cabling.bundle_count()))
      ports += cabling.fibres(bundle).size();
  }
  return static_cast<std::int64_t>(ports);
}

std::int64_t divide_up(std::int64_t amount, std::int64_t unit) { return (amount + unit - 1) / unit; }

EnumArray<PortKind, std::int64_t> count_ports(const Fabric& fabric) {
  const auto for_each_tor = [&](std::size_t links) { return static_cast<std::int64_t>(links * fabric.tors); };
  const std::int64_t packet_links = for_each_tor(divide_up(fabric.packet.speed.value, fabric.link.value));
  // The packet network has two tiers. A ToR's link ends on one of its ports, and a link of its core on two.
  const std::int64_t core_links = divide_up(packet_links * kOnce.value, fabric.packet.oversubscription.value);
  return {{for_each_tor(fabric.spine_count()) + packet_links, for_each_tor(fabric.statics.spines),
           for_each_tor(fabric.rotors.spines), demand_aware_ports(fabric), packet_links + 2 * core_links}};
}

std::optional<double> total_of(const EnumArray<PortKind, std::int64_t>& ports,
                               const EnumArray<PortKind, Factor>& each) {
  double thousandths = 0;
  for (const PortKind kind : all_values<PortKind>())
    thousandths += static_cast<double>(ports[kind]) * static_cast<double>(each[kind].value);
  return thousandths > 0 ? std::optional(thousandths / static_cast<double>(kOnce.value)) : std::nullopt;
}

}  // namespace

FabricCost cost_of(const Fabric& fabric) {
  FabricCost cost{.ports = count_ports(fabric)};
  cost.price = total_of(cost.ports, fabric.cost.price);
  cost.watts = total_of(cost.ports, fabric.cost.watts);
  for (const PortKind kind : all_values<PortKind>()) {
    if (cost.price && cost.ports[kind] > 0 && fabric.cost.price[kind] == Factor()) {
      cost.warnings.push_back(fmt::format("cost.{}_port_price is not given, so {} ports count as free",
                                          name_of(kind), cost.ports[kind]));
    }
  }
  return cost;
}

}  // namespace heliostat
