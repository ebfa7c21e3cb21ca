// Everything that a fabric file sets.
//
// Each group of settings lists its keys once, in a static `keys(self, key)` function, from which reading,
// writing and the reference in the docs follow. The forms are
//
//   key("name", self.field, "meaning")                   for a bool, a string, a named enum or the cabling
//   key("name", self.field, lowest, highest, "meaning")  for an integer, Factor, Duration, Bytes or Rate
//
// The name of a Duration ends in _ns, _us or _ms, of Bytes in _bytes or _mib, and of a Rate in gbps.
#pragma once

#include "base/enum_names.h"
#include "base/id_limits.h"
#include "base/units.h"
#include "fabric/settings/classes.h"
#include "fabric/settings/consensus.h"
#include "fabric/settings/control.h"
#include "fabric/settings/cost.h"
#include "fabric/settings/data_plane.h"
#include "fabric/settings/packet.h"
#include "fabric/settings/planner.h"
#include "fabric/settings/rehearsal.h"
#include "fabric/settings/spines.h"
#include "fabric/tor_range.h"

namespace heliostat {

// The packet network is no spine, and nobody drains or steers it. But where it is emulated, its frames need
// processes to cross. Those are numbered after the spines, and either carries all of it, so one may fail.
enum class SpineKind : std::uint8_t { kStatic, kRotor, kDemandAware, kPacket };
inline constexpr std::array kSpineKinds{SpineKind::kStatic, SpineKind::kRotor, SpineKind::kDemandAware};
inline constexpr std::size_t kPacketSwitches = 2;
constexpr auto enum_names(SpineKind) {
  return std::to_array<std::string_view>({"static", "rotor", "demand_aware", "packet"});
}

struct Fabric {
  std::size_t tors = 4096;
  Rate link = gbps(100);
  Bytes buffer = mib(128);
  Rate servers = gbps(6400);
  StaticSpines statics;
  RotorSpines rotors;
  PacketNetwork packet;
  DemandAwareSpines demand_aware;
  ControlSettings control;
  ConsensusSettings consensus;
  PlannerSettings planner;
  DataPlaneSettings data_plane;
  RehearsalSettings rehearsal;
  CostSettings cost;
  std::vector<TorRange> absent;  // Cabled, but not installed when the cluster first starts. Sorted.
  RackClasses classes;

  static void keys(auto& self, auto& key) {
    key("tors", self.tors, 2, kMaxTors, "Number of ToRs");
    key("link_gbps", self.link, gbps(1), gbps(3200), "Speed of each link between a ToR and a spine");
    key("buffer_mib", self.buffer, mib(1), mib(65536), "Shared buffer of each ToR");
    key("servers_gbps", self.servers, gbps(1), gbps(409600), "Speed between a ToR and its servers");
  }

  static void sections(auto& self, auto&& section) {
    section("static", self.statics);
    section("rotor", self.rotors);
    section("packet", self.packet);
    section("demand_aware", self.demand_aware);
    section("control", self.control);
    section("consensus", self.consensus);
    section("planner", self.planner);
    section("data_plane", self.data_plane);
    section("rehearsal", self.rehearsal);
    section("cost", self.cost);
  }

  // What one rotor uplink carries, net of dark time. A slot holds whole packets, if it can hold one at all.
  [[nodiscard]] Rate rotor_link() const {
    const Bytes lit = link * (rotors.slot - rotors.dark);
    const std::int64_t packets = lit / data_plane.packet;
    return std::max((packets > 0 ? data_plane.packet * packets : lit) / rotors.slot, Rate(1));
  }

  // What a relay keeps for any one next hop.
  [[nodiscard]] Bytes relay_queue() const {
    return std::min(std::max(rotor_link() * rotors.slot, data_plane.packet) * 4, buffer);
  }

  // From the planning of a move until its circuit should be lit.
  [[nodiscard]] Duration flight_time() const {
    constexpr Duration kControlDelay = 2ms;
    return (demand_aware.overlapping_moves ? 1 : 2) * demand_aware.longest_dark() + kControlDelay;
  }

  // The demand-aware spines that a ToR is cabled to, both to send and to receive. There may be none.
  [[nodiscard]] PortSet demand_aware_ports(TorId tor) const { return demand_aware_ports(classes.of(tor)); }
  [[nodiscard]] PortSet demand_aware_ports(const RackClass& racks) const {
    return racks.ports ? *racks.ports : PortSet::below(demand_aware.spines);
  }
  [[nodiscard]] std::int64_t demand_aware_port_count(const RackClass& racks) const {
    return racks.ports ? racks.ports->size() : static_cast<std::int64_t>(demand_aware.spines);
  }
  // Every ToR has a port on each spine of the other kinds.
  [[nodiscard]] bool has_port(SpineId spine, TorId tor) const {
    const std::optional<PortSet>& ports = classes.of(tor).ports;
    return !ports || kind_of(spine) != SpineKind::kDemandAware ||
           ports->has(spine.value - first_spine(SpineKind::kDemandAware));
  }
  [[nodiscard]] bool all_ports_cabled() const {
    return std::ranges::all_of(classes.all(), [&](const RackClass& racks) {
      return std::cmp_equal(demand_aware_port_count(racks), demand_aware.spines);
    });
  }

