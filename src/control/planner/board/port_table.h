// Who holds each demand-aware port, and what taking it would cost.
#pragma once

#include <algorithm>
#include <array>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "control/planner/board/bundles.h"
#include "control/planner/terms/sixteen.h"
#include "control/planner/terms/terms.h"
#include "fabric/taken_fibres.h"

namespace heliostat::planning {

// Sixteen ports of one side share a cache line, so the queries below are a few vector instructions each.
//
// The table holds one-way circuits, and each port has the *own* cost of the one on it. On a duplex fabric the
// two halves of a link are two such circuits, and taking either port of a ToR ends both. So every query that
// does not say "own" gives what the whole link costs. Under a cabling a circuit also needs a fibre, and may
// have to evict another for it.
//
// A spine can be closed for a while. Its ports then keep their own costs, but every other query finds them
// locked. So closing a spine, and opening it again, touches no port.
class PortTable {
 public:
  struct Offer {
    Spine spine = 0;
    Worth cost = 0;
  };

  // The circuits that must go to leave fibres for another, besides those at its ports. Of a link, one half.
  struct Fibres {
    Worth cost = 0;  // kLocked if there is no way.
    boost::container::static_vector<CrossConnect, 2> evicted;
  };
  using Displaced = boost::container::static_vector<CrossConnect, 8>;
  // What evicting a circuit for its fibre costs. If null, what its ports do.
  using Price = const std::function<Worth(CrossConnect)>*;

  template <std::size_t kMostBlocks>
  class NewCosts;

  // Every port starts free.
  explicit PortTable(const Fabric& fabric);

  // Neither duplex nor cabled.
  [[nodiscard]] bool plain() const { return plain_; }
  [[nodiscard]] bool duplex() const { return duplex_; }
  // Null without a cabling.
  [[nodiscard]] Bundles* bundles() { return bundles_ ? &*bundles_ : nullptr; }
  [[nodiscard]] const Bundles* bundles() const { return bundles_ ? &*bundles_ : nullptr; }
  // `circuit` is no disconnection.
  [[nodiscard]] Halves halves(CrossConnect circuit) const {
    return duplex_ ? Halves{circuit, circuit.reversed()} : Halves{circuit};
  }

  [[nodiscard]] TorId peer(Side side, Spine spine) const {
    return block(side, spine).peer[spine % kBlockSpines];
  }
  // Fills `peers`, whose size is a multiple of sixteen, beginning with the first spine.
  template <std::size_t kSize>
  void copy_peers(Side side, std::array<TorId, kSize>& peers) const {
    for (Spine spine = 0; spine < kSize; spine += kBlockSpines) {
      if (spine == 0 || spine < spines_) {
        std::memcpy(&peers[spine], block(side, spine).peer.data(), sizeof(Block::peer));
      } else {
        std::fill_n(&peers[spine], kBlockSpines, kNoTor);
      }
    }
  }
  [[nodiscard]] Worth own_cost(Side side, Spine spine) const {
    return block(side, spine).cost[spine % kBlockSpines];
  }
  [[nodiscard]] Worth cost_if_open(Side side, Spine spine) const {
    const Worth own = own_cost(side, spine);
    return duplex_ ? worth_of_link(own, own_cost(opposite(side), spine)) : own;
  }
  [[nodiscard]] Worth cost(Side side, Spine spine) const {
    if (costs_are_own_) [[likely]]
      return own_cost(side, spine);
    return holds(closed_, spine) ? kLocked : cost_if_open(side, spine);
  }
  [[nodiscard]] std::optional<CrossConnect> holder(Side side, Spine spine) const {
    const TorId other = peer(side, spine);
    if (other == kNoTor) return std::nullopt;
    const TorPair pair = pair_of(side, other);
    return CrossConnect{spine, pair.src, pair.dst};
  }
  [[nodiscard]] bool has(CrossConnect circuit) const {
    return peer(sender(circuit.src), circuit.spine) == circuit.dst;
  }

  void set(Side side, Spine spine, TorId peer, Worth cost) {
    if (bundles_ && sends(side)) [[unlikely]]
      move_fibre(tor_of(side), spine, peer);
    Block& ports = blocks_[index(side, spine)];
    ports.peer[spine % kBlockSpines] = peer;
    ports.cost[spine % kBlockSpines] = static_cast<std::int16_t>(cost);
  }

