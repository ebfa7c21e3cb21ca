#include "experiment/recording/live_state.h"

#include <map>

#include "control/operator/drain_view.h"
#include "control/operator/path_view.h"

namespace heliostat {
namespace {

bool hears(const ControllerStatus& leader, HostId host) {
  return std::ranges::count(leader.missing_hosts, host) + std::ranges::count(leader.stale_hosts, host) == 0;
}

// A spine that no ToR in service reaches is one part, and not as many as it has ports.
void add_cut_links(const Site& site, const BrokenLinks& links, const DrainSet& drained, DrainSet& parts) {
  const auto is_out = [&](const Drain& part) { return parts.has(part) || drained.has(part); };
  const auto serves = [&](TorId tor) { return !is_out({.tor = tor}); };
  const auto tors = std::ranges::count_if(id_range<TorId>(0, site.fabric.tors), serves);
  for (const SpineId spine : site.switches()) {
    if (is_out({.spine = spine})) continue;
    DrainSet ports;
    for (const BrokenLinks::Run& run : links.on(spine)) {
      for (const TorId tor : id_range<TorId>(run.first.value, run.end.value)) {
        if (serves(tor)) ports.parts.push_back({spine, tor});
      }
    }
    if (!ports.empty() && std::ssize(ports.parts) == tors) {
      parts.set({.spine = spine}, true);
    } else {
      parts.add(ports);
    }
  }
}

// Such a ToR still has its other paths, so only its ports are out.
void add_closed_ports(const ControllerStatus& leader, const DrainSet& drained, DrainSet& parts) {
  const auto is_out = [&](const Drain& part) { return parts.has(part) || drained.has(part); };
  for (const SwitchView& view : leader.switches) {
    if (is_out({.spine = view.spine})) continue;
    DrainSet ports;
    for (const TorId tor : view.closed) {
      if (!is_out({.tor = tor})) ports.parts.push_back({view.spine, tor});
    }
    parts.add(ports);
  }
}

// Counting paths takes long, so the parts of one spine are tried together, as are all ToRs.
void drain_failed(const Site& site, const DrainSet& failed, FabricState& state) {
  for (auto part = failed.parts.begin(); part != failed.parts.end();) {
    const std::optional<SpineId> spine = part->spine;
    DrainSet drains = state.drains;
    for (; part != failed.parts.end() && part->spine == spine; ++part) {
      if (drains.parts.size() + state.waiting_drains.parts.size() < kMostDrains) drains.set(*part, true);
    }
    const auto is_on = [&](SpineKind kind) { return spine && site.fabric.kind_of(*spine) == kind; };
    if (is_on(SpineKind::kPacket)) continue;
    if (is_on(SpineKind::kDemandAware) || site.pairs_cut_off_by(drains, {}) == 0)
      state.drains = std::move(drains);
  }
  state.waiting_drains = state.waiting_drains.without(state.drains);
}

}  // namespace

DrainSet finished_drains(const ControllerStatus& leader) {
  DrainSet done;
  for (const DrainView& drain : leader.drains) done.set(drain.part, drain.waits.empty());
  return done;
}

DrainSet failed_parts(const Site& site, const ControllerStatus& leader, const Survey& survey) {
  DrainSet parts;
  const std::set<NodeId> drained = drained_nodes(site, leader.drains);
  const CutOff cut = find_cut_off(site, survey, drained);
  const auto add_host = [&](NodeId host) {
    for (const TorId tor : site.layout.tors_of(HostId(host.index))) parts.set({.tor = tor}, true);
  };
  std::ranges::for_each(cut.alone, add_host);
  for (const NodeId host : find_cut_off(site, survey, {}).alone) {
    if (drained.contains(host)) add_host(host);
  }
  for (const NodeId node : survey.silent()) {
    if (node.role == Role::kSwitch) parts.set({.spine = SpineId(node.index)}, true);
    if (node.role == Role::kTor && !hears(leader, HostId(node.index))) add_host(node);
  }
  for (const SwitchView& view : leader.switches) {
    parts.set({.spine = view.spine}, !view.serving);
    for (const DeviceId device : view.lost_devices) parts.set({.spine = view.spine, .device = device}, true);
    for (const SwitchPort port : view.failed) parts.set({view.spine, port.tor}, true);
  }
  const DrainSet done = finished_drains(leader);
  add_cut_links(site, cut.links, done, parts);
  add_closed_ports(leader, done, parts);
  return parts;
}

std::size_t count_failed_fibres(const ControllerStatus& leader) {
  std::size_t count = 0;
  for (const SwitchView& view : leader.switches) {
    for (const FailedFibres& fibres : view.failed_fibres) count += fibres.count;
  }
  return count;
}

FabricState state_of(const Site& site, const ControllerStatus& leader, const WiringView& wiring,
                     const DrainSet& failed) {
  FabricState state{.circuits = wiring.committed, .pins = wiring.pins, .paused = leader.paused};
  for (const DrainView& drain : leader.drains)
    (drain.waits.empty() ? state.drains : state.waiting_drains).set(drain.part, true);
  drain_failed(site, failed.without(state.drains), state);
  for (const Drain& part : failed.parts) {
    if (part.tor && !part.spine && state.drains.has(part)) state.dead_tors.push_back(*part.tor);
  }
  for (const SwitchView& view : leader.switches) {
    for (const auto [bundle, count] : view.failed_fibres) {
      if (bundle.value >= site.cabling.bundle_count()) continue;
      const Cabling::Ends ends = site.cabling.ends(bundle);
      state.lost_fibres.push_back({ends.first, ends.last, count});
    }
  }
  const auto is_out = [&](const Circuit& circuit) {
    return state.drains.covering(site.cabling, circuit).has_value();
  };
  std::erase_if(state.circuits, is_out);
  std::erase_if(state.pins, is_out);
  return state;
}

std::vector<StandingJob> standing_jobs(const Fabric& fabric, std::span<const ReservationView> views,
                                       Duration age, const std::vector<Circuit>& circuits) {
  std::vector<StandingJob> jobs;
  for (const ReservationView& view : views) {
    if (!view.ended.empty()) continue;
    StandingJob job{{view.job,
                     {},
                     view.priority,
                     std::clamp(view.left - age, kShortestReservation, kLongestReservation)}};
    std::map<std::pair<TorId, TorId>, Rate> held;
    for (const Circuit& circuit : view.placed) {
      if (!std::ranges::binary_search(circuits, circuit)) continue;
      job.circuits.push_back(circuit);
      held[{circuit.src, circuit.dst}] += fabric.circuit_rate(circuit.src, circuit.dst);
    }
    for (const auto& [src, dst, rate] : view.pairs) {
      if (const Rate most = held[{src, dst}]; most > Rate())
        job.request.pairs.push_back({src, dst, std::min(rate, most)});
    }
    if (!job.request.pairs.empty()) jobs.push_back(std::move(job));
  }
  return jobs;
}

}  // namespace heliostat
