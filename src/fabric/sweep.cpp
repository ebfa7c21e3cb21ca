#include "fabric/sweep.h"

#include <boost/algorithm/string.hpp>

#include "fabric/fabric_file.h"
#include "fabric/toml_file.h"
#include "formats/text/fields.h"

namespace heliostat {
namespace {

// Classes name spines by number, and other counts of spines give other numbers. With the count set before the
// file is written, each class keeps its places among the demand-aware spines.
void renumber_spines(Fabric& fabric, std::string_view key, std::string_view value) {
  const Result<std::int64_t> count = parse_whole(value, kMaxDemandAwareSpines);
  if (!count) return;
  const auto spines = static_cast<std::size_t>(*count);
  if (key == "static.spines") fabric.statics.spines = spines;
  if (key == "rotor.spines") fabric.rotors.spines = spines;
  if (key == "demand_aware.spines") fabric.demand_aware.spines = spines;
}

// Going through the file's text gives every key the units, ranges and checks that it has there.
Result<Fabric> with_setting(Fabric fabric, const std::string& key, const std::string& value) {
  if (key == "demand_aware.cabling") fabric.demand_aware.cabling = {};  // Own fibres would take many lines.
  renumber_spines(fabric, key, value);
  std::vector<std::string> lines;
  boost::split(lines, to_toml(fabric), boost::is_any_of("\n"));
  std::string section;
  for (std::string& line : lines) {
    if (line.starts_with('[')) section = line.substr(1, line.size() - 2) + ".";
    const std::string name = line.substr(0, line.find(" = "));
    if (name == line || section + name != key) continue;
    const bool plain =
        !line.ends_with('"') && boost::all(value, boost::is_alnum() || boost::is_any_of("._+-"));
    line = fmt::format("{} = {}", name, plain ? value : toml_string(value));
    Result<Fabric> changed = parse_fabric(boost::join(lines, "\n"), "", ".");
    if (changed) return changed;
    const std::string& message = changed.error().message;
    return bad_input("{}", message.substr(message.find(": ") + 2));  // The line number would mislead.
  }
  return bad_input(
      "no such setting; `heliostat fabric show` lists them, and one in a section is named as in "
      "demand_aware.reconfiguration_us");
}

Result<Fabric> with_split(const Fabric& fabric, const std::string& value) {
  const std::size_t total = fabric.rotors.spines + fabric.demand_aware.spines;
  const Fabric changed = HELIO_TRY(with_setting(fabric, "demand_aware.spines", value));
  if (changed.demand_aware.spines > total)
    return bad_input("the fabric has only {} rotor and demand-aware spines", total);
  return with_setting(changed, "rotor.spines", fmt::to_string(total - changed.demand_aware.spines));
}

}  // namespace

Result<SettingSweep> SettingSweep::parse(std::string_view text) {
  const std::size_t equals = std::min(text.find('='), text.size());
  SettingSweep sweep{.key = boost::trim_copy(std::string(text.substr(0, equals)))};
  boost::split(sweep.values, text.substr(std::min(equals + 1, text.size())), boost::is_any_of(","));
  for (std::string& value : sweep.values) boost::trim_if(value, boost::is_any_of(" \""));
  if (sweep.key.empty() || std::ranges::count(sweep.values, "") > 0)
    return bad_input("a sweep is a setting and its values, as in split=0,8,16; \"{}\" is not", text);
  return sweep;
}

Result<Fabric> SettingSweep::apply(const Fabric& fabric, const std::string& value) const {
  Result<Fabric> changed = key == kSplit ? with_split(fabric, value) : with_setting(fabric, key, value);
  if (!changed) return bad_input("{}={}: {}", key, value, changed.error().message);
  return changed;
}

Result<Fabric> fabric_in_force(const Fabric& local, const std::vector<Setting>& leaders) {
  Fabric fabric = local;
  for (const auto& [name, value] : settings_unlike(leaders, list_settings(local))) {
    Result<Fabric> changed = SettingSweep{name}.apply(fabric, value);
    if (!changed) {
      return failed("the leader runs with other settings than the fabric.toml here. Copy its file here. {}",
                    changed.error().message);
    }
    fabric = *std::move(changed);
  }
  return fabric;
}

}  // namespace heliostat
