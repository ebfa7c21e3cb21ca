#include "experiment/trace/import/time_zones.h"

#include <fstream>
#include <sstream>

namespace heliostat {

Result<std::optional<std::string>> TimeZones::where_it_repeats(Duration local_time) {
  constexpr Duration kQuarter = 15min;  // Clocks change at a multiple of this, and by one.
  const std::int64_t quarter = local_time / kQuarter;
  if (plain_quarters_.contains(quarter)) return std::nullopt;
  if (zones_.empty()) HELIO_TRY(load());
  const absl::CivilSecond shown = absl::CivilSecond(1970) + local_time / 1s;
  for (const absl::TimeZone zone : zones_) {
    if (zone.At(shown).kind == absl::TimeZone::TimeInfo::REPEATED) return zone.name();
  }
  plain_quarters_.insert(quarter);
  return std::nullopt;
}

Result<> TimeZones::load() {
  constexpr const char* kList = "/usr/share/zoneinfo/zone1970.tab";
  std::ifstream list(kList);
  for (std::string line; std::getline(list, line);) {
    std::string countries;
    std::string place;
    std::string name;
    std::istringstream(line) >> countries >> place >> name;
    if (absl::TimeZone zone; !line.starts_with('#') && absl::LoadTimeZone(name, &zone))
      zones_.push_back(zone);
  }
  if (zones_.empty())
    return bad_input("local times cannot be checked without {}, of the package tzdata", kList);
  return {};
}

}  // namespace heliostat
