// Topology::unreachable_pairs, in memory that grows only with the number of ToRs.
#include "fabric/reachability.h"

#include <boost/dynamic_bitset.hpp>
#include <limits>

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

}  // namespace

class UnreachableCount::Search {
 public:
  Search(const Topology& topology, Outages outages)
      : topology_(topology),
        outages_(std::move(outages)),
        tors_(topology.tors()),
        down_(tors_),
        barred_(topology.static_spines().size() + topology.rotor_spines().size()) {
    for (std::size_t tor = 0; tor < tors_; ++tor) down_[tor] = outages_.down(TorId(tor));
    no_relay_ = down_;
    for (const auto& [spine, tor, device] : outages_.drains.parts) {
      if (tor && !spine) no_relay_.set(tor->value);
      if (tor && spine && spine->value < barred_.size()) bar(*spine, {tor->value, 1});
    }
    for (const SpineId spine : barred_.ids()) {
      for (const BrokenLinks::Run& run : outages_.links.on(spine))
        bar(spine, {run.first.value, std::size_t{run.end.value} - run.first.value});
    }
    for (const SpineId id : topology.packet_switches()) {
      if (outages_.down(id)) continue;
      TorSet cut_off(tors_);
      for (const BrokenLinks::Run& run : outages_.links.on(id))
        add(cut_off, {run.first.value, std::size_t{run.end.value} - run.first.value});
      if (cut_off.is_subset_of(down_)) return;
      on_packet_switches_.push_back(~cut_off);
    }
    if (rotors_surely_suffice()) return;
    pivots_ = ~no_relay_;
    drained_ = no_relay_ - down_;
    reach_all_.resize(tors_);
    pivot_ = pivots_.find_first();
    drained_src_ = drained_.find_first();
  }

  std::optional<std::uint64_t> advance(std::size_t work) {
    for (work_ = 0; work_ < work; work_ += kSetsOfAStep * down_.num_blocks()) {
      if (peer_ != TorSet::npos) {
        pairs_ += beyond_rotors(TorId(peer_), settled_);
        peer_ = peers_.find_next(peer_);
      } else if (pivot_ != TorSet::npos) {
        find_peers(TorId(pivot_));
        pivot_ = pivots_.find_next(pivot_);
      } else if (drained_src_ != TorSet::npos) {
        pairs_ += beyond_drained(TorId(drained_src_));
        drained_src_ = drained_.find_next(drained_src_);
      } else {
        return pairs_;
      }
    }
    return std::nullopt;
  }

 private:
  using Neighbours = std::span<const TorId> (Topology::*)(TorId) const;

  // Work is counted in words of a set, and in ports. These are the passes over a set, and the words' worth of
  // adding a run.
  static constexpr std::size_t kSetsOfAStep = 4;
  static constexpr std::size_t kWorkOfARun = 16;

  // Relays that reach each other over static spines reach the same others, so one search serves them all.
  void find_peers(TorId pivot) {
    settled_ = search(pivot, &Topology::static_dsts, down_) | down_;
    peers_ = search(pivot, &Topology::static_srcs, ~settled_ | no_relay_);
    pivots_ -= peers_;
    if (settled_.all()) {
      reach_all_ |= peers_;
    } else {
      peer_ = peers_.find_first();
    }
  }

  [[nodiscard]] std::size_t beyond_drained(TorId src) const {
    const bool joined = std::ranges::any_of(topology_.static_spines(), [&](SpineId spine) {
      const TorId next = topology_.static_dst(spine, src);
      return works(spine, src, next) && reach_all_[next.value];
    });
    return joined ? 0 : beyond_rotors(src, search(src, &Topology::static_dsts, down_) | down_);
  }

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
      work_ += next.size();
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
        work_ += kWorkOfARun + ((topology_.rotor_slots() + run.count) / TorSet::bits_per_block);
        const TorId first = topology_.rotor_dst(spine, 0, TorId(run.first));
        const TorId last = topology_.rotor_dst(spine, topology_.rotor_slots() - 1, TorId(run.first));
        add(reached, {first.value, (tors_ + last.value - first.value) % tors_ + run.count});
        continue;
      }
      work_ += run.count * topology_.rotor_slots();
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
        work_ += kSetsOfAStep * ends.num_blocks();
        add_sweeps(ends, spine, runs_of(senders - barred_[spine], step));
        reached |= ends - barred_[spine];
      }
    }
    return reached;
  }

  // How many ToRs that are not `settled` neither the packet network nor a rotor path from `src` leads to.
  [[nodiscard]] std::size_t beyond_rotors(TorId src, TorSet settled) const {
    for (const TorSet& joined : on_packet_switches_) {
      if (joined[src.value]) settled |= joined;
    }
    const TorSet direct = one_rotor_hop(TorSet(tors_).set(src.value));
    settled |= direct;
    if (!settled.all()) settled |= one_rotor_hop(direct - no_relay_);
    return tors_ - settled.count();
  }

  const Topology& topology_;
  Outages outages_;
  std::size_t tors_;
  TorSet down_;
  TorSet no_relay_;                         // Down or drained.
  IdVector<SpineId, TorSet> barred_;        // Broken and drained ports. Of size 0 for a spine that has none.
  std::vector<TorSet> on_packet_switches_;  // For each that works, the ToRs that it joins.

  // The ToRs that are still to be done are the members of each set from its cursor on.
  TorSet pivots_;
  std::size_t pivot_ = TorSet::npos;
  TorSet peers_;  // Of the last pivot.
  std::size_t peer_ = TorSet::npos;
  TorSet drained_;
  std::size_t drained_src_ = TorSet::npos;

  TorSet settled_;  // Those that the peers reach over static spines, or need not reach.
  TorSet reach_all_;
  std::uint64_t pairs_ = 0;
  mutable std::size_t work_ = 0;
};

UnreachableCount::UnreachableCount(const Topology& topology, Outages outages)
    : search_(std::make_unique<Search>(topology, std::move(outages))) {}

UnreachableCount::~UnreachableCount() = default;

std::optional<std::uint64_t> UnreachableCount::advance(std::size_t work) { return search_->advance(work); }

std::uint64_t Topology::unreachable_pairs(const Outages& outages) const {
  UnreachableCount count(*this, outages);
  for (;;) {
    if (const std::optional<std::uint64_t> pairs = count.advance(std::numeric_limits<std::size_t>::max()))
      return *pairs;
  }
}

}  // namespace heliostat
