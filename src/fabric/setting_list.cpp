#include "fabric/setting_list.h"

#include <xxhash.h>

#include <algorithm>

#include "base/codec.h"
#include "fabric/key_units.h"

namespace heliostat {
namespace {

std::uint32_t checksum_of_encoded(const auto& value) {
  const std::string bytes = encode(value);
  return XXH32(bytes.data(), bytes.size(), 0);
}

std::string checksum_text(const auto& value) {
  return fmt::format("(checksum {:08x})", checksum_of_encoded(value));
}

// The ports and speeds of the racks that have their own. Names and prices are nothing to a cluster.
std::vector<std::int64_t> differences_of_classes(const Fabric& fabric) {
  std::vector<std::int64_t> numbers;
  if (fabric.classes.empty()) return numbers;
  const auto equipment = [&](const RackClass& racks) {
    return std::tuple(fabric.demand_aware_ports(racks), fabric.circuit_rate(racks),
                      fabric.packet_speed(racks));
  };
  const auto usual = equipment(RackClass());
  auto before = usual;
  for (const TorId tor : id_range<TorId>(0, fabric.tors + 1)) {
    const auto own = equipment(fabric.classes.of(tor));
    if (std::exchange(before, own) == own) continue;
    const auto& [ports, circuit, packet] = own;
    numbers.insert(numbers.end(), {tor.value, circuit.value, packet.value});
    numbers.insert(numbers.end(), ports.words.begin(), ports.words.end());
  }
  return numbers;
}

// Visits the keys of one section after another.
struct SettingLister {
  void operator()(std::string_view name, const auto& field, std::string_view /*meaning*/) {
    if constexpr (NamedEnum<std::remove_cvref_t<decltype(field)>>) {
      add(name, std::string(name_of(field)));
    } else {
      add(name, fmt::to_string(field));
    }
  }
  void operator()(std::string_view name, const CablingChoice& field, std::string_view /*meaning*/) {
    add(name, field.own ? checksum_text(*field.own) : std::string(name_of(field.pattern)));
  }
  template <class T>
  void operator()(std::string_view name, T field, std::type_identity_t<T> /*lowest*/,
                  std::type_identity_t<T> /*highest*/, std::string_view /*meaning*/) {
    add(name, in_unit(raw_count(field), key_unit<T>(name)));
  }
  void add(std::string_view name, std::string value) {
    settings.push_back({prefix + std::string(name), std::move(value)});
  }

  std::string prefix;
  std::vector<Setting> settings;
};

}  // namespace

std::vector<Setting> list_settings(const Fabric& fabric) {
  SettingLister lister;
  Fabric::keys(fabric, lister);
  Fabric::sections(fabric, [&]<class Settings>(std::string_view name, const Settings& section) {
    if (name == "rehearsal" || name == "cost") return;
    lister.prefix = fmt::format("{}.", name);
    Settings::keys(section, lister);
    if constexpr (requires { section.matchings; }) lister.add("matchings", checksum_text(section.matchings));
  });
  if (const std::vector<std::int64_t> classes = differences_of_classes(fabric); !classes.empty())
    lister.settings.push_back({std::string(kClassSetting), checksum_text(classes)});
  return std::move(lister.settings);
}

std::uint32_t checksum_of(const std::vector<Setting>& settings) { return checksum_of_encoded(settings); }

// The planner's other two keys also shape what hosts measure, collectors pass on and forecasters learn.
bool changes_live(std::string_view name) {
  constexpr auto kLive = std::to_array<std::string_view>(
      {"planner.policy", "planner.rollout", "planner.dark_ports_per_tor", "planner.dark_ports_percent",
       "planner.stage_deadline_ms", "planner.blackout_period_ms", "planner.round_offset_us",
       "planner.fill_from_percent"});
  return std::ranges::find(kLive, name) != kLive.end();
}

std::uint32_t checksum_of_fixed(const Fabric& fabric) {
  std::vector<Setting> settings = list_settings(fabric);
  std::erase_if(settings, [](const Setting& each) { return changes_live(each.name); });
  return checksum_of(settings);
}

std::string value_of(const std::vector<Setting>& settings, std::string_view name) {
  const auto found = std::ranges::find(settings, name, &Setting::name);
  if (found != settings.end()) return found->value;
  return name == kClassSetting ? "none" : "";
}

std::vector<Setting> settings_unlike(const std::vector<Setting>& settings,
                                     const std::vector<Setting>& reference) {
  std::vector<Setting> unlike = settings;
  // A list of all settings, as one with `tors` is, leaves out the classes if it has none.
  if (!value_of(settings, "tors").empty() && std::ranges::count(settings, kClassSetting, &Setting::name) == 0)
    unlike.push_back({std::string(kClassSetting), value_of(settings, kClassSetting)});
  std::erase_if(unlike, [&](const Setting& own) { return own.value == value_of(reference, own.name); });
  return unlike;
}

}  // namespace heliostat
