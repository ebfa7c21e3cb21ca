#pragma once

#include <array>

#include "control/consensus/log.h"

namespace heliostat {

// Keeps the entries and snapshots that a leader sends within a part of its packet budget. They wait here, and
// not in the connection, so no heartbeat waits behind them.
//
// Each follower has an equal share, and may also use what the others leave. So one that is far behind catches
// up quickly, and cannot hold up the commits of the rest.
class CopyPace {
 public:
  // Until this is called, or with a budget of 0, nothing waits for that follower.
  void set_price(std::int64_t packet_budget, ReplicaId to, std::size_t packet_bytes);

  [[nodiscard]] bool allows(Time now, ReplicaId to) const;
  void sent(Time now, ReplicaId to, std::size_t followers, std::size_t bytes);

 private:
  struct Account {
    std::int64_t bytes_per_second = 0;  // If it had the whole part.
    Time paid_until = kLongAgo;
  };

  std::array<Account, kMaxReplicas> accounts_;
  Time all_paid_until_ = kLongAgo;
};

}  // namespace heliostat
