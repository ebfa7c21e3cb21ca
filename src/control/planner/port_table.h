// Who holds each demand-aware port, and what taking it would cost.
#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <vector>

#include "control/planner/sixteen.h"
#include "control/planner/wire.h"

namespace heliostat::planning {

// Sixteen ports of one end share a cache line, so the queries below are a few vector instructions each.
class PortTable {
 public:
  struct Offer {
    Lane lane = 0;
    Worth cost = 0;
  };

  // Every port starts free.
  PortTable(std::size_t tors, std::size_t lanes) : ends_(2 * tors), lanes_(lanes) {
    for (std::size_t from = 0; from == 0 || from < lanes; from += kBlockLanes) {
      Block fresh{};
      fresh.peer.fill(kNoTor);
      for (std::size_t at = 0; at < kBlockLanes; ++at) fresh.cost[at] = from + at < lanes ? 0 : kLocked;
      blocks_.insert(blocks_.end(), ends_, fresh);
    }
  }

  [[nodiscard]] TorId peer(End end, Lane lane) const { return block(end, lane).peer[lane % kBlockLanes]; }
  [[nodiscard]] Worth cost(End end, Lane lane) const { return block(end, lane).cost[lane % kBlockLanes]; }
  [[nodiscard]] std::optional<Wire> holder(End end, Lane lane) const {
    const TorId other = peer(end, lane);
    if (other == kNoTor) return std::nullopt;
    const TorPair pair = pair_of(end, other);
    return Wire{lane, pair.src, pair.dst};
  }
  [[nodiscard]] bool has(Wire wire) const { return peer(sender(wire.src), wire.lane) == wire.dst; }

  void set(End end, Lane lane, TorId peer, Worth cost) {
    Block& ports = blocks_[index(end, lane)];
    ports.peer[lane % kBlockLanes] = peer;
    ports.cost[lane % kBlockLanes] = static_cast<std::int16_t>(cost);
  }

  void set_peer(End end, Lane lane, TorId peer) { blocks_[index(end, lane)].peer[lane % kBlockLanes] = peer; }
  // Returns the end's lowest cost afterwards.
  Worth set_costs(End end, LaneSet lanes, Worth cost) {
    return least([=, this](Lane lane) {
      const Sixteen changed = costs(end, lane).with(lanes >> lane, cost);
      changed.store(blocks_[index(end, lane)].cost.data());
      return changed;
    });
  }

  void prefetch(End end) const { prefetch_line(block(end, 0)); }

  // The lanes on which a pair has circuits.
  [[nodiscard]] LaneSet lanes_of(TorPair pair) const {
    return select([=, this](Lane lane) {
      return Sixteen::load(block(sender(pair.src), lane).peer.data()).equal_to(pair.dst.value);
    });
  }
  [[nodiscard]] LaneSet cheaper_than(End end, Worth limit) const {
    return select([=, this](Lane lane) { return costs(end, lane).less_than(std::clamp(limit, 0, kLocked)); });
  }
  [[nodiscard]] Worth lowest_cost(End end) const {
    return least([=, this](Lane lane) { return costs(end, lane); });
  }
  // The ports of an end that hold no circuit.
  [[nodiscard]] LaneSet empty(End end) const {
    return select(
        [=, this](Lane lane) { return Sixteen::load(block(end, lane).peer.data()).equal_to(kNoTor.value); });
  }
  // The lanes on which a pair's two ports cost nothing.
  [[nodiscard]] LaneSet free_for(TorPair pair) const {
    return select([=, this](Lane lane) { return costs(pair, lane).equal_to(0); });
  }
  // Whether a pair's two ports cost less than `limit` together on some lane.
  [[nodiscard]] bool costs_under(TorPair pair, Worth limit) const {
    return select([=, this](Lane lane) { return costs(pair, lane).less_than(limit); }) != 0;
  }
  [[nodiscard]] Worth cheapest_cost(TorPair pair) const {
    return least([=, this](Lane lane) { return costs(pair, lane); });
  }
  // The lane on which a pair's two ports cost least together; the lowest such.
  [[nodiscard]] Offer cheapest(TorPair pair) const {
    const Worth cost = cheapest_cost(pair);
    return {first(select([=, this](Lane lane) { return costs(pair, lane).equal_to(cost); })), cost};
  }

