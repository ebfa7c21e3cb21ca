#pragma once

#include <deque>

#include "control/controller/requests/drain_watch.h"
#include "emulation/data_plane/drain_use.h"
#include "experiment/fast/changes.h"

namespace heliostat::fast {

// The way of the committed drains to the hosts, and of the hosts' word back that no traffic comes through
// them.
class DrainOrders {
 public:
  // The references outlive this.
  DrainOrders(const Site& site, const CommittedState& state, const DrainWatch& watch, DemandTable& demand)
      : site_(site), state_(state), watch_(watch), demand_(demand), use_(site) {}

  // Call it in each of the leader's turns, after the watch. If the circuits that
  // have just gone were tried first, they have carried nothing since `rested_at`. Otherwise that is kNever.
  void advance(Time now, Time rested_at);
  // Whether the hosts have yet to say that some part is clear.
  [[nodiscard]] bool any_in_use() const { return !use_.in_use().empty() || !unkept_.empty(); }

  // When the hosts next get orders.
  [[nodiscard]] Time next_due() const { return sent_.empty() ? kNever : sent_.front().at; }
  // Replaces `orders` with those that they get before `end`.
  void take(Time end, std::vector<Orders>& orders);

 private:
  void send(Time now, Time rested_at);
  void report_progress(Time now);

  const Site& site_;
  const CommittedState& state_;
  const DrainWatch& watch_;
  DemandTable& demand_;
  DrainUse use_;  // For all hosts alike.
  std::uint64_t orders_count_ = 0;
  DrainSet waiting_;
  DrainSet on_trial_;
  // A host calls a part clear only once it has it on disk, which is after its trial.
  DrainSet unkept_;
  Time kept_at_ = kNever;
  std::deque<Orders> sent_;
};

}  // namespace heliostat::fast
