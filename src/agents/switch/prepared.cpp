#include "agents/switch/prepared.h"

namespace heliostat {

PreparedCircuits::PreparedCircuits(const Fabric& fabric, const Matching& committed, WorkList<TorId>& to_step)
    : timeout_(fabric.control.stuck_after),
      committed_(committed),
      to_step_(to_step),
      matching_(fabric.tors),
      prepared_at_(fabric.tors),
      evictions_(fabric.tors) {}

void PreparedCircuits::add(Time now, TorId src, TorId dst) {
  if (committed_.dst_of(src) == dst) return;
  if (matching_.dst_of(src) != dst) {
    undo(src);
    undo(matching_.src_of(dst));
    matching_.connect(src, dst);
    to_step_.add(src);
  }
  prepared_at_[src] = now;
  timers_.push_back({now, src});
  evict(now, src);
  evict(now, committed_.src_of(dst));
}

void PreparedCircuits::evict(Time now, TorId src) {
  if (src == kNoTor || committed_.dst_of(src) == kNoTor) return;
  evictions_[src] = {now, committed_.dst_of(src)};
  timers_.push_back({now, src});
  to_step_.add(src);
}

Time PreparedCircuits::commit(TorId src, TorId dst) {
  evictions_[src] = {};
  if (matching_.dst_of(src) != dst) {
    undo(src);
    undo(matching_.src_of(dst));
    return kNever;
  }
  matching_.connect(src, kNoTor);
  ++kept_;
  return prepared_at_[src];
}

void PreparedCircuits::undo_all() {
  for (const Timer& timer : std::exchange(timers_, {})) undo(timer);
}

Time PreparedCircuits::expire(Time now) {
  for (; !timers_.empty(); timers_.pop_front()) {
    const Timer& oldest = timers_.front();
    if (!prepare_runs(oldest) && !eviction_runs(oldest)) continue;
    if (now < oldest.at + timeout_) return oldest.at + timeout_;
    undo(oldest);
  }
  return kNever;
}

void PreparedCircuits::undo(const Timer& timer) {
  if (prepare_runs(timer)) undo(timer.src);
  if (!eviction_runs(timer)) return;
  evictions_[timer.src] = {};
  to_step_.add(timer.src);
}

void PreparedCircuits::undo(TorId src) {
  if (src == kNoTor || matching_.dst_of(src) == kNoTor) return;
  matching_.connect(src, kNoTor);
  to_step_.add(src);
  ++undone_;
}

void PreparedCircuits::measure(std::vector<Metric>& metrics) const {
  const auto count = [&](std::string_view outcome, std::uint64_t circuits) {
    metrics.push_back(
        Metric::counter("switch_prepares_total", "Prepared circuits, by what became of them", circuits)
            .with("outcome", outcome));
  };
  count("committed", kept_);
  count("undone", undone_);
  const auto waits = [&](TorId src) { return matching_.dst_of(src) != kNoTor; };
  metrics.push_back(Metric::gauge("switch_prepared_circuits", "Prepared circuits that wait for their commit",
                                  std::ranges::count_if(matching_.tors(), waits)));
}

}  // namespace heliostat
