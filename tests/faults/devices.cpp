#include "faults/devices.h"

#include "faults/scenario.h"
#include "faults/violation.h"

namespace heliostat::faults {

Devices::Devices(std::uint64_t seed, Fabric& fabric, Coverage& coverage)
    : random_(~seed),
      coverage_(coverage),
      outlive_(random_.chance(0.6)),
      faulty_(outlive_ && random_.chance(0.7)) {
  if (!faulty_) return;
  fabric.demand_aware.lock = draw_from(random_, std::array{0us, 300us, 2000us});
  fabric.demand_aware.move_jitter = draw_from(random_, std::array{0us, 2000us});
  fabric.demand_aware.failed_moves_percent = draw_from(random_, std::array{0, 5, 30});
}

void Devices::watch(const Site& site, const History& history, const TrueTimes& times, Time heal_at) {
  site_ = &site;
  history_ = &history;
  times_ = &times;
  heal_at_ = heal_at;
  if (faulty_) next_strike_ = heal_at - random_.between(0ms, kHealing - kTrafficStarts);
}

void Devices::break_until(Time mend_at) {
  outlive_ = true;
  mend_at_ = mend_at;
  next_strike_ = heal_at_ - random_.between(0ms, kHealing - kTrafficStarts);
}

std::size_t Devices::working_ways(const Circuit& circuit) const {
  const auto& [cabling, devices] = spines_.at(circuit.spine);
  const auto works = [&](SpineCabling::End end, bool is_output) {
    const Optics& optics = *devices[end.device.value];
    return optics.in_contact() && !optics.has_failed({end.port, is_output});
  };
  if (!has_both_ports(site_->fabric, circuit)) return 0;
  const SpineCabling::End entry = cabling.entry(circuit.src);
  const SpineCabling::End exit = cabling.exit(circuit.dst);
  if (!works(entry, false) || !works(exit, true)) return 0;
  if (entry.device == exit.device) return site_->fabric.tors;
  return std::ranges::count_if(cabling.fibres_in(cabling.bundle(circuit.src, circuit.dst)), [&](auto id) {
    return works(cabling.fibres()[id].from, true) && works(cabling.fibres()[id].to, false);
  });
}

const SpineOptics& Devices::optics_for(SpineId spine) {
  if (!spines_.contains(spine)) spines_.emplace(spine, Spine{{site_->cabling, site_->fabric.tors, spine}});
  SpineOptics& optics = spines_.at(spine).optics;
  if (optics.empty() || !outlive_) optics = make_optics(*site_, spine, random_.next());
  return optics;
}

Time Devices::act(Time now) {
  if (now >= next_strike_) {
    strike(now);
    next_strike_ = now + random_.between(1ms, 80ms);
    if (next_strike_ >= heal_at_) next_strike_ = kNever;
  }
  while (!repairs_.empty() && repairs_.begin()->first <= now) repairs_.extract(repairs_.begin()).mapped()();
  return repairs_.empty() ? next_strike_ : std::min(next_strike_, repairs_.begin()->first);
}

void Devices::strike(Time now) {
  const SpineId spine(site_->fabric.spine_count() - 1 - random_.below(site_->fabric.demand_aware.spines));
  const auto& [cabling, devices] = spines_.at(spine);
  const SpineCabling::Place place(devices.size() > 1 ? random_.below(devices.size()) : 0);
  Optics& optics = *devices[place.value];
  const Time until =
      mend_at_ && random_.chance(0.5)
          ? *mend_at_
          : std::min(heal_at_, now + random_.between(0ms, draw_from(random_, std::array{1ms, 20ms, 200ms})));
  if (random_.chance(mend_at_ ? 0.85 : 0.6)) return fail_port(now, until, spine, optics);
  const bool reboots = random_.chance(0.5);
  ++coverage_.rare[reboots ? Rare::kDeviceRebooted : Rare::kDeviceUnreachable];
  reboots ? optics.reboot() : optics.set_reachable(false);
  const auto crosses = [&](TorId from, TorId to) {
    return cabling.entry(from).device == place || cabling.exit(to).device == place;
  };
  for (const auto& [src, grant] : latest_[spine]) {
    // A link needs the light of its other half, even if that has never been confirmed to its sender.
    const TorId dst = grant->confirmation.dst;
    if (crosses(src, dst) || (duplex() && crosses(dst, src))) harm(now, spine, src);
  }
  repairs_.emplace(until, [&optics] { optics.set_reachable(true); });
}

void Devices::fail_port(Time now, Time until, SpineId spine, Optics& optics) {
  const SwitchPort port{TorId(random_.below(optics.ports())), random_.chance(0.5)};
  ++coverage_.rare[Rare::kPortFailed];
  cut_light(now, spine, optics, port);
  repairs_.emplace(until, [&optics, port] { optics.set_failed(port, false); });
}

void Devices::cut_light(Time now, SpineId spine, Optics& optics, SwitchPort port) {
  optics.set_failed(port, true);
  const std::pair input{&optics, port.receives ? optics.src_of(port.tor) : port.tor};
  for (const TorId src : id_range<TorId>(0, site_->fabric.tors)) {
    if (std::ranges::count(follow(spine, src).inputs, input) > 0) harm(now, spine, src);
  }
}

// A report of lost packets excuses only the circuit that leads to its ToR, and until it is confirmed again.
void Devices::received(Time now, Life to, NodeId /*from*/, const Message& message) {
  const SpineId spine(to.node.index);
  if (const auto* fault = std::get_if<PortFault>(&message); fault != nullptr && fault->failed) {
    const auto [optics, port] = follow(spine, fault->tor).inputs.front();
    cut_light(now, spine, *optics, {port, false});
  } else if (const auto* uplink = std::get_if<Uplink>(&message);
             uplink != nullptr && !uplink->lossy.empty()) {
    for (const TorId src : id_range<TorId>(0, site_->fabric.tors)) {
      const TorId dst = follow(spine, src).dst;
      if (std::ranges::count(uplink->lossy, dst, &Loss::tor) == 0) continue;
      lossy_.insert({spine, src});
      if (duplex()) lossy_.insert({spine, dst});
    }
  }
}

Devices::Path Devices::follow(SpineId spine, TorId src) const {
  const auto& [cabling, devices] = spines_.at(spine);
  Path path;
  if (!cabling.has_ends(src)) return path;
  for (SpineCabling::End input = cabling.entry(src);;) {
    Optics& optics = *devices[input.device.value];
    path.inputs.emplace_back(&optics, input.port);
    const TorId output = optics.dst_of(input.port);
    if (output == kNoTor) return path;
    const SpineCabling::Plug next = cabling.devices()[input.device].outputs[output];
    path.dst = next.tor;
    if (next.fibre == SpineCabling::kNoFibre) return path;
    input = cabling.fibres()[next.fibre].to;
  }
}

bool Devices::is_lit(SpineId spine, TorId src, TorId dst) const {
  const auto shines = [&](TorId from, TorId to) {
    const Path path = follow(spine, from);
    return path.dst == to && std::ranges::all_of(path.inputs, [](const auto& input) {
             return input.first->tuned(input.second);
           });
  };
  return shines(src, dst) && (!duplex() || shines(dst, src));
}

// Whether the port has a lit circuit, on devices that the agent can reach.
bool Devices::is_well(SpineId spine, TorId src) const {
  const auto reached = [&](TorId from) {
    return std::ranges::all_of(follow(spine, from).inputs,
                               [](const auto& input) { return input.first->in_contact(); });
  };
  const TorId dst = follow(spine, src).dst;
  return dst != kNoTor && is_lit(spine, src, dst) && reached(src) && (!duplex() || reached(dst));
}

void Devices::clock_jumped(Time /*now*/, NodeId node) { jumped_.insert(node); }

void Devices::harm(Time now, SpineId spine, TorId src) {
  harm_one_way(now, spine, src);
  if (!duplex()) return;
  for (const auto& [far, grant] : latest_[spine]) {
    if (grant->confirmation.dst == src) harm_one_way(now, spine, far);
  }
}

void Devices::harm_one_way(Time now, SpineId spine, TorId src) {
  harmed_[{spine, src}] = kNever;
  for (Grant* grant : lit_[spine]) {
    if (grant->confirmation.src != src || grant->lit_until != kNever ||
        is_lit(spine, src, grant->confirmation.dst))
      continue;
    grant->lit_until = now;
    grant->cut = true;
  }
}

void Devices::ticked(Time now, Life life) {
  const SpineId spine(life.node.index);
  if (life.node.role != Role::kSwitch || !spines_.contains(spine)) return;
  std::erase_if(lit_[spine], [&](Grant* grant) {
    if (!is_lit(spine, grant->confirmation.src, grant->confirmation.dst))
      grant->lit_until = std::min(grant->lit_until, now);
    return grant->lit_until != kNever;
  });
  const Duration lock = site_->fabric.demand_aware.lock * 102 / 100;  // The switch's clock may be slow.
  for (auto port = harmed_.lower_bound({spine, TorId(0)});
       port != harmed_.end() && port->first.first == spine;) {
    Time& well_since = port->second;
    const bool well = is_well(spine, port->first.second);
    well_since = well ? std::min(well_since, now) : kNever;
    port = well && now > well_since + lock ? harmed_.erase(port) : std::next(port);
  }
}

void Devices::sent(Time /*now*/, Life from, NodeId to, const Message& message) {
  if (const auto* downlink = std::get_if<Downlink>(&message)) {
    if (!downlink->closed) told_host(from, *downlink);
  } else if (const auto* frames = std::get_if<Frames>(&message)) {
    // Even on the lease of an agent that has died. Leases do not cover a switch whose clock jumps.
    if (!outlive_ || jumped_.contains(to)) return;
    for_each_circuit_use(site_->fabric, to, *frames,
                         [&](const CircuitFrame& frame) { used(from, SpineId(to.index), frame); });
  } else if (const auto* record = std::get_if<Record>(&message)) {
    for (const std::string& text : record->limits) {
      coverage_.rare[Rare::kFlappingPortNamed] += text.contains("is flapping") ? 1 : 0;
      coverage_.rare[Rare::kLossyPortNamed] += text.contains("losing packets") ? 1 : 0;
    }
  } else if (const auto* status = std::get_if<SwitchStatus>(&message); status != nullptr && outlive_) {
    coverage_.rare[Rare::kServedWithoutADevice] += status->lost_devices.empty() ? 0 : 1;
    coverage_.rare[Rare::kNoFibreLeft] += status->unrouted.empty() ? 0 : 1;
    const SpineId spine(from.node.index);
    for (const auto& [src, grant] : latest_[spine]) {
      const TorId dst = grant->confirmation.dst;
      require(is_lit(spine, src, dst) || harmed(spine, src) ||
                  !history_->keeps({spine, src, dst}, grant->confirmation.epoch),
              Check::kNoMajority, "{} darkened {}->{} with no committed change", from.node, src, dst);
    }
  }
}

// A fault excuses only the grant that it cut, and not the one that the restored circuit gets.
void Devices::used(Life host, SpineId spine, const CircuitFrame& frame) const {
  const Grant& grant = grants_.at(frame.grant);
  require(grant.cut || times_->of(host, frame.start, frame.span).end <= grant.lit_until, Check::kCircuits,
          "{} sent on {}->{} of spine {}, which was dark", host.node, frame.src, frame.dst, spine);
}

void Devices::told_host(Life from, const Downlink& downlink) {
  const SpineId spine(from.node.index);
  const std::pair session{downlink.header.receiver, downlink.header.session};
  for (const Confirmation& each : downlink.confirmations) {
    require(is_lit(spine, each.src, each.dst), Check::kCircuits, "{} confirmed {}->{}, which is dark",
            from.node, each.src, each.dst);
    Grant& grant = grants_[each.grant] = {each, from.incarnation, session};
    lit_[spine].push_back(&grant);
    harmed_.erase({spine, each.src});
    lossy_.erase({spine, each.src});
    const Grant* before = std::exchange(latest_[spine][each.src], &grant);
    if (before == nullptr || before->confirmation.dst != each.dst) continue;
    if (before->cut) {
      ++coverage_.rare[Rare::kCircuitRestored];
    } else if (outlive_ && before->switch_boot != from.incarnation) {
      ++coverage_.rare[Rare::kCircuitAdopted];
    }
  }
  for (const PortGrant& request : downlink.release_requests) grants_.at(request.grant).recalled = true;
  for (const auto& [src, grant] : latest_[spine]) {
    const bool held = grant->switch_boot == from.incarnation && grant->session == session && !grant->recalled;
    require(!held || is_lit(spine, src, grant->confirmation.dst), Check::kCircuits,
            "{} has not recalled {}->{}, which has lost its light", from.node, src, grant->confirmation.dst);
  }
}

}  // namespace heliostat::faults
