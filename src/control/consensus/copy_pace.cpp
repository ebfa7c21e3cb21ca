#include "control/consensus/copy_pace.h"

#include <algorithm>

namespace heliostat {
namespace {

// Of the budget. The acknowledgements that come back must fit beside the collectors' rows.
constexpr std::int64_t kCopiesPercent = 40;
// A share that was not used is kept for so long, so that a burst of moves commits at once.
constexpr Duration kCopiesSavedFor = 250ms;

}  // namespace

void CopyPace::set_price(std::int64_t packet_budget, ReplicaId to, std::size_t packet_bytes) {
  accounts_[to.value].bytes_per_second =
      mul_div(packet_budget * kCopiesPercent, static_cast<std::int64_t>(packet_bytes), 100);
}

bool CopyPace::allows(Time now, ReplicaId to) const {
  return now >= std::min(accounts_[to.value].paid_until, all_paid_until_);
}

void CopyPace::sent(Time now, ReplicaId to, std::size_t followers, std::size_t bytes) {
  Account& account = accounts_[to.value];
  if (account.bytes_per_second == 0) return;
  // Small entries share packets. Those that are not full are paid for by the connection's pace.
  const Duration cost = Duration(1s) * static_cast<std::int64_t>(bytes) / account.bytes_per_second;
  const auto pay = [&](Time& until, Duration span) { until = std::max(until, now - kCopiesSavedFor) + span; };
  if (now >= account.paid_until) pay(account.paid_until, cost * static_cast<std::int64_t>(followers));
  pay(all_paid_until_, cost);
}

}  // namespace heliostat
