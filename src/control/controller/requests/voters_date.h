#pragma once

#include <map>
#include <optional>

#include "protocol/node.h"

namespace heliostat {

// The date as most voters have it, so that one machine's wrong date starts nothing early.
class VotersDate {
 public:
  explicit VotersDate(ReplicaId self) : self_(self) {}

  // The time that the message took makes the date seem earlier, which is the safe side.
  void heard(Time now, ReplicaId from, Time date) { ahead_[from] = date - now; }

  // The median of the voters' dates, or the earlier of the middle two. It is `own` if that is close, as that
  // is read more exactly. Empty until most voters have been heard since this replica started.
  [[nodiscard]] std::optional<Time> read(Time now, Time own, ReplicaSet voters) const;

 private:
  ReplicaId self_;
  std::map<ReplicaId, Duration> ahead_;  // Of each one's date, over this replica's clock.
};

}  // namespace heliostat
