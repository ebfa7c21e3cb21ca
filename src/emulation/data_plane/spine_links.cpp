#include "emulation/data_plane/spine_links.h"

#include <algorithm>

namespace heliostat {

SpineLinks::SpineLinks(const Site& site, HostId host, Incarnation boot, Ledger& ledger)
    : site_(site),
      host_(host),
      links_(site, Role::kSwitch, boot, ledger),
      spines_(site.fabric.spine_count()),
      failures_{IdVector<SpineId, bool>(site.fabric.spine_count(), true),
                IdVector<TorId, bool>(site.fabric.tors, false)},
      outages_(failures_),
      drain_use_(site) {}

bool SpineLinks::admit(Time now, SpineId spine, Frames& frames) {
  if (!links_.admit(now, FrameLinks::Peer(spine.value), frames)) return false;
  if (!drain_use_.drains().empty()) drain_use_.note(now, spine, frames.traffic);
  Spine& known = spines_[spine];
  if (frames.quiet_hosts != known.quiet_hosts) {
    known.quiet_hosts = std::move(frames.quiet_hosts);
    reach_changed_ = true;
  }
  // A link that works one way only is of no use.
  if (std::ranges::count(known.quiet_hosts, host_) == 0)
    known.usable_until = now + site_.fabric.control.quiet_after;
  if (reach_changed_ || failures_.down(spine)) next_sweep_ = kLongAgo;
  return true;
}

void SpineLinks::disconnected(SpineId spine) {
  links_.close(FrameLinks::Peer(spine.value));
  spines_[spine] = {};
  next_sweep_ = kLongAgo;
}

void SpineLinks::set_drains(Time now, const DrainSet& drains) {
  if (drains == drain_use_.drains()) return;
  drain_use_.set(now, drains);
  drains_changed_ = true;
  next_sweep_ = kLongAgo;
}

bool SpineLinks::sweep(Time now) {
  if (now < next_sweep_) return false;
  const Duration period = links_.sweep_period();
  next_sweep_ = next_multiple(now, period, site_.layout.stagger(host_, period));
  for (const SpineId spine : site_.switches()) links_.sweep(now, FrameLinks::Peer(spine.value));
  drain_use_.expire(now);
  const bool failures_changed = find_failures(now);
  if (!std::exchange(drains_changed_, false) && !failures_changed) return false;
  // Drained parts are used again while failures leave some pair no other path.
  const DrainSet& drains = drain_use_.drains();
  drains_ignored_ = !drains.empty() &&
                    site_.pairs_cut_off_by(drains, failures_) > site_.topology.unreachable_pairs(failures_);
  outages_ = drains_ignored_ ? failures_ : failures_.with(site_.fabric, drains);
  return true;
}

// A host counts as down when most of our usable spines cannot reach it. One spine's word is not enough: a
// switch that has just started can reach nobody.
bool SpineLinks::find_failures(Time now) {
  bool changed = false;
  for (const SpineId spine : spines_.ids()) {
    const bool down = now >= spines_[spine].usable_until;
    changed |= down != failures_.down(spine);
    failures_.spines[spine] = down;
  }
  if (!std::exchange(reach_changed_, false) && !changed) return false;

  IdVector<HostId, std::size_t> votes(site_.layout.hosts, 0);
  std::size_t voters = 0;
  for (const SpineId spine : spines_.ids()) {
    if (failures_.down(spine)) continue;
    ++voters;
    for (const HostId host : spines_[spine].quiet_hosts) ++votes[host];
  }
  for (const HostId host : votes.ids()) {
    const bool down = host != host_ && 2 * votes[host] > voters;
    if (down == failures_.down(site_.layout.first_tor(host))) continue;
    for (const TorId tor : site_.layout.tors_of(host)) failures_.tors[tor] = down;
    changed = true;
  }
  return changed;
}

Time SpineLinks::flush(Time now, Outbox& out) {
  links_.flush(now, {}, out);
  return next_sweep_;
}

void SpineLinks::describe(Record& record) const {
  links_.describe(record);
  std::vector<SpineId>& unusable = record.host->unusable_spines;
  for (const SpineId spine : site_.switches()) {
    if (failures_.down(spine) && std::ranges::count(unusable, spine) == 0) unusable.push_back(spine);
    record.ready &= !failures_.down(spine) && spines_[spine].quiet_hosts.empty();
  }
  std::ranges::sort(unusable);
}

}  // namespace heliostat
