#include "control/planner/advisers/exchange_search.h"

namespace heliostat::planning {

std::optional<Move> ExchangeSearch::find(Need need) {
  constexpr std::size_t kMostCircuits = 6;
  std::optional<Move> best;
  Worth best_gain = 0;
  for_each_spine(ports_.joining(need.pair, board_.all_spines()), [&](Spine spine) {
    Trial trial(ports_);
    Exchange exchange;
    if (!take(trial, exchange, need, spine)) return;
    while (!exchange.bidders.empty() && exchange.move.size() < kMostCircuits) {
      ++steps_;
      std::iter_swap(std::ranges::max_element(exchange.bidders, {}, &Need::worth),
                     exchange.bidders.end() - 1);
      const Need bidder = exchange.bidders.back();
      exchange.bidders.pop_back();
      const PortTable::Offer offer = ports_.cheapest(bidder.pair);
      if (offer.cost >= bidder.worth || !take(trial, exchange, bidder, offer.spine)) continue;
      if (const Worth gain = ledger_.margins().budget(exchange.gained) - exchange.lost; gain > best_gain)
        std::tie(best, best_gain) = std::pair{exchange.move, gain};
    }
  });
  return best;
}

bool ExchangeSearch::gains(const Exchange& exchange, TorPair pair) const {
  return std::ranges::any_of(exchange.move, [&](CrossConnect circuit) {
    return circuit.pair() == pair || (ports_.duplex() && circuit.pair() == pair.reversed());
  });
}

// Connects the pair if it may be. Those that it evicts then bid, as do those that wait at their ends.
bool ExchangeSearch::take(Trial& trial, Exchange& exchange, Need need, Spine spine) {
  ++steps_;
  const CrossConnect circuit{spine, need.pair.src, need.pair.dst};
  const PortTable::Fibres fibres = ports_.fibres_for(circuit);
  const std::array costs{ports_.cost(sender(circuit.src), spine), ports_.cost(receiver(circuit.dst), spine),
                         fibres.cost};
  PortTable::Displaced going = ports_.at_ports_of(circuit);
  for (const CrossConnect evicted : fibres.evicted)
    std::ranges::copy(ports_.halves(evicted), std::back_inserter(going));
  const auto has_changed = [&](CrossConnect old) {
    return gains(exchange, old.pair()) || std::ranges::count(exchange.losers, old.pair()) > 0;
  };
  if (std::ranges::max(costs) >= kLocked || ports_.has(circuit) || gains(exchange, need.pair) ||
      board_.conditions().stale(need.pair) || std::ranges::any_of(going, has_changed))
    return false;
  for (const CrossConnect old : going) {
    const Worth worth = ports_.cost(sender(old.src), old.spine);
    if (is_guess(worth)) continue;
    exchange.losers.push_back(old.pair());
    exchange.bidders.push_back(need_of(old.pair(), worth));
    for (const Side side : {sender(old.src), receiver(old.dst)}) {
      for (const Waiter waiter : ledger_.waiters(side)) {
        if (waiter.worth >= board_.threshold())
          exchange.bidders.push_back({pair_of(side, waiter.peer), waiter.worth});
      }
    }
  }
  exchange.gained += need.worth;
  exchange.lost += costs[0] + costs[1] + costs[2];
  exchange.move.push_back(circuit);
  trial.connect(circuit);
  return true;
}

}  // namespace heliostat::planning
