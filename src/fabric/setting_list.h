// A fabric's settings by name, to compare those of two processes.
#pragma once

#include <string>
#include <vector>

#include "base/result.h"
#include "fabric/fabric.h"

namespace heliostat {

struct Setting {
  std::string name;   // Such as planner.policy.
  std::string value;  // In the unit of its name. For own matchings or fibres, a checksum.
};

// A checksum of how racks differ in their ports and speeds. It is listed only if some do, so that other
// fabrics keep the checksums that earlier releases stored.
inline constexpr std::string_view kClassSetting = "class";

// The settings that a live cluster uses: all but those of [rehearsal] and [cost].
std::vector<Setting> list_settings(const Fabric& fabric);
// Below 2^32, so that a metric holds it exactly.
std::uint32_t checksum_of(const std::vector<Setting>& settings);

// The value of a setting in a list. Empty if the list lacks it, but "none" for the classes.
std::string value_of(const std::vector<Setting>& settings, std::string_view name);
// Those of `settings` whose values differ from `reference`.
std::vector<Setting> settings_unlike(const std::vector<Setting>& settings,
                                     const std::vector<Setting>& reference);

// Whether a running cluster can change the setting. Every other is read when a process starts.
bool changes_live(std::string_view name);
// Of all the settings that are read at the start.
std::uint32_t checksum_of_fixed(const Fabric& fabric);
// The fabric with these settings, each of which changes live. Fails if one is unknown or out of range.
Result<Fabric> with_settings(Fabric fabric, const std::vector<Setting>& settings);

}  // namespace heliostat
