#include "control/planner/advisers/cycle_search.h"

namespace heliostat::planning {

bool evens_out(const Board& board, CrossConnect circuit) {
  const Rate link = board.circuit_rate(circuit.pair());
  const Rate left = board.unserved(circuit.pair()) - link;
  return left >= link && board.most_left_by({&circuit, 1}) <= left;
}

Move CycleSearch::find(Time now, TorId start, Spine spine) {
  Move cycle;
  if (!holds(searched_[start], spine)) visit(start, spine);
  while (!path_.empty() && cycle.empty()) {
    const TorId next = try_next(now, path_.back(), spine);
    if (next == kNoTor) {
      on_path_[path_.back().freed] = 0;
      path_.pop_back();
    } else if (on_path_[next] != 0) {
      for (auto step = std::ranges::find(path_, next, &Step::freed); step != path_.end(); ++step)
        cycle.push_back(step->made);
    } else if (!holds(searched_[next], spine)) {
      visit(next, spine);
    }
  }
  for (const Step& step : path_) on_path_[step.freed] = 0;
  path_.clear();
  return cycle;
}

void CycleSearch::forget() {
  for (const TorId tor : visited_) searched_[tor] = 0;
  visited_.clear();
}

void CycleSearch::visit(TorId tor, Spine spine) {
  if (searched_[tor] == 0) visited_.push_back(tor);
  searched_[tor] |= only(spine);
  on_path_[tor] = 1;
  path_.push_back({tor});
}

// A duplex link also serves the pairs that wait to send to the ToR.
TorId CycleSearch::try_next(Time now, Step& step, Spine spine) {
  const PortTable& ports = board_.ports();
  const std::span<const Waiter> from = ledger_.waiters(sender(step.freed));
  const auto to = ports.duplex() ? ledger_.waiters(receiver(step.freed)) : std::span<const Waiter>();
  while (step.tried < from.size() + to.size()) {
    const bool outward = step.tried < from.size();
    const Waiter waiter = outward ? from[step.tried] : to[step.tried - from.size()];
    ++step.tried;
    ++steps_;
    const TorPair pair = pair_of(outward ? sender(step.freed) : receiver(step.freed), waiter.peer);
    const Side taken = receiver(waiter.peer);
    const TorId next = ports.peer(taken, spine);
    step.made = {spine, pair.src, pair.dst};
    if (waiter.worth < board_.threshold() || next == kNoTor || next == step.freed ||
        (ports.duplex() && on_path_[waiter.peer] != 0) ||
        ports.cost(taken, spine) >= std::min(Margins::least_to_evict(waiter.worth), kLocked))
      continue;
    if (evens_out(board_, step.made) && !board_.conditions().stale(pair) &&
        now >= ledger_.proven_to_share(pair) && ports.joining(pair, only(spine)) != 0 &&
        is_spare(ports.fibres_for(step.made).cost))
      return next;
  }
  return kNoTor;
}

}  // namespace heliostat::planning
