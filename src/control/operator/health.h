// The one verdict on a cluster. `status`, the API, the live page, the metrics and the alerts all give it.
#pragma once

#include <nlohmann/json.hpp>
#include <span>

#include "base/enum_names.h"
#include "protocol/membership.h"

namespace heliostat {

inline constexpr std::size_t kVotersToSurviveOneLoss = 3;

// The gravest first.
enum class Trouble : std::uint8_t {
  kOtherVersion,
  kDarkLink,
  kNoPath,
  kRefusing,
  kMissing,
  kCutOff,
  kDisk,
  kDevice,
  kDrops,
  kStale,
  kSlowLinks,
  kOverloaded,
  kNotServing,
  kFailedPorts,
  kBlocked,
  kOutOfStep,
  kFewVoters,
  kSettings,
  kTokenFile,
};
constexpr auto enum_names(Trouble) {
  return std::to_array<std::string_view>({"other_version", "dark_link", "no_path", "refusing", "missing",
                                          "cut_off", "disk", "device", "drops", "stale", "slow_links",
                                          "overloaded", "not_serving", "failed_ports", "blocked",
                                          "out_of_step", "few_voters", "settings", "token_file"});
}

// Sets `troubles`, `trouble_kinds`, `healthy` and `notes` from the other fields of a status_json().
void judge_health(nlohmann::ordered_json& view);

// A machine without which the voters have no majority, or empty. `machines` has that of each replica.
std::string machine_with_half_of(ReplicaSet voters, std::span<const std::string> machines);

// What to do about processes of another release, such as "Heliostat 0.3.0".
std::string other_version_advice(std::size_t processes, std::string_view release);

// "1 pin", "2 pins".
std::string counted(std::uint64_t count, std::string_view noun);
// The first few, and how many more there are.
std::string first_names(const std::vector<std::string>& names, std::size_t most = 4);

}  // namespace heliostat
