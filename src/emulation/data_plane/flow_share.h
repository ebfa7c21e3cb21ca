#pragma once

#include <boost/container/small_vector.hpp>
#include <queue>
#include <vector>

#include "base/units.h"
#include "protocol/traffic.h"

namespace heliostat {

// What an unfinished flow still needs.
struct FlowLeft {
  std::uint64_t line = 0;
  Bytes own;
  Bytes shared;  // So much must be served, of it and the flows that it shares with, before any of them ends.
  ServerEnds servers;
};

// Flows that share whatever service there is equally. Work is logarithmic in their number.
class FlowShare {
 public:
  [[nodiscard]] bool full() const { return waiting_ >= kMostWaitingFlowBytes; }
  [[nodiscard]] bool empty() const { return flows_.empty(); }
  [[nodiscard]] std::int64_t count() const { return std::ssize(flows_); }
  [[nodiscard]] Bytes waiting() const { return waiting_; }
  // The service after which the next flow is done. There must be one.
  [[nodiscard]] Bytes until_next() const {
    return std::max(Bytes(), (flows_.top().done_at - level_) * count() - odd_);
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

  void list(ServerEnds servers, std::vector<FlowLeft>& left) const {
    for (const Flow& flow : flows_.c)
      left.push_back({flow.id.line, std::max(flow.done_at - level_ - odd_, Bytes()), until_next(), servers});
  }

  void remove_if(auto&& unwanted) {
    decltype(flows_) kept;
    waiting_ = odd_ = Bytes();
    for (; !empty(); flows_.pop()) {
      if (unwanted(flows_.top().id)) continue;
      kept.push(flows_.top());
      waiting_ += flows_.top().done_at - level_;
    }
    flows_ = std::move(kept);
  }

 private:
  struct Flow {
    Bytes done_at;
    FlowId id;
    Bytes size;
    friend auto operator<=>(const Flow&, const Flow&) = default;
  };

  struct Flows : std::priority_queue<Flow, boost::container::small_vector<Flow, 1>, std::greater<>> {
    using priority_queue::c;
  };

  Flows flows_;
  Bytes level_;  // What a flow that had been here from the start would have been served.
  Bytes odd_;    // Served, but too few to divide among the flows.
  Bytes waiting_;
};

}  // namespace heliostat
