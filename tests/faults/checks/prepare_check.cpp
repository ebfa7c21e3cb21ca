#include "faults/checks/prepare_check.h"

#include "faults/violation.h"

namespace heliostat::faults {

bool PrepareCheck::Switch::leader_needs_ports_of(const Circuit& circuit) const {
  return std::ranges::any_of(prepares, [&](const Prepare& each) {
    return (each.circuit.src == circuit.src) != (each.circuit.dst == circuit.dst);
  });
}

void PrepareCheck::received(Time now, Life to, NodeId /*from*/, const Message& message) {
  if (to.node.role != Role::kSwitch) return;
  Switch& state = switches_[to];
  if (const auto* command = std::get_if<SwitchCommand>(&message)) {
    if (command->token <= state.token) return;
    state.token = command->token;
    if (!std::exchange(state.rest, {}).circuits.empty()) ++coverage_.rare[Rare::kRestOutlived];
    if (!std::exchange(state.prepares, {}).empty()) ++coverage_.rare[Rare::kPrepareOutlived];
  } else if (const auto* prepare = std::get_if<SwitchPrepare>(&message)) {
    if (prepare->token < state.token) ++coverage_.rare[Rare::kStalePrepare];
    if (prepare->token != state.token) return;
    const Time until = now + site_.fabric.control.stuck_after * 102 / 100;  // The switch's clock may be slow.
    for (const Circuit& circuit : prepare->circuits) state.prepares.push_back({circuit, until});
  } else if (const auto* rest = std::get_if<SwitchRest>(&message)) {
    if (rest->token != state.token || rest->number < state.rest.number) return;
    if (rest->renews && rest->number != state.rest.number) return;
    if (!rest->renews) state.rest = *rest;
    const ControlSettings& control = site_.fabric.control;
    state.rests_until =
        now + std::max(control.stuck_after, std::min(rest->lasts, control.quiet_after)) * 102 / 100;
    state.rest_is_overdue = false;
  } else if (const auto* uplink = std::get_if<Uplink>(&message)) {
    take_releases(state, *uplink);
  }
}

// Only from the next message of a session, since a repeat may bring a release that has been answered.
void PrepareCheck::take_releases(Switch& state, const Uplink& uplink) {
  const Session session{uplink.header.sender, uplink.header.session};
  if (uplink.header.sequence != state.next_uplink[session]) return;
  ++state.next_uplink[session];
  for (const PortGrant& release : uplink.releases) {
    if (Port& port = state.ports[release.src]; port.session == session && port.grant == release.grant)
      port.released = true;
  }
}

void PrepareCheck::sent(Time now, Life from, NodeId to, const Message& message) {
  if (from.node.role != Role::kSwitch) return;
  Switch& state = switches_[from];
  std::erase_if(state.prepares, [&](const Prepare& each) { return each.until < now; });
  if (state.rests_until < now && !std::exchange(state.rest_is_overdue, true) && !state.rest.circuits.empty())
    ++coverage_.rare[Rare::kRestLapsed];
  if (const auto* downlink = std::get_if<Downlink>(&message); downlink != nullptr && !downlink->closed) {
    note_open_session(state.hosts[HostId(to.index)], *downlink);
    told_host(from, state, *downlink);
    check_rests(from, state, *downlink);
  } else if (const auto* view = std::get_if<OpticsView>(&message)) {
    for (const Circuit& circuit : view->blocked) {
      require(std::ranges::count(state.prepares, circuit, &Prepare::circuit) > 0, Check::kPrepares,
              "{} has a mirror turned to {}->{}, with no prepare in force", from.node, circuit.src,
              circuit.dst);
    }
  }
}

// A session that has ended never opens again, so one that goes on was open all along.
void PrepareCheck::note_open_session(Host& host, const Downlink& downlink) {
  const Session session{downlink.header.receiver, downlink.header.session};
  if (std::exchange(host.session, session) != session) host.unless_ended.reset();
  if (host.unless_ended) require(false, host.unless_ended->first, "{}", host.unless_ended->second);
}

void PrepareCheck::told_host(Life from, Switch& state, const Downlink& downlink) {
  const Session session{downlink.header.receiver, downlink.header.session};
  for (const Confirmation& each : downlink.confirmations) {
    const Port before =
        std::exchange(state.ports[each.src],
                      {{SpineId(from.node.index), each.src, each.dst}, each.epoch, each.grant, session});
    if (before.released && before.session == session && before.epoch == each.epoch)
      ++coverage_.rare[Rare::kConfirmedAgain];
    if (each.times.prepared) ++coverage_.rare[Rare::kTurnedAhead];
  }
  const auto may_be_withheld = [&](const Port& port) {
    return state.leader_needs_ports_of(port.circuit) || !history_.keeps(port.circuit, port.epoch) ||
           devices_.harmed(port.circuit.spine, port.circuit.src);
  };
  const auto blame_receiver = [&](const Port& port, Check check, std::string text) {
    state.hosts[site_.layout.host_of(port.circuit.dst)].unless_ended = {check, std::move(text)};
  };
  for (const PortGrant& request : downlink.release_requests) {
    const Port& port = state.ports[request.src];
    if (may_be_withheld(port)) continue;
    blame_receiver(port, Check::kNoMajority,
                   fmt::format("{} recalled {}->{} with no committed change, and no prepare from its leader",
                               from.node, request.src, port.circuit.dst));
  }
  for (const auto& [src, port] : state.ports) {
    if (!port.released || port.session != session || may_be_withheld(port)) continue;
    blame_receiver(port, Check::kPrepares,
                   fmt::format("{} has not given {}->{} back, though no prepare is in force", from.node, src,
                               port.circuit.dst));
  }
}

void PrepareCheck::check_rests(Life from, Switch& state, const Downlink& downlink) {
  for (const PortRest each : downlink.rests) state.ports[each.src].rests = each.rests;
  for (const PortGrant& request : downlink.release_requests) state.ports[request.src].rests = false;
  const Session session{downlink.header.receiver, downlink.header.session};
  for (const auto& [src, port] : state.ports) {
    require(!port.rests || port.session != session ||
                (!state.rest_is_overdue && std::ranges::binary_search(state.rest.circuits, port.circuit)),
            Check::kPrepares, "{} keeps {}->{} out of use, though no rest is in force", from.node, src,
            port.circuit.dst);
  }
}

}  // namespace heliostat::faults