  void set_costs(Side side, SpineSet spines, Worth cost) {
    for (Spine spine = 0; spine < spines_; spine += kBlockSpines)
      own_costs(side, spine)
          .with(sixteen_of(spines, spine), cost)
          .store(blocks_[index(side, spine)].cost.data());
  }

  void prefetch(Side side) const { prefetch_line(block(side, 0)); }

  // The spines on which a pair has circuits.
  [[nodiscard]] SpineSet spines_of(TorPair pair) const { return spines_to(sender(pair.src), pair.dst); }
  [[nodiscard]] SpineSet spines_to(Side side, TorId peer) const {
    return select([=, this](Spine spine) {
      return Sixteen::load(block(side, spine).peer.data()).equal_to(peer.value);
    });
  }
  [[nodiscard]] SpineSet cheaper_than(Side side, Worth limit) const {
    return select(
        [=, this](Spine spine) { return costs(side, spine).less_than(std::clamp(limit, 0, kLocked)); });
  }
  [[nodiscard]] SpineSet own_cheaper_than(Side side, Worth limit) const {
    return select(
        [=, this](Spine spine) { return own_costs(side, spine).less_than(std::clamp(limit, 0, kLocked)); });
  }
  [[nodiscard]] Worth lowest_cost(Side side) const {
    return least([=, this](Spine spine) { return costs(side, spine); });
  }
  // The ports of a side that hold no circuit.
  [[nodiscard]] SpineSet empty(Side side) const { return spines_to(side, kNoTor); }
  [[nodiscard]] SpineSet spare(Side side) const { return cheaper_than(side, kMostSpare + 1); }
  // Those, and the ones that only a guess holds.
  [[nodiscard]] SpineSet unused(Side side) const { return cheaper_than(side, kLeastTraffic); }
  [[nodiscard]] Worth cheapest_cost(TorPair pair) const {
    if (!offers_are_own_) return cheapest_on_equipment(pair).cost;
    return least([=, this](Spine spine) { return own_costs(pair, spine); });
  }
  // The spine on which a pair's two ports and its fibres cost least together; the lowest such. But spare
  // ports on any other spine come before those on a slow one.
  [[nodiscard]] Offer cheapest(TorPair pair) const {
    const Offer offer = offers_are_own_ ? cheapest_ports(pair) : cheapest_on_equipment(pair);
    if (!holds(slow_, offer.spine) || !is_spare(offer.cost)) [[likely]]
      return offer;
    const Offer prompt = search_cheapest(pair, ~slow_ & spines_below(static_cast<Spine>(spines_)));
    return is_spare(prompt.cost) ? prompt : offer;
  }
  [[nodiscard]] SpineSet slow() const { return slow_; }
  void set_slow(Spine spine, bool slow) { assign(slow_, spine, slow); }
  [[nodiscard]] SpineSet closed() const { return closed_; }
  void set_closed(SpineSet spines) {
    closed_ = spines;
    costs_are_own_ = !duplex_ && spines == 0;
    offers_are_own_ = plain_ && spines == 0;
  }

  // Good enough to prefetch by.
  [[nodiscard]] Spine likely_cheapest(TorPair pair) const {
    const Sixteen sums = own_costs(pair, 0);
    return first(sums.equal_to(sums.least()));
  }

  // Those of `spines` that the cabling lets join the pair.
  [[nodiscard]] SpineSet joining(TorPair pair, SpineSet spines) const {
    if (!cabled_.empty()) spines &= cabled_[pair.src] & cabled_[pair.dst];
    return bundles_ ? spines & bundles_->joining(pair) : spines;
  }
  // Whether a bundle that it needs is full, though the circuits at its ports may be what fills it.
  [[nodiscard]] bool lacks_fibres(CrossConnect circuit) const {
    return bundles_ && !has_free_fibres(circuit);
  }
  [[nodiscard]] Fibres fibres_for(CrossConnect circuit, Price price = nullptr) const {
    return bundles_ ? find_fibres(circuit, price) : Fibres();
  }
  // As `evicted` above, for circuits that are made together. Empty if there is no way.
  [[nodiscard]] std::optional<Move> evictions_for(std::span<const CrossConnect> circuits, Price price) const;
  // Each half of what holds the ports that `circuit` would take.
  [[nodiscard]] Displaced at_ports_of(CrossConnect circuit) const;
  // The cheapest circuit of a bundle on this spine, or any that is merely idle, and its cost. kLocked if
  // there is none to evict.
  [[nodiscard]] std::pair<CrossConnect, Worth> lightest_in(BundleId bundle, Spine spine,
                                                           std::span<const CrossConnect> but = {},
                                                           Price price = nullptr) const;

