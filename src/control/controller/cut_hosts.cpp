#include "control/controller/cut_hosts.h"

#include <algorithm>

namespace heliostat {

IdVector<HostId, CutHosts::Sightings> CutHosts::gather(std::span<const SpineEnds> spines,
                                                       const IsFresh& fresh) const {
  IdVector<HostId, Sightings> seen(layout_.hosts);
  IdVector<HostId, std::ptrdiff_t> misses(layout_.hosts, 0);
  const std::ptrdiff_t answering = std::ranges::count_if(spines, &SpineEnds::answers);
  const bool reports_arrive = std::ranges::any_of(layout_.all_hosts(), fresh);
  for (const SpineEnds& ends : spines) {
    if (ends.answers) {
      for (const HostId host : ends.status->unreached) ++misses[host];
      for (const HostId host : ends.status->shut) seen[host].heard = true;
    } else if (!reports_arrive) {
      for (const TorId tor : ends.wiring->tors()) {
        if (ends.wiring->dst_of(tor) != kNoTor || ends.wiring->src_of(tor) != kNoTor)
          seen[layout_.host_of(tor)].hidden = true;
      }
    }
  }
  for (const HostId host : seen.ids()) {
    seen[host].served = misses[host] < answering;
    seen[host].heard = seen[host].heard || seen[host].served || fresh(host);
  }
  return seen;
}

// A verdict must stand for a while: a host that starts or wakes is not heard everywhere at once, and keeps
// its circuits.
void CutHosts::update(Time now, std::span<const SpineEnds> spines, const IsFresh& fresh,
                      std::set<SpineId>& changed) {
  IdVector<HostId, Sightings> seen;
  for (const SpineEnds& ends : spines) {
    const std::span<const HostId> unreached =
        ends.serves ? ends.status->unreached : std::span<const HostId>();
    if (!unreached.empty() && seen.size() == 0) seen = gather(spines, fresh);
    AtSpine& at = spines_[ends.spine];
    std::erase_if(at.unreached,
                  [&](const auto& entry) { return !std::ranges::binary_search(unreached, entry.first); });
    const std::vector<HostId> cut_before = std::exchange(at.cut, {});
    at.off.clear();
    for (const HostId host : unreached) {
      const auto [served, heard, hidden] = seen[host];
      const bool shut = std::ranges::binary_search(ends.status->shut, host);
      const Verdict verdict{.cut = heard, .off = !served && !hidden && (shut || !heard)};
      Pending& pending = at.unreached.try_emplace(host, Pending{verdict, now}).first->second;
      if (pending.verdict != verdict) pending = {verdict, now};
      if (now < pending.since + control_.quiet_after) continue;
      if (verdict.cut) at.cut.push_back(host);
      if (verdict.off) at.off.push_back(host);
    }
    if (at.cut != cut_before) changed.insert(ends.spine);
  }
}

void CutHosts::add_ports(SpineId spine, std::vector<SwitchPort>& ports) const {
  for (const HostId host : spines_[spine].cut) {
    for (const TorId tor : layout_.tors_of(host)) ports.insert(ports.end(), {{tor, false}, {tor, true}});
  }
}

}  // namespace heliostat
