#include "control/planner/advisers/auction.h"

#include "control/planner/room/relayed_loads.h"

namespace heliostat::planning {
namespace {

constexpr std::uint8_t kFits = 1;       // In place of a review: the need had spare ports when it was offered.
constexpr std::size_t kNeedsAhead = 4;  // Whose ports are being loaded.

bool is_small(const Board& board, Need need) {
  return need.worth < board.scale().full_circuit(need.pair) / 4;
}

}  // namespace

Auction::Auction(Board& board, Ledger& ledger, Staging& staging, Repacker& repacker)
    : board_(board),
      ledger_(ledger),
      staging_(staging),
      repacker_(repacker),
      search_(board, ledger),
      trades_(board, ledger, search_),
      guessing_(board.fabric().tors),
      roomy_(2 * board.fabric().tors) {}

inline bool Auction::hopeful(Need need) const {
  return board_.floor(need.pair) < (heavy(need) ? need.worth : ledger_.margins().budget(need.worth));
}

// A pair far below the default threshold repays a search for chains and trades only if demand is steady, or
// while most of its sender's circuits are still drafts, which move for nothing.
inline bool Auction::repays_search(Need need) const {
  return !is_small(board_, need) || is_guess(need.worth) || ledger_.margins().smallest() ||
         board_.draft().mostly_drafted(need.pair.src);
}

// The circuits that the pair will still lack. One that is not full is its last, and needs no look at its row.
inline int Auction::lacks_after(Need need) const {
  if (!is_guess(need.worth) && need.worth < board_.scale().full_circuit(need.pair)) return 0;
  const PairEntry entry = board_.row(need.pair.src).find(need.pair.dst);
  const int wanted = is_guess(need.worth)
                         ? entry.guessed
                         : board_.scale().claim(need.pair.src, entry).wanted(board_.threshold());
  return wanted - count(board_.ports().spines_of(need.pair)) - 1;
}

// Pairs compete for a port by what they would gain, so one that needs no shift beats a slightly heavier one.
inline void Auction::offer(Need need) {
  if (need.worth == 0) return ledger_.offer_again(need.pair);
  if (!hopeful(need)) return turn_away(need);
  const Worth direct = board_.ports().cheapest_cost(need.pair);
  need.review = is_spare(direct) ? kFits : 0;
  if (is_spare(direct) && is_guess(need.worth))
    return guesses_.push(need, priority_of(need.worth, lacks_after(need)));
  if (is_guess(need.worth)) return guessing_.add(need.pair.src);
  if (direct >= ledger_.margins().budget(need.worth) && !repays_search(need)) return repacker_.add(need);
  const Worth by_shift = board_.floor(need.pair) + ledger_.margins().shift_charge(need.worth);
  queue_.push(
      need, priority_of(need.worth, lacks_after(need)) - (is_spare(direct) ? 0 : std::min(direct, by_shift)));
}

// The pair waits for a cheaper port, or for a trade at a side that has one to spare.
inline void Auction::turn_away(Need need) {
  if (!repays_search(need) || is_guess(need.worth)) return;
  for (const Side side : {sender(need.pair.src), receiver(need.pair.dst)}) {
    if (is_spare(board_.floor(side))) roomy_.add(side);
  }
}

inline void Auction::wake(Side side, Effort& effort) {
  const std::span<const Waiter> waiters = ledger_.waiters(side);
  effort.work += 1 + (std::ssize(waiters) / kItemsPerWork);
  for_each_ahead<4>(
      waiters, [&](Waiter waiter) { board_.ports().prefetch(facing(side, waiter.peer)); },
      [&](Waiter waiter) { offer({pair_of(side, waiter.peer), waiter.worth}); });
}

inline void Auction::offer_last(std::vector<Need>& needs, Effort& effort) {
  if (needs.size() > kNeedsAhead)
    board_.ports().prefetch(receiver(needs[needs.size() - 1 - kNeedsAhead].pair.dst));
  offer(needs.back());
  needs.pop_back();
  effort.work += std::ssize(needs) % kItemsPerWork;
}

HELIO_INNER_LOOP void Auction::take_offers(Effort& effort) {
  // Looking at each pair once is less work than looking at most of them from both sides.
  if (board_.findings().to_wake.size() > board_.fabric().tors * 5 / 4) board_.wake_all();
  while (!effort.spent() && has_offers(effort.now)) {
    if (!board_.findings().guessed.empty()) {
      offer_last(board_.findings().guessed, effort);
    } else if (timers_.next() <= effort.now) {
      const TorPair pair = timers_.pop();
      offer(need_of(pair, ledger_.lack(pair)));
      effort.work += kWorkPerNeed;
    } else if (!board_.findings().waiting.empty()) {
      offer_last(board_.findings().waiting, effort);
    } else {
      wake(board_.findings().to_wake.pop(), effort);
    }
  }
}

HELIO_INNER_LOOP void Auction::serve_next(Effort& effort) {
  NeedQueue& queue = guesses_.empty() ? queue_ : guesses_;
  if (const Need* later = queue.peek(kNeedsAhead)) {
    board_.ports().prefetch(sender(later->pair.src));
    board_.ports().prefetch(receiver(later->pair.dst));
    if (later->worth >= queue.peek(0)->worth / 2) board_.row(later->pair.src).prefetch();
    if (is_guess(later->worth)) {
      board_.draft().prefetch(later->pair.src);
      board_.draft().prefetch_receiver(later->pair.dst);
      ledger_.prefetch_places(later->pair.src);
      ledger_.prefetch_lists(queue.peek(kNeedsAhead / 2)->pair.src);
    }
  }
  const Need need = queue.pop();
  ++effort.work;
  if (need.review == kFits && !heavy(need) && fit(need, effort)) return;
  hopeful(need) ? serve(need, effort) : turn_away(need);
}

// Light pairs and guesses come by the ten thousand, and most find spare ports. The front keeps no count of
// their circuits, so their senders need no review. One that has lost its ports waits until the others are
// placed. Returns false if the pair takes more thought.
inline bool Auction::fit(Need need, Effort& effort) {
  const auto [spine, cost] = board_.ports().cheapest(need.pair);
  if (!is_spare(cost)) {
    offer(need);
    return true;
  }
  if (board_.conditions().stale(need.pair) || ledger_.wait_to_connect(need.pair) > 0s ||
      ledger_.must_spare_idle(need) ||
      waits_for_relays(board_, ledger_.bars(), need, {{{spine, need.pair.src, need.pair.dst}}}))
    return false;
  ++effort.work;
  const Worth worth = ledger_.lack(need.pair);
  if (worth < need.worth - (need.worth / kPriceSteps) || worth >= board_.threshold()) return false;
  board_.take_ports({spine, need.pair.src, need.pair.dst}, worth);
  offer(need_of(need.pair, ledger_.lack(need.pair)));
  return true;
}

[[gnu::noinline]] void Auction::serve(Need need, Effort& effort) {
  effort.work += kWorkPerNeed;
  const Need now_lacks = need_of(need.pair, ledger_.lack(need.pair));
  if (now_lacks.worth == 0) return ledger_.offer_again(need.pair);
  if (now_lacks.worth < need.worth - (need.worth / kPriceSteps)) return offer(now_lacks);
  need = now_lacks;
  if (effort.now < slow_moves_.first_chance(need)) return look_again(slow_moves_.next_look(need), need.pair);
  const Time since = ledger_.since(need.pair);
  const std::optional<Proposal> proposal = propose(effort.now, need, since);
  effort.work += kWorkPerSearchStep * search_.take_steps();
  if (proposal) {
    if (!make(*proposal, need, since, effort)) return repacker_.add(need);
    return offer(need_of(need.pair, ledger_.lack(need.pair)));
  }
  repacker_.add(need);
  if (const Time lasts = ledger_.margins().lasting_at(since);
      effort.now < lasts && board_.floor(need.pair) < ledger_.margins().lasting_budget(need.worth))
    look_again(lasts, need.pair);
  if (const Time proven = since + ledger_.hold_down().to_break(need.pair.src, 1); effort.now < proven) {
    look_again(proven, need.pair);
  } else if (ledger_.must_spare_idle(need)) {
    look_again(effort.now + board_.flight_time(), need.pair);  // The loads may have grown by then.
  } else if (const Time again = next_search(effort.now, need, since); again != kNever) {
    look_again(again, need.pair);
    if (board_.shares_few_spines(need.pair)) turn_away(need);
  } else {
    turn_away(need);
  }
}

// Where both sides have room, a chain may open up through a change at any other ToR, which wakes nobody here.
Time Auction::next_search(Time now, Need need, Time since) const {
  if (is_small(board_, need) || board_.floor(need.pair) >= board_.threshold()) return kNever;
  const Duration waited = std::min<Duration>(now - since, 16 * board_.flight_time());
  return now + std::max(staging_.retry_after(), waited / 4);
}

std::optional<Proposal> Auction::propose(Time now, Need need, Time since) const {
  const auto [src, dst] = need.pair;
  const PortTable& ports = board_.ports();
  if (ledger_.must_spare_idle(need)) {
    SpineSet free = ports.cheaper_than(sender(src), kIdle) & ports.cheaper_than(receiver(dst), kIdle);
    while (free != 0 && ports.fibres_for({first(free), src, dst}).cost >= kIdle) free &= ~only(first(free));
    return free == 0 ? std::nullopt : std::optional(Proposal{{{first(free), src, dst}}, kEmpty});
  }
  const Margins& margins = ledger_.margins();
  const Worth budget =
      now < margins.lasting_at(since) ? margins.budget(need.worth) : margins.lasting_budget(need.worth);
  const auto [spine, cost] = ports.cheapest(need.pair);
  const Proposal direct{{{spine, src, dst}}, cost};
  if (is_spare(cost) || !repays_search(need)) return cost < budget ? std::optional(direct) : std::nullopt;
  // Until a need has lasted long enough to break a busy circuit, a search for such a chain would be wasted.
  if (now < since + ledger_.hold_down().to_break(src, 1))
    return search_.place_among_drafts(now, need.pair, budget);
  std::optional<Proposal> found = search_.place(now, need.pair, budget);
  // The pairs that take the ports which this move frees bear half of its cost.
  if (!(found && Margins::clear_gain(need.worth, found->cost)) && heavy(need) &&
      cost < std::min<Worth>(need.worth, 2 * budget) && frees_wanted_port(direct.move[0]))
    found = {direct.move, cost / 2};
  return found;
}

bool Auction::frees_wanted_port(CrossConnect circuit) const {
  return std::ranges::any_of(std::array{sender(circuit.src), receiver(circuit.dst)}, [&](Side side) {
    const TorId peer = board_.ports().peer(side, circuit.spine);
    const Worth evicted = board_.ports().cost(side, circuit.spine);
    return peer != kNoTor && !is_guess(evicted) &&
           std::ranges::any_of(ledger_.waiters(facing(side, peer)),
                               [&](Waiter waiter) { return waiter.worth >= 2 * evicted; });
  });
}

void Auction::serve_guesses(TorId src, Effort& effort) {
  if (const auto next = guessing_.ids() | std::views::reverse; next.size() >= 2) {
    ledger_.prefetch_places(next[1]);
    ledger_.prefetch_lists(next[0]);
    board_.row(next[0]).prefetch();
    board_.ports().prefetch(sender(next[0]));
  }
  for (const Waiter waiter : ledger_.waiters(sender(src))) board_.ports().prefetch(receiver(waiter.peer));
  for (const Waiter waiter : ledger_.waiters(sender(src))) {
    ++effort.work;
    const Need need{{src, waiter.peer}, waiter.worth};
    if (is_guess(need.worth) && hopeful(need)) serve(need, effort);
  }
}

void Auction::trade_next(Effort& effort) {
  if (roomy_.empty()) return serve_guesses(guessing_.pop(), effort);
  const Side side = roomy_.pop();
  ++effort.work;
  if (!is_spare(board_.floor(side))) return;
  for (const Waiter waiter : ledger_.waiters(side)) {
    const Need need{pair_of(side, waiter.peer), waiter.worth};
    if (!repays_search(need) || is_guess(need.worth) || ledger_.must_spare_idle(need)) continue;
    const std::optional<Proposal> proposal = trades_.find(effort.now, side, need);
    effort.work += kWorkPerTrade + (kWorkPerSearchStep * search_.take_steps());
    if (proposal && ledger_.lack(need.pair) >= need.worth - (need.worth / kPriceSteps) &&
        make(*proposal, need, ledger_.since(need.pair), effort)) {
      roomy_.add(side);
      break;
    }
  }
}

// A pair that lacks whole links is the first to overflow its routes, so what a move takes dark of its traffic
// is likely to be dropped. Only a pair that is worse off makes up for that soon.
bool Auction::hurts_needier(const Proposal& proposal, Need need) const {
  return !ledger_.margins().smallest() &&
         board_.most_left_by({proposal.move.data(), proposal.move.size()}) >
             std::max(board_.unserved(need.pair), board_.circuit_rate(need.pair) * 2);
}

// Undoing a circuit of the stage in hand costs nothing, so it is held down no longer than a spare port is. A
// small gain pays only over a long time, so for that a need must first show itself as steady as what it
// undoes.
Time Auction::proven_at(Time now, const Proposal& proposal, Need need, Time since) const {
  constexpr int kSteadyFlights = 16;
  Duration oldest{};
  bool takes_guess = false;
  const auto undo = [&](Side side, Spine spine) {
    const Worth cost = board_.ports().cost(side, spine);
    takes_guess = takes_guess || (is_guess(cost) && !is_spare(cost));
    if (is_guess(cost)) return;
    oldest = std::max(oldest, board_.draft().age(now, *board_.ports().holder(side, spine)));
  };
  for (const CrossConnect circuit : proposal.move) {
    undo(sender(circuit.src), circuit.spine);
    if (circuit.dst != kNoTor) undo(receiver(circuit.dst), circuit.spine);
  }
  if (oldest == 0s) {
    return since + std::max(ledger_.wait_to_connect(need.pair),
                            takes_guess ? ledger_.wait_to_take_guess(need.pair) : 0s);
  }
  const HoldDown& hold_down = ledger_.hold_down();
  Duration wait = hold_down.to_break(need.pair.src, proposal.cost);
  if (hurts_needier(proposal, need)) wait = std::max(wait, kSteadyFlights * board_.flight_time());
  if (const bool trade = proposal.move.front().dst == kNoTor; trade || since == kLongAgo) return since + wait;
  const Duration head_start = Margins::clear_gain(need.worth, proposal.cost) ? 0s : oldest - (now - since);
  return since + std::max({wait, hold_down.to_repay(need.pair.src, need.worth, proposal.cost),
                           std::min(2 * head_start, kSteadyFlights * board_.flight_time())});
}

bool Auction::make(const Proposal& proposal, Need need, Time since, Effort& effort) {
  if (const Time proven = proven_at(effort.now, proposal, need, since); effort.now < proven) {
    look_again(std::min(proven, next_search(effort.now, need, since)), need.pair);
    return false;
  }
  const Move whole = board_.with_fibres(proposal.move);
  const std::span move(whole.data(), whole.size());
  if (proposal.move.front().dst == kNoTor && ledger_.unbalances(move)) return false;
  if (waits_for_relays(board_, ledger_.bars(), need, move)) {
    look_again(next_multiple(effort.now, board_.flight_time()), need.pair);
    return false;
  }
  if (!slow_moves_.allows_or_risks(need, move)) {
    look_again(slow_moves_.next_turn(), need.pair);
    return false;
  }
  const bool admitted = staging_.admit(effort.now, move, since, Mover::kPolicy);
  effort.work += staging_.take_work();
  if (!admitted) {
    look_again(effort.now + staging_.retry_after(), need.pair);
    return false;
  }
  slow_moves_.note_made(need);
  board_.connect(move, need);
  effort.work += kWorkPerCircuit * std::ssize(proposal.move);
  effort.urgent = effort.urgent || heavy(need);
  return true;
}

// Rounds up, so that the timers of a pair that is woken again and again merge.
void Auction::look_again(Time when, TorPair pair) {
  using Tick = std::chrono::duration<std::int64_t, std::ratio<1, 20'000>>;
  timers_.set(std::chrono::ceil<Tick>(when), pair);
}

std::string Auction::why_waiting(Time now, TorPair pair) const {
  const Need need = need_of(pair, ledger_.lack(pair));
  if (!hopeful(need) ||
      (board_.floor(pair) >= ledger_.margins().budget(need.worth) && !propose(now, need, kLongAgo))) {
    search_.take_steps();
    const bool at_sender = board_.floor(sender(pair.src)) >= board_.floor(receiver(pair.dst));
    return fmt::format(
        "Every {} port of ToR {} is pinned, out of use, or too busy to give up: a move must carry {}% more "
        "than "
        "it evicts at both ends.",
        board_.ports().duplex() ? "demand-aware"
        : at_sender             ? "transmit"
                                : "receive",
        at_sender ? pair.src : pair.dst, ledger_.margins().gain_percent());
  }
  if (const Time chance = slow_moves_.first_chance(need); now < chance) {
    return fmt::format(
        "The optics are slow, so the need must last {:.0f} ms more before a move is likely to pay.",
        in_ms(chance - now));
  }
  const std::optional<Proposal> proposal = propose(now, need, kLongAgo);
  search_.take_steps();  // An explanation must not change what the next stage holds.
  if (!proposal && ledger_.must_spare_idle(need))
    return "The spare ports are kept for heavier pairs that have paused, while the other spines have room.";
  if (!proposal && board_.ports().bundles() != nullptr)
    return "On each spine whose cabling joins them, a port or every fibre is too busy to give up, and no "
           "short chain of moves pays for itself.";
  if (!proposal)
    return "Its ends have room only on different spines, and no short chain of moves pays for itself. The "
           "longer "
           "it waits, the more circuits may be shifted for it.";
  const Duration wait = proven_at(now, *proposal, need, ledger_.since(pair)) - now;
  if (wait > 0s)
    return fmt::format("The need is new, and must last {:.1f} ms more to rule out a burst.", in_ms(wait));
  if (waits_for_relays(board_, ledger_.bars(), need, {proposal->move.data(), proposal->move.size()}))
    return "The circuits on its ports relay traffic that has no other way, so only some move at a time.";
  if (!slow_moves_.allows_or_risks(need, {proposal->move.data(), proposal->move.size()}))
    return "The optics are slow, and its ToRs' circuits relay other traffic, so they move a few at a time.";
  if (is_guess(proposal->cost)) return "Ports are free, and the next stage will connect them.";
  return "The move takes busy circuits dark, and waits until staging has room for their traffic.";
}

}  // namespace heliostat::planning
