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
  void heard(Time now, ReplicaId from, Time date) { heard_[from] = {now, date}; }

  // The median of the voters' dates, or the earlier of the middle two. It is `own` if that is close, as that
  // is read more exactly. Empty unless most voters have been heard in the last second.
  [[nodiscard]] std::optional<Time> read(Time now, Time own, ReplicaSet voters) const;

 private:
  struct Reading {
    Time at;
    Time date;
  };

  ReplicaId self_;
  std::map<ReplicaId, Reading> heard_;
};

}  // namespace heliostat
