// Topology::unreachable_pairs, in memory that grows only with the number of ToRs.
#include <boost/dynamic_bitset.hpp>

#include "fabric/topology.h"

namespace heliostat {
namespace {

using TorSet = boost::dynamic_bitset<>;

// Consecutive ToRs, wrapping around after the last.
struct TorRun {
  std::size_t first;
  std::size_t count;
};

void add(TorSet& set, TorRun run) {
  const std::size_t count = std::min(run.count, set.size());
  const std::size_t before_wrap = std::min(count, set.size() - run.first);
  set.set(run.first, before_wrap, true);
  set.set(0, count - before_wrap, true);
}

class Reachability {
 public:
  Reachability(const Topology& topology, const Outages& outages)
      : topology_(topology), outages_(outages), tors_(topology.tors()), down_(tors_) {
    for (std::size_t tor = 0; tor < tors_; ++tor)
      down_[tor] = outages.down(TorId(tor)) || outages.drains.has({.tor = TorId(tor)});
  }

  // ToRs that reach each other over static spines reach the same others, so one search serves them all.
  [[nodiscard]] std::uint64_t unreachable_pairs() const {
    std::uint64_t pairs = 0;
    TorSet done = down_;
    for (std::size_t pivot = 0; pivot < tors_; ++pivot) {
      if (done[pivot]) continue;
      const TorSet settled = search(TorId(pivot), &Topology::static_dsts, down_) | down_;
      const TorSet peers = search(TorId(pivot), &Topology::static_srcs, ~settled | down_);
      done |= peers;
      if (settled.all()) continue;
      for (std::size_t src = peers.find_first(); src != TorSet::npos; src = peers.find_next(src)) {
        pairs += tors_ - with_rotor_paths(TorId(src), settled).count();
      }
    }
    return pairs;
  }

 private:
  using Neighbours = std::span<const TorId> (Topology::*)(TorId) const;

  [[nodiscard]] TorSet search(TorId start, Neighbours neighbours, const TorSet& barred) const {
    TorSet seen = barred;
    seen.set(start.value);
    for (std::vector<TorId> stack = {start}; !stack.empty();) {
      const TorId from = stack.back();
      const std::span<const TorId> next = (topology_.*neighbours)(from);
      stack.pop_back();
      for (const SpineId spine : topology_.static_spines()) {
        const TorId tor = next[spine.value];
        if (tor == kNoTor || outages_.down(spine) || outages_.drains.has_port(spine, from, tor)) continue;
        if (!seen.test_set(tor.value)) stack.push_back(tor);
      }
    }
    return seen - barred;
  }

  // A generated rotor sweeps one run of ToRs in a cycle. An operator's gives a run of one in each slot.
  [[nodiscard]] std::vector<TorRun> rotor_neighbours(TorId src) const {
    const std::size_t step = topology_.rotors_generated() ? topology_.rotor_slots() : 1;
    std::vector<TorRun> runs;
    for (const SpineId spine : topology_.rotor_spines()) {
      if (outages_.down(spine) || outages_.drains.has_any_port(spine)) continue;
      for (std::size_t slot = 0; slot < topology_.rotor_slots(); slot += step) {
        const TorId first = topology_.rotor_dst(spine, slot, src);
        const TorId last = topology_.rotor_dst(spine, slot + step - 1, src);
        if (first != kNoTor) runs.push_back({first.value, (tors_ + last.value - first.value) % tors_ + 1});
      }
    }
    return runs;
  }

  [[nodiscard]] TorRun trim_down_ends(TorRun run) const {
    while (run.count > 0 && down_[run.first]) run = {(run.first + 1) % tors_, run.count - 1};
    while (run.count > 0 && down_[(run.first + run.count - 1) % tors_]) --run.count;
    return run;
  }

  [[nodiscard]] TorSet with_rotor_paths(TorId src, TorSet reached) const {
    const std::vector<TorRun> direct = rotor_neighbours(src);
    for (const TorRun run : direct) add(reached, run);
    for (const TorRun run : direct) {
      if (reached.all()) break;
      const TorRun relays = trim_down_ends(run);
      if (relays.count == 0) continue;
      // The first and the last relay of a run are at most one sweep apart, so their sweeps leave no gap.
      for (const TorRun onward : rotor_neighbours(TorId(relays.first))) {
        add(reached, {onward.first, onward.count + relays.count - 1});
      }
    }
    return reached;
  }

  const Topology& topology_;
  const Outages& outages_;
  std::size_t tors_;
  TorSet down_;
};

}  // namespace

std::uint64_t Topology::unreachable_pairs(const Outages& outages) const {
  return Reachability(*this, outages).unreachable_pairs();
}

}  // namespace heliostat
