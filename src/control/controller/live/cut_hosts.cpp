#include "control/controller/live/cut_hosts.h"

#include <algorithm>

namespace heliostat {
namespace {

constexpr Duration kTimeToRestartHost = 1s;

bool has_held(Time now, Time& since, bool holds, Duration span) {
  since = holds ? std::min(since, now) : kNever;
  return holds && now >= since + span;
}

}  // namespace

IdVector<HostId, CutHosts::Sightings> CutHosts::gather(std::span<const SpineEnds> spines,
                                                       const IsFresh& fresh) const {
  IdVector<HostId, Sightings> seen(layout_.hosts);
  IdVector<HostId, std::ptrdiff_t> misses(layout_.hosts, 0);
  IdVector<HostId, std::ptrdiff_t> deaf(layout_.hosts, 0);
  const std::ptrdiff_t answering = std::ranges::count_if(spines, &SpineEnds::answers);
  const bool reports_arrive = std::ranges::any_of(layout_.all_hosts(), fresh);
  for (const SpineEnds& ends : spines) {
    if (ends.answers) {
      for (const HostId host : ends.status->unreached) ++misses[host];
      for (const TorId tor : ends.status->deaf) {
        if (const HostId host = layout_.host_of(tor); tor == layout_.first_tor(host)) ++deaf[host];
      }
      for (const HostId host : ends.status->shut) seen[host].heard = true;
    } else if (!reports_arrive) {
      for (const TorId tor : ends.wiring->tors()) {
        if (ends.wiring->dst_of(tor) != kNoTor || ends.wiring->src_of(tor) != kNoTor)
          seen[layout_.host_of(tor)].hidden = true;
      }
    }
  }
  const bool all_serve =
      std::ranges::all_of(spines, [](const SpineEnds& ends) { return ends.serves || ends.emptied; });
  for (const HostId host : seen.ids()) {
    seen[host].served = misses[host] < answering;
    seen[host].receives = misses[host] + deaf[host] < answering;
    seen[host].heard = seen[host].heard || seen[host].served || fresh(host);
    seen[host].hidden = seen[host].hidden || (seen[host].heard && !all_serve);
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
    if (ends.serves && seen.size() == 0 &&
        !(unreached.empty() && ends.status->unusable.empty() && ends.status->deaf.empty()))
      seen = gather(spines, fresh);
    if (ends.serves) {
      note_spoilt(now, ends, seen);
      note_worse(now, ends, seen);
    }
    AtSpine& at = spines_[ends.spine];
    std::erase_if(at.unreached,
                  [&](const auto& entry) { return !std::ranges::binary_search(unreached, entry.first); });
    const std::vector<HostId> cut_before = std::exchange(at.cut, {});
    at.off.clear();
    for (const HostId host : unreached) {
      const auto [served, receives, heard, hidden] = seen[host];
      const bool shut = std::ranges::binary_search(ends.status->shut, host);
      const bool off = !served && !hidden && (shut || !heard);
      Pending& since = at.unreached[host];
      if (has_held(now, since.cut, heard, control_.quiet_after)) at.cut.push_back(host);
      if (has_held(now, since.off, off, 2 * control_.lease + kTimeToRestartHost)) at.off.push_back(host);
    }
    if (at.cut != cut_before) changed.insert(ends.spine);
  }
}

// A host that has just gone still counts as served for `quiet_after`.
void CutHosts::note_spoilt(Time now, const SpineEnds& ends, const IdVector<HostId, Sightings>& seen) {
  std::map<Circuit, Unusable>& unusable = spines_[ends.spine].unusable;
  std::erase_if(unusable, [&](const auto& entry) {
    return ends.wiring->dst_of(entry.first.src) != entry.first.dst ||
           !std::ranges::binary_search(ends.status->unusable, entry.first.src);
  });
  for (const TorId src : ends.status->unusable) {
    const TorId dst = ends.wiring->dst_of(src);
    if (dst == kNoTor) continue;
    const bool both_run = seen[layout_.host_of(src)].served && seen[layout_.host_of(dst)].served;
    Unusable& known = unusable[{ends.spine, src, dst}];
    if (has_held(now, known.both_run, both_run, 2 * control_.quiet_after)) known.spoilt = true;
  }
}

// A host that has just gone seems mended for as long.
void CutHosts::note_worse(Time now, const SpineEnds& ends, const IdVector<HostId, Sightings>& seen) {
  const SwitchStatus& status = *ends.status;
  std::map<HostId, Worse>& worse = spines_[ends.spine].worse;
  for (const HostId host : status.unreached) worse.try_emplace(host);
  for (const TorId tor : status.deaf) worse.try_emplace(layout_.host_of(tor));
  for (auto entry = worse.begin(); entry != worse.end();) {
    auto& [host, known] = *entry;
    const bool unreached = std::ranges::binary_search(status.unreached, host);
    const bool deaf = std::ranges::binary_search(status.deaf, layout_.first_tor(host));
    const bool is_worse = unreached ? seen[host].served : deaf && seen[host].receives;
    if (has_held(now, known.since, is_worse, 2 * control_.quiet_after)) known.spoilt = true;
    const bool mended = has_held(now, known.mended, !unreached && !deaf, 2 * control_.quiet_after);
    entry = mended ? worse.erase(entry) : std::next(entry);
  }
}

KnownFaults CutHosts::faults(SpineId spine) const {
  KnownFaults faults;
  for (const auto& [host, known] : spines_[spine].worse) {
    if (known.spoilt) std::ranges::copy(layout_.tors_of(host), std::back_inserter(faults.tors));
  }
  for (const auto& [circuit, known] : spines_[spine].unusable) {
    if (known.spoilt) faults.circuits.push_back(circuit);
  }
  return faults;
}

void CutHosts::recall(SpineId spine, const KnownFaults& faults) {
  for (const TorId tor : faults.tors) spines_[spine].worse[layout_.host_of(tor)].spoilt = true;
  for (const Circuit& circuit : faults.circuits) spines_[spine].unusable[circuit].spoilt = true;
}

// An end that is off gives no light, which may explain that the other has no carrier, but nothing else.
bool CutHosts::excuses(const Circuit& circuit, const SwitchStatus& status) const {
  const AtSpine& at = spines_[circuit.spine];
  if (const auto known = at.unusable.find(circuit); known != at.unusable.end() && known->second.spoilt)
    return false;
  for (const TorId tor : {circuit.src, circuit.dst}) {
    const auto known = at.worse.find(layout_.host_of(tor));
    if (known != at.worse.end() && known->second.spoilt) return false;
  }
  const auto is_off = [&](TorId tor) { return std::ranges::binary_search(at.off, layout_.host_of(tor)); };
  const auto is_sound = [&](TorId tor) {
    const bool deaf = tor == circuit.dst && std::ranges::binary_search(status.deaf, tor) &&
                      !std::ranges::binary_search(status.no_carrier, tor);
    return !deaf && !std::ranges::binary_search(status.unreached, layout_.host_of(tor));
  };
  return is_off(circuit.src) ? is_off(circuit.dst) || is_sound(circuit.dst)
                             : is_off(circuit.dst) && is_sound(circuit.src);
}

void CutHosts::add_ports(SpineId spine, std::vector<SwitchPort>& ports) const {
  for (const HostId host : spines_[spine].cut) {
    for (const TorId tor : layout_.tors_of(host)) ports.insert(ports.end(), {{tor, false}, {tor, true}});
  }
}

}  // namespace heliostat
