#include "control/planner/placer/front.h"

#include "control/planner/board/waves.h"

namespace heliostat::planning {

inline void Front::prefetch_ports(TorPair pair) const {
  board_.ports().prefetch(sender(pair.src));
  board_.ports().prefetch(receiver(pair.dst));
  board_.draft().prefetch(pair.src);
  board_.draft().prefetch_receiver(pair.dst);
  if (board_.ports().plain()) return;
  if (const Bundles* bundles = board_.ports().bundles()) {
    bundles->prefetch(pair.src);
    bundles->prefetch(pair.dst);
  }
  if (!board_.ports().duplex()) return;
  board_.ports().prefetch(receiver(pair.src));
  board_.ports().prefetch(sender(pair.dst));
  board_.draft().prefetch(pair.dst);
}

// Under a cabling, an idle circuit that goes must give its fibre back, which reads about its far end.
inline void Front::prefetch_displaced(TorPair pair) const {
  const PortTable& ports = board_.ports();
  const Spine spine = ports.likely_cheapest(pair);
  for (const Side side : {sender(pair.src), receiver(pair.dst)}) {
    const TorId peer = ports.peer(side, spine);
    if (peer == kNoTor) continue;
    ports.prefetch(sender(peer));
    ports.prefetch(receiver(peer));
    ports.bundles()->prefetch(peer, spine);
    board_.draft().prefetch(peer);
  }
}

inline void Front::prefetch_blockers(TorPair pair) const {
  const PortTable& ports = board_.ports();
  for (const auto& [staying, shifting] :
       {std::pair{sender(pair.src), receiver(pair.dst)}, {receiver(pair.dst), sender(pair.src)}}) {
    for_each_spine(ports.unused(staying) & ~ports.empty(shifting), [&](Spine spine) {
      const TorId peer = ports.peer(shifting, spine);
      ports.prefetch(facing(shifting, peer));
      board_.draft().prefetch(pair_of(shifting, peer).src, spine);
      board_.draft().prefetch(pair_of(shifting, peer).src);
      if (ports.duplex()) ports.prefetch(opposite(facing(shifting, peer)));
      if (const Bundles* bundles = ports.bundles()) bundles->prefetch(peer);
    });
  }
}

// Both senders of a duplex link find the need for it, and one link meets both. The second only prices its
// half.
inline bool Front::still_lacks(Need need) {
  if (!board_.stands(need) || board_.conditions().stale(need.pair)) return false;
  if (!board_.ports().duplex()) return true;
  board_.price_new_halves(need.pair, need.worth);
  return board_.circuits(need.pair) < need.wanted;
}

// The cheapest spine is one whose ports are empty, if there is one. Among equals the lowest is taken, which
// keeps the high ones free at both sides of later pairs.
inline bool Front::fit(Need need, Worth most_cost) {
  const auto [spine, cost] = board_.ports().cheapest(need.pair);
  if (cost > most_cost) return false;
  board_.take_spare_ports({spine, need.pair.src, need.pair.dst}, need.worth);
  if (holds(board_.ports().slow(), spine)) [[unlikely]]
    on_slow_spines_.push_back(need);
  return true;
}

// A slow switch often stalls before the circuit is lit, and finding that out takes most of a dark time. Two
// seldom stall together. The review lets the later circuit go once the other is lit. Until then it must not
// keep the next need waiting, so it takes no side's last spare port.
[[gnu::noinline]] void Front::add_second_circuits(Effort& effort) {
  const PortTable& ports = board_.ports();
  for (const Need need : on_slow_spines_) {
    const auto [src, dst] = need.pair;
    const auto [spine, cost] = ports.cheapest(need.pair);
    if (cost >= kKept || count(ports.spare(sender(src))) < 2 || count(ports.spare(receiver(dst))) < 2)
      continue;
    board_.take_spare_ports({spine, src, dst}, need.worth);
    board_.mark(src);
    effort.resume_at(effort.now);
  }
  effort.work += kWorkPerNeed * std::ssize(on_slow_spines_);
}

// Returns how many fit. The others are blocked.
inline std::int64_t Front::fit_all(Time now, std::span<const Need> needs) {
  constexpr std::size_t kLater = 8;
  constexpr std::size_t kSoon = 4;
  const bool cabled = board_.ports().bundles() != nullptr;
  std::int64_t met = 0;
  std::size_t soon = kSoon;
  for_each_ahead<kLater>(
      needs, [&](Need need) { prefetch_ports(need.pair); },
      [&](Need need) {
        if (cabled && soon < needs.size()) prefetch_displaced(needs[soon++].pair);
        if (!still_lacks(need)) return;
        if (fit(need, kMostSpare)) {
          ++met;
        } else if (board_.ports().unused(sender(need.pair.src)) != 0) {
          blocked_.emplace_back(need, now);
        } else {
          left_.add(need.pair.src);
        }
      });
  return met;
}

inline void Front::find_swap(Time now, Side staying, Side shifting, Worth most_cost, bool only_dark,
                             Swap& best) const {
  const PortTable& ports = board_.ports();
  // A circuit that carries too little to be wanted is not worth moving. An adviser evicts it.
  const Worth bar = std::max(ledger_.bars().at(shifting), kLeastTraffic + 1);
  const SpineSet movable = ports.cheaper_than(shifting, kLocked) & ~ports.cheaper_than(shifting, bar);
  const auto cheap = [&](Side side) { return ports.cheaper_than(side, most_cost + 1); };
  const SpineSet others = cheap(shifting);
  const TorPair needy = pair_of(staying, tor_of(shifting));
  for_each_spine(ports.joining(needy, cheap(staying) & movable), [&](Spine spine) {
    const TorPair pair = pair_of(shifting, ports.peer(shifting, spine));
    if ((cheap(facing(shifting, ports.peer(shifting, spine))) & others) == 0 ||
        board_.conditions().stale(pair))
      return;
    const auto [other, cost] = ports.cheapest(pair);
    if (cost > most_cost) return;
    const CrossConnect blocker{spine, pair.src, pair.dst};
    if (only_dark && board_.lit(blocker)) return;
    const Worth total =
        cost + ports.cost(staying, spine) +
        ledger_.margins().shift_charge(ports.cost(shifting, spine), board_.draft().age(now, blocker));
    if (total < best.cost && ports.fibres_for({spine, needy.src, needy.dst}).cost <= most_cost)
      best = {blocker, other, total};
  });
}

inline bool Front::make(Time now, Need need, const Swap& swap) {
  const std::array move{CrossConnect{swap.blocker.spine, need.pair.src, need.pair.dst},
                        CrossConnect{swap.spine, swap.blocker.src, swap.blocker.dst}};
  if (!staging_.admit(now, move, now, Mover::kPolicy)) return false;
  const Worth shifted = board_.ports().cost(sender(swap.blocker.src), swap.blocker.spine);
  board_.hold_surplus(swap.blocker);
  board_.take_ports(move[0], need.worth);
  board_.take_ports(move[1], shifted);
  return true;
}

// A side with much dark traffic has no room for more until that is lit. But the need's other side may have,
// and a circuit that is still dark needs none.
inline bool Front::fit_by_swap(Time now, Need need, Worth most_cost) {
  const auto [src, dst] = need.pair;
  const Worth budget = std::min(ledger_.margins().budget(board_.with_reverse(need.pair, need.worth)),
                                board_.ports().cheapest_cost(need.pair));
  for (const bool only_dark : {false, true}) {
    Swap best{.cost = budget};
    Swap other = best;
    find_swap(now, sender(src), receiver(dst), most_cost, only_dark, best);
    if (!is_spare(best.cost)) find_swap(now, receiver(dst), sender(src), most_cost, only_dark, other);
    if (other.cost < best.cost) std::swap(best, other);
    for (const Swap& swap : {best, other}) {
      if (swap.cost >= budget) break;
      if (!is_spare(swap.cost) && ledger_.hold_down().to_swap(src, swap.cost) > 0s) return false;
      if (make(now, need, swap)) return true;
    }
    if (best.cost >= budget) break;
  }
  return false;
}

// For a blocked need. Guesses yield only here, since a later slice of a burst may bring their traffic.
inline bool Front::place(Effort& effort, Need need, Time since) {
  effort.work += kWorkPerSwap;
  if (fit(need, kMostSpare)) return true;
  const auto has_guess = [&](Side side) { return board_.ports().unused(side) != board_.ports().spare(side); };
  Worth most_cost = kMostSpare;
  if (has_guess(sender(need.pair.src)) || has_guess(receiver(need.pair.dst))) {
    if (const Time proven = since + ledger_.wait_to_take_guess(need.pair); effort.now < proven) {
      guesses_yield_at_ = std::min(guesses_yield_at_, proven);
      return false;
    }
    most_cost = kLeastTraffic - 1;
  }
  return fit_by_swap(effort.now, need, most_cost) || (!is_spare(most_cost) && fit(need, most_cost));
}

// Tries the blocked needs from `from` on, and keeps those that another ToR's row may yet help.
inline std::int64_t Front::unblock(Effort& effort, std::size_t from) {
  constexpr std::size_t kLater = 4;
  constexpr std::size_t kSoon = 2;
  const PortTable& ports = board_.ports();
  const Time too_old = effort.now - blocked_for();
  std::int64_t met = 0;
  std::size_t kept = from;
  for (std::size_t at = from; at < blocked_.size(); ++at) {
    if (at + kLater < blocked_.size()) prefetch_ports(blocked_[at + kLater].first.pair);
    if (at + kSoon < blocked_.size()) prefetch_blockers(blocked_[at + kSoon].first.pair);
    const auto [need, since] = blocked_[at];
    ++effort.work;
    if (std::max(since, burst_at_) < too_old || !still_lacks(need)) continue;
    const bool can_send = ports.unused(sender(need.pair.src)) != 0;
    if (can_send && ports.unused(receiver(need.pair.dst)) != 0 && place(effort, need, since)) {
      ++met;
      continue;
    }
    left_.add(need.pair.src);
    if (can_send) blocked_[kept++] = blocked_[at];
  }
  blocked_.resize(kept);
  effort.work += staging_.take_work();
  return met;
}

HELIO_INNER_LOOP std::int64_t Front::advance(Effort& effort) {
  // Swaps go in batches, so that their cache misses overlap, but before much lighter needs take their ports.
  constexpr std::size_t kMostFitsBeforeSwaps = 256;
  const std::size_t fits_before_swaps =
      std::clamp<std::size_t>(board_.fabric().tors / 16, 16, kMostFitsBeforeSwaps);
  constexpr std::size_t kMostBlockedPerTor = 2;
  constexpr std::size_t kMostRetriesACircuit = 8;  // That has fallen idle in a burst.
  const std::int64_t work_per_fit =
      kWorkPerFit * (1 + (board_.ports().duplex() ? 1 : 0) + (board_.ports().bundles() != nullptr ? 1 : 0));
  const std::size_t idled_before = board_.findings().idled.size();
  if (effort.now >= burst_at_ + blocked_for()) rows_of_burst_ = 0;
  rows_of_burst_ += board_.marked();
  board_.review(effort);
  freed_ += board_.findings().idled.size() - idled_before;
  std::vector<Need>& found = board_.findings().needs;
  std::size_t held_down = 0;
  // A review lists the needs of one pair together.
  for (auto need = found.begin(), end = need; need != found.end(); ++need) {
    while (end != found.end() && end->pair == need->pair) ++end;
    // A port that looks spare may be that of a pair in a pause. So staging judges what replaces a drained
    // circuit.
    if (ledger_.wait_to_connect(need->pair) > 0s) {
      ++held_down;
      if (!leaves_most_) left_.add(need->pair.src);
    } else if (!board_.on_drained_port(need->pair) && !staging_.was_spared(need->pair) &&
               !(ledger_.bars().any_short() && moves_in_waves(board_, ledger_.bars(), need->pair.src))) {
      queue_.push(*need, backlog_.priority(*need, static_cast<int>(end - need - 1)));
    }
  }
  if (!found.empty()) leaves_most_ = 2 * held_down > found.size();
  // Where ports are short, each review finds the same needs again. That is no burst, so few circuits fall
  // idle.
  const bool burst = std::ssize(found) >= board_.burst() &&
                     2 * (board_.findings().idled.size() - idled_before) >= found.size();
  if (burst) burst_at_ = effort.now;
  found.clear();
  std::int64_t met = 0;
  // A burst's rows come in slices, and the next may free the very port that a swap would take from traffic.
  // So swaps wait for the first turn without such a slice, or until as many rows have come as there are ToRs.
  const Time held_at = std::exchange(swaps_held_at_, kNever);
  const bool holds_swaps = burst && rows_of_burst_ < board_.fabric().tors &&
                           effort.now < std::min(held_at, effort.now) + blocked_for();
  if (!holds_swaps &&
      (held_at != kNever || guesses_yield_at_ <= effort.now || freed_ >= blocked_.size() ||
       (freed_ * kMostRetriesACircuit >= blocked_.size() && effort.now < burst_at_ + blocked_for()))) {
    freed_ = 0;
    guesses_yield_at_ = kNever;
    met = unblock(effort, 0);
  }
  while (!queue_.empty() && !effort.spent()) {
    const std::size_t tried = blocked_.size();
    boost::container::static_vector<Need, kMostFitsBeforeSwaps> batch;
    while (batch.size() < fits_before_swaps && !queue_.empty()) batch.push_back(queue_.pop());
    effort.work += work_per_fit * std::ssize(batch);
    met += fit_all(effort.now, {batch.data(), batch.size()});
    if (!holds_swaps) met += unblock(effort, tried);
  }
  if (holds_swaps && !blocked_.empty()) swaps_held_at_ = std::min(held_at, effort.now);
  if (!on_slow_spines_.empty() && !burst && !behind()) add_second_circuits(effort);
  on_slow_spines_.clear();
  // So many are blocked only where ports are short, and more rows will not help.
  if (blocked_.size() > kMostBlockedPerTor * board_.fabric().tors) blocked_.clear();
  effort.resume_at(guesses_yield_at_);
  effort.needs_wait = !queue_.empty();
  if (!left_.empty() && effort.now >= burst_at_ + blocked_for() && !behind())
    ledger_.book_ahead(left_, effort);
  backlog_.sift(board_, queue_, effort);
  return met;
}

}  // namespace heliostat::planning
