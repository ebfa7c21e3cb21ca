#include "emulation/switch/grant_audit.h"

#include <algorithm>
#include <ranges>

#include "emulation/switch/crossbar.h"

namespace heliostat {
namespace {

constexpr std::size_t kHoldersKept = 16;
// For each port. The most is over a minute of the busiest workloads.
constexpr std::ptrdiff_t kLeastPastGrants = 3;
constexpr std::ptrdiff_t kMostPastGrants = 256;

// Each of two clocks may be 1% off.
Duration least_on_other_clock(Duration span) { return span - span / 50; }

}  // namespace

Time GrantAudit::Reading::least_at(Time now) const {
  return at == kLongAgo ? kLongAgo : shown + least_on_other_clock(now - at);
}

GrantAudit::GrantAudit(const Site& site, Incarnation boot, Light& light, Ledger& ledger)
    : site_(site),
      boot_(boot),
      light_(light),
      ledger_(ledger),
      holders_(site.layout.hosts),
      latest_(site.fabric.tors),
      last_sender_to_(site.fabric.demand_aware.duplex ? site.fabric.tors : 0, kNoTor),
      past_(site.fabric.tors) {}

bool GrantAudit::carried(TorId src, TorId dst, Time since) const {
  return light_.carried(src, dst, since) &&
         (!site_.fabric.demand_aware.duplex || light_.carried(dst, src, since));
}

GrantAudit::Holder* GrantAudit::find_holder(HostId host, Incarnation boot) {
  const auto found = std::ranges::find(holders_[host], boot, &Holder::boot);
  return found == holders_[host].end() ? nullptr : &*found;
}

void GrantAudit::heard(Time now, HostId host, const Uplink& uplink) {
  const LinkHeader& header = uplink.header;
  Holder* holder = find_holder(host, header.sender);
  if (holder == nullptr) {
    if (holders_[host].size() == kHoldersKept) holders_[host].erase(holders_[host].begin());
    holder = &holders_[host].emplace_back(header.sender);
  }
  if (header.host_time >= holder->newest.shown) holder->newest = {header.host_time, now};
  if (header.host_time > holder->furthest.least_at(now)) holder->furthest = {header.host_time, now};

  if (header.session > holder->session) {
    for (const TorId src : site_.layout.tors_of(host)) end(latest_[src], *holder, header.host_time);
    holder->session = header.session;
    holder->lease_end = kLongAgo;
  }
  for (const PortGrant& release : uplink.releases) prefetch_port(latest_, release.src);
  for (const PortGrant& release : uplink.releases) {
    if (latest_[release.src].id == release.grant) end(latest_[release.src], *holder, header.host_time);
  }
}

void GrantAudit::told(Time now, HostId host, const Downlink& downlink) {
  const LinkHeader& header = downlink.header;
  Holder* holder = find_holder(host, header.receiver);
  if (downlink.closed || holder == nullptr || header.session != holder->session) return;
  holder->lease_end = header.host_time + downlink.lease;
  for (const Confirmation& confirmation : downlink.confirmations) prefetch_port(latest_, confirmation.src);
  for (const Confirmation& confirmation : downlink.confirmations) begin(now, *holder, confirmation);
}

void GrantAudit::begin(Time now, const Holder& holder, const Confirmation& confirmation) {
  const TorId src = confirmation.src;
  lose_light(now, src, Light::Cause::kMove);
  retire(src);
  latest_[src] = {.id = confirmation.grant,
                  .holder = holder.boot,
                  .from = holder.newest.least_at(now),
                  .until = carried(src, confirmation.dst, now) ? kNever : kLongAgo,
                  .dst = confirmation.dst};
  if (site_.fabric.demand_aware.duplex) last_sender_to_[confirmation.dst] = src;
}

// A port's frames come in the order of their grants, however far the emulator is behind its agent. So a grant
// is needed until a later one has carried a frame.
void GrantAudit::retire(TorId src) {
  std::vector<Grant>& past = past_[src];
  past.push_back(latest_[src]);
  const auto framed = std::ranges::find(past | std::views::reverse, true, &Grant::framed);
  const std::ptrdiff_t kept = std::clamp(framed - past.rbegin() + 1, kLeastPastGrants, kMostPastGrants);
  if (std::ssize(past) > kept) past.erase(past.begin(), past.end() - kept);
}

GrantAudit::Grant* GrantAudit::find_grant(TorId src, GrantId id) {
  if (latest_[src].id == id) return &latest_[src];
  const auto found = std::ranges::find(past_[src], id, &Grant::id);
  return found == past_[src].end() ? nullptr : &*found;
}

// Whether an honest frame could name a grant that has been forgotten.
bool GrantAudit::too_late_to_judge(const Holder* holder, const CircuitFrame& frame) const {
  const std::vector<Grant>& past = past_[frame.src];
  if (past.empty() || frame.grant == GrantId() || frame.grant > past.front().id) return false;
  const auto overtook = [&](const Grant& later) {
    return later.framed && holder != nullptr && later.holder == holder->boot;
  };
  return std::ranges::none_of(past, overtook);
}

// A frame may have come before the news that ends its grant. Its bytes have gone on, but it is still counted.
void GrantAudit::end(Grant& grant, const Holder& holder, Time host_time) {
  if (grant.holder != holder.boot || grant.until != kNever) return;
  grant.until = std::min(host_time, holder.lease_end);
  if (grant.used_until > grant.until) ledger_.dark_link_packets += grant.last_packets;
}

void GrantAudit::watch_light(Time now) {
  light_.catch_up();
  for (const TorId src : light_.darkened()) prefetch_port(latest_, src);
  light_.take_darkened([&](TorId src, Light::Cause cause) {
    lose_light(now, src, cause);
    const TorId far = site_.fabric.demand_aware.duplex ? last_sender_to_[src] : kNoTor;
    if (far != kNoTor && latest_[far].dst == src) lose_light(now, far, cause);
  });
}

void GrantAudit::lose_light(Time now, TorId src, Light::Cause cause) {
  Grant& grant = latest_[src];
  if (grant.until != kNever) return;
  const Holder* holder = find_holder(site_.layout.host_of(src), grant.holder);
  if (holder == nullptr) return;
  const Time host_time = holder->furthest.least_at(now);
  if (cause == Light::Cause::kFault) {
    grant.cut_at = std::min(grant.cut_at, host_time);
  } else {
    end(grant, *holder, host_time);
  }
}

std::optional<DropCause> GrantAudit::judge(Time now, const Holder* holder, const CircuitFrame& frame) {
  // What an earlier boot granted went with it.
  if (const std::uint32_t tag = boot_tag(frame.grant); tag != 0 && tag != boot_tag(boot_))
    return DropCause::kSwitchDown;
  Grant* grant = find_grant(frame.src, frame.grant);
  if (grant == nullptr)
    return too_late_to_judge(holder, frame) ? DropCause::kLeaseExpired : DropCause::kDarkLink;
  if (holder == nullptr || grant->holder != holder->boot || grant->dst != frame.dst)
    return DropCause::kDarkLink;

  const bool open = grant->until == kNever;
  const Time end = frame.start + frame.span;
  if (frame.start < grant->from || end > (open ? holder->lease_end : grant->until))
    return DropCause::kDarkLink;
  if (end >= grant->used_until) {
    grant->used_until = end;
    grant->last_packets = static_cast<std::uint32_t>(packets_in(site_.fabric, frame.bytes));
  }
  // A device may light the circuit again before its agent has recalled it.
  if (end >= grant->cut_at && !(open && carried(frame.src, frame.dst, now - frame.span)))
    return DropCause::kSwitchDown;
  return std::nullopt;
}

bool GrantAudit::let_through(Time now, const Holder* holder, CircuitFrame& frame) {
  const std::optional<DropCause> cause = judge(now, holder, frame);
  Grant* grant = find_grant(frame.src, frame.grant);
  if (cause == DropCause::kSwitchDown && grant != nullptr && frame.start < grant->cut_at) {
    const Duration in_the_dark = frame.start + frame.span - grant->cut_at;
    ledger_.dropped[*cause] += drop_share(site_, now, frame, in_the_dark.count(), frame.span.count());
  } else if (cause) {
    if (cause == DropCause::kDarkLink) ledger_.dark_link_packets += packets_in(site_.fabric, frame.bytes);
    ledger_.dropped[*cause] += drop_share(site_, now, frame, 1, 1);
    return false;
  }
  grant->framed = grant->framed || !frame.transit.exists();
  return true;
}

void GrantAudit::screen(Time now, HostId host, Frames& frames) {
  watch_light(now);
  const Holder* holder = find_holder(host, frames.sender);
  for (const CircuitFrame& frame : frames.traffic.circuit_frames) prefetch_port(latest_, frame.src);
  std::vector<CircuitFrame>& all = frames.traffic.circuit_frames;
  std::size_t kept = 0;
  for (CircuitFrame& frame : all) {
    if (let_through(now, holder, frame)) all[kept++] = frame;
  }
  all.resize(kept);
  std::erase_if(frames.traffic.probes, [&](const Probe& probe) {
    const std::optional<DropCause> cause =
        judge(now, holder, {probe.from(), probe.route[probe.hop].to, probe.grant, Bytes(1), probe.sent_at});
    if (cause == DropCause::kDarkLink) ++ledger_.dark_link_packets;
    return cause.has_value();
  });
}

}  // namespace heliostat
