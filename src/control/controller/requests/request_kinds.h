#pragma once

#include "protocol/operator.h"

namespace heliostat {

inline bool only_reads(const OperatorRequest& request) {
  return std::holds_alternative<ShowWiring>(request.body) ||
         std::holds_alternative<ShowAccess>(request.body) || std::holds_alternative<TakeBackup>(request.body);
}

inline bool restates_wiring(const OperatorRequest& request) {
  return std::holds_alternative<RollBack>(request.body) || std::holds_alternative<Restore>(request.body);
}

inline bool steers_circuits(const OperatorRequest& request) {
  return std::holds_alternative<ApplySchedule>(request.body) ||
         std::holds_alternative<RollBack>(request.body) || std::holds_alternative<SetPins>(request.body) ||
         std::holds_alternative<SetPaused>(request.body) ||
         std::holds_alternative<SetDrained>(request.body) ||
         std::holds_alternative<ApplyFabric>(request.body);
}

}  // namespace heliostat