  // A circuit runs at the speed of its slower end, which is never below `link`.
  [[nodiscard]] Rate circuit_rate(TorId src, TorId dst) const {
    return std::min(circuit_rate(src), circuit_rate(dst));
  }
  [[nodiscard]] Rate circuit_rate(TorId tor) const { return circuit_rate(classes.of(tor)); }
  [[nodiscard]] Rate circuit_rate(const RackClass& racks) const { return racks.circuit.value_or(link); }
  [[nodiscard]] Rate fastest_circuit() const {
    return most_of_any_rack([&](const RackClass& racks) { return circuit_rate(racks); });
  }

  // A ToR's speed into the packet network, and out of it. `packet.speed` holds only for unlisted racks.
  [[nodiscard]] Rate packet_speed(TorId tor) const { return packet_speed(classes.of(tor)); }
  [[nodiscard]] Rate packet_speed(const RackClass& racks) const {
    return racks.packet.value_or(packet.speed);
  }
  [[nodiscard]] Rate fastest_packet_speed() const {
    return most_of_any_rack([&](const RackClass& racks) { return packet_speed(racks); });
  }
  // What that network's core carries in all.
  [[nodiscard]] Rate packet_core() const {
    return sum_over_racks([&](const RackClass& racks) { return packet.core_for(packet_speed(racks)); });
  }
  // The core is shared evenly, so each ToR is sure of this much, as far as its own link allows.
  [[nodiscard]] Rate core_share() const { return packet_core() / static_cast<std::int64_t>(tors); }

  // Whether every ToR's servers take all that its downlinks can bring.
  [[nodiscard]] bool servers_keep_up() const { return servers >= all_links(); }
  // A ToR's links each way, at their full speed. With no argument, the most that any ToR has.
  [[nodiscard]] Rate all_links(TorId tor) const { return all_links(classes.of(tor)); }
  [[nodiscard]] Rate all_links(const RackClass& racks) const {
    return link * static_cast<std::int64_t>(statics.spines + rotors.spines) +
           circuit_rate(racks) * demand_aware_port_count(racks) + packet_speed(racks);
  }
  [[nodiscard]] Rate all_links() const {
    return most_of_any_rack([&](const RackClass& racks) { return all_links(racks); });
  }
  // What a ToR can send, or be sent, with no circuit. With no argument, the most that any ToR can.
  [[nodiscard]] Rate fallback_rate(TorId tor) const { return static_and_rotor_rate() + packet_speed(tor); }
  [[nodiscard]] Rate fallback_rate() const { return static_and_rotor_rate() + fastest_packet_speed(); }
  [[nodiscard]] Rate static_and_rotor_rate() const {
    return rotor_link() * static_cast<std::int64_t>(rotors.spines) +
           link * static_cast<std::int64_t>(statics.spines);
  }
  // A relay needs some other path to fall back on when it loses a circuit.
  [[nodiscard]] bool relays_over_circuits() const {
    return data_plane.relay_over_circuits && demand_aware.spines > 0 &&
           (statics.spines + rotors.spines > 0 || packet.exists());
  }

  [[nodiscard]] std::size_t spine_count() const {
    return statics.spines + rotors.spines + demand_aware.spines;
  }
  [[nodiscard]] std::size_t spine_count(SpineKind kind) const {
    return EnumArray<SpineKind, std::size_t>{
        {statics.spines, rotors.spines, demand_aware.spines, packet.exists() ? kPacketSwitches : 0}}[kind];
  }
  // With those that carry an emulated packet network.
  [[nodiscard]] std::size_t switch_count() const { return spine_count() + spine_count(SpineKind::kPacket); }
  [[nodiscard]] std::size_t first_spine(SpineKind kind) const {
    return EnumArray<SpineKind, std::size_t>{
        {0, statics.spines, statics.spines + rotors.spines, spine_count()}}[kind];
  }
  [[nodiscard]] auto spines() const { return id_range<SpineId>(0, spine_count()); }
  [[nodiscard]] auto spines(SpineKind kind) const {
    return id_range<SpineId>(first_spine(kind), first_spine(kind) + spine_count(kind));
  }
  [[nodiscard]] SpineKind kind_of(SpineId spine) const {
    if (spine.value < statics.spines) return SpineKind::kStatic;
    if (spine.value < statics.spines + rotors.spines) return SpineKind::kRotor;
    return spine.value < spine_count() ? SpineKind::kDemandAware : SpineKind::kPacket;
  }

  // Both take a function from a RackClass to the Rate of one of its racks.
  [[nodiscard]] Rate most_of_any_rack(const auto& rate_of) const {
    Rate most;
    classes.for_each(tors,
                     [&](const RackClass& racks, std::size_t) { most = std::max(most, rate_of(racks)); });
    return most;
  }
  [[nodiscard]] Rate sum_over_racks(const auto& rate_of) const {
    Rate sum;
    classes.for_each(tors, [&](const RackClass& racks, std::size_t count) {
      sum += rate_of(racks) * static_cast<std::int64_t>(count);
    });
    return sum;
  }
};

}  // namespace heliostat
