#include "control/planner/advisers/balancer.h"

#include "control/planner/advisers/slow_moves.h"

namespace heliostat::planning {
namespace {

// Passes that find nothing to do must not crowd out new needs.
constexpr Duration kRestPerBalancerWork = 16 * kTimePerWork;
constexpr std::int64_t kWorkPerBalancerStep = 64;
constexpr int kMostPassesInAFlight = 8;
// Direct traffic that a swap gives up counts so many times as much as traffic that it passes to another pair.
constexpr std::int64_t kWeightOfLostTraffic = 16;

}  // namespace

Time Balancer::due() const {
  if (!pass_.empty()) return kLongAgo;
  return ledger_.bars().overfull().empty() ? kNever : rested_at_;
}

// A step ends with a move, so that the ledger books that before the next.
void Balancer::step(Effort& effort) {
  const std::int64_t work_before = effort.work;
  if (pass_.empty()) {
    ledger_.bars().overfull().drain([&](Side side) { pass_.push_back(side); });
    pass_work_ = 0;
    cycles_.forget();
  }
  for (bool moved = false; !moved && !pass_.empty() && effort.work < work_before + kWorkPerBalancerStep;
       pass_.pop_back(), ++effort.work)
    moved = relieve(pass_.back(), effort);
  pass_work_ += effort.work - work_before;
  rested_at_ =
      effort.now + std::max(board_.flight_time() / kMostPassesInAFlight, kRestPerBalancerWork * pass_work_);
}

void Balancer::look_again(Effort& effort) {
  shut_out_.drain([&](Side side) {
    ledger_.bars().overfull().add(side);
    ++effort.work;
  });
}

void Balancer::find_swap(Need need, Swap& best, Effort& effort) const {
  const PortTable& ports = board_.ports();
  const Side from = sender(need.pair.src);
  const Side to = receiver(need.pair.dst);
  const Worth most = Margins::least_to_evict(need.worth);
  const SpineSet spines = ports.cheaper_than(from, most) & ports.cheaper_than(to, most);
  for_each_spine(ports.joining(need.pair, spines), [&](Spine spine) {
    const CrossConnect circuit{spine, need.pair.src, need.pair.dst};
    const Worth cost = ports.cost(from, spine) + ports.cost(to, spine);
    if (cost >= std::min(most, kLocked)) return;
    effort.work += kWorkPerSearchStep;
    if (!evens_out(board_, circuit)) return;
    const Rate harm =
        board_.most_left_by({&circuit, 1}) + board_.scale().rate_of(cost - need.worth) * kWeightOfLostTraffic;
    if ((best.worth == 0 || harm < best.harm) && is_spare(ports.fibres_for(circuit).cost))
      best = {circuit, need.worth, harm};
  });
}

// Of a cycle that is too long for one stage, the first part leaves a free port at each end, and plain swaps
// go on from there.
Move Balancer::find_cycle(Need need, Effort& effort) {
  Move cycle;
  for (Spine spine = 0; spine < board_.spines() && cycle.empty(); ++spine)
    cycle = cycles_.find(effort.now, need.pair.src, spine);
  effort.work += kWorkPerSearchStep * cycles_.take_steps();
  const std::int64_t most = std::clamp<std::int64_t>(staging_.most_dark() / 2, 2, kLongestMove);
  if (std::ssize(cycle) > most) cycle.erase(cycle.begin() + most, cycle.end());
  return cycle;
}

// This can pay only with duplex links, where the losers may have used the ports for the other direction.
Move Balancer::find_one_for_two(Need need, Effort& effort) const {
  const PortTable& ports = board_.ports();
  Move best;
  if (!ports.duplex()) return best;
  Rate least = Rate() - board_.circuit_rate(need.pair) / 2;
  const Worth most = std::min(Margins::least_to_evict(need.worth), kLocked);
  const SpineSet spines =
      ports.cheaper_than(sender(need.pair.src), most) & ports.cheaper_than(receiver(need.pair.dst), most);
  for_each_spine(ports.joining(need.pair, spines & ~ports.spines_of(need.pair)), [&](Spine spine) {
    const CrossConnect circuit{spine, need.pair.src, need.pair.dst};
    effort.work += kWorkPerSearchStep;
    if (!evens_out(board_, circuit) || !is_spare(ports.fibres_for(circuit).cost)) return;
    effort.work += 4 * kWorkPerTrade;
    if (const Rate added = ledger_.added_overflow({&circuit, 1}); added < least) {
      least = added;
      best = {circuit};
    }
  });
  return best;
}

bool Balancer::make(const Move& move, Need need, Effort& effort) {
  const Move whole = board_.with_fibres(move);
  const std::span circuits(whole.data(), whole.size());
  // Each circuit of a cycle has a fibre by itself, but several may have counted on the same one.
  const auto evicts_traffic = [&](CrossConnect each) {
    return each.dst == kNoTor && !is_spare(board_.ports().cost(sender(each.src), each.spine));
  };
  const bool admitted = std::ranges::none_of(circuits, evicts_traffic) &&
                        SlowMoves(board_, ledger_).allows(need, circuits) &&
                        staging_.admit(effort.now, circuits, kLongAgo, Mover::kRelief);
  effort.work += staging_.take_work();
  if (admitted) board_.connect(circuits, need);
  return admitted;
}

// Returns whether it made a move. A side that may yet get one is listed again.
bool Balancer::relieve(Side side, Effort& effort) {
  Bars& bars = ledger_.bars();
  if (!bars.is_overfull(side, ledger_.loads())) return false;
  Swap best;
  boost::container::small_vector<Need, 4> needy;
  for (const Waiter waiter : ledger_.waiters(side)) {
    const TorPair pair = pair_of(side, waiter.peer);
    if (waiter.worth < board_.threshold() || board_.conditions().stale(pair)) continue;
    effort.work += kWorkPerNeed;
    if (board_.unserved(pair) < board_.circuit_rate(pair) * 2) continue;
    if (effort.now < ledger_.proven_to_share(pair)) {
      bars.overfull().add(side);
    } else {
      find_swap(needy.emplace_back(need_of(pair, ledger_.lack(pair))), best, effort);
    }
  }
  if (best.worth != 0) {
    bars.overfull().add(side);
    return make({best.circuit}, need_of(best.circuit.pair(), best.worth), effort);
  }
  if (!ledger_.margins().smallest()) {
    if (!needy.empty()) shut_out_.add(side);
    return false;
  }
  for (const Need need : needy) {
    Move move = find_cycle(need, effort);
    if (move.empty()) move = find_one_for_two(need, effort);
    if (move.empty()) continue;
    bars.overfull().add(side);
    return make(move, need, effort);
  }
  return false;
}

}  // namespace heliostat::planning
