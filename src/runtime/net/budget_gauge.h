#pragma once

#include "base/units.h"
#include "runtime/system/tcp.h"

namespace heliostat {

// Holds one process's packets against its budget. A connection's share of the budget is in writes, so large
// writes and bare acknowledgements come on top. This says how far all its connections must slow down for
// those.
//
// Packets beyond nine tenths of the budget are a debt, and the restraint is full when that is a twentieth of
// a second's. So no second passes the budget, unless the slowest pace is not slow enough.
class BudgetGauge {
 public:
  static constexpr Duration kCountEvery = 20ms;

  // A budget of 0 means any.
  explicit BudgetGauge(std::int64_t per_second) : per_second_(per_second) {}

  [[nodiscard]] bool due(Time now) const { return per_second_ > 0 && now >= counted_at_ + kCountEvery; }
  // `total` is since the process started.
  void count(Time now, PacketCounts total);
  // As for Pace::restrain().
  [[nodiscard]] std::int64_t restraint_percent() const { return restraint_percent_; }

 private:
  std::int64_t per_second_;
  Time counted_at_ = kLongAgo;
  PacketCounts counted_;
  // In thousandths of a packet.
  std::int64_t debt_in_ = 0;
  std::int64_t debt_out_ = 0;
  std::int64_t restraint_percent_ = 0;
};

}  // namespace heliostat
