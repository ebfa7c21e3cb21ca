#include "control/planner/adaptive.h"

namespace heliostat::planning {
namespace {

constexpr Worth kSmallPair = kFullLink / 4;
// How many needs ahead their ports are loaded, and what they would displace.
constexpr std::size_t kLater = 10;
constexpr std::size_t kSoon = 4;

}  // namespace

Adaptive::Adaptive(Board& board, Staging& staging)
    : board_(board),
      staging_(staging),
      search_(board),
      trades_(board, search_),
      evidence_(board.fabric(), board.flight_time()),
      steadiness_(board.flight_time()),
      idle_(board),
      notes_(board.shards()),
      sifting_(board.shards()),
      sifted_(board.shards()),
      parked_(2 * board.fabric().tors),
      eased_(board.fabric().tors, board.shards()),
      vacant_(board.fabric().tors, board.shards()) {}

bool Adaptive::draft(Effort& effort) {
  follow_steadiness(effort);
  for (; timers_.next() <= effort.now && !effort.spent(); effort.work += kWorkPerNeed) {
    const TorPair pair = timers_.pop();
    if (const Worth worth = board_.demand().unmet(pair); worth > 0) on_need({pair, worth});
  }
  while (!effort.spent()) {
    if (has_new_needs()) {
      sift_new_needs(effort, false);
    } else if (eased_.any()) {
      wake(eased_.pop(), effort);
    } else if (!blocked_.empty()) {
      serve_blocked(effort);
    } else if (!needs_.empty()) {
      serve_queued(effort);
    } else if (!board_.review_bars(effort)) {
      if (!vacant_.any()) break;
      fill_by_trade(vacant_.pop(), effort);
    }
    effort.work += kWorkPerSearchStep * search_.take_steps();
  }
  read_notes(effort);
  idle_.release(effort);
  effort.resume_at(effort.spent() ? effort.now : timers_.next());
  return false;
}

// Pairs that were turned away get another look when the margins shrink.
void Adaptive::follow_steadiness(Effort& effort) {
  const DemandBook::Churn churn = board_.demand().churn();
  steadiness_.update(effort.now, churn);
  const Duration period = board_.flight_time() / 4;
  // Steady demand brings no news, but grows steadier.
  if (margin_percent_ > Steadiness::kSteadiest && churn.wanted > 0) effort.resume_at(effort.now + period);
  const int percent = steadiness_.margin_percent();
  if (percent == margin_percent_ || effort.now < steadiness_due_) return;
  steadiness_due_ = effort.now + period;
  search_.scale_margins(percent);
  if (std::exchange(margin_percent_, percent) < percent) return;
  for (const End end : parked_.ids()) on_eased(end);
  effort.work += std::ssize(parked_) / kNotesPerWork;
}

bool Adaptive::has_new_needs() const {
  return std::ranges::any_of(notes_.all(), [](const Notes& notes) { return !notes.needs.empty(); });
}

void Adaptive::read_notes(Effort& effort) {
  for (Notes& notes : notes_.all()) {
    for (const auto& [src, lasted] : notes.ended) evidence_.need_ended(src, lasted);
    for (const UseChange& use : notes.uses) idle_.note(use.at, use.pair, use.lanes, use.idle);
    effort.work += (std::ssize(notes.ended) + std::ssize(notes.uses)) / kNotesPerWork;
    notes.ended.clear();
    notes.uses.clear();
  }
}

void Adaptive::set_paused(bool paused) {
  if (paused) {
    Effort unheeded;
    read_notes(unheeded);
  }
  if (!std::exchange(paused_, paused) || paused) return;
  for (const TorId src : id_range<TorId>(0, board_.fabric().tors)) {
    board_.demand().for_each_pair(src, [&](TorPair pair, const PairState& state) {
      if (const Worth worth = board_.demand().unmet(state); worth > 0) on_need({pair, worth});
    });
  }
}

// A pair far below the default threshold repays a search for chains and trades only if demand is steady, or
// while most of its sender's circuits are still drafts, which move for nothing.
inline bool Adaptive::repays_search(Need need) const {
  return (int{need.worth >= kSmallPair} | int{is_guess(need.worth)} |
          int{margin_percent_ == Steadiness::kSteadiest} | int{board_.log().mostly_drafted(need.pair.src)}) !=
         0;
}

void Adaptive::sift_new_needs(Effort& effort, bool in_turn) {
  constexpr std::int64_t kWorkEach = kWorkPerSiftedNeed + kWorkPerIdleWire;
  const Shards& shards = board_.shards();
  std::int64_t waiting = 0;
  for (const Notes& notes : notes_.all()) waiting += std::ssize(notes.needs);
  const std::size_t parts = shards.parts_for(kWorkEach * waiting, shards.count() + 1);
  const auto most = static_cast<std::size_t>(1 + ((effort.limit - effort.work) / kWorkEach));
  const auto deal = [&](std::size_t part) {
    std::size_t dealt = 0;
    for (std::size_t shard = part; shard < shards.count(); shard += parts) {
      std::vector<Need>& needs = notes_[shard].needs;
      const std::size_t some = std::min(needs.size(), most - dealt);
      for (const Need need : needs | std::views::take(some))
        sifting_.list(part, shards.part_of(need.pair.dst, parts)).push_back(need);
      needs.erase(needs.begin(), needs.begin() + static_cast<std::ptrdiff_t>(some));
      dealt += some;
    }
  };
  const auto sift_all = [&](std::size_t part, std::span<const Need> needs) HELIO_INNER_LAMBDA {
    std::int64_t work = 0;
    for_each_ahead<kSoon>(
        needs, [&](Need need) { board_.prefetch_pair(need.pair); },
        [&](Need need) { work += sift(effort.now, need, in_turn, part, parts); });
    return work;
  };
  effort.work += sifting_.work_through(shards, parts, deal, sift_all);
  effort.work += board_.finish_connecting(parts);
  for (std::size_t part = 0; part < parts; ++part) {
    Sifted& sifted = sifted_[part];
    effort.work += (std::ssize(sifted.blocked) + std::ssize(sifted.competing)) / kNotesPerWork;
    blocked_.append(sifted.blocked);
    for (const auto& [need, priority] : sifted.competing) needs_.push(need, priority);
    sifted.competing.clear();
  }
}

// Where both ends have a port for all that they want, the order of service does not matter, so such a need is
// met as it comes. Others wait for their turn. Returns the work.
inline std::int64_t Adaptive::sift(Time now, Need need, bool in_turn, std::size_t part, std::size_t parts) {
  const DemandBook& demand = board_.demand();
  const Place place = demand.find(need.pair);
  const PairState state = demand.state(place);
  std::int64_t work = kWorkPerSiftedNeed;
  // If the worth has changed, the pair has been noted again.
  if (demand.unmet(state) != need.worth) return work;
  const bool uncontested = std::max(demand.wanted(sender(need.pair.src)),
                                    demand.wanted(receiver(need.pair.dst))) <= board_.usable_lanes();
  const auto has_turn = [&](Worth worth) { return uncontested && !is_guess(worth); };
  if (now >= state.since + evidence_.required(need.pair.src, 0)) {
    for (; need.worth > 0 && (in_turn || has_turn(need.worth)) && hopeful(need); work += kWorkPerIdleWire) {
      const LaneSet idle = board_.ports().free_for(need.pair);
      if (idle == 0) break;
      board_.connect_over_idle(place, best_lane(need.pair, idle), part, parts);
      const Worth next = demand.unmet(demand.state(place));
      in_turn = in_turn && next == need.worth;
      need.worth = next;
    }
  }
  if (need.worth == 0) return work;
  if (const std::optional<Worth> rank = priority(need); !rank) {
    turn_away(need);
  } else if (in_turn || has_turn(need.worth)) {
    sifted_[part].blocked.push_back(need);
  } else {
    sifted_[part].competing.emplace_back(need, *rank);
  }
  return work;
}

// A port that holds an idle circuit must be released first, and that circuit's pair may come back. Among
// equals the lowest lane is taken, which keeps the high ones free at both ends of later pairs.
Lane Adaptive::choose_lane(TorPair /*pair*/, LaneSet idle, LaneSet from, LaneSet to) const {
  from &= idle;
  to &= idle;
  return first((from & to) != 0 ? from & to : (from | to) != 0 ? from | to : idle);
}

// Pairs compete for a port by what they would gain, so one that needs no shift beats a slightly heavier one.
// Empty if the pair has no chance.
inline std::optional<Worth> Adaptive::priority(Need need) const {
  if (!hopeful(need)) return std::nullopt;
  const Worth direct = board_.ports().cheapest_cost(need.pair);
  if (direct >= search_.budget(need.worth) && !repays_search(need)) return std::nullopt;
  const Worth by_shift = board_.floor(need.pair) + search_.lit_shift_charge(need.worth);
  return need.worth - std::min(direct, by_shift);
}

HELIO_INNER_LOOP void Adaptive::serve_blocked(Effort& effort) {
  if (const Need* later = blocked_.peek(kLater)) {
    board_.prefetch_pair(later->pair);
  }
  if (const Need* soon = blocked_.peek(kSoon)) prefetch_move(soon->pair);
  serve(blocked_.pop(), effort);
}

// Many needs of one priority take the idle ports together, before any of them searches further.
void Adaptive::serve_queued(Effort& effort) {
  constexpr std::size_t kMany = 64;
  const auto room =
      static_cast<std::size_t>(effort.limit - effort.work) / (kWorkPerSiftedNeed + kWorkPerIdleWire);
  const std::size_t equals = std::min(needs_.top_size(), room * board_.shards().count());
  if (equals < kMany) {
    prefetch_queued();
    return serve(needs_.pop(), effort);
  }
  for (std::size_t taken = 0; taken < equals; ++taken) on_need(needs_.pop());
  effort.work += static_cast<std::int64_t>(equals) / kNotesPerWork;
  sift_new_needs(effort, true);
}

// Which waiters pass is hard to predict, so they are picked out without a branch. Valid until the next call.
inline std::span<const Need> Adaptive::pick_waiters(End end, auto&& passes) {
  if (const std::size_t waiting = board_.demand().waiters(end); picked_.size() < waiting)
    picked_.resize(waiting);
  Need* next = picked_.data();
  board_.demand().for_each_waiter(end, [&](Need need) {
    *next = need;
    next += passes(need) ? 1 : 0;
  });
  return {picked_.data(), next};
}

HELIO_INNER_LOOP void Adaptive::wake(End end, Effort& effort) {
  const std::size_t waiting = board_.demand().waiters(end);
  effort.work += kWorkPerWake + static_cast<std::int64_t>(waiting);
  if (const End* next = eased_.next()) {
    board_.demand().prefetch_waiters(*next);
    board_.ports().prefetch(*next);
  }
  const std::span<const Need> woken = pick_waiters(end, [&](Need need) {
    return (int{board_.ports().costs_under(need.pair, search_.budget(need.worth))} |
            int{repays_search(need)}) != 0;
  });
  parked_[end] = woken.size() < waiting ? 1 : 0;
  for (const Need need : woken) {
    const std::optional<Worth> rank = priority(need);
    rank ? needs_.push(need, *rank) : keep_waiting(need);
  }
}

// Until a need has lasted long enough to break a busy circuit, a search for such a chain would be wasted.
std::optional<Proposal> Adaptive::propose(Time now, Need need, Time since) const {
  const Worth budget = search_.budget(need.worth);
  const auto [lane, cost] = board_.ports().cheapest(need.pair);
  if (cost == 0 || !repays_search(need)) {
    if (cost >= budget) return std::nullopt;
    const Lane best = cost == 0 ? best_lane(need.pair, board_.ports().free_for(need.pair)) : lane;
    return Proposal{{{best, need.pair.src, need.pair.dst}}, cost};
  }
  return now >= since + evidence_.required(need.pair.src, 1)
             ? search_.place(now, need.pair, budget)
             : search_.place_among_drafts(now, need.pair, budget);
}

// A long queue outlasts the cache. Pairs with a full end are passed over, as serving them reads next to
// nothing.
HELIO_INNER_LOOP void Adaptive::prefetch_queued() const {
  if (const Need* later = needs_.peek(kLater); later != nullptr && hopeful(*later)) {
    board_.prefetch_pair(later->pair);
  }
  if (const Need* soon = needs_.peek(kSoon); soon != nullptr && hopeful(*soon)) {
    if (repays_search(*soon)) return prefetch_move(soon->pair);
    board_.prefetch_holders({board_.ports().cheapest(soon->pair).lane, soon->pair.src, soon->pair.dst});
  }
}

inline void Adaptive::prefetch_move(TorPair pair) const {
  const LaneSet free = board_.ports().free_for(pair);
  free != 0 ? board_.prefetch_holders({first(free), pair.src, pair.dst}) : board_.prefetch_blockers(pair);
}

[[gnu::noinline]] void Adaptive::serve(Need need, Effort& effort) {
  ++effort.work;
  if (!hopeful(need)) return turn_away(need);
  effort.work += kWorkPerNeed;
  const PairState state = board_.demand().state(need.pair);
  // If the worth has changed, the pair has been noted again.
  if (board_.demand().unmet(state) != need.worth) return;
  if (const std::optional<Proposal> proposal = propose(effort.now, need, state.since)) {
    make(*proposal, need, state.since, effort);
  } else if (const Time proven = state.since + evidence_.required(need.pair.src, 1); effort.now < proven) {
    look_again(proven, need);
  } else if (need.worth >= kSmallPair && board_.floor(need.pair) < board_.demand().threshold()) {
    retry_later(effort.now, need, state.since);
  } else {
    turn_away(need);
  }
}

// Both ends have room, so a chain may open up through a change at any other ToR.
void Adaptive::retry_later(Time now, Need need, Time since) {
  const Duration waited = std::min<Duration>(now - since, 16 * board_.flight_time());
  look_again(now + std::max(staging_.retry_after(), waited / 4), need);
}

// The pair waits for a cheaper port, or for a trade at an end that has one to spare.
void Adaptive::turn_away(Need need) {
  board_.park(need);
  keep_waiting(need);
}

inline void Adaptive::keep_waiting(Need need) {
  watch(need.pair);
  if (!repays_search(need) || is_guess(need.worth)) return;
  for (const End end : {sender(need.pair.src), receiver(need.pair.dst)}) {
    if (board_.floor(end) == 0) vacant_.add(end);
  }
}

void Adaptive::fill_by_trade(End end, Effort& effort) {
  if (board_.floor(end) != 0) return;
  for (const Need need :
       pick_waiters(end, [&](Need waiting) { return repays_search(waiting) && !is_guess(waiting.worth); })) {
    effort.work += kWorkPerTrade;
    const std::optional<Proposal> proposal = trades_.find(effort.now, end, need);
    if (proposal && make(*proposal, need, board_.demand().state(need.pair).since, effort)) {
      vacant_.add(end);
      return;  // The move has changed who waits.
    }
  }
}

// Undoing a circuit of the stage in hand costs nothing, so it takes no more evidence than a free port.
Time Adaptive::proven_at(Time now, const Proposal& proposal, TorPair pair, Time since) const {
  const auto undoes_staged = [&](End end, Lane lane) {
    return !is_guess(board_.ports().cost(end, lane)) &&
           board_.log().age(now, *board_.ports().holder(end, lane)) > 0s;
  };
  const bool costly = proposal.cost > 0 && std::ranges::any_of(proposal.move, [&](Wire wire) {
                        return undoes_staged(sender(wire.src), wire.lane) ||
                               (wire.dst != kNoTor && undoes_staged(receiver(wire.dst), wire.lane));
                      });
  return since + evidence_.required(pair.src, costly ? proposal.cost : 0);
}

bool Adaptive::make(const Proposal& proposal, Need need, Time since, Effort& effort) {
  if (const Time proven = proven_at(effort.now, proposal, need.pair, since); effort.now < proven) {
    look_again(proven, need);
    return false;
  }
  for (const Wire& wire : proposal.move | std::views::drop(1)) {
    board_.prefetch_pair(wire.pair());
  }
  if (!staging_.admit(effort.now, {proposal.move.data(), proposal.move.size()}, since)) {
    look_again(effort.now + staging_.retry_after(), need);
    return false;
  }
  for (const Wire& wire : proposal.move) board_.connect(wire);
  effort.work += kWorkPerWire * std::ssize(proposal.move);
  return true;
}

// Rounds up, so that the timers of a pair that is woken again and again merge.
void Adaptive::look_again(Time when, Need need) {
  board_.park(need);
  watch(need.pair);
  using Tick = std::chrono::duration<std::int64_t, std::ratio<1, 20'000>>;
  timers_.set(std::chrono::ceil<Tick>(when), need.pair);
}

std::string Adaptive::why_waiting(Time now, TorPair pair) const {
  const PairState state = board_.demand().state(pair);
  const Worth worth = board_.demand().unmet(state);
  if (!hopeful({pair, worth})) {
    const bool at_sender = board_.floor(sender(pair.src)) >= board_.floor(receiver(pair.dst));
    return fmt::format(
        "Every {} port of ToR {} is pinned, out of use, or too busy to give up: a move must carry {}% more "
        "than "
        "it evicts at both ends.",
        at_sender ? "transmit" : "receive", at_sender ? pair.src : pair.dst,
        board_.fabric().planner.gain_percent * margin_percent_ / 100);
  }
  const std::optional<Proposal> proposal = propose(now, {pair, worth}, kLongAgo);
  search_.take_steps();  // An explanation must not change what the next stage holds.
  if (!proposal)
    return "Its ends have room only on different spines, and no short chain of moves pays for itself.";
  const Duration wait = proven_at(now, *proposal, pair, state.since) - now;
  if (wait > 0s)
    return fmt::format("The need is new, and must last {:.1f} ms more to rule out a burst.", in_ms(wait));
  if (is_guess(proposal->cost)) return "Ports are free, and the next stage will connect them.";
  return "The move takes busy circuits dark, and waits until staging has room for their traffic.";
}

}  // namespace heliostat::planning
