#include "control/planner/drained_ports.h"

namespace heliostat::planning {

void DrainedPorts::set(Time now, const DrainSet& drains) {
  const std::size_t tors = board_.fabric().tors;
  IdVector<Side, SpineSet> drained(2 * tors);
  for (const auto& [spine, tor] : drains.parts) {
    if (spine && board_.fabric().kind_of(*spine) != SpineKind::kDemandAware) continue;
    const SpineSet spines = spine ? only(board_.draft().index_of(*spine)) : board_.all_spines();
    for (const TorId each : id_range<TorId>(tor ? tor->value : 0, tor ? tor->value + 1U : tors)) {
      drained[sender(each)] |= spines;
      drained[receiver(each)] |= spines;
    }
  }
  leaving_.clear();
  for (const TorId src : id_range<TorId>(0, tors)) {
    for_each_spine(board_.all_spines() & ~board_.ports().empty(sender(src)), [&](Spine spine) {
      const TorId dst = board_.ports().peer(sender(src), spine);
      if (!holds(drained[sender(src)] | drained[receiver(dst)], spine)) return;
      // A ToR takes no new circuit on a drained port, so one that is still dark must not be counted on.
      if (!board_.lit({spine, src, dst})) return board_.connect({spine, src, kNoTor});
      leaving_.push_back({spine, src, dst});
    });
  }
  board_.set_drained(std::move(drained));
  if (leaving_.empty()) board_.drained_ports_emptied();
  staging_.set_drained(drains);
  next_ = 0;
  next_pass_ = now + board_.flight_time();  // The policy has the first turn.
}

void DrainedPorts::remove_circuits(Effort& effort) {
  constexpr std::int64_t kWorkPerTurn = 10;
  board_.review(effort);
  if (effort.now < next_pass_) return effort.resume_at(next_pass_);
  for (; next_ < leaving_.size() && !effort.spent(); effort.work += kWorkPerTurn) {
    const CrossConnect circuit = leaving_[next_];
    if (board_.ports().has(circuit)) {
      if (!may_go(effort, circuit)) {
        ++next_;
        continue;
      }
      board_.connect({circuit.spine, circuit.src, kNoTor});
    }
    leaving_[next_] = leaving_.back();
    leaving_.pop_back();
  }
  if (leaving_.empty()) return board_.drained_ports_emptied();
  if (next_ < leaving_.size()) return effort.resume_at(effort.now);
  next_ = 0;
  effort.resume_at(next_pass_ = effort.now + board_.flight_time() / 2);
}

bool DrainedPorts::may_go(Effort& effort, CrossConnect circuit) {
  const auto [spine, src, dst] = circuit;
  const Conditions& conditions = board_.conditions();
  const SpineSet broken = conditions.down | conditions.failed[sender(src)] | conditions.failed[receiver(dst)];
  if (holds(broken, spine) || conditions.gone(src) || conditions.gone(dst)) return true;
  if (conditions.stale(src)) return false;
  const SpineSet others = board_.ports().spines_of(circuit.pair()) & board_.working(src);
  const SpineSet lit = others & board_.draft().lit(src);
  if (count(lit) >= board_.scale().claim(board_.row(src).find(dst)).in_use()) return true;
  if (lit != others) return false;
  board_.review(effort);
  ledger_.catch_up(effort);
  const bool admitted = staging_.admit_drained(circuit);
  effort.work += staging_.take_work();
  return admitted;
}

}  // namespace heliostat::planning
