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

// Runs that cover the set, and begin and end in it. Two members that are at most `step` apart are in one run.
std::vector<TorRun> runs_of(const TorSet& set, std::size_t step) {
  std::vector<TorRun> runs;
  const TorSet gaps = ~set;
  for (std::size_t first = set.find_first(); first != TorSet::npos;) {
    const std::size_t end = std::min(gaps.find_next(first), set.size());
    if (runs.empty() || first >= runs.back().first + runs.back().count + step) runs.push_back({first, 0});
    runs.back().count = end - runs.back().first;
    first = set.find_next(end - 1);
  }
  return runs;
}

class Reachability {
 public:
  Reachability(const Topology& topology, const Outages& outages)
      : topology_(topology),
        outages_(outages),
        tors_(topology.tors()),
        down_(tors_),
        barred_(topology.static_spines().size() + topology.rotor_spines().size()) {
    for (std::size_t tor = 0; tor < tors_; ++tor) down_[tor] = outages.down(TorId(tor));
    no_relay_ = down_;
    for (const auto& [spine, tor] : outages.drains.parts) {
      if (tor && !spine) no_relay_.set(tor->value);
      if (tor && spine && spine->value < barred_.size()) bar(*spine, {tor->value, 1});
    }
    for (const SpineId spine : barred_.ids()) {
      for (const BrokenLinks::Run& run : outages.links.on(spine))
        bar(spine, {run.first.value, std::size_t{run.end.value} - run.first.value});
    }
  }

  // Relays that reach each other over static spines reach the same others, so one search serves them all.
  [[nodiscard]] std::uint64_t unreachable_pairs() const {
    if (rotors_surely_suffice()) return 0;
    std::uint64_t pairs = 0;
    TorSet done = no_relay_;
    TorSet reach_all(tors_);
    for (std::size_t pivot = 0; pivot < tors_; ++pivot) {
      if (done[pivot]) continue;
      const TorSet settled = search(TorId(pivot), &Topology::static_dsts, down_) | down_;
      const TorSet peers = search(TorId(pivot), &Topology::static_srcs, ~settled | no_relay_);
      done |= peers;
      if (settled.all()) {
        reach_all |= peers;
        continue;
      }
      for (std::size_t src = peers.find_first(); src != TorSet::npos; src = peers.find_next(src))
        pairs += beyond_rotors(TorId(src), settled);
    }
    const TorSet drained = no_relay_ - down_;
    for (std::size_t src = drained.find_first(); src != TorSet::npos; src = drained.find_next(src)) {
      const bool joined = std::ranges::any_of(topology_.static_spines(), [&](SpineId spine) {
        const TorId next = topology_.static_dst(spine, TorId(src));
        return works(spine, TorId(src), next) && reach_all[next.value];
      });
      if (!joined)
        pairs += beyond_rotors(TorId(src), search(TorId(src), &Topology::static_dsts, down_) | down_);
    }
    return pairs;
  }

 private:
  using Neighbours = std::span<const TorId> (Topology::*)(TorId) const;

  void bar(SpineId spine, TorRun ports) {
    barred_[spine].resize(tors_);
    add(barred_[spine], ports);
  }

  [[nodiscard]] bool works(SpineId spine, TorId from, TorId to) const {
    const TorSet& barred = barred_[spine];
    return to != kNoTor && !outages_.down(spine) &&
           (barred.empty() || !(barred[from.value] || barred[to.value]));
  }

  // Under generated rotors all ToRs have equally many peers each way. If the peers of a sender and those of a
  // receiver must overlap in more ToRs than are out of order, one of them is a relay.
  [[nodiscard]] bool rotors_surely_suffice() const {
    if (!topology_.rotors_generated()) return false;
    TorSet peers(tors_);
    TorSet doubtful = no_relay_;
    std::vector<std::size_t> ports_lost(tors_);
    for (const SpineId spine : topology_.rotor_spines()) {
      if (outages_.down(spine)) continue;
      add_sweeps(peers, spine, std::array{TorRun{0, 1}});
      const TorSet& barred = barred_[spine];
      for (std::size_t tor = barred.find_first(); tor != TorSet::npos; tor = barred.find_next(tor)) {
        ++ports_lost[tor];
        doubtful.set(tor);
      }
    }
    const std::size_t each = peers.reset(0).count();
    const std::size_t lost = std::ranges::max(ports_lost) * topology_.rotor_slots();
    return (lost == 0 && each == tors_ - 1) || 2 * each > tors_ + (2 * lost) + doubtful.count();
  }

  [[nodiscard]] TorSet search(TorId start, Neighbours neighbours, const TorSet& excluded) const {
    TorSet seen = excluded;
    seen.set(start.value);
    for (std::vector<TorId> stack = {start}; !stack.empty();) {
      const TorId from = stack.back();
      const std::span<const TorId> next = (topology_.*neighbours)(from);
      stack.pop_back();
      for (const SpineId spine : topology_.static_spines()) {
        const TorId tor = next[spine.value];
        if (works(spine, from, tor) && !seen.test_set(tor.value) && !no_relay_[tor.value])
          stack.push_back(tor);
      }
    }
    return seen - excluded;
  }

  // A generated rotor sweeps one run of ToRs in a cycle, and the next ToR's run is one further on.
  void add_sweeps(TorSet& reached, SpineId spine, std::span<const TorRun> senders) const {
    for (const TorRun run : senders) {
      if (topology_.rotors_generated()) {
        const TorId first = topology_.rotor_dst(spine, 0, TorId(run.first));
        const TorId last = topology_.rotor_dst(spine, topology_.rotor_slots() - 1, TorId(run.first));
        add(reached, {first.value, (tors_ + last.value - first.value) % tors_ + run.count});
        continue;
      }
      for (const TorId src : id_range<TorId>(run.first, run.first + run.count)) {
        for (std::size_t slot = 0; slot < topology_.rotor_slots(); ++slot) {
          if (const TorId dst = topology_.rotor_dst(spine, slot, src); dst != kNoTor) reached.set(dst.value);
        }
      }
    }
  }

  [[nodiscard]] TorSet one_rotor_hop(const TorSet& senders) const {
    // Senders that are at most one sweep apart leave no gap between their sweeps.
    const std::size_t step = topology_.rotors_generated() ? topology_.rotor_slots() : 1;
    const std::vector<TorRun> runs = runs_of(senders, step);
    TorSet reached(tors_);
    for (const SpineId spine : topology_.rotor_spines()) {
      if (outages_.down(spine)) continue;
      if (barred_[spine].empty()) {
        add_sweeps(reached, spine, runs);
      } else {
        TorSet ends(tors_);
        add_sweeps(ends, spine, runs_of(senders - barred_[spine], step));
        reached |= ends - barred_[spine];
      }
    }
    return reached;
  }

  // How many ToRs that are not `settled` no rotor path from `src` leads to.
  [[nodiscard]] std::size_t beyond_rotors(TorId src, TorSet settled) const {
    const TorSet direct = one_rotor_hop(TorSet(tors_).set(src.value));
    settled |= direct;
    if (!settled.all()) settled |= one_rotor_hop(direct - no_relay_);
    return tors_ - settled.count();
  }

  const Topology& topology_;
  const Outages& outages_;
  std::size_t tors_;
  TorSet down_;
  TorSet no_relay_;                   // Down or drained.
  IdVector<SpineId, TorSet> barred_;  // Broken and drained ports. Of size 0 for a spine that has none.
};

}  // namespace

std::uint64_t Topology::unreachable_pairs(const Outages& outages) const {
  return Reachability(*this, outages).unreachable_pairs();
}

}  // namespace heliostat
