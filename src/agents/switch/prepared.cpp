#include "agents/switch/prepared.h"

namespace heliostat {

PreparedCircuits::PreparedCircuits(const Fabric& fabric, const Matching& committed, WorkList<TorId>& to_step)
    : timeout_(fabric.control.stuck_after),
      committed_(committed),
      to_step_(to_step),
      matching_(fabric.tors),
      ports_(fabric.tors) {}

void PreparedCircuits::add(Time now, TorId src, TorId dst) {
  if (committed_.dst_of(src) == dst) return;
  if (matching_.dst_of(src) != dst) {
    undo(src);
    undo(matching_.src_of(dst));
    matching_.connect(src, dst);
    to_step_.add(src);
  }
  ports_[src].prepared_at = now;
  timers_.add(now + timeout_, src);
  evict(now, src);
  evict(now, committed_.src_of(dst));
}

void PreparedCircuits::evict(Time now, TorId src) {
  if (src == kNoTor || committed_.dst_of(src) == kNoTor) return;
  ports_[src].evicted_at = now;
  ports_[src].evicted_dst = committed_.dst_of(src);
  timers_.add(now + timeout_, src);
  to_step_.add(src);
}

Time PreparedCircuits::commit(TorId src, TorId dst) {
  ports_[src].evicted_dst = kNoTor;
  if (matching_.dst_of(src) != dst) {
    undo(src);
    undo(matching_.src_of(dst));
    return kNever;
  }
  matching_.connect(src, kNoTor);
  ++kept_;
  return ports_[src].prepared_at;
}

void PreparedCircuits::expire(Time now) {
  timers_.take_due(
      now, [&](TorId src) { prefetch(src); },
      [&](Time due, TorId src) {
        if (prepare_runs(due, src)) undo(src);
        if (!eviction_runs(due, src)) return;
        ports_[src].evicted_dst = kNoTor;
        to_step_.add(src);
      });
}

Time PreparedCircuits::next_overdue() {
  return timers_.next([&](Time due, TorId src) { return prepare_runs(due, src) || eviction_runs(due, src); });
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
