#include "experiment/fast/agent.h"

#include "protocol/frame_batcher.h"
#include "protocol/row_news.h"

namespace heliostat::fast {
namespace {

constexpr std::size_t kRowsAhead = 4;

bool is_on_and_off(const PairDemand& pair) { return pair.share != kAlways; }

}  // namespace

Agent::Agent(const Site& site, HostId host, const TorQueues& queues, FlowReads& flows)
    : site_(site),
      host_(host),
      first_(site.layout.first_tor(host)),
      queues_(queues),
      flows_(flows),
      reads_(site, host),
      slices_(site, host, site.fabric.planner.plans_in_rounds()),
      counters_(site, host),
      meter_(site, host),
      tors_(site.layout.tors_of(host).size()),
      seen_(tors_.size(), {site.fabric.buffer}) {
  for (const TorId tor : site.layout.tors_of(host))
    passed_on_.push_back({.src = tor, .free_buffer = site.fabric.buffer});
}

void Agent::expect(std::span<const TrafficChange> changes) {
  for (const TrafficChange& change : changes) {
    if (const Rate rate = to_rate(change.rate); rate != Rate())
      edges_.push_back({change.src, change.dst, change.at - kTraceStart, rate});
  }
}

// A real host settles its queues once the link model has answered, and asks it only about reads that are
// over. The model waits a little for hosts that have been idle, and answers the hosts in turn.
void Agent::hear_of_queues(Time now, bool all_hosts_busy, std::span<const TorId> stepped,
                           std::span<const TorId> steady) {
  now = std::max(now, clock_);
  if (answer_due_ <= now) see_queues();
  for (const TorId tor : stepped) note_change(now, tor);
  for (const auto tors : {stepped, steady}) {
    for (const TorId tor : tors)
      unseen_.push_back({tor, {queues_.free_buffer(tor), queues_.backlogged(tor)}});
  }
  const RehearsalSettings& costs = site_.fabric.rehearsal;
  const Duration wait =
      all_hosts_busy ? costs.message * std::int64_t(site_.layout.hosts + 1) : load_report_period(site_) / 8;
  const Time answered_at = now + reads_.period() + 2 * costs.hop + wait + costs.message * (2 + host_.value);
  answer_due_ = std::min(answer_due_, answered_at);
  if (!flows_.reads.empty()) flows_due_ = std::min(flows_due_, answered_at);
}

void Agent::see_queues() {
  for (const auto& [tor, queues] : unseen_) seen_[tor.value - first_.value] = queues;
  unseen_.clear();
  answer_due_ = kNever;
}

void Agent::follow(const CircuitChange& change) {
  const auto [spine, src, dst] = change.circuit;
  change.up ? void(meter_.gained_circuit(src, dst)) : meter_.lost_circuit(src, dst);
  // A pair that was held back is named once it has a circuit, but no report can leave in the past.
  if (meter_.has_changed()) changes_due_ = std::max(changes_due_, clock_);
}

void Agent::follow(const std::optional<Ration>& ration) {
  if (std::exchange(ration_, ration) == ration) return;
  meter_.follow(ration);
  meter_due_ = std::min(meter_due_, clock_);
}

// A new drain is judged by the next reports.
void Agent::follow(const Orders& orders) {
  exact_rates_ = orders.exact_rates;
  if (!exact_rates_) return;
  for (const TorId tor : site_.layout.tors_of(host_)) {
    state(tor).minor_change_at = kLongAgo;
    report_after(clock_, tor);
  }
}

Time Agent::next_read() const {
  return std::min(second_read_, edges_.empty() ? kNever : reads_.read_after(kTraceStart + edges_.front().at));
}

Time Agent::next_visit() const {
  return visits_.next_due() == Duration::max() ? kNever : kTraceStart + visits_.next_due();
}

bool Agent::has_urgent_news() const {
  const Fabric& fabric = site_.fabric;
  return fabric.control.urgent_reports && !fabric.planner.plans_in_rounds() && meter_.has_changed();
}

Time Agent::next_due() const {
  return whole_tick(std::max(ticked_at_, std::min({next_read(), flows_due_, meter_due_, next_periodic(),
                                                   has_urgent_news() ? changes_due_ : kNever})));
}

void Agent::run_until(Time end, std::vector<ReportOnItsWay>& sent,
                      std::vector<DemandMeter::NeedChange>& needs) {
  meter_.log_needs_in(needs);
  for (Time now = next_due(); now < end; now = next_due()) tick(now, sent);
  clock_ = end;
}

void Agent::tick(Time now, std::vector<ReportOnItsWay>& sent) {
  ticked_at_ = now;
  if (answer_due_ <= now) see_queues();
  if (flows_due_ <= now) read_flows(now);
  for (Time end = next_read(); end <= now; end = next_read()) read_counters(end);
  meter_due_ = meter_.advance(now);
  if (has_urgent_news() && (now >= changes_due_ || meter_.in_burst())) report_changes(now, sent);
  if (next_periodic() <= now) report_periodic(now, sent);
}

void Agent::read_counters(Time end) {
  batch_.read_at = end - kTraceStart;
  batch_.edges.clear();
  for (; !edges_.empty() && kTraceStart + edges_.front().at < end; edges_.pop_front()) {
    batch_.edges.push_back(edges_.front());
    note_change(ticked_at_, edges_.front().src);
  }
  second_read_ = batch_.edges.empty() ? kNever : end + reads_.period();
  counters_.take(end, batch_, meter_);
}

void Agent::read_flows(Time now) {
  std::span<const RateChange> changes = flows_.changes;
  const auto held =
      std::ranges::find_if(flows_.reads, [&](const auto& read) { return read.first >= flows_.held_from; });
  for (const auto& [end, count] : std::ranges::subrange(flows_.reads.begin(), held)) {
    note_change(now, changes.front().src);
    meter_.read(end, changes.first(count));
    changes = changes.subspan(count);
  }
  flows_.reads.erase(flows_.reads.begin(), held);
  flows_.changes.erase(flows_.changes.begin(), flows_.changes.end() - std::ssize(changes));
  flows_due_ = kNever;
  news_of_queues_at_ = now;
}

void Agent::note_change(Time now, TorId tor) {
  Tor& known = state(tor);
  // It has been reporting each period since its last change.
  if (now < std::exchange(known.changed_at, now) + kLongestRateMemory) return;
  report_after(now, tor);
}

void Agent::report_after(Time time, TorId tor) {
  const Time at = slices_.turn_after(tor.value - first_.value, time);
  if (at >= state(tor).report_at) return;
  state(tor).report_at = at;
  visits_.push({at - kTraceStart, tor});
}

// A pair's estimate settles within its memory. The sum of the light pairs is a mean over spans that begin at
// reports, so the second after a change is the first to be whole.
void Agent::plan_next_report(Time now, const DemandRow& row) {
  const Tor& tor = state(row.src);
  const Duration since_change = now - tor.changed_at;
  const Duration light_span = longest_counter_gap(site_.fabric);
  if (since_change < 2 * kLongestRateMemory || row.congested || row.partial ||
      std::ranges::any_of(row.pairs, is_on_and_off))
    return report_after(now, row.src);
  const bool settles =
      !meter_.is_settled(row.src) && since_change < 2 * (light_span + site_.fabric.control.report_period);
  Time next = settles ? now + light_span : kNever;
  if (row.pairs != passed_on(row.src).pairs || row.remainder != passed_on(row.src).remainder ||
      row.free_buffer != passed_on(row.src).free_buffer)
    next = std::min({next, tor.refresh_at, now < tor.minor_change_at ? tor.minor_change_at : kNever});
  if (next != kNever) report_after(std::max(now, next - 1ns), row.src);
}

Time Agent::next_refresh(Time now, TorId tor) const {
  return next_multiple(now, kRefreshEvery, kRefreshEvery * tor.value / std::int64_t(site_.fabric.tors));
}

bool Agent::passes_collector(Time now, const DemandRow& row) {
  Tor& tor = state(row.src);
  // The refreshes that a silent ToR has skipped would have brought nothing new, but the last of them still
  // holds back a minor change.
  if (const Duration period = site_.fabric.control.report_period; now >= tor.refresh_at + period) {
    tor.refresh_at = next_refresh(now - period, row.src);
    const Time refreshed_at =
        slices_.turn_after(row.src.value - first_.value, tor.refresh_at - kRefreshEvery - 1ns);
    if (!exact_rates_) tor.minor_change_at = refreshed_at + kPeriodsPerMinorChange * period;
  }
  RowChange change = compare_rows(site_.fabric, passed_on(row.src).view(), row.view());
  if (exact_rates_ && rates_differ(site_.fabric, passed_on(row.src).view(), row.view()))
    change = std::max(change, RowChange::kMinor);
  const RowChange least = now < tor.minor_change_at ? RowChange::kMajor : RowChange::kMinor;
  const bool passes = change >= least || now >= tor.refresh_at;
  tor.free_buffer = row.free_buffer;
  tor.is_known = false;
  return passes;
}

void Agent::pass_on(Time now, const DemandRow& row) {
  Tor& tor = state(row.src);
  tor.free_buffer = row.free_buffer;
  tor.is_known = std::ranges::none_of(row.pairs, is_on_and_off);
  tor.minor_change_at = now + kPeriodsPerMinorChange * site_.fabric.control.report_period;
  if (now >= tor.refresh_at) tor.refresh_at = next_refresh(now, row.src);
  if (queues_differ(site_.fabric, passed_on(row.src).view(), row.view())) news_of_queues_at_ = now;
  passed_on(row.src).assign(row.view());
  rows_.add(row.view());
}

void Agent::expect_row(TorId tor) {
  meter_.expect(tor);
  prefetch(std::span(&passed_on(tor), 1));
}

void Agent::report_changes(Time now, std::vector<ReportOnItsWay>& sent) {
  const bool to_leader = reports_to_leader(site_);
  const auto made = static_cast<std::int64_t>(meter_.changed().size());
  for (const TorId tor : meter_.changed().ids() | std::views::take(kRowsAhead)) expect_row(tor);
  meter_.changed().drain([&](TorId tor) {
    const DemandRow row = meter_.row(now, tor, *this);
    if (to_leader || passes_collector(now, row)) pass_on(now, row);
  });
  if (to_leader) repeats_ += made;
  send(now, to_leader ? 0 : made, 0, sent);
  if (repeats_ > 0 && repeats_due_ == kNever) repeats_due_ = slices_.next_after(now);
  changes_due_ = next_urgent_report(site_, changes_due_, now);
}

bool Agent::is_unchanged(Time now, TorId tor) {
  return state(tor).is_known && !meter_.has_news(now, tor) && now < state(tor).refresh_at &&
         !queues_differ(site_.fabric, {.free_buffer = state(tor).free_buffer},
                        {.free_buffer = free_buffer(tor)}) &&
         !backlogged(tor);
}

void Agent::report(Time now, TorId tor) {
  if (!is_unchanged(now, tor)) {
    const DemandRow row = meter_.row(now, tor, *this);
    if (passes_collector(now, row)) pass_on(now, row);
    plan_next_report(now, row);
  } else if (now < state(tor).changed_at + 2 * kLongestRateMemory) {
    report_after(now, tor);
  } else {
    if (!meter_.is_settled(tor)) plan_next_report(now, passed_on(tor));
    if (free_buffer(tor) != state(tor).free_buffer) report_after(state(tor).refresh_at - 1ns, tor);
  }
}

void Agent::report_periodic(Time now, std::vector<ReportOnItsWay>& sent) {
  while (next_visit() <= now) {
    const auto expect_visit = [&](const Visit& visit) {
      if (meter_.has_news(now, visit.tor)) expect_row(visit.tor);
    };
    for_each_ahead<kRowsAhead>(visits_.take_due(), expect_visit, [&](const Visit& visit) {
      if (state(visit.tor).report_at != kTraceStart + visit.at) return;
      state(visit.tor).report_at = kNever;
      report(now, visit.tor);
    });
  }
  repeats_due_ = kNever;
  const std::int64_t repeats = std::exchange(repeats_, 0);
  send(now, std::max<std::int64_t>(std::int64_t(tors_.size() / slices_.count()), 1) + repeats, repeats, sent);
}

void Agent::send(Time now, std::int64_t collected, std::int64_t repeats, std::vector<ReportOnItsWay>& sent) {
  if (rows_.empty() && repeats == 0) return;
  const RehearsalSettings& costs = site_.fabric.rehearsal;
  sent_until_ = std::max(sent_until_, now) + costs.message;
  sent.push_back(
      {whole_tick(sent_until_ + costs.hop), host_, std::ssize(rows_) + repeats, nullptr, collected});
  if (rows_.empty()) return;
  sent.back().reports = std::make_unique<Reports>();
  Reports& reports = *sent.back().reports;
  reports.stamp = {kBoot, ++sequence_, now};
  reports.urgent = true;
  reports.rows = rows_;
  rows_.heads.clear();
  rows_.pairs.clear();
}

}  // namespace heliostat::fast
