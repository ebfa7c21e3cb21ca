#include "planner/idle_circuits.h"

namespace heliostat::planning {

IdleCircuits::IdleCircuits(Board& board)
    : board_(board), release_after_(board.fabric().planner.idle_release) {
  RecentPeers nobody;
  nobody.fill(kNoTor);
  called_off_.assign(board.fabric().tors, nobody);
}

void IdleCircuits::note(Time now, TorPair pair, LaneSet lanes, bool idle) {
  if (idle && (lanes & ~board_.log().lit(pair.src)) != 0) abandoned_.push_back(pair);
  if (release_after_ == 0s) return;
  if (!idle) {
    idle_since_.erase(pair);
  } else if (idle_since_.try_emplace(pair, now).second) {
    idle_order_.emplace_back(now, pair);
  }
}

void IdleCircuits::release(Effort& effort) {
  for (; !abandoned_.empty() && !effort.spent(); abandoned_.pop_back()) call_off(abandoned_.back(), effort);
  for (; !idle_order_.empty() && !effort.spent(); idle_order_.pop_front()) {
    const auto [since, pair] = idle_order_.front();
    if (effort.now < since + release_after_) {
      effort.resume_at(since + release_after_);
      return;
    }
    const auto entry = idle_since_.find(pair);
    if (entry == idle_since_.end() || entry->second != since) continue;
    idle_since_.erase(entry);
    disconnect_idle(pair, board_.ports().lanes_of(pair), effort);
  }
}

void IdleCircuits::call_off(TorPair pair, Effort& effort) {
  RecentPeers& recent = called_off_[pair.src];
  if (std::ranges::count(recent, pair.dst) > 0) return;
  std::shift_right(recent.begin(), recent.end(), 1);
  recent.front() = pair.dst;
  disconnect_idle(pair, board_.ports().lanes_of(pair) & ~board_.log().lit(pair.src), effort);
}

// The highest lanes go first. The pair's price rises as soon as its last idle circuit has gone.
void IdleCircuits::disconnect_idle(TorPair pair, LaneSet lanes, Effort& effort) {
  for (; lanes != 0; lanes -= std::bit_floor(lanes)) {
    const Wire wire{static_cast<Lane>(std::bit_width(lanes) - 1), pair.src, pair.dst};
    if (board_.ports().cost(sender(pair.src), wire.lane) != 0 || board_.load(wire) > Rate()) continue;
    board_.connect({wire.lane, pair.src, kNoTor});
    effort.work += kWorkPerWire;
  }
}

}  // namespace heliostat::planning