 private:
  static constexpr std::size_t kBlockSpines = Sixteen::kSize;

  struct alignas(64) Block {
    std::array<std::int16_t, kBlockSpines> cost;
    std::array<TorId, kBlockSpines> peer;
  };

  [[nodiscard]] std::size_t index(Side side, Spine spine) const {
    return side.value + (spine / kBlockSpines * sides_);
  }
  [[nodiscard]] const Block& block(Side side, Spine spine) const { return blocks_[index(side, spine)]; }
  [[nodiscard]] Sixteen own_costs(Side side, Spine spine) const {
    return Sixteen::load(block(side, spine).cost.data());
  }
  [[nodiscard]] Sixteen costs(Side side, Spine spine) const {
    const Sixteen own = own_costs(side, spine);
    if (costs_are_own_) [[likely]]
      return own;
    const Sixteen link =
        duplex_ ? own.joined_with(own_costs(opposite(side), spine), kLeastTraffic, kLocked - 1) : own;
    return closed_ == 0 ? link : link.with(sixteen_of(closed_, spine), kLocked);
  }
  [[nodiscard]] Sixteen own_costs(TorPair pair, Spine spine) const {
    return own_costs(sender(pair.src), spine) + own_costs(receiver(pair.dst), spine);
  }

  void move_fibre(TorId src, Spine spine, TorId dst);
  [[nodiscard]] FibreNeed need_of(CrossConnect circuit) const {
    return {bundles_->of(circuit), duplex_ ? std::optional(bundles_->of(circuit.reversed())) : std::nullopt};
  }
  [[nodiscard]] bool has_free_fibres(CrossConnect circuit) const {
    return !need_of(circuit).first_short([&](BundleId bundle) { return bundles_->free(bundle); });
  }
  // `wanted` and `going` have both halves of each link. Stops if `evict(circuit, cost)` returns false.
  bool free_fibres(const auto& wanted, auto& going, Price price, const auto& evict) const;
  [[nodiscard]] Fibres find_fibres(CrossConnect circuit, Price price) const;
  [[nodiscard]] Offer cheapest_ports(TorPair pair) const {
    const Worth cost = cheapest_cost(pair);
    return {first(select([=, this](Spine spine) { return own_costs(pair, spine).equal_to(cost); })), cost};
  }
  [[nodiscard]] Offer cheapest_on_equipment(TorPair pair) const {
    if (spines_ <= kBlockSpines) {
      // Most often the cheapest ports have a fibre too.
      const Sixteen sums = costs(sender(pair.src), 0) + costs(receiver(pair.dst), 0);
      const Worth cost = sums.least();
      const Spine spine = first(sums.equal_to(cost));
      if (cost < kLocked && !lacks_fibres({spine, pair.src, pair.dst})) return {spine, cost};
    }
    return search_cheapest(pair, ~SpineSet{0});
  }
  [[nodiscard]] Offer search_cheapest(TorPair pair, SpineSet among) const;

  // Both take a function of the first spine of a block. Few fabrics have a second, so that code is kept
  // apart.
  [[nodiscard, gnu::always_inline]] SpineSet select(auto test) const {
    return spines_ <= kBlockSpines ? test(0) : select_from_all(test);
  }
  [[nodiscard, gnu::always_inline]] Worth least(auto values) const {
    return spines_ <= kBlockSpines ? values(0).least() : least_of_all(values);
  }
  [[nodiscard, gnu::noinline, gnu::cold]] SpineSet select_from_all(auto test) const {
    SpineSet set = 0;
    for (Spine spine = 0; spine < spines_; spine += kBlockSpines) set |= SpineSet{test(spine)} << spine;
    return set;
  }
  [[nodiscard, gnu::noinline, gnu::cold]] Worth least_of_all(auto values) const {
    Worth low = values(0).least();
    for (Spine spine = kBlockSpines; spine < spines_; spine += kBlockSpines)
      low = std::min(low, values(spine).least());
    return low;
  }

