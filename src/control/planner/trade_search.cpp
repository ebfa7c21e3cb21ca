#include "control/planner/trade_search.h"

namespace heliostat::planning {
namespace {

constexpr Waiter kNoBid{TorId(0), 0};

}  // namespace

TradeSearch::TradeSearch(Board& board, ChainSearch& chains)
    : board_(board), chains_(chains), bids_(2 * board.fabric().tors, kNoBid) {}

HELIO_INNER_LOOP std::optional<Proposal> TradeSearch::find(Time now, End roomy, Need need) {
  const End full = sends(roomy) ? receiver(need.pair.dst) : sender(need.pair.src);
  if (board_.floor(full) == 0 || board_.stale(tor_of(full))) return std::nullopt;
  const Waiter bid{tor_of(roomy), static_cast<std::int16_t>(need.worth)};
  if (bid.worth > bids_[full].worth || !stands(full)) bids_[full] = bid;

  const Trade trade = best_trade(full, bid);
  if (trade.budget == 0) return std::nullopt;
  if (board_.demand().unmet(trade.second) != trade.second_worth) {
    bids_[sends(full) ? receiver(trade.dropped.dst) : sender(trade.dropped.src)] = kNoBid;
    return std::nullopt;
  }
  return place_both(now, need.pair, trade);
}

bool TradeSearch::stands(End end) const {
  const Waiter bid = bids_[end];
  return board_.floor(facing(end, bid.peer)) < std::min<Worth>(bid.worth, 1);
}

// Both pairs take the dropped circuit's lane, so what holds it at their roomy ends must go or shift.
Worth TradeSearch::likely_cost(End roomy, Lane lane) const {
  const Worth worth = board_.ports().cost(roomy, lane);
  if (worth == 0 || holds(board_.log().drafted(roomy), lane)) return 0;
  return std::min(worth, chains_.lit_shift_charge(worth));
}

TradeSearch::Trade TradeSearch::best_trade(End full, Waiter bid) const {
  const PortTable& ports = board_.ports();
  Trade best;
  // Few peers have a bid, and which ones is hard to predict, so they are picked out without a branch.
  LaneSet bid_for = 0;
  for_each_lane(ports.cheaper_than(full, kLocked),
                [&](Lane lane) { bid_for |= LaneSet{stands(facing(full, ports.peer(full, lane)))} << lane; });
  for_each_lane(bid_for, [&](Lane lane) {
    const TorId peer = ports.peer(full, lane);
    const End freed = facing(full, peer);
    const Waiter other = bids_[freed];
    const Worth both = bid.worth + other.worth;
    const Worth worth = ports.cost(full, lane);
    if (chains_.budget(both) - worth <= best.gain) return;
    if (peer == bid.peer || other.peer == tor_of(full) || board_.stale(peer)) return;
    const Wire dropped = *ports.holder(full, lane);
    // Two ports go dark for the gain of one circuit, and the second costs as much as a shift.
    const bool drafted = holds(board_.log().drafted(dropped.src), lane);
    const Worth budget = chains_.budget(both) - worth - (drafted ? 0 : chains_.lit_shift_charge(worth));
    const Worth left = budget - likely_cost(facing(full, bid.peer), lane);
    if (left <= best.gain) return;
    const Worth gain = left - likely_cost(facing(freed, other.peer), lane);
    if (gain > best.gain) best = {dropped, pair_of(freed, other.peer), other.worth, budget, gain};
  });
  return best;
}

[[gnu::noinline]] std::optional<Proposal> TradeSearch::place_both(Time now, TorPair first,
                                                                  const Trade& trade) {
  const Wire drop{trade.dropped.lane, trade.dropped.src, kNoTor};
  Proposal total{{drop}, board_.ports().cost(sender(drop.src), drop.lane)};
  Worth budget = trade.budget;
  Trial trial(board_.ports_for_trial());
  trial.connect(drop);
  for (const TorPair pair : {first, trade.second}) {
    const std::optional<Proposal> part = chains_.place(now, pair, budget);
    if (!part) return std::nullopt;
    budget -= part->cost;
    total.cost += part->cost;
    for (const Wire& wire : part->move) {
      trial.connect(wire);
      total.move.push_back(wire);
    }
  }
  return total;
}

}  // namespace heliostat::planning
