#include "control/planner/board/ledger.h"

#include <boost/container/flat_map.hpp>
#include <boost/container/flat_set.hpp>

namespace heliostat::planning {
namespace {

constexpr Duration kBarsPeriod = 1ms;
// A smaller fall in a pair's demand is noise.
constexpr std::int64_t kFallSteps = 16;

}  // namespace

Ledger::Ledger(Board& board)
    : board_(board),
      direct_(PacketPaths(board.parts().for_planning()).direct),
      loads_(board.fabric().tors),
      bars_(board.fabric(), board.parts().for_planning()),
      needs_relays_until_(2 * board.fabric().tors, kLongAgo),
      hold_down_(board.fabric()),
      margins_(board.fabric()),
      returns_(board.fabric()),
      accounts_(board.fabric().tors),
      booked_(board.fabric().tors),
      waiters_(2 * board.fabric().tors),
      heavy_ended_at_(2 * board.fabric().tors, kLongAgo) {}

Time Ledger::since(TorPair pair) const {
  const auto found =
      std::ranges::find(accounts_[pair.src], pair.dst, [](const Account& each) { return each.entry.dst; });
  return found != accounts_[pair.src].end() && found->waiting != 0 ? found->since
                                                                   : board_.row(pair.src).heard_at;
}

// The swap must repay its dark time as if the new circuit were worth twice the old.
Time Ledger::proven_to_share(TorPair pair) const {
  return since(pair) + std::max(hold_down_.to_break(pair.src, kFullLink),
                                hold_down_.to_repay(pair.src, 2 * kFullLink, kFullLink));
}

Rate Ledger::added_overflow(std::span<const CrossConnect> move) const {
  const PortTable& ports = board_.ports();
  boost::container::flat_set<CrossConnect> going;
  boost::container::flat_map<TorPair, int> gained;
  for (const CrossConnect circuit : move) {
    for (const CrossConnect old : ports.at_ports_of(circuit)) {
      if (going.insert(old).second) --gained[old.pair()];
    }
    if (circuit.dst == kNoTor) continue;
    for (const CrossConnect half : ports.halves(circuit)) ++gained[half.pair()];
  }
  boost::container::flat_map<Side, Rate> more;
  for (const auto& [pair, circuits] : gained) {
    const Demand demand = board_.row(pair.src).find(pair.dst).demand();
    const Rate after =
        demand.beyond(board_.circuit_rate(pair), std::max(board_.circuits(pair) + circuits, 0));
    for (const Side side : {sender(pair.src), receiver(pair.dst)})
      more[side] += after - board_.unserved(pair);
  }
  Rate added;
  for (const auto& [side, rate] : more)
    added += bars_.overflow(side, loads_, rate) - bars_.overflow(side, loads_, Rate());
  return added;
}

void Ledger::offer_again(TorPair pair) {
  const auto found =
      std::ranges::find(accounts_[pair.src], pair.dst, [](const Account& each) { return each.entry.dst; });
  if (found == accounts_[pair.src].end() || !std::exchange(found->offered, false)) return;
  // Its bar may have risen. Until that is booked, a fall of the bar would not bring it back.
  board_.findings().changed.add(pair.src);
}

void Ledger::set_crowded(std::vector<TorPair> pairs) {
  const auto mark = [&](bool crowded) {
    for (const TorPair pair : loads_.crowded) {
      loads_.senders[pair.src].crowded = crowded;
      loads_.changed.add(sender(pair.src));
      rebooked_.add(pair.src);
    }
  };
  mark(false);
  loads_.crowded = std::move(pairs);
  mark(true);
}

void Ledger::begin_round() {
  round_began_ = board_.reviewed_at();
  board_.findings().changed.drain([&](TorId src) { round_.push_back(src); });
}

[[gnu::noinline]] void Ledger::set_waiting(TorPair pair, Worth before, Worth after) {
  for (const auto& [side, peer] : {std::pair{sender(pair.src), pair.dst}, {receiver(pair.dst), pair.src}}) {
    std::vector<Waiter>& waiters = waiters_[side];
    Waiter& waiter = before == 0 ? waiters.emplace_back() : *std::ranges::find(waiters, peer, &Waiter::peer);
    waiter = after == 0 ? waiters.back() : Waiter{peer, static_cast<std::int16_t>(after)};
    if (after == 0) waiters.pop_back();
    board_.watch(side, !waiters.empty());
  }
}

inline void Ledger::book(TorId src, const PairEntry& entry, SpineSet spines, Account& account) {
  ++bookings_;
  prefetch_line(loads_.unplanned[receiver(entry.dst)]);
  const TorPair pair{src, entry.dst};
  const Time heard_at = board_.row(src).heard_at;
  const Claim claim = board_.scale().claim(src, entry);
  const int circuits = count(spines);
  const Worth bar = bars_.of(pair);
  const int wanted = claim.wanted(bar);

  const Rate mean = entry.mean();
  const bool falls = mean * kFallSteps < Rate(account.mean) * (kFallSteps - 1);
  if (falls || mean > Rate(account.mean)) account.mean = mean;
  const int more_lacking = std::max(wanted - circuits, 0) - std::max(account.wanted - account.circuits, 0);
  margins_.count(wanted - account.wanted, more_lacking, falls ? account.wanted : 0);
  // A need that finds its circuit lit calls for no move, and says nothing of how long needs last.
  if (wanted > account.wanted) {
    const int lit = count(spines & board_.draft().lit(src));
    account.since = lit < wanted ? heard_at : kLongAgo;
    if (lit < wanted) hold_down_.need_began(heard_at);
    new_needs_ += std::max(claim.wanted(board_.threshold()) - std::max<int>(account.wanted, lit), 0);
  }
  if (wanted < account.wanted && falls) hold_down_.need_ended(src, account.since, heard_at);
  account.wanted = static_cast<SpineCount>(wanted);
  if (const bool heavy = claim.worth(1) >= board_.threshold(); heavy && account.heavy_since == kNever) {
    // A pair that an earlier planner served may be of any age, so its end does not show that needs are short.
    // On slow optics its circuit may as well be a filler, and too long a guess is the costly mistake.
    const bool inherited =
        booked_[src] == 0 && (spines & board_.draft().lit(src)) != 0 && !bars_.has_slow_optics();
    account.heavy_since = inherited ? kLongAgo : heard_at;
    account.returns = returns_.started(heard_at, pair);
  } else if (!heavy && account.heavy_since != kNever) {
    const Duration lasted = heard_at - std::exchange(account.heavy_since, kNever);
    hold_down_.heavy_pair_ended(src, lasted);
    margins_.heavy_pair_ended(lasted);
    heavy_ended_at_[sender(src)] = heavy_ended_at_[receiver(pair.dst)] = heard_at;
    returns_.ended(heard_at, pair, account.returns);
  }

  // The front has made a link for the reverse pair, and this half has too little traffic to have asked for
  // one.
  if (board_.ports().duplex() && circuits > account.circuits &&
      count(spines & ~board_.ports().own_cheaper_than(sender(src), kLeastTraffic)) <
          std::min(claim.in_use(), circuits))
    board_.mark(src);

  const Rate unplanned = entry.demand().beyond(board_.circuit_rate(pair), circuits);
  const Rate before = account.entry.demand().beyond(board_.circuit_rate(pair), account.circuits);
  account.entry = entry;
  account.offered = account.offered && account.circuits == circuits;
  account.circuits = static_cast<SpineCount>(circuits);
  if (before != unplanned) {
    for (const Side side : {sender(src), receiver(pair.dst)}) loads_.unplanned[side] += unplanned - before;
    loads_.total_unplanned += unplanned - before;
    loads_.total_detoured += std::max(unplanned, direct_) - std::max(before, direct_);
    loads_.changed.add(receiver(pair.dst));
  }
  account.unwanted = static_cast<std::int16_t>(claim.worth(std::max(wanted, circuits) + 1));
  const Worth waiting = board_.with_reverse(pair, board_.next_worth(src, entry, circuits, bar));
  if (std::abs(waiting - account.waiting) * kPriceSteps > account.waiting) {
    account.offered = account.offered && waiting < account.waiting;
    set_waiting(pair, std::exchange(account.waiting, static_cast<std::int16_t>(waiting)), waiting);
  }
  if (!std::exchange(account.offered, waiting != 0) && waiting != 0)
    (is_guess(waiting) ? board_.findings().guessed : board_.findings().waiting)
        .push_back(need_of(pair, waiting));
}

inline void Ledger::book(TorId src) {
  const Row& row = board_.row(src);
  bookings_ += loads_.senders[src].remainder != row.remainder ? 1 : 0;
  loads_.total_remainder += Rate(row.remainder) - loads_.senders[src].remainder;
  loads_.senders[src].remainder = row.remainder;
  loads_.senders[src].congested = row.congested;
  loads_.changed.add(sender(src));
  rebooked_.add(src);
  const SpineSet working = board_.working(src);
  std::vector<Account>& accounts = accounts_[src];
  std::int16_t unwanted = 0;
  Rate bursts;
  auto account = accounts.begin();
  const auto close_before = [&](TorId dst) {
    for (; account != accounts.end() && account->entry.dst < dst; account = accounts.erase(account))
      book(src, {.dst = account->entry.dst}, 0, *account);
  };
  for (const PairEntry& entry : row.pairs) {
    close_before(entry.dst);
    if (account == accounts.end() || account->entry.dst != entry.dst)
      account = accounts.insert(account, {.since = kLongAgo, .entry = {.dst = entry.dst}});
    const TorPair pair{src, entry.dst};
    const SpineSet spines = board_.ports().spines_of(pair) & working;
    // Most pairs are as they were, and on the same side of their bar.
    if (account->entry != entry || account->circuits != count(spines) ||
        (account->waiting != 0 && !account->offered) ||
        (account->unwanted != 0 && account->unwanted >= bars_.of(pair)))
      book(src, entry, spines, *account);
    if (entry.share != kAlways) [[unlikely]]
      bursts += Demand{entry.rate}.beyond(board_.circuit_rate(pair), account->circuits);
    unwanted = std::max(unwanted, account++->unwanted);
  }
  close_before(kNoTor);
  booked_[src] |= row.pairs.empty() ? 0 : 1;
  loads_.senders[src].heaviest_unwanted = unwanted;
  if (const SpineSet dark = working & ~board_.draft().lit(src); dark != 0) {
    const SpineSet needed = dark & ~board_.ports().own_cheaper_than(sender(src), board_.threshold());
    bars_.note_dark(src, board_.fabric().circuit_rate(src) * count(needed), loads_);
  }
  loads_.senders[src].bursts = std::min(bursts, kMaxDemand);
}

HELIO_INNER_LOOP void Ledger::book(Effort& effort) {
  constexpr std::size_t kAhead = 3;
  for (; !round_.empty() && !effort.spent(); round_.pop_back()) {
    if (round_.size() > 2 * kAhead) prefetch_places(round_[round_.size() - 1 - (2 * kAhead)]);
    if (round_.size() > kAhead) {
      const TorId later = round_[round_.size() - 1 - kAhead];
      board_.row(later).prefetch();
      board_.ports().prefetch(sender(later));
      prefetch_lists(later);
      board_.draft().prefetch(later);
      returns_.prefetch(later);
      hold_down_.prefetch(later);
      prefetch_line(loads_.senders[later]);
      prefetch_line(loads_.unplanned[sender(later)]);
    }
    const TorId src = round_.back();
    book(src);
    effort.work += kWorkPerBookedRow + std::ssize(accounts_[src]);
  }
}

void Ledger::book_ahead(WorkList<TorId>& senders, Effort& effort) {
  constexpr std::int64_t kWorkPerUsualSender = kWorkPerBookedRow + 16;
  const std::int64_t slice = effort.allowed / 3;
  if ((std::ssize(round_) + std::ssize(board_.findings().changed)) * kWorkPerUsualSender <= slice)
    return senders.drain([](TorId) {});
  if (effort.now < round_began_ + board_.flight_time()) return;
  std::int64_t work = 0;
  while (!senders.empty() && work < slice) {
    const TorId src = senders.pop();
    book(src);
    work += kWorkPerBookedRow + std::ssize(accounts_[src]);
  }
  effort.add_overhead(work);
}

void Ledger::catch_up(Effort& effort) {
  board_.admit_rows(Board::kAllRows);
  board_.review(effort);
  begin_round();
  Effort all{effort.now, std::numeric_limits<std::int64_t>::max()};
  book(all);
  effort.work += all.work;
}

// Load comes in phases, so one that needed relays is remembered through the lull after it. The first traffic
// that a planner hears may be such a lull, so it is watched for a few moves.
void Ledger::watch_need_for_relays(Time now) {
  constexpr int kMovesWatched = 8;
  const Duration watched = kMovesWatched * board_.move_time();
  const Time forgotten = now + 2s + (2 * watched);
  if (all_need_relays_until_ == kLongAgo && board_.total_traffic() > Rate())
    all_need_relays_until_ = now + watched;
  if (bars_.overflows_without_circuits(board_.total_traffic() - loads_.total_remainder,
                                       loads_.total_remainder))
    all_need_relays_until_ = forgotten;
  for (const Side side : loads_.changed.ids()) {
    const TorId tor = tor_of(side);
    const Rate named = sends(side) ? board_.row(tor).named_rate() : board_.bound_for()[tor];
    const Rate spread =
        sends(side) ? Rate(board_.row(tor).remainder) : loads_.total_remainder / std::ssize(accounts_);
    if (bars_.overflows_while_dark(tor, named, spread)) needs_relays_until_[side] = forgotten;
  }
}

void Ledger::update_bars(Effort& effort) {
  bars_due_ = effort.now + kBarsPeriod;
  bars_.note_move_time(board_.fabric(), board_.move_time(), loads_);
  if (bars_.has_slow_optics()) watch_need_for_relays(effort.now);
  bars_.update(effort, loads_, board_.findings().changed);
  if (bars_.any_short())
    bars_.note_named((board_.total_traffic() - loads_.total_remainder) / std::ssize(accounts_));
  bars_.note_dark(board_.scale().mean_circuit() * board_.draft().awaited(), effort);
}

}  // namespace heliostat::planning
