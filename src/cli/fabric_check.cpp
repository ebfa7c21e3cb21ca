#include <nlohmann/json.hpp>

#include "cli/fabric_command.h"
#include "fabric/key_units.h"
#include "fabric/rack_classes.h"
#include "fabric/range_list.h"
#include "fabric/survey.h"

namespace heliostat {
namespace {

double share_with_no_spine(const EquipmentSurvey& found) {
  return static_cast<double>(found.pairs_with_no_spine) / static_cast<double>(found.pairs);
}

std::vector<std::string> warnings(const Fabric& fabric, const FabricSurvey& found) {
  std::vector<std::string> texts;
  if (!found.critical_spines.empty()) {
    texts.push_back(fmt::format("losing any one of these spines cuts some pairs off: {}",
                                fmt::join(found.critical_spines, ", ")));
  }
  if (found.rotor_waiting > fabric.buffer) {
    texts.push_back(fmt::format("bytes waiting for a slot fill the buffer when the rotors are {}% loaded",
                                fabric.buffer * 100 / found.rotor_waiting));
  }
  if (found.equipment.devices > 0 && found.equipment.pairs_with_no_spine > 0) {
    texts.push_back(fmt::format("{:.3g}% of pairs can have a circuit on no spine",
                                100 * share_with_no_spine(found.equipment)));
  }
  if (found.equipment.fibres_between_devices > 0) {
    texts.emplace_back(
        "a circuit that crosses two devices loses twice the light of one, so check that your transceivers "
        "have that to spare");
  }
  if (const std::optional<std::string> limit = limit_of_servers(fabric)) texts.push_back(*limit);
  std::ranges::copy(found.cost.warnings, std::back_inserter(texts));
  return texts;
}

nlohmann::ordered_json amount_json(std::optional<double> amount) {
  return amount ? nlohmann::ordered_json(*amount) : nlohmann::ordered_json();
}

nlohmann::ordered_json cost_json(const FabricCost& cost) {
  nlohmann::ordered_json json = {{"price", amount_json(cost.price)}, {"watts", amount_json(cost.watts)}};
  for (const PortKind kind : all_values<PortKind>()) json["ports"][name_of(kind)] = cost.ports[kind];
  return json;
}

// When all ToRs send.
Rate through_core(const Fabric& fabric, const RackClass& racks) {
  return std::min(fabric.packet_speed(racks), sure_core_share(fabric));
}

nlohmann::ordered_json packet_json(const Fabric& fabric, const RackClass& racks) {
  return {{"mbps", fabric.packet_speed(racks).value}, {"core_share_mbps", through_core(fabric, racks).value}};
}

nlohmann::ordered_json classes_json(const Fabric& fabric) {
  nlohmann::ordered_json all = nlohmann::ordered_json::array();
  for (const RackClass& racks : fabric.classes.all()) {
    const ClassCost cost = cost_of(fabric, racks);
    all.push_back({{"name", racks.name},
                   {"tors", ends_of(racks.tors)},
                   {"tor_count", racks.size()},
                   {"demand_aware_spines", spine_ranges(fabric, racks)},
                   {"circuit_mbps", fabric.circuit_rate(racks).value},
                   {"packet", packet_json(fabric, racks)},
                   {"uplinks",
                    {{"count", cost.uplinks},
                     {"price", amount_json(cost.price)},
                     {"watts", amount_json(cost.watts)}}}});
  }
  return all;
}

void print_json(const Fabric& fabric, const FabricSurvey& found, const std::vector<std::string>& notes) {
  const EquipmentSurvey& equipment = found.equipment;
  const nlohmann::ordered_json json = {
      {"tors", fabric.tors},
      {"static_hops", {{"mean", found.mean_static_hops}, {"most", found.most_static_hops}}},
      {"rotor",
       {{"slots", found.rotor_slots},
        {"cycle_ns", found.rotor_cycle.count()},
        {"mbps", found.rotor_rate.value},
        {"waiting_bytes", found.rotor_waiting.value}}},
      {"packet", packet_json(fabric, RackClass())},
      {"demand_aware",
       {{"duplex", fabric.demand_aware.duplex},
        {"devices", equipment.devices},
        {"fibres", equipment.fibres},
        {"fibres_between_devices", equipment.fibres_between_devices},
        {"spines_per_pair",
         {{"pairs_checked", equipment.pairs},
          {"fewest", equipment.fewest_spines},
          {"mean", equipment.mean_spines},
          {"most", equipment.most_spines},
          {"share_with_none", share_with_no_spine(equipment)}}}}},
      {"classes", classes_json(fabric)},
      {"cost", cost_json(found.cost)},
      {"warnings", warnings(fabric, found)},
      {"notes", notes}};
  fmt::print("{}\n", json.dump(2));
}

void print_equipment(const Fabric& fabric, const EquipmentSurvey& found) {
  fmt::print("{:<12}  {} devices for {} circuits; {} fibres, {} of them between devices\n", "", found.devices,
             fabric.demand_aware.duplex ? "duplex" : "one-way", found.fibres, found.fibres_between_devices);
  const bool all = found.pairs == fabric.tors * (fabric.tors - 1);
  const std::string spines = found.fewest_spines == found.most_spines
                                 ? fmt::to_string(found.most_spines)
                                 : fmt::format("{} to {} (on average {:.2f})", found.fewest_spines,
                                               found.most_spines, found.mean_spines);
  fmt::print("{:<12}  {} can use {} of these spines\n", "",
             all ? "each pair" : fmt::format("each of {} sampled pairs", found.pairs), spines);
}

std::string describe_packet_link(const Fabric& fabric, const RackClass& racks) {
  return fmt::format("{} Gb/s a ToR each way, and {} when all send",
                     in_unit(fabric.packet_speed(racks).value, gbps(1).value),
                     in_unit(through_core(fabric, racks).value, gbps(1).value));
}

void print_class(const Fabric& fabric, const RackClass& racks) {
  fmt::print("{:<12}  {}: {} ToRs, on {} of the {} demand-aware spines at {} Gb/s{}\n", "class", racks.name,
             racks.size(), fabric.demand_aware_port_count(racks), fabric.demand_aware.spines,
             in_unit(fabric.circuit_rate(racks).value, gbps(1).value),
             fabric.packet.exists() ? "; packet " + describe_packet_link(fabric, racks) : "");
}

void print_text(const Fabric& fabric, const FabricSurvey& found, const std::vector<std::string>& notes) {
  fmt::print("{} ToRs; every pair has a {} path.\n", fabric.tors,
             fabric.packet.exists() ? "packet" : "static or rotor");
  const EnumArray<SpineKind, std::string> details = {
      {fmt::format("paths of {:.2f} hops on average, {} at most", found.mean_static_hops,
                   found.most_static_hops),
       fmt::format("a cycle of {} us; {} Gb/s a ToR, at which {:.1f} MiB wait for a slot",
                   in_unit(found.rotor_cycle.count(), raw_count(1us)),
                   in_unit(found.rotor_rate.value, gbps(1).value),
                   static_cast<double>(found.rotor_waiting.value) / static_cast<double>(mib(1).value)),
       fmt::format("a move is dark for {} ms", in_ms(fabric.demand_aware.reconfiguration))}};
  for (const SpineKind kind : kSpineKinds) {
    if (const auto spines = fabric.spines(kind); !spines.empty()) {
      fmt::print("{:<12}  spines {} to {}: {}\n", name_of(kind), spines.front(), spines.back(),
                 details[kind]);
    }
  }
  if (found.equipment.devices > 0) print_equipment(fabric, found.equipment);
  if (fabric.packet.exists()) fmt::print("{:<12}  {}\n", "packet", describe_packet_link(fabric, RackClass()));
  for (const RackClass& racks : fabric.classes.all()) print_class(fabric, racks);
  if (found.cost.price) fmt::print("{:<12}  {:.0f}\n", "price", *found.cost.price);
  if (found.cost.watts) fmt::print("{:<12}  {:.1f} kW\n", "power", *found.cost.watts / 1000);
  for (const std::string& text : warnings(fabric, found)) fmt::print("Warning: {}.\n", text);
  for (const std::string& text : notes) fmt::print("Note: {}.\n", text);
}

class FabricCheck : public FabricCommand {
 public:
  Usage usage() override {
    std::vector<Option> all = options();
    all.push_back({"--json", &json_, "Print JSON"});
    return {"fabric check",
            "Check a fabric file, and print the path lengths and capacities that follow from it",
            std::move(all),
            {"heliostat fabric check fabric.toml", "heliostat fabric check --tors 16384"}};
  }

  Result<> run() override {
    std::vector<std::string> notes;
    const Fabric fabric = HELIO_TRY(load(&notes));
    (json_ ? print_json : print_text)(fabric, survey(fabric), notes);
    return {};
  }

 private:
  bool json_ = false;
};

const RegisterCommand<FabricCheck> kRegisteredFabricCheck;

}  // namespace
}  // namespace heliostat
