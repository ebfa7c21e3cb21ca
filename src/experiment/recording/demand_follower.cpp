#include "experiment/recording/demand_follower.h"

#include "control/operator/survey.h"

namespace heliostat {
namespace {

constexpr Duration kAskAgainAfter = 500ms;
// The most by which a host is taken to count a change early or late.
constexpr Duration kMostDisorder = 1s;
constexpr std::int64_t kClockDriftIn = 10'000;

}  // namespace

DemandFollower::DemandFollower(const Site& site, Time now, RowSink sink)
    : site_(site),
      period_(
          std::clamp<Duration>(Survey::kUsualGap * static_cast<std::int64_t>(site.layout.hosts), 20ms, 2s)),
      trace_(site.fabric, std::move(sink)),
      hosts_(site.layout.hosts),
      wanted_until_(now) {
  for (const HostId id : hosts_.ids()) hosts_[id].due = now + period_ * id.value / std::ssize(hosts_);
  patience_.start(now);
}

void DemandFollower::receive(Time now, NodeId from, Message message, Outbox& /*out*/) {
  const auto* log = std::get_if<CounterLog>(&message);
  if (log == nullptr || from.role != Role::kTor || from.index >= hosts_.size() || failure_) return;
  const Host& host = hosts_[HostId(from.index)];
  const bool follows_on = log->host == host.question.host && log->first == host.question.next;
  if (!host.asked || !(log->whole || follows_on)) return;
  if (host.heard_until < wanted_until_) patience_.start(std::max(now, wanted_until_));
  if (const Result<> taken = take(now, HostId(from.index), *log); !taken) failure_ = taken.error();
}

Result<> DemandFollower::take(Time now, HostId id, const CounterLog& log) {
  Host& host = hosts_[id];
  if (log.whole) {
    HELIO_TRY(end_traffic(id, now));
    host.sorted_until = log.as_of;
    // Only its first answer counts, or hosts that keep losing their counters would put the start off for
    // ever.
    if (end_ == kNever && host.heard_until == kLongAgo)
      wanted_until_ = std::max(wanted_until_, now + std::clamp<Duration>(log.ahead, 0s, kMostDisorder));
  }
  const Duration drifted = host.to_own_clock + (now - std::exchange(host.clock_set_at, now)) / kClockDriftIn;
  const Duration bound = log.whole ? now - log.as_of : std::min(drifted, now - log.as_of);
  // A jump of the clock would stretch or squeeze the bursts that span it, so it slews once the trace has
  // begun.
  const Duration slewed = host.to_own_clock - 10 * (drifted - host.to_own_clock);
  host.to_own_clock = log.whole || now < start_ ? bound : std::max(bound, slewed);
  host.asked = false;
  if (const Duration missed = log.missed - std::exchange(host.missed, log.missed); !log.whole)
    unheard_tor_ms_ +=
        in_ms(in_trace(now) - in_trace(now - missed)) * static_cast<double>(site_.layout.tors_of(id).size());
  const bool has_listed_flows = start_ != kNever && !host.question.wants_waiting;
  host.question = {log.host, log.next, host.question.wants_waiting && !log.waiting};
  host.due = log.more ? now : now + period_;
  host.excused = false;
  for (const CountedChange& change : log.changes) {
    if (site_.layout.host_of(change.src) != id) continue;
    if (change.flow > Bytes() && !has_listed_flows) {
      if (change.at + host.to_own_clock < start_) continue;
      host.new_flows[{change.src, change.dst}] += change.flow;
    }
    HELIO_TRY(take_change(host, change));
  }
  if (log.waiting && !has_listed_flows) HELIO_TRY(take_earlier_flows(host, *log.waiting));
  Time told_until = log.as_of;
  if (log.more && !log.changes.empty())
    told_until = std::min(told_until, log.changes.back().at - (site_.real_tors ? 0s : kMostDisorder));
  host.heard_until = std::max(host.heard_until, told_until + host.to_own_clock);
  return sort_in(host, told_until - kMostDisorder);
}

// A rate that changes after the end changes nothing in the trace, but a flow would add all its bytes.
Result<> DemandFollower::take_change(Host& host, const CountedChange& change) {
  const Time at = change.at + host.to_own_clock;
  if (change.flow > Bytes()) return at < end_ ? trace_.take(in_trace(at), change) : Result<>();
  if (site_.real_tors) return trace_.take(in_trace(at), change);
  host.unsorted.emplace(std::max(change.at, host.sorted_until), change);
  return {};
}

// The list sums each pair's flows, so those that began since the start must be taken out of it.
Result<> DemandFollower::take_earlier_flows(Host& host, std::span<const CountedChange> under_way) {
  for (CountedChange left : under_way) {
    for (const TorId dst : {left.dst, kAllTors}) {
      Bytes& counted = host.new_flows[{left.src, dst}];
      const Bytes twice = std::min(counted, left.flow);
      counted -= twice;
      left.flow -= twice;
    }
    if (left.flow > Bytes()) HELIO_TRY(trace_.take(0s, left));
  }
  host.new_flows.clear();
  return {};
}

Result<> DemandFollower::sort_in(Host& host, Time until) {
  for (auto next = host.unsorted.begin(); next != host.unsorted.end() && next->first <= until;
       next = host.unsorted.erase(next)) {
    host.sorted_until = next->first;
    HELIO_TRY(trace_.take(in_trace(next->first + host.to_own_clock), next->second));
  }
  return {};
}

Result<> DemandFollower::end_traffic(HostId id, Time at) {
  if (hosts_[id].excused) return {};
  const Time since = std::min(hosts_[id].heard_until, at);
  HELIO_TRY(sort_in(hosts_[id], since - hosts_[id].to_own_clock));
  hosts_[id].unsorted.clear();
  const auto tors = site_.layout.tors_of(id);
  unheard_tor_ms_ += in_ms(in_trace(at) - in_trace(since)) * static_cast<double>(tors.size());
  for (const TorId tor : tors)
    HELIO_TRY(trace_.silence(in_trace(at > since + kLongestBridge ? since : at), tor));
  return {};
}

Time DemandFollower::tick(Time now, Outbox& out) {
  Time next = now + period_;
  for (const HostId id : hosts_.ids()) {
    Host& host = hosts_[id];
    if (now >= host.due) {
      out.send(node_of(id), host.question);
      host.asked = true;
      host.due = now + std::max(period_, kAskAgainAfter);
    }
    next = std::min(next, host.due);
  }
  if (now >= weigh_at_ && now < end_) {
    weigh_at_ = now + 1s;
    if (trace_.bytes_until(in_trace(now)) > kMaxTraceBytes / 8 * 7) end_at(now);
  }
  caught_up_ = now >= patience_.end() || std::ranges::all_of(hosts_, [&](const Host& host) {
                 return host.excused || host.heard_until >= wanted_until_;
               });
  return next;
}

bool DemandFollower::has_heard_any() const {
  return std::ranges::any_of(hosts_, [](const Host& host) { return host.heard_until != kLongAgo; });
}

// Earlier flows count only with what is left of them.
void DemandFollower::begin(Time start) {
  start_ = start;
  if (site_.real_tors) return;
  for (Host& host : hosts_) {
    host.question.wants_waiting = true;
    if (!host.asked) host.due = start;
  }
}

// A counter shows what came only when it is next read.
void DemandFollower::end_at(Time end) {
  end_ = std::min(end_, end);
  wanted_until_ = end_ + site_.fabric.control.stale_after;
  patience_.start(wanted_until_);
  caught_up_ = false;
}

Result<> DemandFollower::finish() {
  for (const HostId host : hosts_.ids()) HELIO_TRY(end_traffic(host, end_));
  return {};
}

double DemandFollower::unheard_share() const {
  return unheard_tor_ms_ == 0 ? 0
                              : unheard_tor_ms_ / in_ms(length()) / static_cast<double>(site_.fabric.tors);
}

}  // namespace heliostat
