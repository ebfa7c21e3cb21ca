#include "agents/tor/reporter.h"

#include "protocol/row_news.h"

namespace heliostat {
namespace {

constexpr Duration kCallHomeEvery = 1s;
constexpr Duration kCalmAfter = 5s;
constexpr int kTripsBetweenSearches = 16;

// How long a collector may take over its first answer, for which a connection may have to be opened.
Duration patience(const ControlSettings& control) {
  return std::max(longest_silence(control), control.stale_after * 3 / 4);
}

// Between two calls to other collectors. Each may cost a handshake, and all hosts may be calling at once.
Duration longest_pause(const Layout& layout) {
  constexpr std::size_t kHandshakesPerSecond = 8;  // At each collector.
  return 1s * std::max<std::int64_t>(
                  1, static_cast<std::int64_t>(layout.hosts / layout.collectors / kHandshakesPerSecond));
}

bool has_traffic(const DemandRows& rows) {
  return !rows.pairs.empty() ||
         std::ranges::any_of(rows.heads, [](const auto& head) { return head.remainder != ShortRate(); });
}

}  // namespace

Reporter::Reporter(const Site& site, HostId host, const Boot& boot, DemandMeter& meter,
                   const TorDriver& queues, DrainGuard& drains, const SpineSessions& sessions)
    : site_(site),
      control_(site.fabric.control),
      host_(host),
      always_to_leader_(reports_to_leader(site)),
      meter_(meter),
      queues_(queues),
      drains_(drains),
      sessions_(sessions),
      slices_(site, host, site.fabric.planner.plans_in_rounds()),
      home_(static_cast<std::uint32_t>(host.value % site.layout.collectors)),
      collector_(home_),
      spares_(site.layout, host, boot.now),
      clocks_(site.layout.collectors),
      stamp_{boot.incarnation},
      slice_due_(boot.now),
      give_up_at_(boot.now + patience(control_)),
      call_home_at_(boot.now) {
  set_in_rounds(site.fabric.planner.plans_in_rounds());
}

void Reporter::set_in_rounds(bool in_rounds) {
  in_rounds_ = in_rounds;
  slices_ = ReportSlices(site_, host_, in_rounds);
  next_slice_ %= slices_.count();
  // A host with several slices has news in most of them, and comparing its rows would only cost time.
  const bool keeps_back = slices_.count() == 1 && control_.idle_report_period() > control_.report_period;
  told_rows_.resize(keeps_back ? site_.layout.tors_of(host_).size() : 0);
}

void Reporter::follow(const HostOrders& orders) {
  set_in_rounds(orders.in_rounds.value_or(site_.fabric.planner.plans_in_rounds()));
}

void Reporter::heard_by(Time now, std::uint32_t collector, const ReportsHeard& heard) {
  if (collector >= clocks_.size()) return;
  if (heard.clock) clocks_[collector].take(now, *heard.clock);
  if (heard.clock && heard.clock->echo)
    trip_ = std::clamp<Duration>(now - *heard.clock->echo, 0s, control_.quiet_after);
  spares_.heard(now, collector, heard);
  if (collector == home_ && collector_ != home_ && !(heard.cut_off && connected_)) move_to(now, home_);
  if (collector != collector_) {
    if (search_ && !search_->found && !heard.cut_off) {
      search_->found = collector;
      search_->found_at = now;
    }
    return;
  }
  connected_ = true;
  meter_.follow(heard.ration);
  if (hosts_reach_leader(site_)) leader_ = heard.leader;
  give_up_at_ = kNever;
  unanswered_ = kept_back_ = {};
  consider_leaving(now, heard.cut_off);
}

void Reporter::consider_leaving(Time now, bool cut_off) {
  if (!cut_off) return search_.reset();
  // On a slow network every collector finds reports too old now and then, and each search slows it more.
  if (!search_) search_ = Search{.ask_at = std::max(now, searched_at_ + kTripsBetweenSearches * trip_)};
  // A new leader may just have reached the other first.
  if (!search_->found || now < search_->found_at + control_.heartbeat()) return;
  move_to(now, *search_->found);
  connected_ = true;
}

// With no leader at all, every host searches, and each collector that it asks costs a connection. So it slows
// down.
void Reporter::search(Time now, Outbox& out) {
  const std::size_t collectors = site_.layout.collectors;
  if (!search_ || search_->found || now < search_->ask_at || collectors == 1) return;
  const std::size_t nth = (host_.value / collectors) + search_->asked++;
  send({}, static_cast<std::uint32_t>((collector_ + 1 + (nth % (collectors - 1))) % collectors), out);
  search_->pause = std::min(search_->pause + patience(control_), longest_pause(site_.layout));
  search_->ask_at = now + search_->pause;
  searched_at_ = now;
}

void Reporter::disconnected(Time now, NodeId peer) {
  if (peer == NodeId{Role::kCollector, collector_} && connected_) give_up_at_ = now;
  if (peer.role == Role::kCollector) spares_.disconnected(peer.index);
  if (!leader_ || peer != node_of(*leader_)) return;
  // Until the collector next names a leader, it has to pass on our reports, and those that may be lost.
  leader_.reset();
  for (Reports& reports : held_) reports.copied = false;
}

void Reporter::move_to(Time now, std::uint32_t collector) {
  if (collector_ == home_) call_home_at_ = now;
  collector_ = collector;
  moved_at_ = now;
  held_.clear();
  search_.reset();
  told_others_ = ++stamp_.sequence;  // A number that no collector has heard.
  // Each move may cost a handshake, so a host that no collector answers slows down.
  extra_patience_ =
      connected_ ? 0s : std::min(2 * extra_patience_ + patience(control_), longest_pause(site_.layout));
  connected_ = false;
  unanswered_ = kept_back_ = {};
  give_up_at_ = now + patience(control_) + extra_patience_;
  // The last reports may have been lost with the old collector.
  for (const TorId tor : site_.layout.tors_of(host_)) meter_.changed().add(tor);
}

// The hosts of one collector start their search at different others, and each then tries them all.
std::uint32_t Reporter::next_collector() const {
  const std::size_t collectors = site_.layout.collectors;
  const std::size_t step =
      collector_ == home_ && collectors > 1 ? 1 + (host_.value / collectors % (collectors - 1)) : 1;
  const std::size_t next = (collector_ + step) % collectors;
  return static_cast<std::uint32_t>(next == home_ && collectors > 2 ? (next + 1) % collectors : next);
}

// Keeps the spares connected, and finds out whether the home collector is back.
void Reporter::call_others(Time now, Outbox& out) {
  if (connected_) {
    for (const std::uint32_t spare : spares_.call(now, collector_)) send({}, spare, out);
  }
  if (collector_ == home_ || now < call_home_at_) return;
  call_home_at_ = now + kCallHomeEvery;
  send({}, home_, out);
}

Time Reporter::advance(Time now, Outbox& out) {
  stamp_.sent_at = now;
  if (now >= give_up_at_) {
    const std::optional<std::uint32_t> spare = connected_ ? spares_.choose(now, collector_) : std::nullopt;
    move_to(now, spare.value_or(next_collector()));
  }
  call_others(now, out);
  search(now, out);
  if (!held_.empty() && !held_.front().copied) send_held(out);
  const bool has_changes = control_.urgent_reports && !in_rounds_ && !meter_.changed().empty();
  if (has_changes && (now >= changes_due_ || meter_.in_burst())) {
    report_changes(now, out);
  } else if (has_changes && changes_due_ < slice_due_) {
    return changes_due_;
  }
  if (now >= slice_due_) report_periodic(now, out);
  return std::min(slice_due_, give_up_at_);
}

void Reporter::report_changes(Time now, Outbox& out) {
  Reports reports{.urgent = true,
                  .copied = leader_ && (always_to_leader_ || meter_.in_burst()),
                  .burst = meter_.in_burst()};
  reports.rows.reserve(meter_.changed().size());
  meter_.changed().drain([&](TorId tor) { reports.rows.add(meter_.row(now, tor, queues_).view()); });
  send(std::move(reports), collector_, out);
  changes_due_ = next_urgent_report(site_, changes_due_, now);
}

// Sends every slice that is due, so that a late tick delays rows but skips none.
void Reporter::report_periodic(Time now, Outbox& out) {
  const Duration interval = slices_.interval();
  const std::size_t slices = slices_.count();
  const auto tors = site_.layout.tors_of(host_);
  const std::size_t due = std::min<std::size_t>(1 + (now - slice_due_) / interval, slices);
  Reports reports;
  reports.rows.reserve(due * (tors.size() / slices + 1));
  for (std::size_t sent = 0; sent < due; ++sent, next_slice_ = (next_slice_ + 1) % slices) {
    for (std::size_t i = next_slice_; i < tors.size(); i += slices) {
      if (i + slices < tors.size()) meter_.expect(tors[static_cast<std::ptrdiff_t>(i + slices)]);
      reports.rows.add(meter_.row(now, tors[static_cast<std::ptrdiff_t>(i)], queues_).view());
    }
  }
  slice_due_ = slices_.next_after(now);
  reports.progress = progress();
  if (may_keep_back(now, reports)) {
    kept_back_ += interval;
    return;
  }
  // While its collector is late, the leader would otherwise find the host stale.
  const bool unheard = !connected_ || unanswered_ >= 2 * control_.report_period;
  reports.copied = unheard && leader_;
  send(std::move(reports), collector_, out);
  // Counted in reports sent, so that a host that was itself held up does not blame its collector.
  unanswered_ += interval;
  // If the last move did not help, all collectors are probably slow, and handshakes would slow them more.
  // The rows have been ageing since the last report that was answered, so the longer wait counts from that.
  const Duration borne = std::max(
      longest_silence(control_),
      now < moved_at_ + kCalmAfter ? std::max(patience(control_) - kept_back_, 2 * trip_) : Duration());
  if (connected_ && unanswered_ >= borne) give_up_at_ = now;
}

// A report with no news need not go in every period. Reports do while the collector owes an answer,
// since that is how the host finds out that it has failed.
bool Reporter::may_keep_back(Time now, const Reports& reports) {
  if (told_rows_.empty()) return false;
  State state{reports.progress, queues_.overflow()};
  const bool is_settled = connected_ && unanswered_ == 0s && held_.empty();
  if (is_settled && now < keep_alive_at_ && state == told_ &&
      std::ranges::none_of(reports.rows.views(), [&](const RowView& row) { return is_news(row); }))
    return true;
  told_ = std::move(state);
  const Duration period = control_.idle_report_period();
  keep_alive_at_ = next_multiple(now, period, control_.report_period * host_.value % period);
  return false;
}

bool Reporter::is_news(const RowView& row) const {
  const DemandRow& told = told_rows_[row.src.value - site_.layout.first_tor(host_).value];
  return row.congested || compare_rows(site_.fabric, told.view(), row) != RowChange::kNone;
}

void Reporter::note_told(const DemandRows& rows) {
  if (told_rows_.empty()) return;
  const TorId first = site_.layout.first_tor(host_);
  for (const RowView& row : rows.views()) told_rows_[row.src.value - first.value].assign(row);
}

std::optional<OrderProgress> Reporter::progress() {
  std::optional<OrderProgress> progress = drains_.progress();
  if (progress)
    progress->busy_tors =
        meter_.own_traffic().among(stamp_.sent_at, drains_.drains(), !progress->circuits_only);
  std::vector<SpineId> lost = queues_.lost_spines();
  std::ranges::copy(sessions_.unusable_spines(stamp_.sent_at), std::back_inserter(lost));
  const bool real = !queues_.hosts_off();
  if (lost.empty() && !queues_.unmetered() && !real) return progress;
  if (!progress) progress.emplace();
  progress->circuits_only = real;  // The leader must know this before its first drain.
  progress->lost_spines = std::move(lost);
  progress->unmetered = queues_.unmetered();
  return progress;
}

void Reporter::send(Reports reports, std::uint32_t collector, Outbox& out) {
  ++stamp_.sequence;
  reports.stamp = stamp_;
  reports.dated = clocks_[collector].at(stamp_.sent_at);
  reports.told_others = told_others_;
  reports.overflow = queues_.overflow();
  reports.overflow.queued = std::clamp(reports.overflow.queued, Bytes(), Overflow::kMostQueued);
  has_sent_ = has_sent_ || has_traffic(reports.rows);
  reports.overflow.has_sent = has_sent_;
  if (reports.rows.empty()) reports.progress = progress();
  note_told(reports.rows);
  if (reports.urgent && !reports.copied) send_twin(reports, out);
  if (reports.copied) {
    out.send(node_of(*leader_), reports);
    told_others_ = stamp_.sequence;
    if (reports.urgent && connected_) return held_.push_back(std::move(reports));
  }
  send_held(out);
  out.send({Role::kCollector, collector}, std::move(reports));
}

// Marks `reports` as the first of the two.
void Reporter::send_twin(Reports& reports, Outbox& out) {
  spares_.note_use(stamp_.sent_at);
  const std::optional<std::uint32_t> second = spares_.choose(stamp_.sent_at, collector_);
  if (!second) return;
  reports.twin = Twin::kSecond;
  out.send({Role::kCollector, *second}, reports);
  reports.twin = Twin::kFirst;
  told_others_ = stamp_.sequence;
}

void Reporter::send_held(Outbox& out) {
  for (Reports& earlier : std::exchange(held_, {}))
    out.send({Role::kCollector, collector_}, std::move(earlier));
}

}  // namespace heliostat
