#include "control/planner/advisers/fillers.h"

namespace heliostat::planning {
namespace {

// A cabling of one stage may join only one pair in sixteen on a given spine.
constexpr std::size_t kMostPeersTried = 64;
// Passes that find nothing to do must not crowd out new needs.
constexpr Duration kRestPerFillerWork = 16 * kTimePerWork;
constexpr std::int64_t kSidesPerWork = 16;
// Most sides need nothing, and choosing the next task costs more than a look at one.
constexpr std::int64_t kWorkPerFillerStep = 64;
constexpr int kFlightsBetweenReviews = 8;  // Of the fillers' far ends.

int even_share(const Fabric& fabric) {
  return static_cast<int>((fabric.demand_aware.spines + fabric.tors - 2) / (fabric.tors - 1));
}

}  // namespace

Fillers::Fillers(Board& board, Ledger& ledger, const PeakRows& peaks)
    : board_(board),
      ports_(board.ports()),
      bars_(ledger.bars()),
      loads_(ledger.loads()),
      peaks_(peaks),
      slow_moves_(board, ledger),
      even_share_(even_share(board.fabric())),
      free_(std::size_t{2} * board.spines()),
      thinned_(2 * board.fabric().tors) {}

// Ports come free in many ways, so passes repeat for as long as any side is short of room.
Time Fillers::due() const {
  if (!pass_.empty()) return kLongAgo;
  if (!bars_.turned().empty()) return rested_at_;
  return bars_.any_short() ? std::max(next_pass_, rested_at_) : kNever;
}

HELIO_INNER_LOOP void Fillers::step(Effort& effort) {
  const std::int64_t work_before = effort.work++;
  if (pass_.empty()) begin_pass(effort);
  for (; !pass_.empty() && effort.work < work_before + kWorkPerFillerStep; ++effort.work) {
    const Side side = pass_.back();
    pass_.pop_back();
    if (!board_.conditions().stale(tor_of(side))) {
      if (board_.conditions().tors_gone > 0) free_from_the_dead(side);
      if (reviews_ends_) replace_dead_ends(side, effort);
      thin_out(side, effort);
      for_each_spine(free_ports(side), [&](Spine spine) { fill({side, spine}, effort); });
    }
  }
  pass_work_ += effort.work - work_before;
  rested_at_ = effort.now + kRestPerFillerWork * pass_work_;
}

void Fillers::join_loose_ends(Effort& effort) {
  if (!bars_.has_slow_optics() || board_.findings().emptied.empty()) return;
  const std::vector<Port> loose = std::exchange(board_.findings().emptied, {});
  for (std::vector<TorId>& tors : free_) tors.clear();
  for (const auto [side, spine] : loose) {
    board_.age_emptied({side, spine});
    free_peers({opposite(side), spine}).push_back(tor_of(side));
  }
  listed_ = true;
  for (const Port port : loose) {
    if (is_free(port.side, port.spine) && !board_.conditions().stale(tor_of(port.side))) fill(port, effort);
  }
  listed_ = false;
}

void Fillers::begin_pass(Effort& effort) {
  effort.work += std::ssize(bars_.turned());
  bars_.turned().drain([&](Side side) {
    if (!bars_.is_short(side)) let_go(side);
  });
  const auto sides = id_range<Side>(0, 2 * board_.fabric().tors);
  // Where traffic is announced, the next guess soon takes a free port, and a filler only makes work.
  std::ranges::copy_if(sides, std::back_inserter(pass_), [&](Side side) {
    return bars_.is_short(side) && (bars_.has_slow_optics() || !bars_.expects_traffic(tor_of(side)));
  });
  effort.work += static_cast<std::int64_t>(sides.size()) / kSidesPerWork;
  listed_ = false;
  reviews_ends_ = effort.now >= next_review_;
  if (reviews_ends_) next_review_ = effort.now + kFlightsBetweenReviews * board_.flight_time();
  pass_work_ = 0;
  next_pass_ = effort.now + board_.flight_time() / 2;
}

// Its fillers become idle circuits like any other, which go as new needs use up ports.
void Fillers::let_go(Side side) {
  for_each_spine(ports_.cheaper_than(side, kKept) & ~ports_.empty(side), [&](Spine spine) {
    const TorPair pair = pair_of(side, ports_.peer(side, spine));
    board_.findings().idled.push_back({{spine, pair.src, pair.dst}, kFreed});
  });
}

void Fillers::list_free_ports(Effort& effort) {
  for (std::vector<TorId>& tors : free_) tors.clear();
  for (const Side side : id_range<Side>(0, 2 * board_.fabric().tors)) {
    for_each_spine(free_ports(side),
                   [&](Spine spine) { free_peers({opposite(side), spine}).push_back(tor_of(side)); });
  }
  effort.work += static_cast<std::int64_t>(board_.fabric().tors) / kItemsPerWork;
}

// A circuit whose far end is dead relays nothing. It stays only while a change that waits counts on its
// traffic.
void Fillers::free_from_the_dead(Side side) {
  for_each_spine(ports_.cheaper_than(side, kLocked) & ~ports_.empty(side), [&](Spine spine) {
    const TorId peer = ports_.peer(side, spine);
    const TorPair pair = pair_of(side, peer);
    if (board_.conditions().gone(peer) && (!peaks_.keeps_peaks(peer) || peaks_.peak_of(pair) == Rate()))
      board_.connect({spine, pair.src, kNoTor});
  });
}

// What the ToR at a filler's far end can take over its rotors, beside its own traffic. One that lacks a
// rotor port may have no slot with the ToRs that matter.
Rate Fillers::room_beyond(Side far) const {
  const WorkingFabric& working = board_.parts().for_planning();
  const TorId tor = tor_of(far);
  if (working.ports(SpineKind::kRotor, tor) < working.spines(SpineKind::kRotor)) return {};
  const Rate own =
      loads_.unplanned[opposite(far)] + (sends(far) ? Rate() : Rate(loads_.senders[tor].remainder));
  const Rate elsewhere = working.rate(SpineKind::kStatic, tor) + working.rate(SpineKind::kPacket, tor);
  return working.rate(SpineKind::kRotor, tor) - std::max(own - elsewhere, Rate());
}

// A side that overflows gives up a filler whose far end can pass little on, but only for one that can pass on
// much. So where no ToR has room, the fillers stay, and serve as one of two circuits in a row.
[[gnu::noinline]] void Fillers::replace_dead_ends(Side side, Effort& effort) {
  const Rate most = std::min(board_.fabric().link, board_.parts().for_planning().rate(SpineKind::kRotor));
  if (most == Rate() || fillers_at(side) == 0 || !bars_.is_overfull(side, loads_)) return;
  for_each_spine(fillers_at(side), [&](Spine spine) {
    const Side far = facing(side, ports_.peer(side, spine));
    if (room_beyond(far) > most / 4 || bars_.is_overfull(far, loads_)) return;
    if (!std::exchange(listed_, true)) list_free_ports(effort);
    const std::vector<TorId>& peers = free_peers({side, spine});
    for (std::size_t tried = 0; tried < std::min(4 * peers.size(), kMostPeersTried); ++tried, ++effort.work) {
      const Side other = facing(side, peers[random_.below(peers.size())]);
      const TorPair pair = pair_of(side, tor_of(other));
      if (is_free(other, spine) && room_beyond(other) >= most * 3 / 4 && can_join(spine, pair) &&
          spare_circuits(pair) < most_for_pair() && slow_moves_.has_turn({{{spine, pair.src, pair.dst}}}))
        return board_.connect({spine, pair.src, pair.dst}, kFreed);
    }
  });
}

// A pair that was once heavy leaves many circuits side by side, which relay no more than a few would. They
// show as a change in the side's fillers, unless they came and went between two passes, which a review finds.
HELIO_INNER_LOOP void Fillers::thin_out(Side side, Effort& effort) {
  const SpineSet fillers = fillers_at(side);
  if (std::exchange(thinned_[side], fillers) == fillers && !reviews_ends_) return;
  for (SpineSet left = fillers; count(left) > most_for_pair(); effort.work += count(left) % 2) {
    const TorId peer = ports_.peer(side, first(left));
    const auto [src, dst] = pair_of(side, peer);
    SpineSet spines = left & ports_.spines_to(side, peer);
    left &= ~spines;
    for (int going = (count(spines) - most_for_pair() + 1) / 2; going > 0;
         --going, spines = but_first(spines)) {
      if (slow_moves_.has_turn({{{first(spines), src, kNoTor}}})) {
        board_.disconnect({first(spines), src, dst});
      } else {
        thinned_[side] = 0;  // So that the next pass looks again.
      }
    }
  }
}

void Fillers::fill(Port port, Effort& effort) {
  if (!std::exchange(listed_, true)) list_free_ports(effort);
  std::vector<TorId>& peers = free_peers(port);
  TorId best = kNoTor;
  TorId any = kNoTor;
  int fewest = most_for_pair();
  for (std::size_t tried = 0; tried < std::min(peers.size(), kMostPeersTried) && fewest > 0; ++effort.work) {
    std::swap(peers[tried], peers[tried + random_.below(peers.size() - tried)]);
    const TorId peer = peers[tried];
    if (!is_free(facing(port.side, peer), port.spine) || board_.conditions().stale(peer)) {
      peers[tried] = peers.back();
      peers.pop_back();
      continue;
    }
    ++tried;
    if (!ports_.duplex() || peer != tor_of(port.side)) any = peer;
    const TorPair pair = pair_of(port.side, peer);
    if (const int circuits = spare_circuits(pair); circuits < fewest && can_join(port.spine, pair))
      std::tie(best, fewest) = std::pair{peer, circuits};
  }
  if (best != kNoTor) {
    const auto [src, dst] = pair_of(port.side, best);
    board_.connect({port.spine, src, dst}, kFreed);
    effort.work += kWorkPerCircuit;
  } else if (any != kNoTor) {
    splice(port, any, effort);
  }
}

// Two free ports that may not be joined take the two ends of another filler. That leaves one circuit more, so
// it cannot go on for ever.
void Fillers::splice(Port port, TorId free_peer, Effort& effort) {
  constexpr int kTries = 4;
  const auto [side, spine] = port;
  for (int tried = 0; tried < kTries; ++tried, effort.work += kWorkPerSearchStep) {
    const Side far = facing(side, TorId(random_.below(board_.fabric().tors)));
    if (!holds(fillers_at(far), spine)) continue;
    const TorId near = ports_.peer(far, spine);
    const std::array pairs{pair_of(side, tor_of(far)), pair_of(facing(side, free_peer), near)};
    const auto both_fit = [&] {
      Trial trial(board_.ports_for_trial());
      return std::ranges::all_of(pairs, [&](TorPair pair) {
        if (!can_join(port.spine, pair) || spare_circuits(pair) >= most_for_pair()) return false;
        trial.connect({port.spine, pair.src, pair.dst});
        return true;
      });
    };
    if (!both_fit()) continue;
    for (const auto [src, dst] : pairs) board_.connect({spine, src, dst}, kFreed);
    return;
  }
}

// A port that has only just been emptied costs more, so needs have the first turn at it.
SpineSet Fillers::free_ports(Side side) const {
  return ports_.cheaper_than(side, kFreed) & ports_.empty(side);
}

bool Fillers::is_free(Side side, Spine spine) const {
  return ports_.cost(side, spine) == kEmpty && ports_.peer(side, spine) == kNoTor;
}

SpineSet Fillers::fillers_at(Side side) const {
  return ports_.cheaper_than(side, kIdle) & ~ports_.empty(side);
}

int Fillers::spare_circuits(TorPair pair) const {
  return count(ports_.spines_of(pair) & ports_.own_cheaper_than(sender(pair.src), kLeastTraffic + 1));
}

bool Fillers::can_join(Spine spine, TorPair pair) const {
  return pair.src != pair.dst && !board_.conditions().stale(pair) &&
         !ports_.lacks_fibres({spine, pair.src, pair.dst});
}

}  // namespace heliostat::planning
