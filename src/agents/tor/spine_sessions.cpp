#include "agents/tor/spine_sessions.h"

#include <algorithm>

namespace heliostat {

SpineSessions::SpineSessions(const Site& site, HostId host, Incarnation boot, LeaseListener& listener,
                             Ledger& ledger)
    : site_(site),
      control_(site.fabric.control),
      host_(host),
      boot_(boot),
      listener_(listener),
      ledger_(ledger),
      accounts_(Role::kSwitch, site.fabric.spine_count(), ledger),
      sessions_(site.fabric.spine_count()),
      to_send_(site.fabric.spine_count()),
      outages_{IdVector<SpineId, bool>(site.fabric.spine_count(), true),
               IdVector<TorId, bool>(site.fabric.tors, false)} {}

void SpineSessions::expire(Time now) {
  if (now < earliest_lease_end_) return;
  earliest_lease_end_ = kNever;
  for (const SpineId spine : sessions_.ids()) {
    if (now >= sessions_[spine].lease_end) close(sessions_[spine].lease_end, spine);
    earliest_lease_end_ = std::min(earliest_lease_end_, sessions_[spine].lease_end);
  }
}

bool SpineSessions::admit(Time now, SpineId spine, Downlink& downlink) {
  const LinkHeader& header = downlink.header;
  Session& session = sessions_[spine];
  if (header.receiver != boot_) return false;  // Its bytes are charged to the process that they were sent to.
  const bool current =
      header.session == session.number && (!session.open || header.sender == session.spine_boot);
  if (current && !downlink.closed && header.sequence < session.next_in) return false;
  const bool fresh = accounts_.receiving(spine.value, header, downlink.traffic.bytes());
  const Time lease_end = header.host_time + control_.lease;

  if (fresh && current && !downlink.closed && header.sequence == session.next_in && header.host_time <= now &&
      now < lease_end) {
    if (!session.open || outages_.down(spine) || downlink.quiet_hosts) next_sweep_ = kLongAgo;
    if (downlink.quiet_hosts) {
      session.quiet_hosts = *std::move(downlink.quiet_hosts);
      reach_changed_ = true;
    }
    session.open = true;
    session.spine_boot = header.sender;
    ++session.next_in;
    session.heard_at = now;
    session.lease_end = lease_end;
    session.patience = {};
    earliest_lease_end_ = std::min(earliest_lease_end_, lease_end);
    listener_.lease_extended(spine, lease_end);
    return true;
  }
  if (fresh) ledger_.dropped[DropCause::kLeaseExpired] += downlink.traffic.bytes();
  // A refusal may come from a later boot of the switch than the session does.
  if (header.session == session.number && (current || downlink.closed)) close(now, spine);
  return false;
}

void SpineSessions::disconnected(Time now, SpineId spine) { close(now, spine); }

void SpineSessions::close(Time at, SpineId spine) {
  Session& session = sessions_[spine];
  if (!session.open) return;
  listener_.lease_ended(at, spine);
  ledger_.dropped[DropCause::kLeaseExpired] += session.pending.traffic.bytes();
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
  out.send(node_of(spine),
           Uplink{.header = {.sender = boot_, .session = ++session.number, .host_time = now}});
}

bool SpineSessions::sweep(Time now, Outbox& out) {
  if (now < next_sweep_) return false;
  const Duration interval = control_.heartbeat() / 2;
  next_sweep_ = next_multiple(now, interval, site_.layout.stagger(host_, interval));
  for (const SpineId spine : site_.switches()) {
    const Session& session = sessions_[spine];
    if (session.open) {
      if (now > session.sent_at + interval) to_send_.add(spine);
    } else if (now >= session.ask_at && !listener_.draining(spine)) {
      ask(now, spine, out);
    }
  }
  return find_outages(now);
}

// A host counts as down when most of our usable spines cannot reach it. One spine's word is not enough: a
// switch that has just started can reach nobody.
bool SpineSessions::find_outages(Time now) {
  bool changed = false;
  for (const SpineId spine : sessions_.ids()) {
    const bool down = now >= sessions_[spine].heard_at + control_.quiet_after;
    changed |= down != outages_.down(spine);
    outages_.spines[spine] = down;
  }
  if (!std::exchange(reach_changed_, false) && !changed) return false;

  IdVector<HostId, std::size_t> votes(site_.layout.hosts, 0);
  std::size_t voters = 0;
  for (const SpineId spine : sessions_.ids()) {
    if (outages_.down(spine)) continue;
    ++voters;
    for (const HostId host : sessions_[spine].quiet_hosts) ++votes[host];
  }
  for (const HostId host : votes.ids()) {
    const bool down = host != host_ && 2 * votes[host] > voters;
    if (down == outages_.down(site_.layout.first_tor(host))) continue;
    for (const TorId tor : site_.layout.tors_of(host)) outages_.tors[tor] = down;
    changed = true;
  }
  return changed;
}

Uplink& SpineSessions::pending(SpineId spine) {
  to_send_.add(spine);
  return sessions_[spine].pending;
}

Time SpineSessions::flush(Time now, Outbox& out) {
  to_send_.drain([&](SpineId spine) { send(now, spine, out); });
  return std::min(next_sweep_, earliest_lease_end_);
}

void SpineSessions::send(Time now, SpineId spine, Outbox& out) {
  Session& session = sessions_[spine];
  Uplink uplink = std::exchange(session.pending, {});
  if (!session.open) {
    ledger_.dropped[DropCause::kLeaseExpired] += uplink.traffic.bytes();
    return;
  }
  uplink.header = {boot_, session.spine_boot, session.number, session.next_out++, now};
  accounts_.sending(spine.value, uplink.header, uplink.traffic.bytes());
  session.sent_at = now;
  out.send(node_of(spine), std::move(uplink));
}

std::vector<SpineId> SpineSessions::unusable_spines() const {
  std::vector<SpineId> spines;
  std::ranges::copy_if(site_.switches(), std::back_inserter(spines),
                       [&](SpineId spine) { return outages_.down(spine); });
  return spines;
}

bool SpineSessions::whole() const {
  return std::ranges::all_of(site_.switches(), [&](SpineId spine) {
    return !outages_.down(spine) && sessions_[spine].quiet_hosts.empty();
  });
}

}  // namespace heliostat
