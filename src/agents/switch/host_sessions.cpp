#include "agents/switch/host_sessions.h"

namespace heliostat {

HostSessions::HostSessions(const Site& site, Incarnation boot, Ledger& ledger)
    : control_(site.fabric.control),
      packet_(site.fabric.data_plane.packet),
      boot_(boot),
      ledger_(ledger),
      accounts_(Role::kTor, site.layout.hosts, ledger),
      sessions_(site.layout.hosts),
      to_send_(site.layout.hosts) {}

bool HostSessions::admit(Time now, HostId host, const Uplink& uplink, Outbox& out) {
  const LinkHeader& header = uplink.header;
  Session& session = sessions_[host];
  end_leases(now, host);
  if (header.receiver == Incarnation()) {
    open(now, host, header);
    return false;
  }
  if (header.receiver != boot_) {  // Its bytes are charged to the process that they were sent to.
    refuse(host, header, out);
    return false;
  }

  const bool current = header.sender == session.host && header.session == session.number;
  if (current && header.sequence < session.next_in) return false;
  if (!accounts_.receiving(host.value, header, uplink.traffic.bytes())) return false;
  if (current && header.host_time >= session.granted_at + control_.lease && listener_ != nullptr) {
    count_lapsed(uplink.traffic);
  } else if (current && session.state == State::kOpen && header.sequence == session.next_in) {
    ++session.next_in;
    session.heard_at = now;
    session.asked_at = header.host_time;
    return true;
  } else {
    ledger_.dropped[DropCause::kLeaseExpired] += uplink.traffic.bytes();
  }
  if (current) disconnected(host);
  refuse(host, header, out);
  return false;
}

// Stamped after the last lease that the host can have had, so sent on circuits that it no longer held.
void HostSessions::count_lapsed(const Traffic& traffic) {
  const Bytes bytes = traffic.bytes();
  ledger_.dropped[DropCause::kDarkLink] += bytes;
  ledger_.dark_link_packets += static_cast<std::uint64_t>((bytes + packet_ - Bytes(1)) / packet_);
}

void HostSessions::open(Time now, HostId host, const LinkHeader& header) {
  Session& session = sessions_[host];
  if (!accounts_.opening(host.value, header)) return;
  // A host gives up its circuits before it asks for a new session. But another incarnation may still be
  // running, so its circuits stand until its lease ends, and the new session only carries frames till then.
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
             .pending = {.traffic = std::move(session.pending.traffic)}};
  to_send_.add(host);
  next_sweep_ = std::min(next_sweep_, now + control_.report_period);
  if (listener_ != nullptr) listener_->session_opened(host);
}

void HostSessions::void_session(HostId host) {
  if (std::exchange(sessions_[host].state, State::kVoid) == State::kVoid) return;
  if (listener_ != nullptr && !sessions_[host].predecessor_until) listener_->session_voided(host);
}

void HostSessions::end_leases(Time now, HostId host) {
  Session& session = sessions_[host];
  if (now >= lease_end(session)) void_session(host);
  if (!session.predecessor_until || now < *session.predecessor_until) return;
  session.predecessor_until.reset();
  if (listener_ != nullptr) listener_->session_voided(host);
}

void HostSessions::disconnected(HostId host) {
  if (!is_open(host)) return;
  sessions_[host].state = State::kBroken;
  next_sweep_ = kLongAgo;
}

void HostSessions::refuse(HostId host, const LinkHeader& header, Outbox& out) {
  Downlink refusal{.header = {.sender = boot_, .receiver = header.sender, .session = header.session},
                   .closed = true};
  accounts_.sending(host.value, refusal.header, Bytes());
  out.send(node_of(host), std::move(refusal));
}

void HostSessions::sweep(Time now) {
  if (now < next_sweep_) return;
  const Duration interval = control_.heartbeat() / 2;
  next_sweep_ = next_multiple(now, interval);
  for (const HostId host : sessions_.ids()) {
    end_leases(now, host);
    // Other senders may be waiting for the host's receive ports.
    const Session& session = sessions_[host];
    if (session.state != State::kVoid) next_sweep_ = std::min(next_sweep_, lease_end(session));
    next_sweep_ = std::min(next_sweep_, session.predecessor_until.value_or(kNever));
  }
  find_quiet_hosts(now);
  for (const HostId host : sessions_.ids()) {
    const Session& session = sessions_[host];
    const bool news = session.quiet_version_told != quiet_version_;
    if (is_open(host) && (news || now > session.sent_at + interval)) to_send_.add(host);
  }
}

void HostSessions::find_quiet_hosts(Time now) {
  std::vector<HostId> quiet;
  for (const HostId host : sessions_.ids()) {
    if (!is_open(host) || now >= sessions_[host].heard_at + control_.quiet_after) quiet.push_back(host);
  }
  if (quiet == quiet_) return;
  quiet_ = std::move(quiet);
  ++quiet_version_;
}

Downlink& HostSessions::pending(HostId host) {
  to_send_.add(host);
  return sessions_[host].pending;
}

Time HostSessions::flush(Time now, Outbox& out) {
  to_send_.drain([&](HostId host) { send(now, host, out); });
  return next_sweep_;
}

void HostSessions::send(Time now, HostId host, Outbox& out) {
  Session& session = sessions_[host];
  Downlink downlink = std::exchange(session.pending, {});
  if (session.state != State::kOpen) {
    ledger_.dropped[DropCause::kTorDown] += downlink.traffic.bytes();
    return;
  }
  downlink.header = {boot_, session.host, session.number, session.next_out++, session.asked_at};
  accounts_.sending(host.value, downlink.header, downlink.traffic.bytes());
  if (std::exchange(session.quiet_version_told, quiet_version_) != quiet_version_)
    downlink.quiet_hosts = quiet_;
  session.granted_at = session.asked_at;
  session.sent_at = now;
  out.send(node_of(host), std::move(downlink));
}

}  // namespace heliostat
