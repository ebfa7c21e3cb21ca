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

std::shared_ptr<Optics> Devices::optics_for(SpineId spine) {
  std::shared_ptr<Optics>& optics = optics_[spine];
  if (!optics || !outlive_) optics = std::make_shared<Optics>(site_->fabric, random_.next());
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
  Optics& optics = *optics_.at(spine);
  const Time until =
      std::min(heal_at_, now + random_.between(0ms, draw_from(random_, std::array{1ms, 20ms, 200ms})));
  if (random_.chance(0.6)) {
    const SwitchPort port{TorId(random_.below(site_->fabric.tors)), random_.chance(0.5)};
    ++coverage_.rare[Rare::kPortFailed];
    optics.set_failed(port, true);
    harm(now, spine, port.receives ? optics.matching().src_of(port.tor) : port.tor);
    repairs_.emplace(until, [&optics, port] { optics.set_failed(port, false); });
    return;
  }
  const bool reboots = random_.chance(0.5);
  ++coverage_.rare[reboots ? Rare::kDeviceRebooted : Rare::kDeviceUnreachable];
  reboots ? optics.reboot() : optics.set_reachable(false);
  for (const TorId src : optics.matching().tors()) harm(now, spine, src);
  repairs_.emplace(until, [&optics] { optics.set_reachable(true); });
}

bool Devices::is_lit(SpineId spine, TorId src, TorId dst) const {
  const Optics& optics = *optics_.at(spine);
  return optics.tuned(src) && optics.matching().dst_of(src) == dst;
}

void Devices::clock_jumped(Time /*now*/, NodeId node) { jumped_.insert(node); }

void Devices::harm(Time now, SpineId spine, TorId src) {
  if (src == kNoTor) return;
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
  if (life.node.role != Role::kSwitch || !optics_.contains(spine)) return;
  std::erase_if(lit_[spine], [&](Grant* grant) {
    if (!is_lit(spine, grant->confirmation.src, grant->confirmation.dst))
      grant->lit_until = std::min(grant->lit_until, now);
    return grant->lit_until != kNever;
  });
  const Optics& optics = *optics_.at(spine);
  const Duration lock = site_->fabric.demand_aware.lock * 102 / 100;  // The switch's clock may be slow.
  for (auto port = harmed_.lower_bound({spine, TorId(0)});
       port != harmed_.end() && port->first.first == spine;) {
    Time& well_since = port->second;
    const bool well = optics.in_contact() && optics.tuned(port->first.second);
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
  } else if (outlive_ && std::holds_alternative<SwitchStatus>(message)) {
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
