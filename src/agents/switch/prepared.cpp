#include "agents/switch/prepared.h"

namespace heliostat {

PreparedCircuits::PreparedCircuits(const Fabric& fabric, const Matching& committed, WorkList<TorId>& to_step)
    : timeout_(fabric.control.stuck_after),
      committed_(committed),
      to_step_(to_step),
      matching_(fabric.tors),
      latest_(fabric.tors),
      evictions_(fabric.tors) {}

void PreparedCircuits::add(Time now, TorId src, TorId dst, bool from_leader) {
  const bool known = matching_.dst_of(src) == dst;
  if (committed_.dst_of(src) == dst || (known && !from_leader)) return;
  const auto has_either_port = [&](const Matching& matching) {
    return matching.dst_of(src) != kNoTor || matching.src_of(dst) != kNoTor;
  };
  if (!from_leader && (has_either_port(committed_) || has_either_port(matching_))) {
    ++refused_;
    return;
  }
  if (!known) {
    undo(src);
    undo(matching_.src_of(dst));
    matching_.connect(src, dst);
    to_step_.add(src);
  }
  latest_[src] = {now, from_leader};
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
  return latest_[src].from_leader ? latest_[src].at : kNever;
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
  count("refused", refused_);
  const auto waits = [&](TorId src) { return matching_.dst_of(src) != kNoTor; };
  metrics.push_back(Metric::gauge("switch_prepared_circuits", "Prepared circuits that wait for their commit",
                                  std::ranges::count_if(matching_.tors(), waits)));
}

}  // namespace heliostat
