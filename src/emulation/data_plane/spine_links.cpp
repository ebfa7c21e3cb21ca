#include "emulation/data_plane/spine_links.h"

#include <algorithm>

namespace heliostat {

SpineLinks::SpineLinks(const Site& site, HostId host, Incarnation boot, Ledger& ledger)
    : site_(site),
      host_(host),
      links_(site, Role::kSwitch, boot, ledger),
      spines_(site.fabric.switch_count()),
      failures_{IdVector<SpineId, bool>(site.fabric.switch_count(), true),
                IdVector<TorId, bool>(site.fabric.tors, false)},
      outages_(failures_),
      drain_use_(site) {}

bool SpineLinks::admit(Time now, SpineId spine, Frames& frames) {
  if (!links_.admit(now, FrameLinks::Peer(spine.value), frames)) return false;
  DrainRelay& relay = links_.relay();
  if (relay.hear(spine.value, frames.drain_news)) set_drains(now, relay.drains());
  if (!drain_use_.drains().empty()) drain_use_.note(now, spine, frames.traffic);
  if (!transit_.drains().empty()) transit_.note(now, spine, frames.traffic);
  Spine& known = spines_[spine];
  if (frames.leaving != known.leaving) {
    known.leaving = std::move(frames.leaving);
    recount_ = true;
    next_sweep_ = kLongAgo;
  }
  // What has waited for us to wake says nothing of the clocks.
  const Duration quiet = site_.fabric.control.quiet_after;
  if (now < periodic_sweep_ + quiet && now >= last_stall_.until + quiet)
    known.clock.note(now, frames.sent_at);
  if (!frames.omits_quiet_hosts && frames.quiet_hosts != known.quiet_hosts.all) {
    known.quiet_hosts.all = std::move(frames.quiet_hosts);
    reach_changed_ = true;
  }
  if (!frames.omits_quiet_hosts && frames.awaited_hosts != known.quiet_hosts.awaited) {
    known.quiet_hosts.awaited = std::move(frames.awaited_hosts);
    awaited_hosts_changed_ = reach_changed_ = true;
  }
  known.misses_us = frames.unheard;
  const std::uint32_t gaps = frames.gaps + links_.gaps(FrameLinks::Peer(spine.value));
  if (std::exchange(known.gaps, gaps) != gaps && failures_.down(spine)) known.mended_at = now;
  if (frames.silent_spines != known.silent_spines) {
    known.silent_spines = std::move(frames.silent_spines);
    recount_ = recount_ || !drain_use_.drains().empty();
  }
  note_heard(now, spine);
  return true;
}

void SpineLinks::note_heard(Time now, SpineId spine) {
  Spine& known = spines_[spine];
  const bool informed =
      !links_.relay().awaits(spine.value) && !links_.lacks_quiet_hosts(FrameLinks::Peer(spine.value));
  // A link that works one way only is of no use.
  if (!known.misses_us && informed) known.usable_until = now + site_.fabric.control.quiet_after;
  if (reach_changed_) next_sweep_ = std::min(next_sweep_, reach_due_);
  if (failures_.down(spine)) next_sweep_ = kLongAgo;
}

void SpineLinks::disconnected(SpineId spine) {
  links_.close(FrameLinks::Peer(spine.value));
  recount_ = recount_ || !spines_[spine].leaving.empty();
  spines_[spine] = {};
  next_sweep_ = kLongAgo;
}

void SpineLinks::follow(Time now, const HostOrders& orders) {
  links_.relay().follow(orders);
  set_drains(now, orders.drains);
}

void SpineLinks::set_drains(Time now, const DrainSet& drains) {
  if (drains == drain_use_.drains()) return;
  drain_use_.set(now, drains);
  recount_ = true;
  next_sweep_ = kLongAgo;
}

void SpineLinks::leave() {
  leaves_ = true;
  next_sweep_ = kLongAgo;
}

void SpineLinks::announce_leaving(Time now) {
  DrainSet own;
  for (const TorId tor : site_.layout.tors_of(host_)) own.add({{{.tor = tor}}});
  transit_.set(now, own);
  links_.set_leaving(std::move(own));
}

// Parts that are drained or leaving are used again while failures leave some pair no other path. Returns
// whether outages() has changed.
bool SpineLinks::choose_parts_to_avoid() {
  const Outages failures = failures_of_fabric();
  drains_ignored_ = drains_check_.ask(drain_use_.drains(), failures);
  const DrainSet drained = drains_ignored_ ? DrainSet() : drain_use_.drains();
  DrainSet avoided = drained;
  for (const SpineId spine : spines_.ids()) {
    if (!failures_.down(spine)) avoided.add(spines_[spine].leaving);
  }
  if (leaving_check_.ask(avoided == drained ? DrainSet() : avoided, failures)) avoided = drained;
  const Outages before = std::exchange(outages_, failures_.with(site_.fabric, avoided));
  return outages_ != before;
}

bool SpineLinks::sweep(Time now, Time held_from) {
  const Time ran_at = std::exchange(ran_at_, now);
  if (now < next_sweep_) return false;
  started_at_ = std::min(started_at_, now);
  const Duration period = links_.sweep_period();
  const Duration stall = links_.excuse_stall(now, periodic_sweep_);
  if (stall > 0s) woke_at_ = now;
  if (stall >= site_.fabric.control.quiet_after) last_stall_ = {ran_at, now};
  for (const SpineId spine : spines_.ids()) {
    Time& until = spines_[spine].usable_until;
    if (stall == 0s || until <= periodic_sweep_ - period) continue;
    until = std::min(until + links_.excused(FrameLinks::Peer(spine.value)),
                     now + site_.fabric.control.quiet_after);
  }
  next_sweep_ = periodic_sweep_ = next_multiple(now, period, site_.layout.stagger(host_, period));
  for (const SpineId spine : site_.switches()) links_.sweep(now, FrameLinks::Peer(spine.value));
  drain_use_.expire(now);
  if (std::exchange(leaves_, false)) announce_leaving(now);
  if (stall == 0s) transit_.expire(now);
  const bool failures_changed = find_failures(now, held_from);
  if (failures_changed) failures_but_stalls_.reset();
  if (!std::exchange(recount_, false) && !failures_changed)
    return (drains_check_.pending() || leaving_check_.pending()) && choose_parts_to_avoid();
  silent_spines_.clear();
  std::ranges::copy_if(site_.switches(), std::back_inserter(silent_spines_),
                       [&](SpineId spine) { return failures_.down(spine); });
  hosts_off_.clear();
  for (const HostId host : site_.layout.all_hosts()) {
    const TorId first = site_.layout.first_tor(host);
    if (failures_.down(first) && drain_use_.drains().has({.tor = first})) hosts_off_.push_back(host);
  }
  choose_parts_to_avoid();
  return true;
}

std::vector<SpineId> SpineLinks::lost_spines(Time now) const {
  if (now - site_.fabric.control.quiet_after < started_at_) return {};
  std::vector<SpineId> lost = silent_spines_;
  std::erase_if(lost, [&](SpineId spine) { return site_.fabric.kind_of(spine) == SpineKind::kDemandAware; });
  return lost;
}

// A spine that we do not hear, and another host does, has lost only its link to us.
Outages SpineLinks::failures_of_fabric() const {
  Outages failures = failures_;
  for (const SpineId silent : silent_spines_) {
    const auto knows_a_listener = [&](SpineId spine) {
      return !failures_.down(spine) && !std::ranges::binary_search(spines_[spine].silent_spines, silent);
    };
    if (std::ranges::none_of(site_.switches(), knows_a_listener)) continue;
    failures.spines[silent] = false;
    failures.links.add({silent, site_.layout.first_tor(host_), site_.layout.end_tor(host_)});
  }
  return failures;
}

bool SpineLinks::find_failures(Time now, Time held_from) {
  const ControlSettings& control = site_.fabric.control;
  bool changed = false;
  bool awaits = false;
  for (const SpineId spine : spines_.ids()) {
    const Spine& known = spines_[spine];
    // After a stall of ours, a spine misses us only until our next message has reached it.
    const bool deaf = known.misses_us && now >= woke_at_ + control.quiet_after;
    const bool silent = deaf || now >= known.usable_until;
    awaits |= silent && now < known.usable_until + (control.lease - control.quiet_after);
    const bool down = silent || held_from < known.mended_at;
    changed |= down != failures_.down(spine);
    failures_.spines[spine] = down;
  }
  reach_changed_ |= changed;
  changed |= std::exchange(awaits_spines_, awaits) != awaits;
  if (!reach_changed_) return changed;
  if (now < reach_due_) {
    next_sweep_ = std::min(next_sweep_, reach_due_);
    return changed;
  }
  reach_changed_ = false;
  changed |= find_broken_links(failures_, true);
  changed |= std::exchange(awaited_hosts_changed_, false);
  awaits_others_links_ = std::ranges::any_of(spines_.ids(), [&](SpineId spine) {
    return std::ranges::any_of(spines_[spine].quiet_hosts.awaited, [&](HostId host) {
      return failures_.links.has(spine, site_.layout.first_tor(host));
    });
  });
  // Routing around broken links takes time for each. Overload breaks and mends thousands, and hosts that
  // followed every change would keep it going.
  constexpr Duration kPausePerRun = 50us;
  std::int64_t runs = 0;
  for (const SpineId spine : spines_.ids()) runs += std::ssize(failures_.links.on(spine));
  reach_due_ = now + std::min(kPausePerRun * runs, site_.fabric.control.quiet_after);
  return changed;
}

// Each spine is believed about its own links. A host is down once none of our usable spines reaches it.
// Returns whether `failures` has changed.
bool SpineLinks::find_broken_links(Outages& failures, bool with_awaited) const {
  const Layout& layout = site_.layout;
  const auto missed_at = [&](SpineId spine) {
    const QuietHosts& quiet = spines_[spine].quiet_hosts;
    return quiet.all | std::views::filter([&quiet, with_awaited](HostId host) {
             return with_awaited || !std::ranges::binary_search(quiet.awaited, host);
           });
  };
  IdVector<HostId, std::size_t> missed_by(layout.hosts, 0);
  std::size_t usable = 0;
  for (const SpineId spine : spines_.ids()) {
    if (failures.down(spine)) continue;
    ++usable;
    for (const HostId host : missed_at(spine)) ++missed_by[host];
  }
  bool changed = false;
  for (const HostId host : missed_by.ids()) {
    const bool down = host != host_ && usable > 0 && missed_by[host] == usable;
    if (down == failures.down(layout.first_tor(host))) continue;
    for (const TorId tor : layout.tors_of(host)) failures.tors[tor] = down;
    changed = true;
  }
  BrokenLinks broken;
  for (const SpineId spine : spines_.ids()) {
    if (failures.down(spine)) continue;
    for (const HostId host : missed_at(spine)) {
      if (host != host_ && missed_by[host] < usable)
        broken.add({spine, layout.first_tor(host), layout.end_tor(host)});
    }
  }
  return std::exchange(failures.links, broken) != broken || changed;
}

const Outages& SpineLinks::failures_but_stalls() const {
  if (!failures_but_stalls_) find_broken_links(failures_but_stalls_.emplace(failures_), false);
  return *failures_but_stalls_;
}

Time SpineLinks::flush(Time now, Outbox& out) {
  links_.flush(now, {}, silent_spines_, out);
  return next_sweep_;
}

void SpineLinks::describe(Record& record) const {
  links_.describe(record);
  const DrainSet& drains = drain_use_.drains();
  const auto drained = [&](HostId host) {
    return std::ranges::all_of(site_.layout.tors_of(host),
                               [&](TorId tor) { return drains.has({.tor = tor}); });
  };
  std::vector<SpineId>& unusable = record.host->unusable_spines;
  for (const SpineId spine : site_.switches()) {
    if (failures_.down(spine) && std::ranges::count(unusable, spine) == 0) unusable.push_back(spine);
    if (drains.has({.spine = spine})) continue;
    record.ready &= !failures_.down(spine) && std::ranges::all_of(spines_[spine].quiet_hosts.all, drained);
  }
  std::ranges::sort(unusable);
}

}  // namespace heliostat
