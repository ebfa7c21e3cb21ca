// One setting of a fabric, given one value after another.
#pragma once

#include <string>
#include <vector>

#include "base/result.h"
#include "fabric/fabric.h"
#include "fabric/setting_list.h"

namespace heliostat {

struct SettingSweep {
  // Stands for the number of demand-aware spines, with the rotors taking the rest of the two kinds' total.
  static constexpr std::string_view kSplit = "split";

  std::string key;  // As in "link_gbps" or "rotor.slot_ns", or kSplit.
  std::vector<std::string> values;

  // From "KEY=VALUE,VALUE".
  static Result<SettingSweep> parse(std::string_view text);

  // The fabric with that value, checked as its file would be.
  [[nodiscard]] Result<Fabric> apply(const Fabric& fabric, const std::string& value) const;
};

// A client's fabric file may be out of date. This gives it the settings that the leader runs with.
Result<Fabric> fabric_in_force(const Fabric& local, const std::vector<Setting>& leaders);

}  // namespace heliostat
