// What duplex links and cablings add to the port table.
#include "control/planner/board/port_table.h"

#include "fabric/displaced.h"

namespace heliostat::planning {

PortTable::PortTable(const Fabric& fabric)
    : sides_(2 * fabric.tors),
      spines_(fabric.demand_aware.spines),
      duplex_(fabric.demand_aware.duplex),
      bundles_(fabric.demand_aware.needs_cabling(fabric.tors) ? std::optional<Bundles>(fabric)
                                                              : std::nullopt) {
  for (std::size_t from = 0; from == 0 || from < spines_; from += kBlockSpines) {
    Block fresh{};
    fresh.peer.fill(kNoTor);
    for (std::size_t at = 0; at < kBlockSpines; ++at) fresh.cost[at] = from + at < spines_ ? 0 : kLocked;
    blocks_.insert(blocks_.end(), sides_, fresh);
  }
  if (fabric.all_ports_cabled()) return;
  cabled_.resize(fabric.tors);
  for (const TorId tor : cabled_.ids()) {
    fabric.demand_aware_ports(tor).for_each(
        [&](std::size_t port) { cabled_[tor] |= only(static_cast<Spine>(port)); });
  }
}

HELIO_INNER_LOOP void PortTable::move_fibre(TorId src, Spine spine, TorId dst) {
  const TorId before = peer(sender(src), spine);
  if (before == dst) return;
  if (before != kNoTor) bundles_->remove({spine, src, before});
  if (dst != kNoTor) bundles_->add({spine, src, dst});
}

PortTable::Displaced PortTable::at_ports_of(CrossConnect circuit) const {
  Displaced displaced;
  const Spine spine = circuit.spine;
  for_each_displaced(
      circuit.src, circuit.dst, [&](TorId src) { return peer(sender(src), spine); },
      [&](TorId dst) { return peer(receiver(dst), spine); },
      [&](TorId src, TorId dst) {
        for (const CrossConnect half : halves({spine, src, dst})) displaced.push_back(half);
      });
  return displaced;
}

bool PortTable::free_fibres(const auto& wanted, auto& going, Price price, const auto& evict) const {
  return std::ranges::all_of(wanted, [&](CrossConnect half) {
    const FibreNeed needs = need_of(half);
    const auto left = [&](BundleId bundle) {
      const auto is_in_bundle = [&](CrossConnect each) { return bundles_->of(each) == bundle; };
      return bundles_->free(bundle) + std::ranges::count_if(going, is_in_bundle) -
             std::ranges::count_if(wanted, is_in_bundle) + needs.fibres_in(bundle);
    };
    return needs.make_room(left, [&](BundleId full) {
      const auto [lightest, cost] = lightest_in(full, half.spine, {going.data(), going.size()}, price);
      if (cost >= kLocked || !evict(lightest, cost)) return false;
      for (const CrossConnect each : halves(lightest)) going.push_back(each);
      return true;
    });
  });
}

[[gnu::noinline]] PortTable::Fibres PortTable::find_fibres(CrossConnect circuit, Price price) const {
  Fibres fibres;
  if (circuit.dst == kNoTor || has(circuit) || has_free_fibres(circuit)) return fibres;
  Displaced going = at_ports_of(circuit);
  const auto evict = [&](CrossConnect old, Worth cost) {
    if (fibres.evicted.size() == fibres.evicted.capacity()) return false;
    fibres.evicted.push_back(old);
    fibres.cost = std::min(fibres.cost + cost, kLocked);
    return true;
  };
  return free_fibres(halves(circuit), going, price, evict) ? fibres : Fibres{.cost = kLocked};
}

std::optional<Move> PortTable::evictions_for(std::span<const CrossConnect> circuits, Price price) const {
  Move evicted;
  if (!bundles_) return evicted;
  Move wanted;
  Move going;
  for (const CrossConnect circuit : circuits) {
    if (circuit.dst == kNoTor || has(circuit)) continue;
    std::ranges::copy(halves(circuit), std::back_inserter(wanted));
    for (const CrossConnect old : at_ports_of(circuit)) {
      if (std::ranges::count(going, old) == 0) going.push_back(old);
    }
  }
  const auto evict = [&](CrossConnect old, Worth /*cost*/) {
    evicted.push_back(old);
    return true;
  };
  return free_fibres(wanted, going, price, evict) ? std::optional(evicted) : std::nullopt;
}

std::pair<CrossConnect, Worth> PortTable::lightest_in(BundleId bundle, Spine spine,
                                                      std::span<const CrossConnect> but, Price price) const {
  std::pair<CrossConnect, Worth> lightest{{}, kLocked};
  bundles_->for_each_sender(bundle, [&](TorId src) {
    const CrossConnect circuit{spine, src, peer(sender(src), spine)};
    const Worth worth = price ? (*price)(circuit) : cost(sender(src), spine);
    if (worth < lightest.second && std::ranges::count(but, circuit) == 0) lightest = {circuit, worth};
    return lightest.second > (price != nullptr ? kEmpty : kIdle);
  });
  return lightest;
}

// Finding a circuit to evict reads all those of a bundle, so spines with a free fibre are looked at first.
HELIO_INNER_LOOP PortTable::Offer PortTable::search_cheapest(TorPair pair, SpineSet among) const {
  std::array<Sixteen, kSpinesInSet / kBlockSpines> both;
  for (Spine spine = 0; spine == 0 || spine < spines_; spine += kBlockSpines)
    both[spine / kBlockSpines] = costs(sender(pair.src), spine) + costs(receiver(pair.dst), spine);
  const auto cheapest_of = [&](SpineSet spines) -> Offer {
    const Worth cost = least([&](Spine spine) {
      return both[spine / kBlockSpines].with(~sixteen_of(spines, spine), 2 * kLocked);
    });
    return {first(spines & select([&](Spine spine) { return both[spine / kBlockSpines].equal_to(cost); })),
            cost};
  };
  if (!bundles_) return cheapest_of(among);

  Offer best{0, 2 * kLocked};
  SpineSet full = 0;
  for (SpineSet left = among & bundles_->joining(pair); left != 0;) {
    const Offer offer = cheapest_of(left);
    if (offer.cost >= kLocked) break;
    if (has_free_fibres({offer.spine, pair.src, pair.dst})) {
      best = offer;
      break;
    }
    full |= only(offer.spine);
    left &= ~only(offer.spine);
  }
  while (full != 0 && !is_spare(best.cost)) {
    const Offer offer = cheapest_of(full);
    if (offer.cost >= best.cost) break;
    const Worth cost = offer.cost + find_fibres({offer.spine, pair.src, pair.dst}, nullptr).cost;
    if (cost < best.cost) best = {offer.spine, cost};
    full &= ~only(offer.spine);
  }
  return best;
}

void Trial::make_room(CrossConnect circuit) {
  for (const CrossConnect evicted : ports_.fibres_for(circuit).evicted) {
    for (const CrossConnect half : ports_.halves(evicted)) vacate(sender(half.src), half.spine);
  }
}

}  // namespace heliostat::planning