 private:
  static constexpr std::size_t kBlockLanes = Sixteen::kSize;

  struct alignas(64) Block {
    std::array<std::int16_t, kBlockLanes> cost;
    std::array<TorId, kBlockLanes> peer;
  };

  [[nodiscard]] std::size_t index(End end, Lane lane) const {
    return end.value + (lane / kBlockLanes * ends_);
  }
  [[nodiscard]] const Block& block(End end, Lane lane) const { return blocks_[index(end, lane)]; }
  [[nodiscard]] Sixteen costs(End end, Lane lane) const {
    return Sixteen::load(block(end, lane).cost.data());
  }
  [[nodiscard]] Sixteen costs(TorPair pair, Lane lane) const {
    return costs(sender(pair.src), lane) + costs(receiver(pair.dst), lane);
  }

  // Both take a function of the first lane of a block. Few fabrics have a second, so that code is kept apart.
  [[nodiscard, gnu::always_inline]] LaneSet select(auto test) const {
    return lanes_ <= kBlockLanes ? test(0) : select_from_all(test);
  }
  [[nodiscard, gnu::always_inline]] Worth least(auto values) const {
    return lanes_ <= kBlockLanes ? values(0).least() : least_of_all(values);
  }
  [[nodiscard, gnu::noinline, gnu::cold]] LaneSet select_from_all(auto test) const {
    LaneSet set = 0;
    for (Lane lane = 0; lane < lanes_; lane += kBlockLanes) set |= test(lane) << lane;
    return set;
  }
  [[nodiscard, gnu::noinline, gnu::cold]] Worth least_of_all(auto values) const {
    Worth low = values(0).least();
    for (Lane lane = kBlockLanes; lane < lanes_; lane += kBlockLanes)
      low = std::min(low, values(lane).least());
    return low;
  }

  std::size_t ends_;
  std::size_t lanes_;
  std::vector<Block> blocks_;  // The first sixteen lanes of every end, then the next.
};

// Tries wires out on a table, and puts everything back when it goes out of scope. Trials nest.
class Trial {
 public:
  explicit Trial(PortTable& ports) : ports_(ports) {}
  Trial(const Trial&) = delete;
  Trial& operator=(const Trial&) = delete;
  ~Trial() {
    for (const Saved& old : saved_ | std::views::reverse) ports_.set(old.end, old.lane, old.peer, old.cost);
  }

  // The wire's ports are locked for the rest of the trial.
  void connect(Wire wire) {
    vacate(sender(wire.src), wire.lane);
    if (wire.dst == kNoTor) return;
    vacate(receiver(wire.dst), wire.lane);
    set(sender(wire.src), wire.lane, wire.dst, kLocked);
    set(receiver(wire.dst), wire.lane, wire.src, kLocked);
  }

 private:
  struct Saved {
    End end;
    Lane lane;
    TorId peer;
    Worth cost;
  };

  void vacate(End end, Lane lane) {
    const TorId peer = ports_.peer(end, lane);
    if (peer == kNoTor) return;
    set(end, lane, kNoTor, 0);
    set(facing(end, peer), lane, kNoTor, 0);
  }
  void set(End end, Lane lane, TorId peer, Worth cost) {
    saved_.push_back({end, lane, ports_.peer(end, lane), ports_.cost(end, lane)});
    ports_.set(end, lane, peer, cost);
  }

  PortTable& ports_;
  boost::container::static_vector<Saved, 6 * Move::static_capacity> saved_;
};

}  // namespace heliostat::planning
