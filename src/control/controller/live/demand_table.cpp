#include "control/controller/live/demand_table.h"

#include <algorithm>

#include "base/prefetch.h"
#include "protocol/row_changes.h"

namespace heliostat {
namespace {

constexpr std::size_t kRowsAhead = 8;

// The old row is read whole for its peaks, so this loads as much as a ToR with all its ports in use sends.
void expect_row(const StampedRow& known, const DemandPeaks& peaks, TorId src) {
  prefetch(std::as_bytes(std::span(&known, 1)).first<4 * kCacheLineBytes>());
  peaks.expect(src);
}

}  // namespace

DemandTable::DemandTable(const Site& site, std::unique_ptr<Forecasts> forecasts)
    : site_(site),
      control_(site.fabric.control),
      rows_(site.fabric.tors),
      heard_directly_(site.fabric.tors, kLongAgo),
      hosts_(site.layout.hosts),
      collectors_(site.layout.collectors),
      forecasts_(forecasts ? std::move(forecasts) : std::make_unique<Forecasts>(site.fabric)),
      guesses_(site.fabric) {}

void DemandTable::take(Time now, std::uint32_t collector, const DemandUpdate& update) {
  if (collector >= collectors_.size()) return;
  Source& source = collectors_[collector];
  const bool same_boot = update.collector == source.boot;
  if (same_boot && update.sequence <= source.sequence && !update.whole) return;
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
  if (!take_changes(update)) source.has_gap = true;
  changed_.drain([&](TorId tor) { news_.push_back(rows_[tor].row.view()); });
  tell_planner(now);
  if (source.has_gap) return;  // The ages speak of rows that we may not have.
  for (const HostAge& report : ages) take_age(now, source.heard_at, report, source);
  tell_planner(now);
}

// Returns false if the update is malformed.
bool DemandTable::take_changes(const DemandUpdate& update) {
  const auto changes = split_row_changes(update.changes, rows_.size());
  if (!changes) return false;
  bool good = true;
  DemandRow row;
  for_each_ahead<kRowsAhead>(
      *changes, [&](const RowPatch& change) { expect_row(rows_[change.src], peaks_, change.src); },
      [&](const RowPatch& change) {
        const HostId id = site_.layout.host_of(change.src);
        const auto newest = std::ranges::lower_bound(update.stamps, id, {}, &HostStamp::host);
        good = good && newest != update.stamps.end() && newest->host == id;
        if (!good) return;
        const ReportStamp stamp{newest->stamp.incarnation, change.sequence};
        if (!is_newest(stamp, change.src)) return;
        const StampedRow& known = rows_[change.src];
        if (!change.whole() && (known.stamp.incarnation != stamp.incarnation ||
                                known.stamp.sequence != change.sequence - change.since)) {
          hosts_[id].missed = std::max(hosts_[id].missed, change.sequence);
          return;
        }
        good = apply_row_change(change, known.row.view(), rows_.size(), row);
        if (good && keep_row(stamp, row.view())) changed_.add(change.src);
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
    rows_[tor].stamp = {};
    heard_directly_[tor] = kLongAgo;
  }
  set_stale(now, report.host, true);
}

void DemandTable::take_age(Time now, Time sent_at, const HostAge& report, Source& source) {
  Host& host = hosts_[report.host];
  const Incarnation boot = host.vouched.incarnation;
  if (report.stamp.incarnation != boot || report.stamp.sequence < host.vouched.sequence) return;
  const auto of_this_boot = [&](TorId tor) { return rows_[tor].stamp.incarnation == boot; };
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

void DemandTable::take(Time now, HostId host, const Reports& reports) {
  for_each_ahead<kRowsAhead>(
      reports.rows, [&](const RowView& row) { expect_row(rows_[row.src], peaks_, row.src); },
      [&](const RowView& row) {
        if (site_.layout.host_of(row.src) == host && is_newest(reports.stamp, row.src) &&
            keep_row(reports.stamp, row))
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
  if (overflow.has_sent) peaks_.note_traffic();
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
  const ReportStamp& known = rows_[tor].stamp;
  return stamp.incarnation == followed && (known.incarnation != followed || stamp.sequence > known.sequence);
}

// Returns whether the planner is to get it.
bool DemandTable::keep_row(ReportStamp stamp, const RowView& row) {
  note_peaks(row);
  rows_[row.src].stamp = stamp;
  rows_[row.src].row.assign(row);
  forecasts_->heard(row.src);
  return planner_ != nullptr && !hosts_[site_.layout.host_of(row.src)].gone;
}

// The table knows no circuits, so it takes none of the traffic to have had one.
void DemandTable::note_peaks(const RowView& row) {
  const DemandRow& before = rows_[row.src].row;
  peaks_.note(row.src, before, row, [&] {
    Rate sum;
    for (const PairDemand& pair : before.pairs) sum += pair.rate;
    return sum;
  });
}

void DemandTable::tell_planner(Time now) {
  if (!news_.empty()) planner_->set_demand(now, news_);
  news_.clear();
}

void DemandTable::disconnected(std::uint32_t collector) {
  if (collector < collectors_.size()) collectors_[collector].heard_at = kLongAgo;
}

Time DemandTable::advance(Time now, bool leading, Outbox& out, const SwitchesOn& switches) {
  const bool role_changed = std::exchange(leading_, leading) != leading;
  if (now < next_sweep_ && !role_changed) {
    peaks_.file_some();
    return next_sweep_;
  }
  next_sweep_ = next_multiple(now, control_.report_period);
  find_stale(now, switches);
  peaks_.advance(now, [&](TorId tor) { return stale(site_.layout.host_of(tor)); });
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
  for (const TorId tor : rows_.ids()) peaks_.set_silent_before_waits(tor, stale(site_.layout.host_of(tor)));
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
  if (planner_ == nullptr || slice.news.empty()) return slice.next;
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
  for (const TorId tor : site_.layout.tors_of(host)) peaks_.set_silent_before_waits(tor, false);
  tell_freshness(host);
}

void DemandTable::set_gone(Time now, HostId host, bool gone) {
  Host& known = hosts_[host];
  if (std::exchange(known.gone, gone) == gone) return;
  // A host that loses its counters repeats their last rates for seconds, but its outage began with that.
  known.gone_at =
      known.progress.unmetered ? std::min(known.counted_at, now - control_.lease) + control_.lease : now;
  for (const TorId tor : site_.layout.tors_of(host)) note_peaks({tor});
  tell_freshness(host);
  if (gone || planner_ == nullptr) return;
  for (const TorId tor : site_.layout.tors_of(host)) {
    if (has_row(tor)) news_.push_back(rows_[tor].row.view());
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
    if (!host.stale) news_.push_back(rows_[tor].row.view());
  }
}

void DemandTable::feed(Time now, Planner* planner) {
  planner_ = planner;
  if (planner == nullptr) return;
  planner->observe(seen::Faults{faults_});
  planner->observe(seen::Peaks{peaks_});
  for (const TorId tor : rows_.ids()) {
    const Host& host = hosts_[site_.layout.host_of(tor)];
    if (host.stale) planner->observe(seen::Stale{tor, true});
    if (host.gone) planner->observe(seen::Gone{host.gone_at, tor});
    if (!host.gone && has_row(tor)) news_.push_back(rows_[tor].row.view());
  }
  tell_planner(now);
  planner->observe(seen::Expected{guesses_.all()});
}

IdVector<TorId, DemandTable::TorTraffic> DemandTable::traffic() const {
  IdVector<TorId, TorTraffic> all(rows_.size());
  for (const TorId src : rows_.ids()) {
    if (gone(site_.layout.host_of(src))) continue;
    const DemandRow& row = rows_[src].row;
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
