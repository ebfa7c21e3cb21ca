#pragma once

#include <queue>
#include <vector>

#include "base/units.h"
#include "protocol/flow_id.h"

namespace heliostat {

// Flows that share whatever service there is equally. Work is logarithmic in their number.
class FlowShare {
 public:
  // Keeps memory bounded, and sums from overflowing.
  static bool full_at(std::int64_t flows, Bytes waiting) {
    return flows >= kMostFlows || waiting >= kMostWaiting;
  }
  [[nodiscard]] bool full() const { return full_at(count(), waiting_); }
  [[nodiscard]] bool empty() const { return flows_.empty(); }
  [[nodiscard]] std::int64_t count() const { return std::ssize(flows_); }
  [[nodiscard]] Bytes waiting() const { return waiting_; }
  // What a flow that had been here from the start would have been served.
  [[nodiscard]] Bytes level() const { return level_; }
  // The service after which the next flow is done. There must be one.
  [[nodiscard]] Bytes until_next() const {
    return std::max(Bytes(), (flows_.top().done_at - level_) * count() - odd_);
  }

  // Moves `clock` on at this rate, to `until` or the end of the next flow, and returns the service on the
  // way.
  Bytes next_service(Time& clock, Time until, Rate rate) const {
    const Bytes possible = rate * (until - clock);
    const Bytes bytes = std::min(possible, until_next());
    clock = bytes == possible ? until : clock + bytes / rate;
    return bytes;
  }

  void add(FlowId id, Bytes bytes) {
    flows_.push({level_ + bytes, id, bytes});
    waiting_ += bytes;
  }

  // Serves `bytes`, at most waiting(), and calls `done(id, size)` for each flow that this finishes.
  void serve(Bytes bytes, auto&& done) {
    waiting_ -= bytes;
    odd_ += bytes;
    while (!empty() && until_next() == Bytes()) {
      const Flow flow = flows_.top();
      odd_ -= (flow.done_at - level_) * count();
      level_ = flow.done_at;
      flows_.pop();
      done(flow.id, flow.size);
    }
    if (empty()) return;
    const Bytes each = odd_ / count();
    level_ += each;
    odd_ -= each * count();
  }

 private:
  static constexpr std::int64_t kMostFlows = 1 << 20;
  static constexpr Bytes kMostWaiting{std::int64_t{1} << 60};

  struct Flow {
    Bytes done_at;
    FlowId id;
    Bytes size;
    friend auto operator<=>(const Flow&, const Flow&) = default;
  };

  std::priority_queue<Flow, std::vector<Flow>, std::greater<>> flows_;
  Bytes level_;
  Bytes odd_;  // Served, but too few to divide among the flows.
  Bytes waiting_;
};

}  // namespace heliostat
