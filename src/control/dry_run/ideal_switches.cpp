#include "control/dry_run/ideal_switches.h"

namespace heliostat {

IdealSwitches::IdealSwitches(const Site& site, const CommittedState& state, SwitchLinks& links,
                             const Situation& situation, Time now)
    : state_(state), links_(links), switches_(state.fabric().spine_count()), off_(state.fabric().tors) {
  for (const HostId host : situation.gone_hosts) {
    for (const TorId tor : site.layout.tors_of(host)) off_[tor.value] = true;
  }
  for (auto given = situation.switches.begin(); const SpineId spine : state.wiring().spines()) {
    switches_[spine] = {*given++, IdVector<TorId, Time>(state.fabric().tors, kLongAgo)};
    SwitchStatus& status = switches_[spine].status;
    status.boot = state.spine(spine).boot;
    status.rested = status.rest_lapsed = 0;
    status.applied_on = {};  // A dry run's log has no branches.
    // The leader takes a circuit for lit if its only fault is an end that is off.
    std::erase_if(status.failed, [&](SwitchPort port) { return off_[port.tor.value]; });
    std::erase_if(status.unusable,
                  [&](TorId src) { return has_end_off(src, state.wiring()[spine].dst_of(src)); });
  }
  advance(now);
  for (const Circuit& circuit : state.wiring().circuits()) {
    if (links.failed(circuit)) darken(now, circuit);
  }
  advance(now);
}

void IdealSwitches::move(Time now, const Stage& stage) {
  std::optional<SpineId> last;
  for (const auto& [spine, src, dst] : stage.changes) {
    const Matching& before = state_.wiring()[spine];
    switches_[spine].report_at = now;
    if (std::exchange(last, spine) != spine && stage.blackout) {
      for (const TorId tor : before.tors()) darken(now, {spine, tor, before.dst_of(tor)});
    }
    if (before.dst_of(src) == dst) continue;
    std::erase(switches_[spine].status.unusable, src);
    darken(now, {spine, src, dst});
  }
}

bool IdealSwitches::rest(Time now, SpineId spine, const SwitchRest& rest) {
  Switch& own = switches_[spine];
  own.status.token = rest.token;
  own.status.rested = rest.number;
  own.report_at = now;
  return !rest.renews && std::exchange(own.resting, rest.circuits) != rest.circuits;
}

void IdealSwitches::darken(Time now, const Circuit& circuit) {
  if (circuit.dst == kNoTor) return;
  Switch& own = switches_[circuit.spine];
  const Time lit_at = links_.failed(circuit) ? kNever : now + state_.fabric().demand_aware.longest_dark();
  own.lit_at[circuit.src] = lit_at;
  own.report_at = now;
  if (lit_at != kNever) lighting_.emplace_back(lit_at, circuit);
}

bool IdealSwitches::advance(Time now) {
  const bool lights = next() <= now;
  for (; next() <= now; lighting_.pop_front()) {
    const auto& [due, circuit] = lighting_.front();
    Switch& own = switches_[circuit.spine];
    if (own.lit_at[circuit.src] != due || !state_.wiring().has(circuit)) continue;
    own.lit_at[circuit.src] = kLongAgo;
    own.status.lit.push_back(circuit);
    own.report_at = now;
  }
  for (const SpineId spine : state_.wiring().spines()) {
    auto& [status, lit_at, report_at, resting] = switches_[spine];
    if (now < report_at || !(status.serving || status.device_lost)) continue;
    report_at = now + state_.fabric().control.heartbeat();
    ++status.sequence;
    status.applied = state_.spine(spine).last;
    status.dark.clear();
    bool settled = true;
    for (const TorId src : lit_at.ids()) {
      if (lit_at[src] == kLongAgo || state_.wiring()[spine].dst_of(src) == kNoTor) continue;
      status.dark.push_back(src);
      settled &= lit_at[src] == kNever;
    }
    if (settled) status.settled = status.applied.epoch;
    links_.take(now, spine, status);
    status.lit.clear();
  }
  return lights;
}

TorId IdealSwitches::reached_by(SpineId spine, TorId src) const {
  const Switch& own = switches_[spine];
  const TorId dst = state_.wiring()[spine].dst_of(src);
  return own.status.serving && own.lit_at[src] == kLongAgo && !has_end_off(src, dst) ? dst : kNoTor;
}

}  // namespace heliostat