  std::size_t sides_;
  std::size_t spines_;
  bool duplex_;
  std::optional<Bundles> bundles_;
  IdVector<TorId, SpineSet> cabled_;  // The spines that each ToR has ports on. Empty if all have all.
  SpineSet slow_ = 0;
  SpineSet closed_ = 0;
  bool plain_ = !duplex_ && !bundles_;
  // The usual cases, in which a port's or a circuit's cost can be read straight from the table.
  bool costs_are_own_ = !duplex_;
  bool offers_are_own_ = plain_;
  std::vector<Block> blocks_;  // The first sixteen spines of every side, then the next.
};

// New costs for the ports of one side, gathered in vector registers, so that finding the few that have
// changed takes no branch for each pair. The side has at most so many blocks of sixteen ports.
template <std::size_t kMostBlocks>
class PortTable::NewCosts {
 public:
  NewCosts(const PortTable& ports, Side side) : ports_(ports), side_(side) {
    for_each_block([&](std::size_t at, Spine spine) {
      peers_[at] = Sixteen::load(ports.block(side, spine).peer.data());
      costs_[at] = ports.own_costs(side, spine);
    });
  }

  [[nodiscard]] SpineSet spines_to(TorId peer) const {
    SpineSet spines = 0;
    for_each_block(
        [&](std::size_t at, Spine spine) { spines |= SpineSet{peers_[at].equal_to(peer.value)} << spine; });
    return spines;
  }
  void set(TorId peer, Worth cost) {
    for_each_block(
        [&](std::size_t at, Spine) { costs_[at] = costs_[at].with_at(peers_[at], peer.value, cost); });
  }
  [[nodiscard]] Worth cost(Spine spine) const {
    std::array<std::int16_t, kBlockSpines> block{};
    costs_[spine / kBlockSpines % kMostBlocks].store(block.data());
    return block[spine % kBlockSpines];
  }
  // The ports whose cost in the table is off by more than noise.
  [[nodiscard]] SpineSet changed() const {
    SpineSet spines = 0;
    for_each_block([&](std::size_t at, Spine spine) {
      spines |=
          SpineSet{costs_[at].template far_from<kPriceSteps>(ports_.own_costs(side_, spine), kLeastTraffic)}
          << spine;
    });
    return spines;
  }

 private:
  [[gnu::always_inline]] void for_each_block(auto&& visit) const {
    for (std::size_t at = 0; at < kMostBlocks && (at == 0 || at * kBlockSpines < ports_.spines_); ++at)
      visit(at, static_cast<Spine>(at * kBlockSpines));
  }

  const PortTable& ports_;
  Side side_;
  std::array<Sixteen, kMostBlocks> peers_;
  std::array<Sixteen, kMostBlocks> costs_;
};

// Tries circuits out on a table, and puts everything back when it goes out of scope. Trials nest.
class Trial {
 public:
  explicit Trial(PortTable& ports) : ports_(ports) {}
  Trial(const Trial&) = delete;
  Trial& operator=(const Trial&) = delete;
  ~Trial() {
    for (const Saved& old : saved_ | std::views::reverse) ports_.set(old.side, old.spine, old.peer, old.cost);
  }

  // The circuit's ports are locked for the rest of the trial. It evicts for its fibres if it must.
  void connect(CrossConnect circuit) {
    if (ports_.bundles() != nullptr) make_room(circuit);
    connect_half(circuit);
    if (!ports_.duplex()) return;
    if (circuit.dst == kNoTor) return vacate(receiver(circuit.src), circuit.spine);
    connect_half(circuit.reversed());
  }

 private:
  struct Saved {
    Side side;
    Spine spine;
    TorId peer;
    Worth cost;
  };

  void make_room(CrossConnect circuit);
  void connect_half(CrossConnect circuit) {
    vacate(sender(circuit.src), circuit.spine);
    if (circuit.dst == kNoTor) return;
    vacate(receiver(circuit.dst), circuit.spine);
    set(sender(circuit.src), circuit.spine, circuit.dst, kLocked);
    set(receiver(circuit.dst), circuit.spine, circuit.src, kLocked);
  }
  void vacate(Side side, Spine spine) {
    const TorId peer = ports_.peer(side, spine);
    if (peer == kNoTor) return;
    set(side, spine, kNoTor, 0);
    set(facing(side, peer), spine, kNoTor, 0);
  }
  void set(Side side, Spine spine, TorId peer, Worth cost) {
    saved_.push_back({side, spine, ports_.peer(side, spine), ports_.own_cost(side, spine)});
    ports_.set(side, spine, peer, cost);
  }

  PortTable& ports_;
  boost::container::small_vector<Saved, 6 * Move::static_capacity> saved_;
};

}  // namespace heliostat::planning
