#include "fabric/cost.h"

#include "fabric/cabling.h"
#include "fabric/rack_classes.h"

namespace heliostat {
namespace {

// A device is bought whole, so all of its ports count. One with no stated size has as many as are cabled.
std::int64_t demand_aware_ports(const Fabric& fabric) {
  const Cabling cabling(fabric);
  std::size_t ports = cabling.device_count() * fabric.demand_aware.ports;
  if (fabric.demand_aware.ports == 0) {
    ports = demand_aware_uplinks(fabric);
    for (const BundleId bundle : id_range<BundleId>(0, cabling.bundle_count()))
      ports += cabling.fibres(bundle).size();
  }
  return static_cast<std::int64_t>(ports);
}

std::int64_t divide_up(std::int64_t amount, std::int64_t unit) { return (amount + unit - 1) / unit; }

// Ports that all have the same price and power.
struct PortLot {
  PortKind kind{};
  std::int64_t ports = 0;
  std::optional<Factor> price;  // Empty if the file gives none.
  Factor watts;
};

PortLot usual_lot(const Fabric& fabric, PortKind kind, std::int64_t ports) {
  const Factor price = fabric.cost.price[kind];
  return {kind, ports, price > Factor() ? std::optional(price) : std::nullopt, fabric.cost.watts[kind]};
}

std::int64_t packet_links_of(const Fabric& fabric, const RackClass& racks) {
  return divide_up(fabric.packet_speed(racks).value, fabric.link.value);
}

// A class's own figures are for the uplinks in which racks may differ. Those all have one speed.
std::array<PortLot, 2> uplinks_of(const Fabric& fabric, const RackClass& racks, std::size_t count) {
  const std::int64_t each = fabric.demand_aware_port_count(racks) +
                            divide_up(fabric.packet_speed(racks).value, fabric.circuit_rate(racks).value);
  PortLot own = usual_lot(fabric, PortKind::kTor, static_cast<std::int64_t>(count) * each);
  if (racks.price) own.price = racks.price;
  own.watts = racks.watts.value_or(own.watts);
  const std::size_t others = count * (fabric.statics.spines + fabric.rotors.spines);
  return {own, usual_lot(fabric, PortKind::kTor, static_cast<std::int64_t>(others))};
}

std::vector<PortLot> all_ports(const Fabric& fabric) {
  std::vector<PortLot> lots;
  std::int64_t packet_links = 0;
  fabric.classes.for_each(fabric.tors, [&](const RackClass& racks, std::size_t count) {
    std::ranges::copy(uplinks_of(fabric, racks, count), std::back_inserter(lots));
    packet_links += static_cast<std::int64_t>(count) * packet_links_of(fabric, racks);
  });
  const auto for_each_tor = [&](std::size_t links) { return static_cast<std::int64_t>(links * fabric.tors); };
  // The packet network has two tiers. A ToR's link ends on one of its ports, and a link of its core on two.
  const std::int64_t core_links = divide_up(packet_links * kOnce.value, fabric.packet.oversubscription.value);
  lots.push_back(usual_lot(fabric, PortKind::kStatic, for_each_tor(fabric.statics.spines)));
  lots.push_back(usual_lot(fabric, PortKind::kRotor, for_each_tor(fabric.rotors.spines)));
  lots.push_back(usual_lot(fabric, PortKind::kDemandAware, demand_aware_ports(fabric)));
  lots.push_back(usual_lot(fabric, PortKind::kPacket, packet_links + 2 * core_links));
  return lots;
}

std::optional<double> total_of(std::span<const PortLot> lots, Factor (*each)(const PortLot&)) {
  double thousandths = 0;
  for (const PortLot& lot : lots)
    thousandths += static_cast<double>(lot.ports) * static_cast<double>(each(lot).value);
  return thousandths > 0 ? std::optional(thousandths / static_cast<double>(kOnce.value)) : std::nullopt;
}

Factor price_of_port(const PortLot& lot) { return lot.price.value_or(Factor()); }
Factor watts_of_port(const PortLot& lot) { return lot.watts; }

}  // namespace

FabricCost cost_of(const Fabric& fabric) {
  const std::vector<PortLot> lots = all_ports(fabric);
  FabricCost cost{
      .ports = {}, .price = total_of(lots, price_of_port), .watts = total_of(lots, watts_of_port)};
  EnumArray<PortKind, std::int64_t> unpriced{};
  for (const PortLot& lot : lots) {
    cost.ports[lot.kind] += lot.ports;
    unpriced[lot.kind] += lot.price ? 0 : lot.ports;
  }
  for (const PortKind kind : all_values<PortKind>()) {
    if (cost.price && unpriced[kind] > 0) {
      cost.warnings.push_back(fmt::format("cost.{}_port_price is not given, so {} ports count as free",
                                          name_of(kind), unpriced[kind]));
    }
  }
  return cost;
}

ClassCost cost_of(const Fabric& fabric, const RackClass& racks) {
  const std::array lots = uplinks_of(fabric, racks, racks.size());
  return {lots[0].ports + lots[1].ports, total_of(lots, price_of_port), total_of(lots, watts_of_port)};
}

}  // namespace heliostat
