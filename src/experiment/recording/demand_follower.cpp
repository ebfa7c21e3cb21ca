#include "experiment/recording/demand_follower.h"

namespace heliostat {
namespace {

constexpr Duration kAskEvery = 10ms;
constexpr Duration kAskAgainAfter = 500ms;

}  // namespace

DemandFollower::DemandFollower(const Site& site, RowSink sink)
    : site_(site),
      trace_(site.fabric.tors, std::move(sink)),
      sources_(site.layout.collectors),
      hosts_(site.layout.hosts) {}

void DemandFollower::receive(Time now, NodeId from, Message message, Outbox& /*out*/) {
  const auto* view = std::get_if<DemandView>(&message);
  if (view == nullptr || from.role != Role::kCollector || from.index >= sources_.size()) return;
  Source& source = sources_[from.index];
  const bool follows_on =
      view->next.collector == source.position.collector && view->first_batch == source.position.batch;
  if (source.asked_at && (view->whole || follows_on)) take(now, source, *view);
}

void DemandFollower::take(Time now, Source& source, const DemandView& view) {
  source.clock.take(now, {view.as_of, std::exchange(source.asked_at, std::nullopt)});
  const Duration to_own_clock = now - source.clock.at(now).value_or(view.as_of);
  source.position = view.next;
  source.due = view.more ? now : now + kAskEvery;
  const auto lose_hosts_but = [&](std::span<const HostHeard> kept) {
    for (const HostId id : hosts_.ids()) {
      if (hosts_[id].source == &source && !std::ranges::binary_search(kept, id, {}, &HostHeard::host))
        hosts_[id].source = nullptr;
    }
  };
  if (view.whole) {
    source.rows.clear();
    lose_hosts_but({});
  }
  for (std::size_t i = 0; i < view.rows.size(); ++i) {
    const RowView row = view.rows[i];
    const Time at = view.measured_at[i] + to_own_clock;
    source.rows[row.src].assign(row);
    if (hear(site_.layout.host_of(row.src), source, at)) write(at, row);
  }
  if (view.more) return;
  for (const auto& [host, at] : view.hosts) hear(host, source, at + to_own_clock);
  lose_hosts_but(view.hosts);
  source.complete_until = view.as_of + to_own_clock;
}

bool DemandFollower::hear(HostId id, const Source& source, Time at) {
  Host& host = hosts_[id];
  if (host.source != &source) {
    if (host.source != nullptr && at <= host.heard_at) return false;
    note_silence(id, at);
    host.source = &source;
    for (const TorId tor : site_.layout.tors_of(id)) {
      if (const auto row = source.rows.find(tor); row != source.rows.end()) write(at, row->second.view());
    }
  }
  host.heard_at = std::max(host.heard_at, at);
  return true;
}

void DemandFollower::note_silence(HostId id, Time until) {
  const Time since = hosts_[id].heard_at + site_.fabric.control.report_period;
  if (until <= since) return;
  const auto tors = site_.layout.tors_of(id);
  unheard_tor_ms_ += in_ms(in_trace(until) - in_trace(since)) * static_cast<double>(tors.size());
  if (until <= since + kLongestBridge) return;
  for (const TorId tor : tors) write(since, {.src = tor});
}

void DemandFollower::write(Time at, const RowView& row) {
  if (failure_) return;
  if (const Result<> written = trace_.take(in_trace(at), row); !written) failure_ = written.error();
}

void DemandFollower::disconnected(Time now, NodeId peer) {
  if (peer.role == Role::kCollector && peer.index < sources_.size())
    sources_[peer.index].due = now + kAskEvery;
}

Time DemandFollower::tick(Time now, Outbox& out) {
  Time next = now + kAskEvery;
  for (std::uint32_t index = 0; index < sources_.size(); ++index) {
    Source& source = sources_[index];
    if (now >= source.due) {
      out.send({Role::kCollector, index}, ReadDemand{source.position});
      source.asked_at = source.asked_at.value_or(now);
      source.due = now + kAskAgainAfter;
    }
    next = std::min(next, source.due);
  }
  if (now >= weigh_at_ && now < end_) {
    weigh_at_ = now + 1s;
    if (trace_.bytes_until(in_trace(now)) > kMaxTraceBytes / 8 * 7) end_at(now);
  }
  // The first rows are those that the collectors last passed on, and the next report makes each exact.
  const Time until = wanted_until_.value_or(now + 2 * site_.fabric.control.report_period + 2 * kAskEvery);
  wanted_until_ = until;
  if (now < until) return next;
  if (!std::exchange(waiting_, true)) patience_.start(now);
  caught_up_ = now >= patience_.end() ||
               std::ranges::all_of(hosts_, [&](const Host& host) { return host.heard_at >= until; }) ||
               std::ranges::all_of(sources_, [&](const Source& source) {
                 return source.complete_until >= until + site_.fabric.control.quiet_after;
               });
  return next;
}

bool DemandFollower::has_heard_any() const {
  return std::ranges::any_of(hosts_, [](const Host& host) { return host.heard_at != kLongAgo; });
}

void DemandFollower::end_at(Time end) {
  wanted_until_ = end_ = std::min(end_, end);
  waiting_ = caught_up_ = false;
}

Result<> DemandFollower::finish() {
  for (const HostId host : hosts_.ids()) note_silence(host, end_);
  for (const TorId tor : id_range<TorId>(0, site_.fabric.tors)) write(end_, {.src = tor});
  if (failure_) return std::unexpected(*failure_);
  return {};
}

double DemandFollower::unheard_share() const {
  return unheard_tor_ms_ == 0 ? 0
                              : unheard_tor_ms_ / in_ms(length()) / static_cast<double>(site_.fabric.tors);
}

}  // namespace heliostat
