#include "control/planner/targets.h"

#include <numeric>

namespace heliostat::planning {

void Targets::add(Time now, Wire wire) {
  if (crosses_pin(wire)) return;
  // A change that is replaced before its turn must still clear the other port that it would have taken.
  if (const auto earlier = pending_.find(Port{sender(wire.src), wire.lane});
      earlier != pending_.end() && earlier->second.dst != kNoTor) {
    if (earlier->second.dst == wire.dst) return;
    const End given_up = receiver(earlier->second.dst);
    claimed_by_.erase(Port{given_up, wire.lane});
    const TorId holder = board_.ports().peer(given_up, wire.lane);
    if (holder != kNoTor && !pending_.contains(Port{sender(holder), wire.lane})) {
      enqueue(now, {wire.lane, holder, kNoTor});
    }
  }
  if (wire.dst != kNoTor) {
    const auto [claim, first] = claimed_by_.try_emplace(Port{receiver(wire.dst), wire.lane}, wire.src);
    if (!first) enqueue(now, {wire.lane, std::exchange(claim->second, wire.src), kNoTor});
  }
  enqueue(now, wire);
}

void Targets::set_pins(Time now, std::vector<Wire> pins) {
  const std::vector<Wire> old_pins = std::exchange(pins_, std::move(pins));
  pinned_peer_.clear();
  for (const Wire& pin : pins_) {
    if (crosses_pin(pin)) continue;
    pinned_peer_[Port{sender(pin.src), pin.lane}] = pin.dst;
    pinned_peer_[Port{receiver(pin.dst), pin.lane}] = pin.src;
  }
  for (const Wire& old : old_pins) {
    if (!is_pin(old) && board_.ports().has(old)) board_.set_pinned(old, false);
  }
  for (const Wire& pin : pins_) {
    if (!is_pin(pin)) continue;
    if (board_.ports().has(pin)) board_.set_pinned(pin, true);
    const bool contested = pending_.contains(Port{sender(pin.src), pin.lane}) ||
                           claimed_by_.contains(Port{receiver(pin.dst), pin.lane});
    if (contested || !board_.ports().has(pin)) add(now, pin);
  }
}

void Targets::advance(Effort& effort) {
  constexpr std::int64_t kWorkPerTurn = 5;
  if (queue_.empty()) return;
  if (effort.now >= next_pass_) turns_left_ = queue_.size();
  for (; turns_left_ > 0 && !effort.spent(); --turns_left_) {
    const Port key = queue_.front();
    queue_.pop_front();
    const Pending pending = pending_.at(key);
    const Wire wire{key.lane, tor_of(key.end), pending.dst};
    effort.work += kWorkPerTurn;
    if (try_draft(effort.now, wire, pending.since)) {
      effort.work += kWorkPerWire;
      pending_.erase(key);
      if (wire.dst != kNoTor) claimed_by_.erase(Port{receiver(wire.dst), wire.lane});
    } else {
      queue_.push_back(key);
    }
  }
  // Each pass is followed by a pause, so that a blocked target does not keep the leader busy.
  if (turns_left_ > 0) {
    next_pass_ = kNever;
    effort.resume_at(effort.now);
    return;
  }
  if (next_pass_ == kNever || next_pass_ <= effort.now) next_pass_ = effort.now + staging_.retry_after();
  if (!queue_.empty()) effort.resume_at(next_pass_);
}

void Targets::flushed(LaneSet lanes) {
  for_each_lane(lanes, [&](Lane lane) { drafted_[lane] = 0; });
}

std::size_t Targets::left() const { return std::reduce(drafted_.begin(), drafted_.end(), pending_.size()); }

bool Targets::awaits(TorPair pair) const {
  return std::ranges::any_of(std::views::iota(Lane{0}, board_.lanes()), [&](Lane lane) {
    const auto found = pending_.find(Port{sender(pair.src), lane});
    return found != pending_.end() && found->second.dst == pair.dst;
  });
}

bool Targets::is_pin(Wire wire) const {
  const auto found = pinned_peer_.find(Port{sender(wire.src), wire.lane});
  return found != pinned_peer_.end() && found->second == wire.dst;
}

bool Targets::crosses_pin(Wire wire) const {
  return !is_pin(wire) && (pinned_peer_.contains(Port{sender(wire.src), wire.lane}) ||
                           pinned_peer_.contains(Port{receiver(wire.dst), wire.lane}));
}

bool Targets::touches_stale(Wire wire) const {
  if (board_.stale(wire.src)) return true;
  if (wire.dst == kNoTor) return false;
  const TorId holder = board_.ports().peer(receiver(wire.dst), wire.lane);
  return board_.stale(wire.dst) || (holder != kNoTor && board_.stale(holder));
}

void Targets::enqueue(Time now, Wire wire) {
  const Port key = Port{sender(wire.src), wire.lane};
  if (pending_.insert_or_assign(key, Pending{wire.dst, now}).second) queue_.push_back(key);
  next_pass_ = Time::min();
}

bool Targets::try_draft(Time now, Wire wire, Time since) {
  if (!board_.ports().has(wire)) {
    // The load of a stale ToR is unknown, so it is taken not to fit.
    const bool overdue = now - since >= board_.fabric().planner.stage_deadline;
    if ((wire.dst != kNoTor && !board_.usable(wire.lane)) || (touches_stale(wire) && !overdue)) return false;
    if (!staging_.admit(now, {&wire, 1}, since)) return false;
    board_.connect(wire);
  }
  if (wire.dst != kNoTor) board_.set_ordered(wire);
  if (holds(board_.log().drafted(wire.src), wire.lane)) ++drafted_[wire.lane];
  if (is_pin(wire)) board_.set_pinned(wire, true);
  return true;
}

}  // namespace heliostat::planning
