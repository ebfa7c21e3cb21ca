#include "agents/switch/host_sessions.h"

#include <algorithm>

namespace heliostat {
namespace {

constexpr std::size_t kHostBootsKept = 16;

}  // namespace

HostSessions::HostSessions(const Site& site, Incarnation boot, SessionListener& listener)
    : control_(site.fabric.control),
      boot_(boot),
      listener_(listener),
      sessions_(site.layout.hosts),
      opened_(site.layout.hosts),
      to_send_(site.layout.hosts) {}

bool HostSessions::admit(Time now, HostId host, const Uplink& uplink, Outbox& out) {
  const LinkHeader& header = uplink.header;
  Session& session = sessions_[host];
  end_leases(now, host);
  if (header.receiver == Incarnation()) {
    if (is_new_session(host, header)) open(now, host, uplink);
    return false;
  }
  if (header.receiver == boot_ && header.sender == session.host && header.session == session.number) {
    if (header.sequence < session.next_in) return false;
    if (session.state == State::kOpen && header.sequence == session.next_in &&
        header.host_time < session.granted_at + control_.lease) {
      ++session.next_in;
      session.heard_at = session.followed_at = now;
      session.asked_at = header.host_time;
      // The lease runs from the echoed time, so an answer that waited for a sweep would shorten it.
      if (session.asked_at >= session.granted_at + sweep_period()) to_send_.add(host);
      if (std::exchange(session.intake, uplink.intake) != uplink.intake) listener_.intake_changed(host);
      return true;
    }
    disconnected(host);
  }
  out.send(node_of(host), Downlink{.header = {boot_, header.sender, header.session}, .closed = true});
  return false;
}

bool HostSessions::is_new_session(HostId host, const LinkHeader& header) {
  std::vector<Opened>& boots = opened_[host];
  auto known = std::ranges::find(boots, header.sender, &Opened::boot);
  if (known == boots.end()) {
    if (boots.size() == kHostBootsKept) boots.erase(boots.begin());
    known = boots.insert(boots.end(), {header.sender});
  }
  if (header.session <= known->session) return false;
  known->session = header.session;
  return true;
}

void HostSessions::open(Time now, HostId host, const Uplink& uplink) {
  const LinkHeader& header = uplink.header;
  Session& session = sessions_[host];
  // A host gives up its circuits before it asks for a new session. But another incarnation may still be
  // running, so its circuits stand until its lease ends, and the new session gets none till then.
  if (header.sender != session.host && session.state != State::kVoid && !session.predecessor_until) {
    session.predecessor_until = lease_end(session);
  }
  void_session(host);
  session = {.state = State::kOpen,
             .host = header.sender,
             .number = header.session,
             .next_in = 1,
             .heard_at = now,
             .asked_at = header.host_time,
             .granted_at = header.host_time,
             .predecessor_until = session.predecessor_until,
             .intake = uplink.intake};
  to_send_.add(host);
  next_sweep_ = std::min(next_sweep_, now + control_.report_period);
  listener_.session_opened(host);
  listener_.intake_changed(host);
}

void HostSessions::void_session(HostId host) {
  if (std::exchange(sessions_[host].state, State::kVoid) == State::kVoid) return;
  listener_.intake_changed(host);
  if (!sessions_[host].predecessor_until) listener_.session_voided(host);
}

void HostSessions::end_leases(Time now, HostId host) {
  Session& session = sessions_[host];
  if (now >= lease_end(session)) void_session(host);
  if (!session.predecessor_until || now < *session.predecessor_until) return;
  session.predecessor_until.reset();
  listener_.session_voided(host);
}

void HostSessions::disconnected(HostId host) {
  if (!is_open(host)) return;
  sessions_[host].state = State::kBroken;
  listener_.intake_changed(host);
  next_sweep_ = kLongAgo;
}

void HostSessions::sweep(Time now) {
  if (now < next_sweep_) return;
  next_sweep_ = next_multiple(now, sweep_period());
  for (const HostId host : sessions_.ids()) {
    end_leases(now, host);
    // Other senders may be waiting for the host's receive ports.
    const Session& session = sessions_[host];
    if (session.state != State::kVoid) next_sweep_ = std::min(next_sweep_, lease_end(session));
    next_sweep_ = std::min(next_sweep_, session.predecessor_until.value_or(kNever));
    if (is_open(host) && heartbeat_is_due(now, session)) to_send_.add(host);
  }
}

// With no newer time to echo, it waits one more sweep for the renewal that it would answer anyway.
bool HostSessions::heartbeat_is_due(Time now, const Session& session) const {
  const std::int64_t sweeps = session.asked_at > session.granted_at ? 1 : 2;
  return now >= next_multiple(session.sent_at, sweep_period()) + (sweeps * sweep_period());
}

std::size_t HostSessions::quiet_hosts(Time now) const {
  return std::ranges::count_if(sessions_, [&](const Session& session) {
    return session.state != State::kOpen || now >= session.heard_at + control_.quiet_after;
  });
}

void HostSessions::flush(Time now, Outbox& out) {
  to_send_.drain([&](HostId host) { send(now, host, out); });
}

void HostSessions::send(Time now, HostId host, Outbox& out) {
  Session& session = sessions_[host];
  Downlink downlink = std::exchange(session.pending, {});
  if (session.state != State::kOpen) return;
  downlink.header = {boot_, session.host, session.number, session.next_out++, session.asked_at};
  downlink.lease = control_.lease;
  downlink.sent_at = now;
  downlink.leaderless = leaderless_;
  session.granted_at = session.asked_at;
  session.sent_at = now;
  out.send(node_of(host), std::move(downlink));
}

}  // namespace heliostat
