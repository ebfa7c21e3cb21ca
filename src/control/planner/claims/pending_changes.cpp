#include "control/planner/claims/pending_changes.h"

namespace heliostat::planning {
namespace {

std::span<const StepClaim> steps_in_block(const Claims& claims, std::size_t block) {
  if (block >= claims.steps.size() || !claims.steps[block]) return {};
  return *claims.steps[block];
}

// Calls `take(old, claim)` for each port at which the two tables differ. Either is null if it has none there.
void for_each_changed_step(const Claims& before, const Claims& after, const auto& take) {
  const auto port_of = [](const StepClaim& claim) { return std::pair(claim.change.spine, claim.change.src); };
  for (std::size_t block = 0; block < std::max(before.steps.size(), after.steps.size()); ++block) {
    std::span<const StepClaim> olds = steps_in_block(before, block);
    std::span<const StepClaim> news = steps_in_block(after, block);
    if (olds.data() == news.data()) continue;
    while (!olds.empty() || !news.empty()) {
      const bool in_old = !olds.empty() && (news.empty() || port_of(olds[0]) <= port_of(news[0]));
      const bool in_new = !news.empty() && (olds.empty() || port_of(news[0]) <= port_of(olds[0]));
      if (!in_old || !in_new || olds[0] != news[0])
        take(in_old ? olds.data() : nullptr, in_new ? news.data() : nullptr);
      olds = olds.subspan(in_old ? 1 : 0);
      news = news.subspan(in_new ? 1 : 0);
    }
  }
}

}  // namespace

void PendingChanges::take_over(const PendingChanges& planners) {
  pending_ = planners.pending_;
  steps_ = planners.steps_;
  queue_ = planners.queue_;
  claimed_by_ = planners.claimed_by_;
  pinned_peer_ = planners.pinned_peer_;
  overtaken_ = planners.overtaken_;
  oldest_wait_ = planners.oldest_wait_;
}

void PendingChanges::remove(std::span<const CrossConnect> circuits) {
  for (const CrossConnect circuit : circuits) {
    if (has(circuit)) erase(Port{sender(circuit.src), circuit.spine});
  }
  drop_erased_from_queue();
}

void PendingChanges::take_pins(const Claims& claims, std::span<const CrossConnect> pins) {
  pinned_peer_.clear();
  for (const CrossConnect pin : pins) {
    if (crosses_pin(pin)) continue;
    for (const auto [spine, src, dst] : board_.ports().halves(pin)) {
      pinned_peer_[Port{sender(src), spine}] = dst;
      pinned_peer_[Port{receiver(dst), spine}] = src;
    }
  }
  for (const Port port : queue_) {
    const Pending& pending = pending_.at(port);
    const CrossConnect circuit = circuit_at(port, pending);
    if (pending.is_step ? crosses_pin(circuit) : !is_pin(circuit)) erase(port);
  }
  drop_erased_from_queue();
  for (const CrossConnect pin : pins) {
    if (!is_pin(pin) || board_.ports().has(pin)) continue;
    for (const CrossConnect half : board_.ports().halves(pin))
      add(half, claims.inherited ? kLongAgo : claims.at, claims.inherited);
  }
}

bool PendingChanges::take_steps(const Claims& before, const Claims& claims) {
  struct Due {
    std::uint64_t asked;
    CrossConnect circuit;
    Time since;
  };
  std::vector<Due> due;
  std::vector<Port> given_up;  // Receive ports.
  bool differ = false;
  for_each_changed_step(before, claims, [&](const StepClaim* old, const StepClaim* claim) {
    const auto [id, src, dst] = (claim != nullptr ? claim : old)->change;
    const CrossConnect circuit{board_.draft().index_of(id), src, dst};
    const Port port{sender(src), circuit.spine};
    differ = true;
    overtaken_.erase(port);
    if (old != nullptr && old->change.dst != dst && old->change.dst != kNoTor)
      given_up.push_back({receiver(old->change.dst), circuit.spine});
    if (claim == nullptr || claim->withheld || crosses_pin(circuit)) return drop_step(port);
    const bool is_same_step = old != nullptr && old->asked == claim->asked;
    const bool is_released = is_same_step && old->withheld;
    if (is_same_step && !is_released && !pending_.contains(port)) {
      overtaken_.insert(port);
    } else {
      due.push_back({claim->asked, circuit, claims.inherited || is_released ? kLongAgo : claims.at});
    }
  });
  drop_erased_from_queue();
  std::ranges::sort(due, {}, &Due::asked);
  for (const Due& each : due) add_step(each.circuit, each.since, claims.inherited);
  // An overtaken circuit goes in one move with the change that takes its receiver. It needs a move of its own
  // only if that change has been replaced in its turn.
  for (const Port port : given_up) {
    const std::optional<CrossConnect> held = board_.ports().holder(port.side, port.spine);
    if (held && !displaces(*held) && !is_pin(*held) &&
        overtaken_.erase(Port{sender(held->src), port.spine}) > 0)
      add_step({port.spine, held->src, kNoTor}, claims.at, false);
  }
  return differ;
}

// A circuit that is asked for again goes on waiting as it was.
PendingChanges::Pending& PendingChanges::add(CrossConnect circuit, Time since, bool inherited) {
  const Port port{sender(circuit.src), circuit.spine};
  oldest_wait_ = oldest_wait();
  const auto [found, is_new] = pending_.try_emplace(port);
  Pending& pending = found->second;
  if (!is_new && pending.dst == circuit.dst && circuit.dst != kNoTor) return pending;
  is_new ? queue_.push_back(port) : free_receiver(port, pending.dst);
  if (circuit.dst != kNoTor) claimed_by_[Port{receiver(circuit.dst), circuit.spine}] = circuit.src;
  oldest_wait_ = std::min(oldest_wait_, since);
  pending = {.dst = circuit.dst,
             .since = since,
             .is_step = pending.is_step,
             .was_held = inherited,
             .is_inherited = inherited};
  return pending;
}

void PendingChanges::add_step(CrossConnect circuit, Time since, bool inherited) {
  if (!std::exchange(add(circuit, since, inherited).is_step, true)) ++steps_;
}

void PendingChanges::drop_step(Port port) {
  const auto found = pending_.find(port);
  if (found == pending_.end() || !std::exchange(found->second.is_step, false)) return;
  --steps_;
  if (!is_pin(circuit_at(port, found->second))) erase(port);
}

void PendingChanges::erase(Port port) {
  const auto found = pending_.find(port);
  free_receiver(port, found->second.dst);
  steps_ -= found->second.is_step ? 1 : 0;
  pending_.erase(found);
}

// Another change of the same table may have taken it already.
void PendingChanges::free_receiver(Port port, TorId dst) {
  const auto claim = claimed_by_.find(Port{receiver(dst), port.spine});
  if (claim != claimed_by_.end() && claim->second == tor_of(port.side)) claimed_by_.erase(claim);
}

void PendingChanges::drop_erased_from_queue() {
  if (queue_.size() > pending_.size())
    std::erase_if(queue_, [&](Port port) { return !pending_.contains(port); });
}

void PendingChanges::find_oldest_wait() {
  oldest_wait_ = kNever;
  for (const auto& [port, pending] : pending_) oldest_wait_ = std::min(oldest_wait_, pending.asked_at);
}

const PendingChanges::Pending* PendingChanges::at(TorId src, Spine spine) const {
  const auto found = pending_.find(Port{sender(src), spine});
  return found != pending_.end() ? &found->second : nullptr;
}

bool PendingChanges::has(CrossConnect circuit) const {
  const Pending* pending = at(circuit.src, circuit.spine);
  return pending != nullptr && pending->dst == circuit.dst;
}

bool PendingChanges::displaces(CrossConnect old) const {
  return std::ranges::any_of(board_.ports().halves(old), [&](CrossConnect half) {
    const Pending* pending = at(half.src, half.spine);
    return pending != nullptr ? pending->dst != half.dst : wants_receiver(half.dst, half.spine);
  });
}

bool PendingChanges::is_pin(CrossConnect circuit) const {
  const auto found = pinned_peer_.find(Port{sender(circuit.src), circuit.spine});
  return found != pinned_peer_.end() && found->second == circuit.dst;
}

bool PendingChanges::crosses_pin(CrossConnect circuit) const {
  return !is_pin(circuit) && (pinned_peer_.contains(Port{sender(circuit.src), circuit.spine}) ||
                              pinned_peer_.contains(Port{receiver(circuit.dst), circuit.spine}));
}

}  // namespace heliostat::planning
