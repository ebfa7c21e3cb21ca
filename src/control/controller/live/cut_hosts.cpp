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

CutHosts::CutHosts(const Fabric& fabric, const Layout& layout)
    : control_(fabric.control),
      layout_(layout),
      first_spine_(fabric.first_spine(SpineKind::kDemandAware)),
      spines_(fabric.demand_aware.spines),
      places_(layout.hosts, 0),
      news_(layout.hosts) {}

CutHosts::Host& CutHosts::enter(HostId host) {
  if (places_[host] == 0) {
    hosts_.emplace_back(host, Host{.timers = std::vector<Timers>(spines_.size())});
    places_[host] = static_cast<std::uint32_t>(hosts_.size());
  }
  return hosts_[places_[host] - 1].second;
}

const CutHosts::Host* CutHosts::find(HostId host) const {
  return places_[host] == 0 ? nullptr : &hosts_[places_[host] - 1].second;
}

void CutHosts::hear(SpineId spine, const SwitchStatus& before, const SwitchStatus& status) {
  flip(spine, before.unreached, status.unreached, &Host::unreached);
  flip(spine, before.shut, status.shut, &Host::shut);
  if (before.deaf != status.deaf) flip(spine, deaf_hosts(before), deaf_hosts(status), &Host::deaf);
}

void CutHosts::flip(SpineId spine, std::span<const HostId> before, std::span<const HostId> after,
                    PortSet Host::* set) {
  if (std::ranges::equal(before, after)) return;
  std::vector<HostId> flipped;
  std::ranges::set_symmetric_difference(before, after, std::back_inserter(flipped));
  for (const HostId host : flipped) {
    (enter(host).*set).set(port_of(spine), std::ranges::binary_search(after, host));
    news_.add(host);
  }
}

// A host's first ToR stands for it.
std::vector<HostId> CutHosts::deaf_hosts(const SwitchStatus& status) const {
  std::vector<HostId> hosts;
  for (const TorId tor : status.deaf) {
    if (const HostId host = layout_.host_of(tor); tor == layout_.first_tor(host)) hosts.push_back(host);
  }
  return hosts;
}

std::optional<bool> CutHosts::reach(HostId host) const {
  if (serving_.empty()) return std::nullopt;
  const Host* known = find(host);
  return known == nullptr || !(serving_ & ~known->unreached).empty();
}

void CutHosts::update(Time now, std::span<const SpineEnds> spines, const IsFresh& fresh,
                      std::set<SpineId>& changed) {
  find_news(now, spines, fresh);
  news_.drain([&](HostId host) { judge(now, host, spines, changed); });
  for (const SpineEnds& ends : spines) {
    if (ends.serves) note_spoilt(now, ends);
  }
}

// Nothing tells when a host's reports come or go, so that one flag is read for each host on file.
void CutHosts::find_news(Time now, std::span<const SpineEnds> spines, const IsFresh& fresh) {
  Switches switches{.all_serve = true};
  for (const SpineEnds& ends : spines) {
    switches.answering.set(port_of(ends.spine), ends.answers);
    switches.serving.set(port_of(ends.spine), ends.serves);
    switches.all_serve = switches.all_serve && (ends.serves || ends.emptied);
  }
  switches.blind = !hosts_.empty() && !std::ranges::all_of(spines, &SpineEnds::answers) &&
                   std::ranges::none_of(layout_.all_hosts(), fresh);
  // While the leader is blind, verdicts also follow the wiring.
  const bool about_all = std::exchange(switches_, switches) != switches || switches.blind;
  for (auto& [id, host] : hosts_) {
    const bool is_fresh = fresh(id);
    if (std::exchange(host.fresh, is_fresh) != is_fresh || about_all || now >= host.due) news_.add(id);
  }
}

bool CutHosts::served(HostId host) const {
  const Host* known = find(host);
  return !(switches_.answering & ~(known != nullptr ? known->unreached : PortSet())).empty();
}

bool CutHosts::has_circuit_at_silent_switch(HostId host, std::span<const SpineEnds> spines) const {
  return std::ranges::any_of(spines, [&](const SpineEnds& ends) {
    return !ends.answers && std::ranges::any_of(layout_.tors_of(host), [&](TorId tor) {
      return ends.wiring->dst_of(tor) != kNoTor || ends.wiring->src_of(tor) != kNoTor;
    });
  });
}

