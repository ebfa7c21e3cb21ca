#include "fabric/class_file.h"

#include <fmt/ranges.h>

#include <cctype>

#include "fabric/rack_classes.h"
#include "fabric/range_list.h"
#include "formats/text/fields.h"

namespace heliostat {
namespace {

constexpr std::size_t kMaxClassNameBytes = 64;
// The planner holds a circuit's traffic in 14 bits, which must tell light pairs apart on the slowest too.
constexpr std::int64_t kMostCircuitToLink = 8;

template <class T>
std::optional<T> read_if_given(const TomlValue& value, T highest) {
  if (!value.present()) return std::nullopt;
  T field;
  value.read(field, T(), highest);
  return field;
}

std::string read_class_name(const TomlValue& value, const RackClasses& earlier) {
  std::string name;
  value.required().read(name);
  const auto is_control = [](unsigned char letter) { return std::iscntrl(letter) != 0; };
  if (name.empty() || name.size() > kMaxClassNameBytes || std::ranges::any_of(name, is_control))
    value.reject(fmt::format("a name is 1 to {} bytes, with no control characters", kMaxClassNameBytes));
  if (std::ranges::count(earlier.all(), name, &RackClass::name) > 0)
    value.reject(
        fmt::format("there is a class {} already, and one class can have many ranges", in_quotes(name)));
  return name;
}

// Empty if they cannot make a class.
std::vector<TorRange> read_class_tors(const TomlValue& list, const Fabric& fabric) {
  std::vector<TorRange> ranges = read_tor_ranges(list.required(), fabric.tors);
  if (ranges.empty()) list.reject("a class needs at least one range of ToRs, as in [[0, 31]]");
  for (const TorRange& range : ranges) {
    for (const TorId tor : range.tors()) {
      if (!fabric.classes.lists(tor)) continue;
      list.reject(
          fmt::format("ToR {} is in the class {} already", tor, in_quotes(fabric.classes.of(tor).name)));
      return {};
    }
  }
  return ranges;
}

std::optional<PortSet> read_class_ports(const TomlValue& list, const Fabric& fabric) {
  if (!list.present()) return std::nullopt;
  PortSet ports;
  const std::size_t first = fabric.first_spine(SpineKind::kDemandAware);
  for (const auto& [from, to] : read_ranges(list, "spine", kMaxSpines)) {
    if (fabric.demand_aware.spines == 0) {
      list.reject("the fabric has no demand-aware spines");
    } else if (from < first || to >= fabric.spine_count()) {
      list.reject(fmt::format("{} is not a demand-aware spine; those are {} to {}", from < first ? from : to,
                              first, fabric.spine_count() - 1));
    } else {
      ports = ports | (PortSet::below(to + 1 - first) & ~PortSet::below(from - first));
    }
  }
  return ports;
}

std::optional<Rate> read_class_circuit_speed(const TomlValue& value, const Fabric& fabric) {
  const std::optional<Rate> speed = read_if_given(value, gbps(3200));
  if (speed && (*speed < fabric.link || *speed > fabric.link * kMostCircuitToLink)) {
    value.reject(fmt::format("must be from link_gbps, which is {}, to {} times that",
                             in_unit(fabric.link.value, gbps(1).value), kMostCircuitToLink));
  }
  return speed;
}

std::optional<Rate> read_class_packet_speed(const TomlValue& value, const Fabric& fabric) {
  const std::optional<Rate> speed = read_if_given(value, gbps(409600));
  if (speed > Rate() && !fabric.packet.exists())
    value.reject("the fabric has no packet network; give packet.gbps, which holds for racks that set none");
  if (speed == Rate() && fabric.packet.exists())
    value.reject("a packet network joins every rack, so this must be above 0");
  return speed;
}

}  // namespace

void read_classes(const TomlValue& tables, Fabric& fabric) {
  const std::vector<TomlValue> items = tables.items();
  if (items.size() > kMaxClasses)
    return tables.reject(fmt::format("there are {} classes, and the limit is {}", items.size(), kMaxClasses));
  for (const TomlValue& table : items) {
    RackClass racks{.name = read_class_name(table["name"], fabric.classes),
                    .tors = read_class_tors(table["tors"], fabric),
                    .ports = read_class_ports(table["demand_aware_spines"], fabric),
                    .circuit = read_class_circuit_speed(table["circuit_gbps"], fabric),
                    .packet = read_class_packet_speed(table["packet_gbps"], fabric),
                    .price = read_if_given(table["tor_port_price"], kOnce * 1'000'000'000),
                    .watts = read_if_given(table["tor_port_watts"], kOnce * 10'000)};
    if (!racks.tors.empty()) fabric.classes.add(std::move(racks));
  }
  for (const SpineId spine : fabric.spines(SpineKind::kDemandAware)) {
    if (const std::size_t tors = count_tors_on(fabric, spine); tors < 2) {
      return tables.reject(
          fmt::format("the classes leave {} on spine {}, so it could carry no circuit; cable it, or lower "
                      "demand_aware.spines",
                      tors == 0 ? "no ToR" : "only one ToR", spine));
    }
  }
}

std::string classes_to_toml(const Fabric& fabric) {
  std::string text;
  const auto add_number = [&]<class T>(std::string_view key, const std::optional<T>& field) {
    if (field) text += fmt::format("{} = {}\n", key, in_unit(field->value, key_unit<T>(key)));
  };
  for (const RackClass& racks : fabric.classes.all()) {
    text += fmt::format("\n[[class]]\nname = {}\ntors = {}\n", toml_string(racks.name), ends_of(racks.tors));
    if (racks.ports) text += fmt::format("demand_aware_spines = {}\n", spine_ranges(fabric, racks));
    add_number("circuit_gbps", racks.circuit);
    add_number("packet_gbps", racks.packet);
    add_number("tor_port_price", racks.price);
    add_number("tor_port_watts", racks.watts);
  }
  return text;
}

std::string_view class_example() {
  return R"(
# Racks that differ from the rest. Each key after `tors` may be left out.
# [[class]]
# name = "storage"
# tors = [[0, 31]]                  # Ranges of ToRs; none may be in two classes
# demand_aware_spines = [[48, 55]]  # Ranges of the spines that they are cabled to; [] for none
# circuit_gbps = 400                # Up to 8 times link_gbps; a circuit runs at its slower end's speed
# packet_gbps = 800                 # In place of packet.gbps
# tor_port_price = 1200             # In place of the one in [cost], for circuit and packet uplinks
# tor_port_watts = 12               # Likewise
)";
}

}  // namespace heliostat
