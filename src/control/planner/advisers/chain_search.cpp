#include "control/planner/advisers/chain_search.h"

namespace heliostat::planning {
namespace {

// A search may take longer the more it can gain: about 400 steps for a full link.
constexpr Worth kBudgetPerStep = 16;
constexpr std::int64_t kLeastSteps = 48;

}  // namespace

std::optional<Proposal> ChainSearch::place(Time now, TorPair pair, Worth budget) {
  return search(now, pair, budget, paid_shifts_for(pair));
}

std::optional<Proposal> ChainSearch::place_among_drafts(Time now, TorPair pair, Worth budget) {
  return search(now, pair, budget, 0);
}

std::optional<Proposal> ChainSearch::search(Time now, TorPair pair, Worth budget, int paid_shifts) {
  now_ = now;
  for_guess_ = is_guess(2 * budget);
  best_.move.clear();
  best_.cost = std::min(budget, kLocked);
  step_limit_ = steps_ + kLeastSteps + (best_.cost / kBudgetPerStep);

  cut_short_ = true;
  for (int shifts = 1; cut_short_ && !is_spare(best_.cost) && shifts <= kMaxShifts && steps_ < step_limit_;
       shifts += 1 + (shifts / 3)) {
    cut_short_ = false;
    extend(pair, 0, {shifts, paid_shifts});
    // A longer chain can do much better than one shift only if it is free.
    if (!best_.move.empty() &&
        best_.cost <=
            ledger_.margins().shift_charge(ports_.duplex() ? 2 * kFullLink : kFullLink) + kMostSpare)
      paid_shifts = 0;
  }
  if (best_.move.empty()) return std::nullopt;
  return best_;
}

// Where several pairs wait, another of them will soon take the port for less than a long chain costs.
int ChainSearch::paid_shifts_for(TorPair pair) const {
  constexpr std::size_t kFewWaiting = 2;
  constexpr int kMostPaidShifts = 3;
  const bool contended = ledger_.waiters(sender(pair.src)).size() > kFewWaiting ||
                         ledger_.waiters(receiver(pair.dst)).size() > kFewWaiting;
  // A pair that few spines join has few chains to try, and its ports suit few of the others.
  if (contended && board_.shares_few_spines(pair)) return 2;
  return contended ? 1 : kMostPaidShifts;
}

bool ChainSearch::touches_drafts(TorPair pair) const {
  return (board_.draft().drafted(sender(pair.src)) | board_.draft().drafted(receiver(pair.dst))) != 0;
}

inline void ChainSearch::extend(TorPair pair, Worth spent, Reach reach) {
  ++steps_;
  const PortTable::Offer offer = ports_.cheapest(pair);
  if (spent + offer.cost < best_.cost) {
    best_.cost = spent + offer.cost;
    best_.move = path_;
    best_.move.push_back({offer.spine, pair.src, pair.dst});
  }
  if (is_spare(offer.cost) || (reach.paid_shifts == 0 && !touches_drafts(pair))) return;
  if (reach.shifts == 0) {
    cut_short_ = cut_short_ || spent + board_.floor(pair) < best_.cost;
    return;
  }
  try_shifts(sender(pair.src), receiver(pair.dst), spent, reach);
  try_shifts(receiver(pair.dst), sender(pair.src), spent, reach);
}

HELIO_INNER_LOOP [[gnu::noinline]] void ChainSearch::try_shifts(Side staying, Side shifting, Worth spent,
                                                                Reach reach) {
  // A guess may shift only other guesses. Circuits that carry too little to be wanted are evicted instead.
  const SpineSet wanted =
      for_guess_
          ? ports_.cheaper_than(shifting, kLeastTraffic) & ~ports_.spare(shifting)
          : ports_.cheaper_than(shifting, kLocked) &
                ~ports_.cheaper_than(shifting, std::max(ledger_.bars().at(shifting), kLeastTraffic + 1));
  const SpineSet movable = reach.paid_shifts > 0 ? wanted : wanted & board_.draft().drafted(shifting);
  if (movable == 0) return;
  // The shifted circuit will need some other port of its side, so it costs at least this.
  const Worth least = spent + ports_.lowest_cost(shifting);
  const TorPair pair = pair_of(staying, tor_of(shifting));
  for_each_spine(
      ports_.joining(pair, movable & ports_.cheaper_than(staying, best_.cost - least)), [&](Spine spine) {
        Worth evicted = ports_.cost(staying, spine);
        if (least + evicted >= best_.cost || steps_ >= step_limit_) return;
        const CrossConnect blocker = *ports_.holder(shifting, spine);
        const Worth worth = ports_.cost(shifting, spine);
        const Worth charge = ledger_.margins().shift_charge(worth, board_.draft().age(now_, blocker));
        if (least + evicted + charge >= best_.cost) return;
        if (blocker.pair() == pair || board_.conditions().stale(blocker.dst)) return;
        evicted += ports_.fibres_for({spine, pair.src, pair.dst}).cost;
        if (least + evicted + charge >= best_.cost) return;

        ++steps_;
        path_.push_back({spine, pair.src, pair.dst});
        const Reach left{reach.shifts - 1, reach.paid_shifts - (charge > 0 ? 1 : 0)};
        if (left.shifts == 0) {  // The last step cannot gain from any port that this one changes.
          extend(blocker.pair(), spent + evicted + charge, {0, left.paid_shifts});
        } else {
          Trial trial(ports_);
          trial.connect(path_.back());
          extend(blocker.pair(), spent + evicted + charge, left);
        }
        path_.pop_back();
      });
}

}  // namespace heliostat::planning
