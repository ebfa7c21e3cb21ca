#include "experiment/fast/drain_orders.h"

#include "emulation/links/frame_links.h"

namespace heliostat::fast {
namespace {

// A host finds a part quiet only at a sweep of its links, and the hosts sweep in turn. This is the last sweep
// of the one whose turn comes next.
Time swept_by_all(const Site& site, Time now) {
  const Duration period = FrameLinks::sweep_period(site.fabric.control);
  Time next = kNever;
  for (const HostId host : site.layout.all_hosts())
    next = std::min(next, next_multiple(now, period, site.layout.stagger(host, period)));
  return next - period;
}

}  // namespace

void DrainOrders::advance(Time now, Time rested_at) {
  const bool vacated = !waiting_.empty() && watch_.waiting() != waiting_;
  if (std::exchange(orders_count_, state_.facts().orders_count) != state_.facts().orders_count || vacated) {
    send(now, rested_at);
  } else if (!any_in_use()) {
    return;
  }
  report_progress(now);
}

// Orders leave with the leader's next sweep, and a collector passes them on in its answer to a report. The
// last frames that took a part come a little later still.
void DrainOrders::send(Time now, Time rested_at) {
  const Fabric& fabric = site_.fabric;
  const Duration period = fabric.control.report_period;
  const Time at = next_multiple(now, period) + period / 4 + 2 * fabric.rehearsal.hop;
  const DrainSet drains = state_.ordered_drains();
  const DrainSet added = drains.without(use_.drains());
  const DrainSet waited = std::exchange(waiting_, watch_.waiting());
  use_.set(at, drains);
  const DrainSet tried = std::exchange(on_trial_, state_.room_waits().on_trial);
  unkept_ = tried.without(tried.without(drains));
  unkept_.add(on_trial_);
  kept_at_ = on_trial_.empty() ? at + period : kNever;
  for (const Drain& part : added.parts) {
    if (!part.spine || !state_.steers(*part.spine)) use_.use(at + fabric.data_plane.frame_period, part);
  }
  // A drain that has outwaited the traffic and its peak finds its part long quiet.
  const bool has_traffic =
      std::ranges::any_of(demand_.traffic(), [](const auto& tor) { return tor.sent > Rate(); });
  for (const Drain& part : waited.without(waiting_).parts) {
    // A frame does not say which device it crossed.
    if (!part.spine || part.device || !has_traffic) continue;
    const Time last_frame =
        rested_at == kNever ? at : std::min(at, rested_at + (2 * fabric.data_plane.frame_period));
    use_.use(state_.steers(*part.spine) ? last_frame : at + period, part);
  }
  sent_.push_back({at, drains, !waiting_.empty()});
}

void DrainOrders::report_progress(Time now) {
  use_.expire(swept_by_all(site_, now));
  OrderProgress progress{.orders = state_.facts().orders_id, .drains_in_use = use_.in_use()};
  if (now >= kept_at_) unkept_ = {};
  for (const Drain& part : unkept_.parts)
    progress.drains_in_use.add(use_.drains().index_of(part).value_or(0));
  if (demand_.progress_of(HostId(0)) == progress) return;
  DemandUpdate update{.whole = true};
  for (const HostId host : site_.layout.all_hosts())
    update.ages.push_back({.host = host, .stamp = {kBoot, 1, now}, .progress = progress});
  demand_.take(now, 0, update);
}

void DrainOrders::take(Time end, std::vector<Orders>& orders) {
  orders.clear();
  for (; next_due() < end; sent_.pop_front()) orders.push_back(std::move(sent_.front()));
}

}  // namespace heliostat::fast
