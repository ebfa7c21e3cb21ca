#include "control/controller/live/demand_table.h"

#include <algorithm>

#include "base/prefetch.h"

namespace heliostat {
namespace {

constexpr std::size_t kRowsAhead = 8;
// These take about 0.1 ms.
constexpr std::size_t kChangesASlice = 256;

}  // namespace

DemandTable::DemandTable(const Site& site, std::unique_ptr<Forecasts> forecasts)
    : site_(site),
      control_(site.fabric.control),
      rows_(site.fabric),
      heard_directly_(site.fabric.tors, kLongAgo),
      hosts_(site.layout.hosts),
      collectors_(site.layout.collectors),
      forecasts_(forecasts ? std::move(forecasts) : std::make_unique<Forecasts>(site.fabric)),
      guesses_(site.fabric) {}

void DemandTable::take(Time now, std::uint32_t collector, const DemandUpdate& update) {
  take_waiting_updates();
  if (std::optional<Intake> intake = begin_update(now, collector, update))
    continue_update(now, collectors_[collector], update, *intake, intake->changes.size());
}

void DemandTable::take_in_slices(Time now, std::uint32_t collector, DemandUpdate update) {
  waiting_.push_back({now, collector, std::move(update)});
}

void DemandTable::take_slice() {
  auto& [at, collector, update, intake] = waiting_.front();
  if (!intake) intake = begin_update(at, collector, update);
  if (!intake || continue_update(at, collectors_[collector], update, *intake, kChangesASlice))
    waiting_.pop_front();
}

void DemandTable::take_waiting_updates() {
  while (!waiting_.empty()) take_slice();
}

// Returns nothing if the update is to be ignored.
auto DemandTable::begin_update(Time now, std::uint32_t collector, const DemandUpdate& update)
    -> std::optional<Intake> {
  if (collector >= collectors_.size()) return std::nullopt;
  Source& source = collectors_[collector];
  const bool same_boot = update.collector == source.boot;
  if (same_boot && update.sequence <= source.sequence && !update.whole) return std::nullopt;
  source.has_gap = !update.whole && (source.has_gap || !same_boot || update.sequence != source.sequence + 1);
  source.boot = update.collector;
  source.sequence = update.sequence;
  source.heard_at = time_sent(now, update.dated);
  source.sent_at = update.sent_at;
  if (update.dated) distance_.note(now, now - source.heard_at + update.distance);
  if (update.whole) source.owes_rows = false;

  const std::vector<HostAge>& ages = source.ages.read(update, source.has_gap);
  for (const HostAge& report : ages) choose_boot(now, report);
  if (update.whole) {
    for (const HostAge& report : ages) {
      Host& host = hosts_[report.host];
      if (report.stamp.incarnation == host.vouched.incarnation && report.stamp.sequence >= host.missed)
        host.missed = 0;
    }
  }
  auto changes = split_row_changes(update.changes, rows_.size());
  if (!changes) source.has_gap = true;
  return Intake{&ages, std::move(changes).value_or(std::vector<RowPatch>())};
}

// Takes at `most` so many changes, and returns whether the update is done with.
bool DemandTable::continue_update(Time now, Source& source, const DemandUpdate& update, Intake& intake,
                                  std::size_t most) {
  const std::span<const RowPatch> left = std::span(intake.changes).subspan(intake.taken);
  const std::size_t count = std::min(most, left.size());
  const bool good = take_changes(now, update, left.first(count));
  intake.taken += count;
  changed_.drain([&](TorId tor) { news_.push_back(rows_.row(tor)); });
  tell_planner(now);
  if (good && count < left.size()) return false;
  if (!good) source.has_gap = true;
  if (source.has_gap) return true;  // The ages speak of rows that we may not have.
  for (const HostAge& report : *intake.ages) take_age(now, source.heard_at, report, source);
  tell_planner(now);
  if (intake.ages->empty()) return true;
  // Even at a collector that keeps up, a host's oldest row waits for its period, and the word of it for half.
  const Duration at_collector =
      std::ranges::min(*intake.ages, {}, &HostAge::age).age - control_.report_period * 3 / 2;
  note_row_age(now, now - source.heard_at + std::max(at_collector, update.distance));
  return true;
}

void DemandTable::note_row_age(Time now, Duration age) {
  least_row_age_ = std::min(least_row_age_, age);
  if (now < row_age_due_ || planner_ == nullptr) return;
  row_age_due_ = now + control_.report_period;
  age = std::chrono::floor<std::chrono::milliseconds>(std::exchange(least_row_age_, Duration::max()));
  if (std::exchange(told_row_age_, age) != age) planner_->observe(seen::RowAge{age});
}

// Returns false if the update is malformed.
bool DemandTable::take_changes(Time now, const DemandUpdate& update, std::span<const RowPatch> changes) {
  // The leader has had most of these rows from their hosts, and need not load them.
  for (const RowPatch& change : changes.first(std::min(changes.size(), 2 * kRowsAhead)))
    rows_.expect_version(change.src);
  const auto load = [&](const RowPatch& change) {
    if (&change + (2 * kRowsAhead) <= &changes.back())
      rows_.expect_version((&change + (2 * kRowsAhead))->src);
    if (change.sequence != rows_.version(change.src).sequence) rows_.expect_row(change.src);
  };
  bool good = true;
  DemandRow row;
  for_each_ahead<kRowsAhead>(changes, load, [&](const RowPatch& change) {
    const HostId id = site_.layout.host_of(change.src);
    const auto newest = std::ranges::lower_bound(update.stamps, id, {}, &HostStamp::host);
    good = good && newest != update.stamps.end() && newest->host == id;
    if (!good) return;
    const ReportStamp stamp{newest->stamp.incarnation, change.sequence};
    if (!is_newest(stamp, change.src)) return;
    const RowStore::Version known = rows_.version(change.src);
    if (!change.whole() &&
        (known.boot != stamp.incarnation || known.sequence != change.sequence - change.since)) {
      hosts_[id].missed = std::max(hosts_[id].missed, change.sequence);
      return;
    }
    good = apply_row_change(change, rows_.row(change.src), rows_.size(), row);
    if (good && keep_row(now, stamp, row.view())) changed_.add(change.src);
  });
  return good;
}

void DemandTable::choose_boot(Time now, const HostAge& report) {
  Host& host = hosts_[report.host];
  if (report.stamp.incarnation == host.vouched.incarnation || now <= host.rows_from + stale_after()) return;
  host.vouched = {report.stamp.incarnation};
  host.vouched_for = kNever;
  host.missed = 0;
  for (const TorId tor : site_.layout.tors_of(report.host)) {
    rows_.forget_version(tor);
    heard_directly_[tor] = kLongAgo;
  }
  set_stale(now, report.host, true);
}

void DemandTable::take_age(Time now, Time sent_at, const HostAge& report, Source& source) {
  Host& host = hosts_[report.host];
  const Incarnation boot = host.vouched.incarnation;
  if (report.stamp.incarnation != boot || report.stamp.sequence < host.vouched.sequence) return;
  const auto of_this_boot = [&](TorId tor) { return rows_.version(tor).boot == boot; };
  if (host.missed != 0 ||
      (host.stale && !std::ranges::all_of(site_.layout.tors_of(report.host), of_this_boot))) {
    source.owes_rows = true;
    return;
  }
  host.vouched = report.stamp;
  note_overflow(report.host, report.stamp, report.overflow);
  host.vouched_for = sent_at - report.age;
  take_progress(report.host, report.stamp, report.progress,
                host.vouched_for - std::min<Duration>(report.overflow.age, 24h));
  host.rows_from = std::max(host.rows_from, host.vouched_for);
  if (now <= host.vouched_for + stale_after()) set_stale(now, report.host, host.progress.unmetered);
}

// A report that came straight from its host may have overtaken those that a collector passes on.
void DemandTable::take_progress(HostId id, ReportStamp stamp, const std::optional<OrderProgress>& progress,
                                Time counted_at) {
  Host& host = hosts_[id];
  if (stamp.incarnation == host.progress_from.incarnation && stamp.sequence < host.progress_from.sequence)
    return;
  host.progress_from = stamp;
  host.progress = progress.value_or(OrderProgress());
  heard_real_tor_ = heard_real_tor_ || host.progress.circuits_only;
  if (!host.progress.unmetered) host.counted_at = counted_at;
}

void DemandTable::take(Time now, HostId host, Reports&& reports) {
  // Steady traffic leaves no calm in which to file its rows, so holding them would only add work.
  if (!reports.urgent || !reports.burst) return take(now, host, reports);
  take_waiting_updates();
  for_each_ahead<kRowsAhead>(
      reports.rows, [&](const RowView& row) { rows_.expect_version(row.src); },
      [&](const RowView& row) {
        if (site_.layout.host_of(row.src) != host || !is_newest(reports.stamp, row.src)) return;
        news_.push_back(row);
        forecasts_->heard(row.src);
      });
  rows_.hold(now, {reports.stamp.incarnation, reports.stamp.sequence}, std::move(reports.rows), news_);
  if (!news_.empty() && !is_planned_for(host)) news_.clear();
  tell_planner(now);
}

void DemandTable::take(Time now, HostId host, const Reports& reports) {
  take_waiting_updates();
  for_each_ahead<kRowsAhead>(
      reports.rows, [&](const RowView& row) { expect(row.src); },
      [&](const RowView& row) {
        if (site_.layout.host_of(row.src) == host && is_newest(reports.stamp, row.src) &&
            keep_row(now, reports.stamp, row))
          news_.push_back(row);
      });
  tell_planner(now);
  if (reports.urgent || host.value >= hosts_.size() ||
      reports.stamp.incarnation != hosts_[host].vouched.incarnation)
    return;
  note_overflow(host, reports.stamp, reports.overflow);
  // The host does not know our clock, but its collector has dated an earlier report. Clocks may differ by 1%.
  const Host& known = hosts_[host];
  const Duration since = std::min<Duration>(reports.stamp.sent_at - known.vouched.sent_at, 24h);
  const Time measured_at =
      known.vouched_for == kNever ? now : time_sent(now, known.vouched_for + since + since / 100);
  if (reports.copied) {  // Models of hosts give their progress apart from their rows.
    take_progress(host, reports.stamp, reports.progress,
                  measured_at - std::min<Duration>(reports.overflow.age, 24h));
  }
  for (const DemandRows::Head& head : reports.rows.heads) {
    if (site_.layout.host_of(head.src) == host) heard_directly_[head.src] = measured_at;
  }
  Time oldest = now;
  for (const TorId tor : site_.layout.tors_of(host)) oldest = std::min(oldest, heard_directly_[tor]);
  hosts_[host].rows_from = std::max(hosts_[host].rows_from, oldest);
  if (now <= oldest + stale_after()) set_stale(now, host, known.progress.unmetered);
  tell_planner(now);
}

bool DemandTable::lacks_collector(HostId host) const {
  const Host& known = hosts_[host];
  return !known.stale && (known.vouched_for == kNever ||
                          known.rows_from > known.vouched_for + stale_after() + control_.quiet_after);
}

std::optional<HostId> DemandTable::first_behind(RequestId orders) const {
  for (const HostId host : hosts_.ids()) {
    if (!stale(host) && progress_of(host).orders != orders) return host;
  }
  return std::nullopt;
}

// Nothing says when the drops in the first report of a boot happened, so they are not counted.
void DemandTable::note_overflow(HostId host, ReportStamp stamp, Overflow overflow) {
  Host& known = hosts_[host];
  if (stamp.incarnation == known.overflow_from.incarnation) {
    if (stamp.sequence <= known.overflow_from.sequence) return;
    dropped_ += std::clamp(overflow.dropped - known.overflow.dropped, Bytes(), Overflow::kMostQueued);
  }
  if (overflow.has_sent) rows_.filed_peaks().note_traffic();
  known.overflow = overflow;
  known.overflow_from = stamp;
}

Overflow DemandTable::overflow() const {
  Overflow all{dropped_};
  for (const Host& host : hosts_) {
    if (!host.gone) all.queued += host.overflow.queued;
    if (host.stale) continue;
    all.lingers = all.lingers || host.overflow.lingers;
    all.age = std::max(all.age, host.overflow.age);
  }
  return all;
}

// The first boot that is heard of becomes the one that is followed.
bool DemandTable::is_newest(ReportStamp stamp, TorId tor) {
  Incarnation& followed = hosts_[site_.layout.host_of(tor)].vouched.incarnation;
  if (followed == Incarnation()) followed = stamp.incarnation;
  const RowStore::Version known = rows_.version(tor);
  return stamp.incarnation == followed && (known.boot != followed || stamp.sequence > known.sequence);
}

// Returns whether the planner is to get it.
bool DemandTable::keep_row(Time now, ReportStamp stamp, const RowView& row) {
  rows_.keep(now, {stamp.incarnation, stamp.sequence}, row);
  forecasts_->heard(row.src);
  return is_planned_for(site_.layout.host_of(row.src));
}

void DemandTable::tell_planner(Time now) {
  if (!news_.empty()) planner_->set_demand(now, news_);
  news_.clear();
}

void DemandTable::disconnected(std::uint32_t collector) {
  take_waiting_updates();
  if (collector < collectors_.size()) collectors_[collector].heard_at = kLongAgo;
}

Time DemandTable::advance(Time now, bool leading, Outbox& out, const SwitchesOn& switches) {
  const bool role_changed = std::exchange(leading_, leading) != leading;
  if (now < next_sweep_ && !role_changed) {
    if (!waiting_.empty()) take_slice();
    return waiting_.empty() ? next_sweep_ : now;
  }
  take_waiting_updates();  // Or their hosts might pass for stale.
  next_sweep_ = next_multiple(now, control_.report_period);
  find_stale(now, switches);
  rows_.filed_peaks().advance(now, [&](TorId tor) { return stale(site_.layout.host_of(tor)); });
  find_dead_spines(now);
  set_faults(list_faults());
  const std::optional<Ration> told = std::exchange(ration_, ration());
  for (std::uint32_t index = 0; index < collectors_.size(); ++index) {
    Source& source = collectors_[index];
    const bool silent = !hears(now, index);
    const bool wants_whole = source.has_gap || source.owes_rows;
    Duration pause = control_.heartbeat();
    // One that has restarted passes nothing on until it is asked.
    if (silent) pause = control_.report_period;
    if (wants_whole) pause = (control_.stale_after / 2) + distance_.get();
    if (now < source.asked_at + pause && !role_changed && ration_ == told) continue;
    source.asked_at = now;
    out.send({Role::kCollector, index},
             DemandInterest{leading, wants_whole, silent,
                            leading && !orders_withheld_ ? std::optional(orders_) : std::nullopt,
                            ClockReading{now, source.sent_at}, exact_, unconfirmed_, resume_, ration_});
  }
  return next_sweep_;
}

void DemandTable::note_silent_hosts(Time now, bool has_leader, const std::function<bool()>& changes_wait) {
  if (now < next_note_) return;
  const bool was_paused = now > std::exchange(next_note_, now + control_.heartbeat()) + control_.quiet_after;
  const bool in_touch = has_leader && !was_paused && !std::ranges::all_of(hosts_, &Host::stale);
  in_touch_since_ = in_touch ? std::min(in_touch_since_, now) : kNever;
  // A replica that has only just found its leader may have yet to hear of a change.
  if (in_touch_since_ > now - control_.lease || std::ranges::none_of(hosts_, &Host::stale) || changes_wait())
    return;
  for (const TorId tor : rows_.tors())
    rows_.filed_peaks().set_silent_before_waits(tor, stale(site_.layout.host_of(tor)));
}

void DemandTable::set_orders(HostOrders orders) {
  orders_ = std::move(orders);
  for (Source& source : collectors_) source.asked_at = kLongAgo;
}

void DemandTable::want_exact_rates(bool exact) {
  if (std::exchange(exact_, exact) == exact) return;
  for (Source& source : collectors_) source.asked_at = kLongAgo;
}

void DemandTable::withhold_orders(bool withheld) {
  if (std::exchange(orders_withheld_, withheld) && !withheld) set_orders(orders_);
}

Time DemandTable::look_ahead(Time now, Policy policy) {
  if (policy != forecasting_for_ && forecasts_->reserve()) {
    forecasting_for_ = policy;
    forecasts_->forecaster().set_policy(policy);
    guesses_.set_policy(policy);
  }
  const Forecaster::Slice slice = forecasts_->advance(now, reader());
  guesses_.take(slice.news);
  const Time files_at = rows_.file_some(now);
  if (planner_ == nullptr || slice.news.empty()) return std::min(slice.next, files_at);
  planner_->observe(seen::Expected{slice.news});
  return now;
}

bool DemandTable::is_gone(Time now, HostId id, const SwitchesOn& switches) {
  Host& host = hosts_[id];
  const std::optional<bool> reached = switches ? switches(id) : std::nullopt;
  // A switch takes this long to notice that a host has fallen silent, and to say so.
  if (reached == true) host.alive_at = now - control_.quiet_after - control_.heartbeat();
  // A little early, so that the move is waiting at the switch when the lease ends, but is not yet called
  // stuck.
  const Duration gone_after =
      std::max(control_.lease_at_switch() - control_.stuck_after / 2, control_.lease / 2);
  // A host without its counters tells no more of its traffic than a dead one, and must hold up no more.
  const Time measured_at = host.progress.unmetered ? kLongAgo : host.rows_from;
  return reached == false && now >= std::max({measured_at, host.alive_at, first_sweep_}) + gone_after;
}

void DemandTable::find_stale(Time now, const SwitchesOn& switches) {
  first_sweep_ = std::min(first_sweep_, now);
  for (const HostId host : hosts_.ids()) {
    const Duration age = now - hosts_[host].rows_from;
    if (age > stale_after()) set_stale(now, host, true);
    if (hosts_[host].stale) set_gone(now, host, is_gone(now, host, switches));
    if (!leading_ || hosts_[host].rows_from == kLongAgo) continue;
    const std::size_t tors = site_.layout.tors_of(host).size();
    row_ages_.sampled += tors;
    if (age >= late_after()) row_ages_.over_three_periods += tors;
  }
}

void DemandTable::find_dead_spines(Time now) {
  IdVector<SpineId, std::size_t> lost_by(site_.fabric.switch_count(), 0);
  std::size_t reporting = 0;
  for (const Host& host : hosts_) {
    // A host that has just started calls no spine lost, as it has not yet listened for long enough.
    const bool unsure = host.progress.lost_spines.empty() && now < host.stale_at + (2 * control_.quiet_after);
    if (host.stale || unsure) continue;
    ++reporting;
    for (const SpineId spine : host.progress.lost_spines) {
      if (spine.value < lost_by.size()) ++lost_by[spine];
    }
  }
  if (reporting == 0) return;
  dead_spines_.clear();
  std::ranges::copy_if(lost_by.ids(), std::back_inserter(dead_spines_),
                       [&](SpineId spine) { return 2 * lost_by[spine] > reporting; });
}

// A stale host's last word on its links stands.
LinkFaults DemandTable::list_faults() const {
  LinkFaults faults;
  for (const SpineId spine : dead_spines_) faults.push_back({spine, TorId(0), TorId(site_.fabric.tors - 1)});
  for (const HostId host : hosts_.ids()) {
    const auto add = [&](std::optional<SpineId> spine) {
      faults.push_back({spine, site_.layout.first_tor(host), TorId(site_.layout.end_tor(host).value - 1)});
    };
    if (gone(host)) {
      add(std::nullopt);
      continue;
    }
    for (const SpineId spine : hosts_[host].progress.lost_spines) {
      if (!std::ranges::binary_search(dead_spines_, spine)) add(spine);
    }
  }
  std::erase_if(faults, [&](const LinkFault& fault) {
    return fault.spine && site_.fabric.kind_of(*fault.spine) == SpineKind::kDemandAware;
  });
  std::ranges::sort(faults);
  faults.erase(std::ranges::unique(faults).begin(), faults.end());
  return faults;
}

void DemandTable::set_faults(LinkFaults faults) {
  if (faults == faults_) return;
  faults_ = std::move(faults);
  if (planner_ != nullptr) planner_->observe(seen::Faults{faults_});
}

void DemandTable::set_stale(Time now, HostId host, bool stale) {
  if (hosts_[host].stale) hosts_[host].stale_at = now;
  if (!stale) hosts_[host].gone = false;
  if (std::exchange(hosts_[host].stale, stale) == stale) return;
  for (const TorId tor : site_.layout.tors_of(host)) rows_.filed_peaks().set_silent_before_waits(tor, false);
  tell_freshness(host);
}

void DemandTable::set_gone(Time now, HostId host, bool gone) {
  Host& known = hosts_[host];
  if (std::exchange(known.gone, gone) == gone) return;
  // A host that loses its counters repeats their last rates for seconds, but its outage began with that.
  known.gone_at =
      known.progress.unmetered ? std::min(known.counted_at, now - control_.lease) + control_.lease : now;
  for (const TorId tor : site_.layout.tors_of(host)) rows_.note_end(tor);
  tell_freshness(host);
  if (gone || planner_ == nullptr) return;
  for (const TorId tor : site_.layout.tors_of(host)) {
    if (has_row(tor)) news_.push_back(rows_.row(tor));
  }
  tell_planner(now);
}

// The planner forgets the demand of a ToR that is gone, and so is given its row again when it returns.
void DemandTable::tell_freshness(HostId id) {
  if (planner_ == nullptr) return;
  const Host& host = hosts_[id];
  for (const TorId tor : site_.layout.tors_of(id)) {
    host.gone ? planner_->observe(seen::Gone{host.gone_at, tor})
              : planner_->observe(seen::Stale{tor, host.stale});
    if (!host.stale) news_.push_back(rows_.row(tor));
  }
}

void DemandTable::feed(Time now, Planner* planner) {
  take_waiting_updates();
  planner_ = planner;
  told_row_age_ = {};
  if (planner == nullptr) return;
  planner->observe(seen::Faults{faults_});
  planner->observe(seen::Peaks{rows_.peaks()});
  for (const TorId tor : rows_.tors()) {
    const Host& host = hosts_[site_.layout.host_of(tor)];
    if (host.stale) planner->observe(seen::Stale{tor, true});
    if (host.gone) planner->observe(seen::Gone{host.gone_at, tor});
    if (!host.gone && has_row(tor)) news_.push_back(rows_.row(tor));
  }
  tell_planner(now);
  planner->observe(seen::Expected{guesses_.all()});
}

IdVector<TorId, DemandTable::TorTraffic> DemandTable::traffic() const {
  IdVector<TorId, TorTraffic> all(rows_.size());
  for (const TorId src : rows_.tors()) {
    if (gone(site_.layout.host_of(src))) continue;
    const RowView row = rows_.row(src);
    all[src].sent = row.remainder;
    for (const PairDemand& pair : row.pairs) {
      all[src].sent += pair.rate;
      all[pair.dst].received += pair.rate;
    }
  }
  return all;
}

void DemandTable::describe(Time now, ControllerStatus& status) const {
  for (const HostId host : hosts_.ids()) {
    if (hosts_[host].rows_from == kLongAgo) {
      status.missing_hosts.push_back(host);
    } else if (hosts_[host].stale) {
      status.stale_hosts.push_back(host);
    } else if (now - hosts_[host].rows_from >= late_after()) {
      status.slow_hosts.push_back(host);
    }
  }
  for (std::uint32_t index = 0; index < collectors_.size(); ++index) {
    if (!hears(now, index)) status.silent_collectors.push_back(index);
  }
}

}  // namespace heliostat
