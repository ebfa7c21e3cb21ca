// How long each voter has gone without making progress.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "protocol/raft_messages.h"

namespace heliostat {

// Only a leader can tell. It passes its count to its followers, and they pass it on with their votes, so that
// neither a change of leader nor a restart begins the count afresh.
class Absences {
 public:
  // For a leader. The count of every other replica ends.
  void count(ReplicaSet absent, Duration elapsed) {
    for (const ReplicaId id : id_range<ReplicaId>(0, kMaxReplicas))
      spans_[id.value] = absent.has(id) ? spans_[id.value] + elapsed : Duration::zero();
  }
  // Keeps the longer of the two counts.
  void add(std::span<const Absence> heard) {
    constexpr Duration kLongest = 24h * 365;
    for (const auto& [id, span] : heard) {
      if (IdLimits::allows(id)) spans_[id.value] = std::max(spans_[id.value], std::min(span, kLongest));
    }
  }

  [[nodiscard]] Duration of(ReplicaId id) const { return spans_[id.value]; }
  [[nodiscard]] std::vector<Absence> longer_than(Duration least) const {
    std::vector<Absence> list;
    for (const ReplicaId id : id_range<ReplicaId>(0, kMaxReplicas)) {
      if (of(id) > least) list.push_back({id, of(id)});
    }
    return list;
  }

 private:
  std::array<Duration, kMaxReplicas> spans_{};
};

}  // namespace heliostat
