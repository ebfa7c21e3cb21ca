#include "control/planner/chain_search.h"

namespace heliostat::planning {
namespace {

// A search may take longer the more it can gain: about 400 steps for a full link.
constexpr Worth kBudgetPerStep = 16;
constexpr std::int64_t kLeastSteps = 48;

}  // namespace

ChainSearch::ChainSearch(Board& board)
    : board_(board), ports_(board.ports_for_trial()), settings_(board.fabric().planner) {
  scale_margins(100);
}

void ChainSearch::scale_margins(int percent) {
  budget_scale_ = static_cast<int>((100 << kScaleBits) / (100 + (settings_.gain_percent * percent / 100)));
  charge_percent_ =
      static_cast<int>(std::clamp<std::int64_t>(settings_.chain_charge_percent * percent / 100, 1, 100));
}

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
  for (int shifts = 1; cut_short_ && shifts <= kMaxShifts && steps_ < step_limit_;
       shifts += 1 + (shifts / 3)) {
    cut_short_ = false;
    extend(pair, 0, {shifts, paid_shifts});
    // A longer chain can do much better than one shift only if it is free.
    if (!best_.move.empty() && best_.cost <= lit_shift_charge(kFullLink)) paid_shifts = 0;
  }
  if (best_.move.empty()) return std::nullopt;
  return best_;
}

// Where several pairs wait, another of them will soon take the port for less than a long chain costs.
int ChainSearch::paid_shifts_for(TorPair pair) const {
  constexpr std::size_t kFewWaiting = 2;
  const auto most = static_cast<int>(settings_.chain_length);
  const bool contended = board_.demand().waiters(sender(pair.src)) > kFewWaiting ||
                         board_.demand().waiters(receiver(pair.dst)) > kFewWaiting;
  return contended ? std::min(most, 1) : most;
}

bool ChainSearch::touches_drafts(TorPair pair) const {
  return (board_.log().drafted(sender(pair.src)) | board_.log().drafted(receiver(pair.dst))) != 0;
}

inline void ChainSearch::extend(TorPair pair, Worth spent, Reach reach) {
  ++steps_;
  const PortTable::Offer offer = ports_.cheapest(pair);
  if (spent + offer.cost < best_.cost) {
    best_.cost = spent + offer.cost;
    best_.move = path_;
    best_.move.push_back({offer.lane, pair.src, pair.dst});
  }
  if (offer.cost == 0 || (reach.paid_shifts == 0 && !touches_drafts(pair))) return;
  if (reach.shifts == 0) {
    cut_short_ = cut_short_ || spent + board_.floor(pair) < best_.cost;
    return;
  }
  try_shifts(sender(pair.src), receiver(pair.dst), spent, reach);
  try_shifts(receiver(pair.dst), sender(pair.src), spent, reach);
}

HELIO_INNER_LOOP [[gnu::noinline]] void ChainSearch::try_shifts(End staying, End shifting, Worth spent,
                                                                Reach reach) {
  // A guess may shift only other guesses. Circuits that carry too little to be wanted are evicted instead.
  const LaneSet wanted =
      for_guess_ ? ports_.cheaper_than(shifting, kLeastTraffic) & ~ports_.cheaper_than(shifting, 1)
                 : ports_.cheaper_than(shifting, kLocked) &
                       ~ports_.cheaper_than(shifting, board_.demand().worth_of(board_.bars().at(shifting)));
  const LaneSet movable = reach.paid_shifts > 0 ? wanted : wanted & board_.log().drafted(shifting);
  if (movable == 0) return;
  // The shifted circuit will need some other port of its end, so it costs at least this.
  const Worth least = spent + ports_.lowest_cost(shifting);
  const TorPair pair = pair_of(staying, tor_of(shifting));
  for_each_lane(movable & ports_.cheaper_than(staying, best_.cost - least), [&](Lane lane) {
    const Worth evicted = ports_.cost(staying, lane);
    if (least + evicted >= best_.cost || steps_ >= step_limit_) return;
    const Wire blocker = *ports_.holder(shifting, lane);
    const Worth worth = ports_.cost(shifting, lane);
    const Worth charge = shift_charge(blocker, worth);
    if (least + evicted + charge >= best_.cost) return;
    if (blocker.pair() == pair || board_.stale(blocker.dst)) return;

    ++steps_;
    path_.push_back({lane, pair.src, pair.dst});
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

// Shifting a circuit that is not lit yet loses only the time it has waited so far. But from part of the way
// through its dark time until it has been of some use, a shift would double its pair's wait, and is dearer.
Worth ChainSearch::shift_charge(Wire wire, Worth worth) const {
  constexpr int kSettlingFactor = 2;
  const Duration age = board_.log().age(now_, wire);
  if (age == 0s) return 0;
  const Duration flight = board_.flight_time();
  const Worth charge = lit_shift_charge(worth);
  if (age >= 2 * flight) return charge;
  return 1 + static_cast<Worth>(kSettlingFactor * charge * std::min(2 * age, flight) / flight);
}

}  // namespace heliostat::planning
