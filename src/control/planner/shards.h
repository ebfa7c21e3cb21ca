// Splits the planner's bulk work by ToR, so that several threads can share it.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <span>
#include <vector>

#include "base/prefetch.h"
#include "control/planner/planner.h"

namespace heliostat::planning {

// Every ToR belongs to one shard. In a round, each part of the work owns the transmit sides of one shard, the
// receive sides of one, or one of each, and writes nothing else. So no result depends on how many threads run
// the parts, or in what order.
class Shards {
 public:
  Shards(const Fabric& fabric, ParallelFor parallel)
      : count_(fabric.planner.policy == Policy::kAdaptive ? fabric.planner.threads : 1),
        parallel_(std::move(parallel)),
        shard_of_(fabric.tors) {
    // Neighbours share cache lines, and one host's ToRs should still spread over all shards.
    const std::size_t run = std::clamp<std::size_t>(fabric.tors / (4 * count_), 1, 32);
    for (const TorId tor : shard_of_.ids())
      shard_of_[tor] = static_cast<std::uint8_t>(tor.value / run % count_);
  }

  [[nodiscard]] std::size_t count() const { return count_; }
  [[nodiscard]] std::size_t of(TorId tor) const { return shard_of_[tor]; }

  // Into how many parts to split `work` that would take so many rounds: 1 or count().
  [[nodiscard]] std::size_t parts_for(std::int64_t work, std::size_t rounds) const {
    return work > 2 * kWorkPerRound * static_cast<std::int64_t>(rounds) + kWorkToWake ? count_ : 1;
  }
  [[nodiscard]] std::size_t part_of(TorId tor, std::size_t parts) const { return parts == 1 ? 0 : of(tor); }

  // One round. `part` takes its number and returns its work. Returns what the slowest costs.
  std::int64_t run(std::size_t parts, auto&& part) const {
    if (parts == 1) return part(std::size_t{0});
    std::array<std::int64_t, kMaxPlannerThreads> work{};
    parallel_(parts, [&](std::size_t index) { work.at(index) = part(index); });
    return kWorkPerRound + (kSharingFactor * std::ranges::max(work));
  }

 private:
  static constexpr std::int64_t kWorkPerRound = 200;
  // Work is this much slower when its cache lines move between cores.
  static constexpr std::int64_t kSharingFactor = 2;
  static constexpr std::int64_t kWorkToWake = 2000;

  std::size_t count_;
  ParallelFor parallel_;
  IdVector<TorId, std::uint8_t> shard_of_;
};

// One value for each shard or part, on cache lines of its own.
template <class T>
class PerShard {
 public:
  explicit PerShard(const Shards& shards, const T& first = {}) : items_(shards.count(), {first}) {}

  T& operator[](std::size_t shard) { return items_[shard].value; }
  const T& operator[](std::size_t shard) const { return items_[shard].value; }
  auto all() { return items_ | std::views::transform(&Item::value); }
  [[nodiscard]] auto all() const { return items_ | std::views::transform(&Item::value); }

 private:
  struct alignas(2 * kCacheLineBytes) Item {
    T value;
  };

  std::vector<Item> items_;
};

// Items that each part leaves for others, to be taken in a later round.
template <class T>
class Exchange {
 public:
  explicit Exchange(const Shards& shards) : lists_(shards) {}

  std::vector<T>& list(std::size_t from, std::size_t to) { return lists_[from].at(to); }
  // Gives `take` each list for part `to`, and empties it. Returns how many items they held.
  std::int64_t deliver(std::size_t parts, std::size_t to, auto&& take) {
    std::int64_t items = 0;
    for (std::size_t from = 0; from < parts; ++from) {
      std::vector<T>& each = list(from, to);
      items += std::ssize(each);
      take(std::span<const T>(each));
      each.clear();
    }
    return items;
  }
  // For items that concern a sender of the part that lists them, and a receiver of the part that they are
  // listed for. In each round every part takes one of its own lists, and no two take those for the same
  // receivers. `fill` is called for each part first, and `take` returns its work.
  std::int64_t work_through(const Shards& shards, std::size_t parts, auto&& fill, auto&& take) {
    std::int64_t work = 0;
    for (std::size_t round = 0; round < parts; ++round) {
      work += shards.run(parts, [&](std::size_t part) {
        if (round == 0) fill(part);
        std::vector<T>& items = list(part, (part + round) % parts);
        const std::int64_t done = take(part, std::span<const T>(items));
        items.clear();
        return done;
      });
    }
    return work;
  }

 private:
  PerShard<std::array<std::vector<T>, kMaxPlannerThreads>> lists_;
};

}  // namespace heliostat::planning
