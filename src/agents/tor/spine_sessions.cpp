#include "agents/tor/spine_sessions.h"

#include <algorithm>

namespace heliostat {

SpineSessions::SpineSessions(const Site& site, HostId host, Incarnation boot, LeaseListener& listener)
    : site_(site),
      control_(site.fabric.control),
      host_(host),
      boot_(boot),
      listener_(listener),
      sessions_(site.fabric.spine_count()),
      intakes_(site.fabric.spine_count()),
      to_send_(site.fabric.spine_count()) {}

void SpineSessions::expire(Time now) {
  if (now < earliest_lease_end_) return;
  earliest_lease_end_ = kNever;
  for (const SpineId spine : spines()) {
    if (now >= sessions_[spine].lease_end) close(sessions_[spine].lease_end, spine);
    earliest_lease_end_ = std::min(earliest_lease_end_, sessions_[spine].lease_end);
  }
}

bool SpineSessions::admit(Time now, SpineId spine, const Downlink& downlink) {
  const LinkHeader& header = downlink.header;
  Session& session = sessions_[spine];
  if (header.receiver != boot_) return false;
  const bool current =
      header.session == session.number && (!session.open || header.sender == session.spine_boot);
  if (current && !downlink.closed && header.sequence < session.next_in) return false;
  const Time lease_end = header.host_time + downlink.lease;

  if (current && !downlink.closed && header.sequence == session.next_in && header.host_time <= now &&
      now < lease_end) {
    if (std::exchange(session.lease, downlink.lease) != downlink.lease) next_sweep_ = kLongAgo;
    session.open = true;
    session.spine_boot = header.sender;
    ++session.next_in;
    session.heard_at = now;
    session.switch_sent_at = downlink.sent_at;
    session.lease_end = lease_end;
    session.patience = {};
    earliest_lease_end_ = std::min(earliest_lease_end_, lease_end);
    listener_.lease_extended(spine, lease_end, downlink.lease);
    return true;
  }
  // A refusal may come from a later boot of the switch than the session does.
  if (header.session == session.number && (current || downlink.closed)) close(now, spine);
  return false;
}

void SpineSessions::close(Time at, SpineId spine) {
  Session& session = sessions_[spine];
  if (!session.open) return;
  listener_.lease_ended(at, spine);
  // The new number makes the rest of the old session stale, so that nothing can revive it.
  session = {.number = session.number + 1};
  next_sweep_ = kLongAgo;
}

// Each attempt voids the one before, so the wait between attempts grows past any round trip that a lease
// allows.
void SpineSessions::ask(Time now, SpineId spine, Outbox& out) {
  Session& session = sessions_[spine];
  session.patience =
      std::clamp(session.patience + session.patience / 2, control_.heartbeat() / 2, control_.lease / 2);
  session.ask_at = now + session.patience;
  session.sent_at = now;
  session.next_out = 1;
  out.send(node_of(spine), Uplink{.header = {.sender = boot_, .session = ++session.number, .host_time = now},
                                  .intake = intakes_[spine]});
}

void SpineSessions::sweep(Time now, Outbox& out) {
  if (now < next_sweep_) return;
  Duration lease = control_.lease;
  for (const SpineId spine : spines()) lease = std::min(lease, sessions_[spine].lease);
  const Duration interval = std::max<Duration>(renewal_period(lease, control_) / 2, 100us);
  const Duration phase = site_.layout.stagger(host_, interval);
  next_sweep_ = next_multiple(now, interval, phase);
  for (const SpineId spine : spines()) {
    const Session& session = sessions_[spine];
    if (session.open) {
      if (now >= next_multiple(session.sent_at, interval, phase) + interval) to_send_.add(spine);
    } else if (now >= session.ask_at && !listener_.draining(spine)) {
      ask(now, spine, out);
    }
  }
}

Time SpineSessions::flush(Time now, Outbox& out) {
  to_send_.drain([&](SpineId spine) { send(now, spine, out); });
  return std::min(next_sweep_, earliest_lease_end_);
}

void SpineSessions::send(Time now, SpineId spine, Outbox& out) {
  Session& session = sessions_[spine];
  Uplink uplink = std::exchange(session.pending, {});
  if (!session.open) return;
  uplink.header = {boot_, session.spine_boot, session.number, session.next_out++, now};
  uplink.intake = intakes_[spine];
  session.sent_at = now;
  out.send(node_of(spine), std::move(uplink));
}

// Each of the two clocks may be 1% off.
Time SpineSessions::switch_time(SpineId spine, Time at) const {
  const Session& session = sessions_[spine];
  if (session.switch_sent_at == kLongAgo || at < session.heard_at - Uplink::kOldestBadPacket) return kLongAgo;
  const Duration later = at - session.heard_at;
  return session.switch_sent_at + later - (std::chrono::abs(later) / 50);
}

std::vector<SpineId> SpineSessions::unusable_spines(Time now) const {
  std::vector<SpineId> unusable;
  std::ranges::copy_if(spines(), std::back_inserter(unusable), [&](SpineId spine) {
    return now >= sessions_[spine].heard_at + control_.quiet_after;
  });
  return unusable;
}

}  // namespace heliostat
