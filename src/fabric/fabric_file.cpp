// The reading half of fabric_file.h.
#include "fabric/fabric_file.h"

#include <limits>

#include "fabric/absent_tors.h"
#include "fabric/cabling_file.h"
#include "fabric/cabling_patterns.h"
#include "fabric/class_file.h"
#include "fabric/range_list.h"
#include "fabric/retired_keys.h"
#include "fabric/setting_list.h"
#include "fabric/toml_file.h"
#include "fabric/toml_limits.h"
#include "fabric/topology.h"

namespace heliostat {
namespace {

constexpr std::size_t kMaxRotorSlots = std::numeric_limits<std::uint16_t>::max();

// The folder in which a file that the text names is looked for. Text from a network has none.
using FabricFolder = std::optional<std::filesystem::path>;

struct KeyReader {
  TomlValue table;

  void operator()(std::string_view name, auto& field, std::string_view /*meaning*/) const {
    table[name].read(field);
  }
  // read_cabling() does this, once the ToRs, spines and classes are known.
  void operator()(std::string_view /*name*/, CablingChoice& /*field*/, std::string_view /*meaning*/) const {}
  void operator()(std::string_view name, auto& field, auto lowest, auto highest,
                  std::string_view /*meaning*/) const {
    table[name].read(field, lowest, highest);
  }
};

template <class Settings>
void read_keys(const TomlValue& table, Settings& settings) {
  KeyReader reader{table};
  Settings::keys(settings, reader);
}

// A ToR whose entry is -1, or its own number, is left unconnected.
PortMap read_port_map(const TomlValue& list, std::size_t tors) {
  const std::vector<TomlValue> entries = list.items();
  if (entries.size() != tors) {
    list.reject(fmt::format("a matching needs one destination for each of the {} ToRs, but this has {}", tors,
                            entries.size()));
    return {};
  }
  PortMap ports(tors, kNoTor);
  PortMap senders(tors, kNoTor);
  for (std::size_t src = 0; src < tors; ++src) {
    std::int64_t number = -1;
    entries[src].read(number, -1, static_cast<std::int64_t>(tors) - 1);
    const TorId dst(number);
    if (number == -1 || dst.value == src) continue;
    if (const TorId other = senders[dst.value]; other != kNoTor) {
      entries[src].reject(fmt::format("ToRs {} and {} both send to ToR {} in one matching", other, src, dst));
    }
    senders[dst.value] = TorId(src);
    ports[src] = dst;
  }
  return ports;
}

std::vector<PortMap> read_port_maps(const TomlValue& list, std::size_t tors) {
  std::vector<PortMap> maps;
  for (const TomlValue& item : list.items()) maps.push_back(read_port_map(item, tors));
  return maps;
}

std::vector<std::vector<PortMap>> read_rotor_cycles(const TomlValue& list, std::size_t tors) {
  std::vector<std::vector<PortMap>> cycles;
  for (const TomlValue& item : list.items()) {
    const std::size_t slots = cycles.emplace_back(read_port_maps(item, tors)).size();
    if (slots == 0 || slots > kMaxRotorSlots) {
      item.reject(fmt::format("a rotor spine needs from 1 to {} slots", kMaxRotorSlots));
    } else if (slots != cycles.front().size()) {
      item.reject(fmt::format("every rotor spine needs as many slots as the first, {}, but this has {}",
                              cycles.front().size(), slots));
    }
  }
  return cycles;
}

// Own matchings set the number of spines, which the file may repeat but not contradict.
void count_own_spines(const TomlValue& table, std::size_t listed, std::size_t most, std::size_t& spines) {
  if (!table["matchings"].present()) return;
  if (listed > most) {
    table["matchings"].reject(fmt::format("lists {} spines, and the limit is {}", listed, most));
  } else if (table["spines"].present() && spines != listed) {
    table["spines"].reject(fmt::format("is {}, but matchings lists {}", spines, listed));
  }
  spines = listed;
}

void read_own_matchings(const TomlValue& root, Fabric& fabric) {
  const TomlValue statics = root["static"];
  fabric.statics.matchings = read_port_maps(statics["matchings"], fabric.tors);
  count_own_spines(statics, fabric.statics.matchings.size(), kMaxStaticSpines, fabric.statics.spines);
  const TomlValue rotors = root["rotor"];
  fabric.rotors.matchings = read_rotor_cycles(rotors["matchings"], fabric.tors);
  count_own_spines(rotors, fabric.rotors.matchings.size(), kMaxRotorSpines, fabric.rotors.spines);
}

void read_absent_tors(const TomlValue& list, Fabric& fabric) {
  fabric.absent = read_tor_ranges(list, fabric.tors);
  if (const std::size_t most = std::min(kMostDrains, fabric.tors - 2);
      absent_tors_of(fabric).parts.size() > most)
    list.reject(fmt::format("at most {} of these ToRs can be absent", most));
}

// The value is the name of a file of fibres or, if it has several lines, what such a file would hold.
Result<std::vector<Fibre>> read_own_fibres(const std::string& value, const FabricFolder& folder,
                                           const Fabric& fabric) {
  if (value.contains('\n')) return read_fibres(LineReader::from_text("the table", value), fabric);
  const Error no_pattern = parse_enum<CablingPattern>(value).error();
  if (!folder) {
    return bad_input("{}, and no file can be read here; `heliostat fabric show` writes the fibres in place",
                     no_pattern.message);
  }
  const std::filesystem::path path = *folder / value;
  if (std::error_code ignored; value.empty() || !exists(path, ignored))
    return bad_input("{}, and there is no file {}", no_pattern.message, path.string());
  return read_fibres(HELIO_TRY(LineReader::open(path)), fabric);
}

void read_cabling(const TomlValue& table, const FabricFolder& folder, Fabric& fabric) {
  CablingChoice& cabling = fabric.demand_aware.cabling;
  std::string value(name_of(cabling.pattern));
  table["cabling"].read(value);
  if (const Result<CablingPattern> pattern = parse_enum<CablingPattern>(boost::to_lower_copy(value))) {
    cabling.pattern = *pattern;
    if (const Result<> fits = check_pattern_fits(fabric); !fits) table["ports"].reject(fits.error().message);
  } else if (Result<std::vector<Fibre>> fibres = read_own_fibres(value, folder, fabric)) {
    cabling.own = std::make_shared<const std::vector<Fibre>>(*std::move(fibres));
  } else {
    table["cabling"].reject(fibres.error().message);
  }
}

void refuse_contradictions(const TomlValue& root, const Fabric& fabric) {
  struct Span {
    std::string_view key;
    Duration value;
    [[nodiscard]] std::string text() const {
      return fmt::format("{} = {}", key, in_unit(value.count(), key_unit<Duration>(key)));
    }
  };
  const auto require_shorter = [&](std::string_view section, Span shorter, Span longer,
                                   std::string_view why) {
    if (shorter.value < longer.value) return;
    const TomlValue table = root[section];
    table[table[shorter.key].present() ? shorter.key : longer.key].reject(
        fmt::format("{} must be shorter than {}, or {}", shorter.text(), longer.text(), why));
  };
  const ControlSettings& control = fabric.control;
  require_shorter("rotor", {"dark_ns", fabric.rotors.dark}, {"slot_ns", fabric.rotors.slot},
                  "rotors are never lit");
  if (const RotorSpines& rotors = fabric.rotors;
      rotors.spines > 0 && rotors.dark < rotors.slot &&
      fabric.data_plane.packet > fabric.link * (rotors.slot - rotors.dark)) {
    const TomlValue packet = root["data_plane"]["packet_bytes"];
    (packet.present()                     ? packet
     : root["rotor"]["slot_ns"].present() ? root["rotor"]["slot_ns"]
                                          : root["link_gbps"])
        .reject(
            fmt::format("a packet of {} bytes takes {} ns at {} Gb/s, but a rotor slot is lit for only {} ns",
                        fabric.data_plane.packet.value, (fabric.data_plane.packet / fabric.link).count(),
                        in_unit(fabric.link.value, gbps(1).value), (rotors.slot - rotors.dark).count()));
  }
  if (!fabric.packet.exists() && fabric.packet.oversubscription != kOnce)
    root["packet"]["oversubscription"].reject("there is no packet network to thin, as packet.gbps is 0");
  require_shorter("control", {"quiet_after_ms", control.quiet_after}, {"lease_ms", control.lease},
                  "a lease ends before its switch is missed");
  require_shorter("control", {"report_period_us", control.report_period},
                  {"stale_after_ms", control.stale_after}, "demand goes stale between reports");
}

void refuse_unreachable_pairs(const TomlValue& root, const Fabric& fabric) {
  const Topology topology(fabric);
  const std::uint64_t pairs = topology.unreachable_pairs({});
  if (pairs == 0 && !fabric.absent.empty() &&
      topology.unreachable_pairs(Outages().with(fabric, absent_tors_of(fabric))) > 0)
    root["absent_tors"].reject(
        "without them as relays, some pairs of ToRs have no static or rotor path, and packet.gbps is 0");
  if (pairs == 0) return;
  const TomlValue table = root[fabric.rotors.matchings.empty() ? "static" : "rotor"];
  table[table["matchings"].present() ? "matchings" : "spines"].reject(fmt::format(
      "{} pairs of ToRs have no static path, and no rotor path of one or two hops, and packet.gbps is 0",
      pairs));
}

void ignore_retired_keys(const TomlValue& root, std::vector<std::string>* notes) {
  for (const auto& [section, name, instead] : retired_keys()) {
    if (root[section].ignore(name) && notes != nullptr)
      notes->push_back(
          fmt::format("{}.{} is no longer a setting, and is ignored: {}", section, name, instead));
  }
}

Result<Fabric> read_fabric(const TomlFile& file, const FabricFolder& folder, std::optional<std::int64_t> tors,
                           std::vector<std::string>* notes) {
  if (tors && (*tors < 2 || *tors > static_cast<std::int64_t>(kMaxTors))) {
    return bad_input("the number of ToRs, {}, is not between 2 and {}", *tors, kMaxTors);
  }
  const TomlValue root = file.root();
  Fabric fabric;
  std::int64_t version = kFabricFileVersion;
  root["version"].read(version, 1, std::numeric_limits<std::int32_t>::max());
  if (version != kFabricFileVersion) {
    root["version"].reject(fmt::format("this build reads only version {}", kFabricFileVersion));
  }
  ignore_retired_keys(root, notes);
  read_keys(root, fabric);
  Fabric::sections(fabric, [&](std::string_view name, auto& settings) { read_keys(root[name], settings); });
  if (tors) fabric.tors = static_cast<std::size_t>(*tors);
  read_own_matchings(root, fabric);
  read_absent_tors(root["absent_tors"], fabric);
  read_classes(root["class"], fabric);
  read_cabling(root["demand_aware"], folder, fabric);
  refuse_contradictions(root, fabric);
  HELIO_TRY(file.finish());  // Only sound matchings may reach the topology.
  refuse_unreachable_pairs(root, fabric);
  HELIO_TRY(file.finish());
  return fabric;
}

Result<NextFabric> read_next_fabric(const TomlFile& file, const FabricFolder& folder, const Fabric& current) {
  const bool sized = file.root()["tors"].present();
  const auto tors = sized ? std::nullopt : std::optional<std::int64_t>(current.tors);
  Fabric next = HELIO_TRY(read_fabric(file, folder, tors, nullptr));
  // `cluster init` raises these unless the file sets them, so leaving one out asks for no change.
  const auto keep = [&](std::string_view section, std::string_view key, Duration& setting,
                        Duration in_force) {
    if (!file.root()[section][key].present()) setting = std::max(setting, in_force);
  };
  keep("consensus", "election_timeout_ms", next.consensus.election_timeout,
       current.consensus.election_timeout);
  keep("control", "stale_after_ms", next.control.stale_after, current.control.stale_after);
  keep("control", "stuck_after_ms", next.control.stuck_after, current.control.stuck_after);
  keep("control", "batch_us", next.control.batch, current.control.batch);
  return NextFabric{std::move(next), !sized};
}

}  // namespace

Result<NextFabric> load_next_fabric(const std::filesystem::path& path, const Fabric& current) {
  return read_next_fabric(HELIO_TRY(TomlFile::load(path)), path.parent_path(), current);
}

Result<NextFabric> parse_next_fabric(std::string_view text, std::string name, const Fabric& current) {
  // A replica reads this for a client, so it gives long strings no room of their own.
  if (text.size() > kMaxTomlBytes)
    return bad_input("{}: larger than the limit of {} MiB", name, kMaxTomlBytes >> 20);
  return read_next_fabric(HELIO_TRY(TomlFile::parse(text, std::move(name))), {}, current);
}

Result<Fabric> with_settings(Fabric fabric, const std::vector<Setting>& settings) {
  std::string text;
  for (const auto& [name, value] : settings) {
    if (!changes_live(name)) return bad_input("{:?} cannot change in a running cluster", name);
    const bool number = value.find_first_not_of("0123456789.e-") == std::string::npos;
    text += fmt::format("{} = {}\n", name, number ? value : toml_string(value));
  }
  const TomlFile file = HELIO_TRY(TomlFile::parse(text, "settings"));
  read_keys(file.root()["planner"], fabric.planner);
  HELIO_TRY(file.finish());
  return fabric;
}

Result<Fabric> load_fabric(const std::filesystem::path& path, std::optional<std::int64_t> tors,
                           std::vector<std::string>* notes) {
  return read_fabric(HELIO_TRY(path.empty() ? TomlFile::parse("", "defaults") : TomlFile::load(path)),
                     path.parent_path(), tors, notes);
}

Result<Fabric> parse_fabric(std::string_view text, std::string name, const FabricFolder& folder) {
  return read_fabric(HELIO_TRY(TomlFile::parse(text, std::move(name))), folder, {}, nullptr);
}

}  // namespace heliostat
