#include "control/planner/advisers/trade_search.h"

namespace heliostat::planning {
namespace {

constexpr Waiter kNoBid{TorId(0), 0};

}  // namespace

TradeSearch::TradeSearch(Board& board, const Ledger& ledger, ChainSearch& chains)
    : board_(board), ledger_(ledger), chains_(chains), bids_(2 * board.fabric().tors, kNoBid) {}

HELIO_INNER_LOOP std::optional<Proposal> TradeSearch::find(Time now, Side roomy, Need need) {
  const Side full = sends(roomy) ? receiver(need.pair.dst) : sender(need.pair.src);
  if (board_.shares_few_spines(need.pair)) return find_on_one_spine(roomy, full, need);
  if (is_spare(board_.floor(full)) || board_.conditions().stale(tor_of(full))) return std::nullopt;
  const Waiter bid{tor_of(roomy), need.worth};
  if (bid.worth > bids_[bidder(full)].worth || !stands(full)) bids_[bidder(full)] = bid;

  const Trade trade = best_trade(full, bid);
  if (trade.budget == 0) return std::nullopt;
  if (ledger_.lack(trade.second) < trade.second_worth - (trade.second_worth / kPriceSteps)) {
    bids_[bidder(sends(full) ? receiver(trade.dropped.dst) : sender(trade.dropped.src))] = kNoBid;
    return std::nullopt;
  }
  return place_both(now, need.pair, trade);
}

// Under such a cabling a side is full for one pair and has room for the next, so bids for sides say little.
// But with so few spines to try, the pairs that wait at each blocker's other end can be read directly.
[[gnu::noinline]] std::optional<Proposal> TradeSearch::find_on_one_spine(Side roomy, Side full,
                                                                         Need need) const {
  const PortTable& ports = board_.ports();
  std::optional<Proposal> best;
  Worth best_gain = 0;
  if (board_.conditions().stale(need.pair)) return best;
  const SpineSet blocked = ports.spare(roomy) & ports.cheaper_than(full, kLocked) & ~ports.spare(full);
  for_each_spine(ports.joining(need.pair, blocked), [&](Spine spine) {
    const TorId peer = ports.peer(full, spine);
    const Side freed = facing(full, peer);
    const Worth cost = ports.cost(full, spine);
    for (const Waiter other : ledger_.waiters(freed)) {
      const Worth gain =
          ledger_.margins().budget(need.worth + other.worth) - cost - ledger_.margins().shift_charge(cost);
      const TorPair second = pair_of(freed, other.peer);
      if (gain <= best_gain || !is_spare(ports.cost(facing(freed, other.peer), spine)) ||
          board_.conditions().stale(second))
        continue;
      const Move move{{spine, pair_of(full, peer).src, kNoTor},
                      {spine, need.pair.src, need.pair.dst},
                      {spine, second.src, second.dst}};
      if (!fits_after_first(move)) continue;
      best = {move, cost};
      best_gain = gain;
    }
  });
  return best;
}

// Whether each circuit after the first finds spare ports and a free fibre.
bool TradeSearch::fits_after_first(const Move& move) const {
  const PortTable& ports = board_.ports();
  Trial trial(board_.ports_for_trial());
  trial.connect(move.front());
  return std::ranges::all_of(move | std::views::drop(1), [&](CrossConnect circuit) {
    const Worth cost =
        ports.cost(sender(circuit.src), circuit.spine) + ports.cost(receiver(circuit.dst), circuit.spine);
    if (!is_spare(cost) || ports.lacks_fibres(circuit)) return false;
    trial.connect(circuit);
    return true;
  });
}

bool TradeSearch::stands(Side side) const {
  const Waiter bid = bids_[bidder(side)];
  return bid.worth > 0 && is_spare(board_.floor(facing(side, bid.peer)));
}

// Both pairs take the dropped circuit's spine, so what holds it at their roomy ends must go or shift.
Worth TradeSearch::likely_cost(Side roomy, Spine spine) const {
  const Worth worth = board_.ports().cost(roomy, spine);
  if (is_spare(worth) || holds(board_.draft().drafted(roomy), spine)) return 0;
  return std::min(worth, ledger_.margins().shift_charge(worth));
}

TradeSearch::Trade TradeSearch::best_trade(Side full, Waiter bid) const {
  const PortTable& ports = board_.ports();
  Trade best;
  // Few peers have a bid, and which ones is hard to predict, so they are picked out without a branch.
  SpineSet bid_for = 0;
  for_each_spine(ports.cheaper_than(full, kLocked) & ~ports.empty(full), [&](Spine spine) {
    bid_for |= SpineSet{stands(facing(full, ports.peer(full, spine)))} << spine;
  });
  for_each_spine(bid_for, [&](Spine spine) {
    const TorId peer = ports.peer(full, spine);
    const Side freed = facing(full, peer);
    const Waiter other = bids_[bidder(freed)];
    const Worth both = bid.worth + other.worth;
    const Worth worth = ports.cost(full, spine);
    if (ledger_.margins().budget(both) - worth <= best.gain) return;
    if (peer == bid.peer || other.peer == tor_of(full) || board_.conditions().stale(peer)) return;
    const CrossConnect dropped = *ports.holder(full, spine);
    // Two ports go dark for the gain of one circuit, and the second costs as much as a shift.
    const bool drafted = holds(board_.draft().drafted(dropped.src), spine);
    const Worth budget =
        ledger_.margins().budget(both) - worth - (drafted ? 0 : ledger_.margins().shift_charge(worth));
    const Worth left = budget - likely_cost(facing(full, bid.peer), spine);
    if (left <= best.gain) return;
    const Worth gain = left - likely_cost(facing(freed, other.peer), spine);
    if (gain > best.gain) best = {dropped, pair_of(freed, other.peer), other.worth, budget, gain};
  });
  return best;
}

[[gnu::noinline]] std::optional<Proposal> TradeSearch::place_both(Time now, TorPair first,
                                                                  const Trade& trade) {
  const CrossConnect drop{trade.dropped.spine, trade.dropped.src, kNoTor};
  Proposal total{{drop}, board_.ports().cost(sender(drop.src), drop.spine)};
  Worth budget = trade.budget;
  Trial trial(board_.ports_for_trial());
  trial.connect(drop);
  for (const TorPair pair : {first, trade.second}) {
    const std::optional<Proposal> part = chains_.place(now, pair, budget);
    if (!part) return std::nullopt;
    budget -= part->cost;
    total.cost += part->cost;
    for (const CrossConnect& circuit : part->move) {
      trial.connect(circuit);
      total.move.push_back(circuit);
    }
  }
  return total;
}

}  // namespace heliostat::planning