// A verdict must stand for a while: a host that starts or wakes is not heard everywhere at once, and keeps
// its circuits. One that has just gone still counts as served, or as mended, for `quiet_after`.
void CutHosts::judge(Time now, HostId id, std::span<const SpineEnds> spines, std::set<SpineId>& changed) {
  ++judged_;
  Host& host = enter(id);
  const PortSet& answering = switches_.answering;
  const bool is_served = served(id);
  const bool receives =
      (host.unreached & answering).size() + (host.deaf & answering).size() < answering.size();
  const bool heard = is_served || host.fresh || !(host.shut & answering).empty();
  // Only a switch that does not answer could tell.
  const bool hidden =
      (heard && !switches_.all_serve) || (switches_.blind && has_circuit_at_silent_switch(id, spines));
  host.due = kNever;
  const auto stands = [&](Time& since, bool holds, Duration span) {
    if (has_held(now, since, holds, span)) return true;
    if (holds) host.due = std::min(host.due, since + span);
    return false;
  };
  for (const SpineEnds& ends : spines) {
    const std::size_t port = port_of(ends.spine);
    Timers& since = host.timers[port];
    AtSpine& at = spines_[port];
    const bool unreached = ends.serves && host.unreached.has(port);
    const bool seems_off = unreached && !is_served && !hidden && (host.shut.has(port) || !heard);
    host.off.set(port, stands(since.off, seems_off, 2 * control_.lease + kTimeToRestartHost));
    const bool cut = stands(since.cut, unreached && heard, control_.quiet_after);
    if (cut ? at.cut.insert(id).second : at.cut.erase(id) > 0) changed.insert(ends.spine);
    if (!ends.serves) continue;
    const bool deaf = host.deaf.has(port);
    if (stands(since.worse, unreached ? is_served : deaf && receives, 2 * control_.quiet_after))
      at.spoilt.insert(id);
    if (stands(since.mended, !unreached && !deaf && at.spoilt.contains(id), 2 * control_.quiet_after)) {
      at.spoilt.erase(id);
      since.mended = kNever;
    }
  }
}

// A host that has just gone still counts as served for `quiet_after`.
void CutHosts::note_spoilt(Time now, const SpineEnds& ends) {
  std::map<Circuit, Unusable>& unusable = spines_[port_of(ends.spine)].unusable;
  std::erase_if(unusable, [&](const auto& entry) {
    return ends.wiring->dst_of(entry.first.src) != entry.first.dst ||
           !std::ranges::binary_search(ends.status->unusable, entry.first.src);
  });
  for (const TorId src : ends.status->unusable) {
    const TorId dst = ends.wiring->dst_of(src);
    if (dst == kNoTor) continue;
    const bool both_run = served(layout_.host_of(src)) && served(layout_.host_of(dst));
    Unusable& known = unusable[{ends.spine, src, dst}];
    if (has_held(now, known.both_run, both_run, 2 * control_.quiet_after)) known.spoilt = true;
  }
}

KnownFaults CutHosts::faults(SpineId spine) const {
  const AtSpine& at = spines_[port_of(spine)];
  KnownFaults faults;
  for (const HostId host : at.spoilt)
    std::ranges::copy(layout_.tors_of(host), std::back_inserter(faults.tors));
  for (const auto& [circuit, known] : at.unusable) {
    if (known.spoilt) faults.circuits.push_back(circuit);
  }
  return faults;
}

void CutHosts::recall(SpineId spine, const KnownFaults& faults) {
  AtSpine& at = spines_[port_of(spine)];
  for (const TorId tor : faults.tors) {
    enter(layout_.host_of(tor));
    at.spoilt.insert(layout_.host_of(tor));
    news_.add(layout_.host_of(tor));
  }
  for (const Circuit& circuit : faults.circuits) at.unusable[circuit].spoilt = true;
}

// An end that is off gives no light, which may explain that the other has no carrier, but nothing else.
bool CutHosts::excuses(const Circuit& circuit, const SwitchStatus& status) const {
  const AtSpine& at = spines_[port_of(circuit.spine)];
  if (const auto known = at.unusable.find(circuit); known != at.unusable.end() && known->second.spoilt)
    return false;
  if (at.spoilt.contains(layout_.host_of(circuit.src)) || at.spoilt.contains(layout_.host_of(circuit.dst)))
    return false;
  const auto is_off = [&](TorId tor) {
    const Host* known = find(layout_.host_of(tor));
    return known != nullptr && known->off.has(port_of(circuit.spine));
  };
  const auto is_sound = [&](TorId tor) {
    const bool deaf = tor == circuit.dst && std::ranges::binary_search(status.deaf, tor) &&
                      !std::ranges::binary_search(status.no_carrier, tor);
    return !deaf && !std::ranges::binary_search(status.unreached, layout_.host_of(tor));
  };
  return is_off(circuit.src) ? is_off(circuit.dst) || is_sound(circuit.dst)
                             : is_off(circuit.dst) && is_sound(circuit.src);
}

void CutHosts::add_ports(SpineId spine, std::vector<SwitchPort>& ports) const {
  for (const HostId host : spines_[port_of(spine)].cut) {
    for (const TorId tor : layout_.tors_of(host)) ports.insert(ports.end(), {{tor, false}, {tor, true}});
  }
}

}  // namespace heliostat
