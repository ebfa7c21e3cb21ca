#include "control/controller/requests/voters_date.h"

namespace heliostat {

std::optional<Time> VotersDate::read(Time now, Time own, ReplicaSet voters) const {
  constexpr Duration kClose = 250ms;
  constexpr Duration kHolds = 1s;  // An older date may have been set since.
  std::vector<Time> dates;
  std::size_t unheard = 0;
  for (const ReplicaId voter : voters.ids()) {
    if (voter == self_) {
      dates.push_back(own);
    } else if (const auto known = heard_.find(voter);
               known != heard_.end() && now < known->second.at + kHolds) {
      dates.push_back(known->second.date + (now - known->second.at));
    } else {
      ++unheard;
    }
  }
  if (dates.size() <= unheard) return std::nullopt;
  std::ranges::sort(dates);
  const Time median = dates[(dates.size() - 1) / 2];
  return std::chrono::abs(own - median) <= kClose ? own : median;
}

}  // namespace heliostat
