#pragma once

#include "protocol/operator.h"

namespace heliostat {

template <class... Kinds>
bool asks_for(const OperatorRequest& request) {
  return (std::holds_alternative<Kinds>(request.body) || ...);
}

inline bool only_reads(const OperatorRequest& request) {
  return request.dry_run ||
         asks_for<ShowWiring, Explain, ShowAccess, TakeBackup, ShowSituation, ShowReservations>(request);
}

inline bool restates_wiring(const OperatorRequest& request) { return asks_for<RollBack, Restore>(request); }

inline bool steers_circuits(const OperatorRequest& request) {
  return asks_for<ApplySchedule, RollBack, SetPins, SetPaused, SetDrained, ApplyFabric, Reserve>(request);
}

inline std::string name_of_parts(const SetDrained& change) {
  const auto& [spine, tor, device] = change.part;
  if (!change.last_tor || !tor) return change.part.name();
  const std::string tors = fmt::format("ToRs {} to {}", *tor, *change.last_tor);
  return spine ? fmt::format("the ports of {} on spine {}", tors, *spine) : tors;
}

inline OperatorReply refusal_for(const Rejection& error) {
  return {.outcome = error.kind == Error::Kind::kBadInput ? Outcome::kInvalid : Outcome::kRefused,
          .text = error.message,
          .reason = error.reason};
}

}  // namespace heliostat
