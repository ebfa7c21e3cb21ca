#include "emulation/link_model/link_service.h"

#include <algorithm>
#include <map>

#include "protocol/frame_batcher.h"

namespace heliostat {
namespace {

constexpr Duration kWaitForHost = 50ms;  // Whose next report does not come.
constexpr Duration kFarthestAhead = 1s;
constexpr std::uint64_t kEveryReport = UINT64_MAX;  // A host that hears this one refused always restates.

}  // namespace

LinkService::LinkService(const Site& site)
    : site_(site), period_(load_report_period(site)), model_(site), hosts_(site.layout.hosts) {}

void LinkService::hear(HostId from, LoadReport report) { inbox_.emplace_back(from, std::move(report)); }

Time LinkService::advance(Time now, const Answer& answer) {
  if (inbox_.empty() && now < due_) return due_;
  for (const auto& [from, report] : inbox_) hosts_[from].clock.note(now, report.sent_at);
  for (auto& [from, report] : inbox_) take(now, from, report);
  inbox_.clear();
  // Hosts report at the same times, so the first report of one that was idle may be just behind.
  if (now < resume_at_ && !std::ranges::all_of(hosts_, &Host::continues)) return due_ = resume_at_;
  resume_at_ = kLongAgo;
  forget_silent_hosts(now);
  if (std::exchange(must_vote_, false)) vote_on_outages();
  const bool caught_up = model_.run_until(horizon(now));
  if (!caught_up) due_ = now;
  // A model that cannot keep up must still tell what it has, or hosts would take the links to be empty.
  busy_since_ = caught_up ? kNever : std::min(busy_since_, now);
  if (!caught_up && now - busy_since_ < period_) return due_;
  answer_hosts(answer);
  return due_;
}

void LinkService::take(Time now, HostId from, LoadReport& report) {
  Host& host = hosts_[from];
  report.from = host.clock.to_ours(report.from);
  report.until = host.clock.to_ours(report.until);
  if (report.until > now + kFarthestAhead) return;
  if (!report.restates && (host.next_report == 0 || report.sequence != host.next_report)) {
    host.refused = report.sequence;
    return;
  }
  must_vote_ |= report.restates || report.continues != host.continues;
  host.next_report = report.sequence + 1;
  const bool was_busy = std::exchange(host.continues, report.continues);
  host.heard_at = now;
  const Time last_reported = std::exchange(host.reported_until, report.until);
  if (report.restates) {
    host.answered_until = kLongAgo;
    host.down_spines = std::move(report.down_spines);
    host.down_hosts = std::move(report.down_hosts);
    host.drains = std::move(report.drains);
    // After a gap, in which it may have reported to another spine, its old rates must not go on until now.
    // An idle host has had only circuits, which must.
    const Time start = std::min(report.from, report.until);
    model_.silence(from, was_busy && last_reported + kWaitForHost < start ? last_reported : start);
  }
  for (LoadChange& change : report.changes) change.at = std::min(host.clock.to_ours(change.at), report.until);
  model_.add(from, std::move(report.changes));
  if (resume_at_ == kLongAgo) resume_at_ = now + period_ / 8;
}

void LinkService::forget_silent_hosts(Time now) {
  for (const HostId id : hosts_.ids()) {
    Host& host = hosts_[id];
    if (!host.continues || now - host.heard_at < site_.fabric.control.quiet_after + period_) continue;
    host.continues = false;
    host.next_report = 0;
    must_vote_ = true;
    model_.silence(id, kLongAgo);
  }
}

// A host that has just started, or is cut off, takes much to be down that is not.
void LinkService::vote_on_outages() {
  IdVector<SpineId, std::size_t> spine_votes(site_.fabric.switch_count());
  IdVector<HostId, std::size_t> host_votes(hosts_.size());
  std::map<Drain, std::size_t> drain_votes;
  std::size_t voters = 0;
  for (const Host& host : hosts_) {
    if (!host.continues) continue;
    ++voters;
    for (const SpineId spine : host.down_spines) ++spine_votes[spine];
    for (const HostId other : host.down_hosts) ++host_votes[other];
    for (const Drain& part : host.drains.parts) ++drain_votes[part];
  }
  if (voters == 0) return;
  Outages outages;
  for (const SpineId spine : spine_votes.ids()) {
    if (2 * spine_votes[spine] <= voters || site_.fabric.kind_of(spine) == SpineKind::kDemandAware) continue;
    outages.spines.resize(spine_votes.size());
    outages.spines[spine] = true;
  }
  for (const HostId host : host_votes.ids()) {
    if (2 * host_votes[host] <= voters) continue;
    // It may come back without the circuits that it had, and with nothing else to report.
    if (!hosts_[host].continues) hosts_[host].next_report = 0;
    outages.tors.resize(site_.fabric.tors);
    for (const TorId tor : site_.layout.tors_of(host)) outages.tors[tor] = true;
  }
  for (const auto& [part, votes] : drain_votes) {
    if (2 * votes > voters) outages.drains.parts.push_back(part);
  }
  if (outages == outages_) return;
  outages_ = std::move(outages);
  model_.set_outages(outages_);
}

Time LinkService::horizon(Time now) {
  const Duration patience = kWaitForHost + period_;
  Time newest = kLongAgo;
  Time slowest = kNever;
  for (const Host& host : hosts_) {
    newest = std::max(newest, host.reported_until);
    if (host.continues && host.reported_until > now - patience)
      slowest = std::min(slowest, host.reported_until);
  }
  due_ = slowest < newest ? slowest + patience : kNever;
  return std::min(slowest, newest);
}

void LinkService::answer_hosts(const Answer& answer) {
  const Time known = model_.known_until();
  for (const HostId id : hosts_.ids()) {
    Host& host = hosts_[id];
    LoadAnswer news = model_.take_news(id);
    // An idle host reports only once, and that report may have been lost.
    if (host.next_report == 0 && host.refused == 0 &&
        known >= host.asked_at + site_.fabric.control.quiet_after) {
      host.asked_at = known;
      host.refused = kEveryReport;
    }
    const bool waits = host.answered_until < host.clock.to_peer(std::min(host.reported_until, known));
    if (!waits && host.refused == 0 && news.rates.empty() && news.losses.empty()) continue;
    news.sequence = ++host.answers;
    news.queued_for_a_ms = model_.take_relay_waiting();
    news.refused = std::exchange(host.refused, 0);
    news.until = host.answered_until = host.clock.to_peer(known);
    for (TorRates& rates : news.rates) rates.from = host.clock.to_peer(rates.from);
    for (RelayLoss& loss : news.losses) loss.at = host.clock.to_peer(loss.at);
    answer(id, std::move(news));
  }
}

}  // namespace heliostat
