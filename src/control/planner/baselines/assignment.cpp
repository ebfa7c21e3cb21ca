#include "control/planner/baselines/assignment.h"

#include <functional>

namespace heliostat::planning {

std::int64_t Assignment::add(TorId root) {
  constexpr std::int64_t kStepsPerWork = 3;  // As need_bench measures it.
  if (candidates_[root].empty()) return 0;
  for (const Waiter& match : candidates_[root]) {
    profit_[root] = std::max(profit_[root], match.worth - receivers_[match.peer].price);
  }
  exit_ = {profit_[root], root, kNoTor};
  scan(root, 0);
  while (!heap_.empty() && heap_.front().first < exit_.distance) {
    std::ranges::pop_heap(heap_, std::greater{});
    const auto [distance, dst] = heap_.back();
    heap_.pop_back();
    if (distance == receivers_[dst].distance) scan(matching_.src_of(dst), distance);
  }
  reprice(root);
  augment(root);
  return std::exchange(steps_, 0) / kStepsPerWork;
}

void Assignment::scan(TorId src, Worth distance) {
  steps_ += 8 + std::ssize(candidates_[src]);
  if (distance + profit_[src] < exit_.distance) exit_ = {distance + profit_[src], src, kNoTor};
  for (const Waiter& match : candidates_[src]) {
    Receiver& next = receivers_[match.peer];
    const Worth further = distance + profit_[src] + next.price - match.worth;
    if (further >= exit_.distance || further >= next.distance) continue;
    if (matching_.src_of(match.peer) == kNoTor) {
      exit_ = {further, src, match.peer};
      continue;
    }
    if (next.distance == kFar) reached_.push_back(match.peer);
    next.distance = further;
    next.reached_from = src;
    heap_.emplace_back(further, match.peer);
    std::ranges::push_heap(heap_, std::greater{});
  }
}

void Assignment::reprice(TorId root) {
  profit_[root] -= exit_.distance;
  for (const TorId dst : reached_) {
    const Worth slack = std::max(0, exit_.distance - std::exchange(receivers_[dst].distance, kFar));
    receivers_[dst].price += slack;
    profit_[matching_.src_of(dst)] -= slack;
  }
  reached_.clear();
  heap_.clear();
}

void Assignment::augment(TorId root) {
  TorId src = exit_.src;
  for (TorId dst = exit_.dst;; src = receivers_[dst].reached_from) {
    const TorId given_up = matching_.dst_of(src);
    matching_.connect(src, dst);
    if (src == root) return;
    dst = given_up;
  }
}

}  // namespace heliostat::planning
