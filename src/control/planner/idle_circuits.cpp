#include "control/planner/idle_circuits.h"

namespace heliostat::planning {
namespace {

// A circuit that so many sweeps have missed stays up.
constexpr int kSweepsOffered = 10;
// Pairs that take longer to come back mostly do so by chance, or else are predicted.
constexpr int kLatelyFlights = 10;

}  // namespace

IdleCircuits::IdleCircuits(Board& board)
    : board_(board),
      sweep_period_(board.fabric().planner.idle_sweep),
      release_after_(board.fabric().planner.idle_release),
      given_up_(board.fabric().tors) {}

void IdleCircuits::note(Time now, TorPair pair, LaneSet lanes, bool idle) {
  if (idle && (lanes & ~board_.log().lit(pair.src)) != 0) {
    abandoned_.push_back(pair);
  } else if (idle && sweep_period_ > 0s) {
    to_sweep_.emplace_back(now, pair);
  }
  if (release_after_ == 0s) return;
  if (!idle) {
    idle_since_.erase(pair);
  } else if (idle_since_.try_emplace(pair, now).second) {
    idle_order_.emplace_back(now, pair);
  }
}

void IdleCircuits::release(Effort& effort) {
  for (; !abandoned_.empty() && !effort.spent(); abandoned_.pop_back())
    give_up(abandoned_.back(), ~board_.log().lit(abandoned_.back().src), effort);
  // A sweep only speeds later moves up, so a fabric on which nothing moves is left alone.
  const Time missed_before = effort.now - kSweepsOffered * sweep_period_;
  while (!to_sweep_.empty() && to_sweep_.front().first < missed_before) to_sweep_.pop_front();
  const bool moving = board_.log().touched_lanes() != 0;
  if (moving && !to_sweep_.empty() && effort.now >= next_sweep_ && !effort.spent()) sweep(effort);
  release_overdue(effort);
}

// Releases that go together share their messages. A sweep is bounded, so that it holds up no need for long.
void IdleCircuits::sweep(Effort& effort) {
  constexpr std::size_t kAhead = 4;
  next_sweep_ = next_multiple(effort.now, sweep_period_);
  for (std::size_t left = 16 + (board_.fabric().tors / 4); left > 0 && !to_sweep_.empty(); --left) {
    const auto [since, pair] = to_sweep_.front();
    if (effort.now < since + sweep_period_) return;
    to_sweep_.pop_front();
    if (to_sweep_.size() > kAhead) {
      const TorPair later = to_sweep_[kAhead].second;
      board_.prefetch_sender(later.src);
      board_.prefetch_receiver(later.dst);
      prefetch_line(given_up_[later.src]);
    }
    give_up(pair, ~LaneSet{0}, effort);
  }
}

void IdleCircuits::release_overdue(Effort& effort) {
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

void IdleCircuits::give_up(TorPair pair, LaneSet among, Effort& effort) {
  const LaneSet lanes = idle_lanes(pair) & among;
  if (lanes == 0) return;
  if (board_.demand().find(pair).has_demand()) return disconnect_idle(pair, lanes, effort);
  RecentPeers& recent = given_up_[pair.src];
  const auto tick = static_cast<std::uint16_t>(effort.now.time_since_epoch() / board_.flight_time());
  const auto known = std::ranges::find(recent.begin(), recent.end() - 1, pair.dst, &GivenUp::peer);
  const bool comes_back =
      known->peer == pair.dst && static_cast<std::uint16_t>(tick - known->tick) <= kLatelyFlights;
  std::shift_right(recent.begin(), known + 1, 1);
  recent.front() = {pair.dst, tick};
  if (!comes_back) disconnect_idle(pair, lanes, effort);
}

LaneSet IdleCircuits::idle_lanes(TorPair pair) const {
  return board_.ports().lanes_of(pair) & board_.ports().cheaper_than(sender(pair.src), 1);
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
