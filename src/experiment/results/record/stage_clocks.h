#pragma once

#include <algorithm>
#include <map>

#include "protocol/record.h"

namespace heliostat {

// A stage bears the time of the leader that proposed it, whoever reports it. This turns that into ours.
class StageClocks {
 public:
  // `leads` is the term that the replica leads, if any.
  void note_replica(Duration ahead, std::optional<Token> leads) {
    least_ahead_ = std::min(least_ahead_, ahead);
    if (leads) leader_ahead_[*leads] = ahead;
  }

  // If the term's leader never answered, this is the latest that it can have been. `first_applied_at` is by
  // our clock.
  [[nodiscard]] Time proposed_at(const StageCommitted& stage, Time first_applied_at) const {
    const auto leader = leader_ahead_.find(stage.term);
    if (leader != leader_ahead_.end()) return stage.proposed_at - leader->second;
    return std::min(first_applied_at, stage.proposed_at - least_ahead_);
  }

 private:
  std::map<Token, Duration> leader_ahead_;
  Duration least_ahead_{};
};

}  // namespace heliostat
