// How a checker says that a seed has broken something.
#pragma once

#include <stdexcept>

#include "base/enum_names.h"
#include "fabric/layout.h"

namespace heliostat::faults {

enum class Check : std::uint8_t {
  kCircuits,
  kEpochs,
  kPrepares,
  kEquipment,
  kLog,
  kReachability,
  kNoMajority,
  kBytes,
  kRelays,
  kReplay,
  kConvergence,
  kRestore,
  kUpgrade,
  kRequests,
  kWire
};
constexpr auto enum_names(Check) {
  return std::to_array<std::string_view>(
      {"promise 1, circuits", "promise 2, epochs", "promise 2, prepares", "equipment", "promise 2, log",
       "promise 3, reachability", "promise 4, no majority", "promise 5, bytes", "relays", "promise 5, replay",
       "convergence", "restore", "upgrade", "requests", "wire format"});
}

// Ends the seed.
struct Violation : std::runtime_error {
  using std::runtime_error::runtime_error;
};

template <class... Args>
void require(bool holds, Check check, fmt::format_string<Args...> otherwise, Args&&... args) {
  if (!holds) [[unlikely]]
    throw Violation(
        fmt::format("[{}] {}", name_of(check), fmt::format(otherwise, std::forward<Args>(args)...)));
}

}  // namespace heliostat::faults

template <>
struct fmt::formatter<heliostat::NodeId> : fmt::formatter<std::string> {
  auto format(heliostat::NodeId node, auto& context) const {
    return fmt::formatter<std::string>::format(node.name(), context);
  }
};
