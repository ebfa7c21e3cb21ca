#include "control/planner/advisers/balancer.h"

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
  }
  for (bool moved = false; !moved && !pass_.empty() && effort.work < work_before + kWorkPerBalancerStep;
       pass_.pop_back(), ++effort.work)
    moved = relieve(pass_.back(), effort);
  pass_work_ += effort.work - work_before;
  rested_at_ =
      effort.now + std::max(board_.flight_time() / kMostPassesInAFlight, kRestPerBalancerWork * pass_work_);
}

// The swap must repay its dark time as if the new circuit were worth twice the old.
Time Balancer::proven_at(TorPair pair) const {
  const HoldDown& hold_down = ledger_.hold_down();
  return ledger_.since(pair) + std::max(hold_down.to_break(pair.src, kFullLink),
                                        hold_down.to_repay(pair.src, 2 * kFullLink, kFullLink));
}

void Balancer::find_swap(Need need, Swap& best, Effort& effort) const {
  const PortTable& ports = board_.ports();
  const Side from = sender(need.pair.src);
  const Side to = receiver(need.pair.dst);
  const Worth most = Margins::least_to_evict(need.worth);
  const Rate left = board_.unserved(need.pair) - board_.fabric().link;
  const SpineSet spines = ports.cheaper_than(from, most) & ports.cheaper_than(to, most);
  for_each_spine(ports.joining(need.pair, spines), [&](Spine spine) {
    const CrossConnect circuit{spine, need.pair.src, need.pair.dst};
    const Worth cost = ports.cost(from, spine) + ports.cost(to, spine);
    if (cost >= std::min(most, kLocked)) return;
    effort.work += kWorkPerSearchStep;
    const Rate losers_left = board_.most_left_by({&circuit, 1});
    const Rate harm = losers_left + board_.scale().rate_of(cost - need.worth) * kWeightOfLostTraffic;
    if (losers_left <= left && (best.worth == 0 || harm < best.harm) &&
        is_spare(ports.fibres_for(circuit).cost))
      best = {circuit, need.worth, harm};
  });
}

// Returns whether it made a move. A side that may yet get one is listed again.
bool Balancer::relieve(Side side, Effort& effort) {
  Bars& bars = ledger_.bars();
  if (!bars.is_overfull(side, ledger_.loads())) return false;
  Swap best;
  for (const Waiter waiter : ledger_.waiters(side)) {
    const TorPair pair = pair_of(side, waiter.peer);
    if (waiter.worth < board_.threshold() || board_.conditions().stale(pair)) continue;
    effort.work += kWorkPerNeed;
    if (board_.unserved(pair) < board_.fabric().link * 2) continue;
    if (effort.now < proven_at(pair)) {
      bars.overfull().add(side);
    } else {
      find_swap(need_of(pair, ledger_.lack(pair)), best, effort);
    }
  }
  if (best.worth == 0) return false;
  bars.overfull().add(side);
  const Move whole = board_.with_fibres({best.circuit});
  const std::span move(whole.data(), whole.size());
  const bool admitted = staging_.admit(effort.now, move, kLongAgo, Mover::kRelief);
  effort.work += staging_.take_work();
  if (admitted) board_.connect(move, need_of(best.circuit.pair(), best.worth));
  return admitted;
}

}  // namespace heliostat::planning
