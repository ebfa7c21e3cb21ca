#include "emulation/data_plane/dispatcher.h"

#include <algorithm>

#include "emulation/data_plane/rounds.h"
#include "emulation/data_plane/stream_tally.h"

namespace heliostat {
namespace {

constexpr std::size_t kHopsBetweenShortcuts = 16;
constexpr std::size_t kMostUnannouncedHops = 8;
constexpr std::size_t kMostWaitingCargoes = 1 << 20;

Duration stated_offset(const ClockOffset& clock, Time at) {
  return std::clamp(clock.offset_at(at), -kMostClockAhead, kMostClockAhead);
}

}  // namespace

Dispatcher::Dispatcher(const Site& site, HostId host, const Grain& grain, Paths& paths, UplinkPorts& ports,
                       Ledger& ledger)
    : site_(site),
      host_(host),
      grain_(grain),
      paths_(paths),
      ports_(ports),
      ledger_(ledger),
      relay_ports_(site, host),
      batcher_(site.fabric.switch_count(), host.value,
               [&](SpineId spine) { return message_period(site, site.fabric.kind_of(spine)); }) {}

void Dispatcher::send(TorId src, Path path, Cargo cargo) {
  if (path == Path::kCircuitRelayed) return send_over_circuits(src, cargo);
  const bool spread = cargo.dst == kAllTors;
  if (spread && (path == Path::kRotorDirect || path == Path::kPacket) && !cargo.lost) {
    const SpineKind kind = path == Path::kPacket ? SpineKind::kPacket : SpineKind::kRotor;
    std::optional<SpineId>& spine = spread_spines_[kind];
    if (!spine) spine = paths_.spread_spine(kind);
    if (spine) {
      Traffic& traffic = batcher_[*spine];
      traffic.absent_tors = paths_.installed().absent();
      cargo.rounds.divide(cargo.bytes, [&](Round round, Bytes part) { traffic.add_spread(round, part); });
      return;
    }
  }
  for (Bytes left = cargo.bytes; left > Bytes(); left -= cargo.bytes) {
    cargo.bytes = std::min(left, grain_.piece());
    if (spread) cargo.dst = path == Path::kRotorDirect ? paths_.any_rotor_peer(src) : paths_.any_tor_but(src);
    send_piece(src, path, cargo);
  }
}

void Dispatcher::send_over_circuits(TorId src, const Cargo& cargo) {
  std::span<const RelayPorts::Route> routes = relay_ports_.routes(src, cargo.to_all ? kAllTors : cargo.dst);
  RelayPorts::Route only;
  // A part of a flow to all ToRs has its receiver already, and so takes only a first hop.
  if (routes.empty() || cargo.to_all) {
    const TorId receiver = cargo.dst == kAllTors ? paths_.any_tor_but(src) : cargo.dst;
    const TorId first = routes.empty() ? src : routes[receiver.value % routes.size()].route.first;
    only.route = {cargo.dst, first, receiver, receiver};
    routes = {&only, 1};
  }
  for (std::int64_t index = 0; const RelayPorts::Route& known : routes) {
    Cargo piece = cargo;
    for (Bytes left = (cargo.bytes + Bytes(index++)) / std::ssize(routes); left > Bytes();
         left -= piece.bytes) {
      piece.bytes = std::min(left, grain_.piece());
      send_on_route(src, known.route, piece);
    }
  }
}

// This host may know of a fault or a drain before the link model does.
void Dispatcher::send_on_route(TorId src, const CircuitRoute& route, Cargo cargo) {
  const Outages& outages = paths_.outages();
  const auto is_out = [&](TorId relay) {
    return relay != src && relay != route.receiver &&
           (outages.down(relay) || outages.drains.has({.tor = relay}));
  };
  const bool open = !is_out(route.first) && !is_out(route.last) && !outages.down(route.receiver);
  cargo.src = src;
  cargo.receiver = route.receiver;
  cargo.dst = open ? route.last : route.receiver;
  if (open && route.first != src) return cross_circuit(src, route.first, cargo);
  send_piece(src, Path::kRotorDirect, cargo);
}

// Each call leaves one part less of the route, so no cargo loops.
void Dispatcher::relay(TorId here, Cargo cargo) {
  if (here != cargo.dst) {
    if (paths_.outages().down(cargo.dst)) cargo.dst = cargo.receiver;
    return send_piece(here, Path::kRotorDirect, cargo);
  }
  cargo.dst = cargo.receiver;
  cross_circuit(here, cargo.receiver, cargo);
}

void Dispatcher::cross_circuit(TorId here, TorId next, Cargo cargo) {
  if (!paths_.outages().down(next))
    cargo.bytes = relay_ports_.send(here, next, cargo, paths_.outages(), batcher_);
  cargo.dst = cargo.receiver;
  // Where the link model has counted on a circuit that is long gone, no link has room set aside for these
  // bytes. So they go on as any others, and their receiver charges them to the link that brings them.
  if (!relay_ports_.lately_led(here, next)) cargo.receiver = kNoTor;
  if (cargo.bytes > Bytes()) send_piece(here, Path::kRotorDirect, cargo);
}

// A flow whose note is lost would never finish, though its bytes may take other spines. So one spine's
// failure must not lose it.
void Dispatcher::send(FlowNote note) {
  const auto post = [&](SpineId spine, FlowNote copy) {
    copy.clock_ahead = stated_offset(ports_.clock(spine), copy.until);
    batcher_[spine].flow_notes.push_back(std::move(copy));
  };
  const std::optional<SpineId> first = paths_.spine_that_reaches(note.dst);
  if (!first) return;
  if (const auto second = paths_.spine_that_reaches(note.dst, first)) post(*second, note);
  post(*first, std::move(note));
}

void Dispatcher::send(CircuitNote note) {
  const std::optional<SpineId> spine = paths_.spine_that_reaches(note.dst);
  if (!spine) return;
  note.clock_ahead = stated_offset(ports_.clock(*spine), note.at);
  batcher_[*spine].circuit_notes.push_back(note);
}

void Dispatcher::relay(const RotorFrame& frame) {
  const Cargo& cargo = frame.cargo;
  if (const auto spine = paths_.rotor_spine(frame.to, cargo.dst)) {
    batcher_[*spine].rotor_frames.emplace_back(frame.to, cargo.dst, true, cargo);
  } else {
    send_static(frame.to, paths_.shortest_route(frame.to, cargo.dst), cargo, true);
  }
}

void Dispatcher::relay(StaticFrame frame) {
  const TorId here = frame.to;
  // A route chosen while few spines were up can run to thousands of hops, and each takes a frame period.
  if (!frame.onward.empty() && frame.onward.size() % kHopsBetweenShortcuts == 0) {
    const StaticRoute shortest = paths_.shortest_route(here, frame.cargo.dst);
    if (!shortest.empty() && shortest.size() < frame.onward.size())
      frame.onward.assign(shortest.rbegin(), shortest.rend());
  }
  if (!frame.onward.empty() && site_.fabric.kind_of(frame.onward.back()) == SpineKind::kStatic) {
    const SpineId spine = frame.onward.back();
    const TorId next = site_.topology.static_dst(spine, here);
    const Outages& failures = frame.rerouted ? ports_.failures_but_stalls() : ports_.failures();
    if (next != kNoTor && !failures.down(spine) && !failures.down(next) && !failures.links.has(spine, next)) {
      frame.from = here;
      frame.to = next;
      frame.onward.pop_back();
      batcher_[spine].static_frames.push_back(std::move(frame));
      return;
    }
  }
  if (frame.rerouted) return wait_or_drop(here, frame.cargo);
  const StaticRoute route = paths_.shortest_route(here, frame.cargo.dst);
  if (const auto spine = route.empty() ? paths_.rotor_spine(here, frame.cargo.dst) : std::nullopt) {
    batcher_[*spine].rotor_frames.emplace_back(here, frame.cargo.dst, true, frame.cargo);
  } else {
    send_static(here, route, frame.cargo, true);
  }
}

Time Dispatcher::advance(Time now) {
  spread_spines_ = {};
  advanced_at_ = now;
  return batcher_.advance(now, ports_);
}

void Dispatcher::send_piece(TorId src, Path path, const Cargo& cargo) {
  if (paths_.outages().down(cargo.dst)) {
    if (!send_to_stalled(src, cargo, true)) wait_or_drop(src, cargo);
    return;
  }
  const auto direct = [&] {
    const auto spine = paths_.rotor_spine(src, cargo.dst);
    if (spine) batcher_[*spine].rotor_frames.emplace_back(src, cargo.dst, false, cargo);
    return spine.has_value();
  };
  const auto relayed = [&] {
    const auto detour = paths_.rotor_detour(src, cargo.dst);
    if (detour) batcher_[detour->first].rotor_frames.emplace_back(src, detour->relay, false, cargo);
    return detour.has_value();
  };
  if (path == Path::kPacket && send_by_packets(src, cargo)) return;
  if (path == Path::kRotorDirect && direct()) return;
  if (path != Path::kStatic && relayed()) return;
  const StaticRoute route = paths_.sprayed_route(src, cargo.dst);
  if (route.empty() && (direct() || relayed())) return;
  send_static(src, route, cargo, false);
}

void Dispatcher::send_static(TorId from, const StaticRoute& route, const Cargo& cargo, bool rerouted) {
  if (route.empty()) {
    const bool sent = send_by_packets(from, cargo) || (!rerouted && send_through_unheard(from, cargo)) ||
                      send_through_drained(from, cargo, !rerouted) || send_to_stalled(from, cargo, !rerouted);
    if (!sent) wait_or_drop(from, cargo);
    return;
  }
  const bool announces = route.size() > kMostUnannouncedHops && !rerouted && !cargo.of_flows() &&
                         !cargo.lost && !cargo.over_circuits();
  const std::optional<SpineId> ahead = announces ? paths_.spine_that_reaches(cargo.dst) : std::nullopt;
  if (ahead) batcher_[*ahead].route_notes.push_back({cargo});
  batcher_[route.front()].static_frames.push_back({from,
                                                   site_.topology.static_dst(route.front(), from),
                                                   rerouted,
                                                   cargo,
                                                   {route.rbegin(), route.rend() - 1},
                                                   ahead.has_value()});
}

bool Dispatcher::send_by_packets(TorId from, const Cargo& cargo) {
  const std::optional<SpineId> carrier = paths_.packet_switch(cargo.dst);
  if (!carrier || paths_.outages().down(cargo.dst)) return false;
  batcher_[*carrier].rotor_frames.emplace_back(from, cargo.dst, false, cargo);
  return true;
}

// For a frame that was on its way before a drain.
bool Dispatcher::send_through_drained(TorId from, const Cargo& cargo, bool at_source) {
  if (paths_.outages().drains.empty() || paths_.outages().down(cargo.dst)) return false;
  Paths& paths = drained_paths_ ? *drained_paths_ : drained_paths_.emplace(site_, host_);
  if (paths.outages() != ports_.failures()) paths.set_outages(ports_.failures());
  return send_by(paths, from, cargo, at_source);
}

// A spine that this host does not hear may work for the others. If not, the relay finds another way or none.
bool Dispatcher::send_through_unheard(TorId src, const Cargo& cargo) {
  return !paths_.outages().down(cargo.dst) && send_by(hoped_paths(), src, cargo, true);
}

Paths& Dispatcher::hoped_paths() {
  if (!hoped_paths_ || hoped_for_ != paths_.outages()) {
    hoped_for_ = paths_.outages();
    Outages hoped{.tors = hoped_for_.tors, .links = hoped_for_.links};
    for (const SpineId spine : site_.switches()) {
      if (ports_.failures().down(spine))
        hoped.links.add({spine, site_.layout.first_tor(host_), site_.layout.end_tor(host_)});
    }
    if (!hoped_paths_) hoped_paths_.emplace(site_, host_);
    hoped_paths_->set_outages(hoped.with(site_.fabric, hoped_for_.drains));
  }
  return *hoped_paths_;
}

bool Dispatcher::send_by(Paths& paths, TorId from, const Cargo& cargo, bool at_source) {
  if (const auto spine = paths.rotor_spine(from, cargo.dst)) {
    batcher_[*spine].rotor_frames.emplace_back(from, cargo.dst, !at_source, cargo);
  } else if (const StaticRoute route = paths.shortest_route(from, cargo.dst); !route.empty()) {
    send_static(from, route, cargo, !at_source);
  } else if (const auto detour = at_source ? paths.rotor_detour(from, cargo.dst) : std::nullopt) {
    batcher_[detour->first].rotor_frames.emplace_back(from, detour->relay, false, cargo);
  } else {
    return false;
  }
  return true;
}

// The spines go on writing to a host that is only silent. If it wakes, it gets these bytes. If it has died or
// is cut off, they are lost with it, as they would have been here.
bool Dispatcher::send_to_stalled(TorId from, const Cargo& cargo, bool at_source) {
  const Outages& failures = ports_.failures_but_stalls();
  if (failures.down(cargo.dst)) return false;
  Paths& paths = paths_with_stalled_ ? *paths_with_stalled_ : paths_with_stalled_.emplace(site_, host_);
  if (!std::exchange(knows_stalled_, true))
    paths.set_outages(failures.with(site_.fabric, paths_.outages().drains));
  if (send_by(paths, from, cargo, at_source)) return true;
  const std::optional<SpineId> carrier = paths.packet_switch(cargo.dst);
  if (carrier) batcher_[*carrier].rotor_frames.emplace_back(from, cargo.dst, false, cargo);
  return carrier.has_value();
}

// Nothing more is sent into a spine that is silent, since it may have died.
void Dispatcher::wait_or_drop(TorId at, const Cargo& cargo) {
  const bool may_get_a_path = ports_.awaits_links() && !ports_.failures_but_stalls().down(cargo.dst);
  may_get_a_path&& waiting_.size() < kMostWaitingCargoes ? waiting_.push_back({at, cargo}) : drop(cargo);
}

void Dispatcher::outages_changed() {
  knows_stalled_ = false;
  for (const auto& [at, cargo] : std::exchange(waiting_, {})) send_piece(at, Path::kRotorDirect, cargo);
}

void Dispatcher::count_held(ByteCounter& held) const {
  batcher_.count_held(held);
  for (const Waiting& each : waiting_) held += each.cargo.bytes;
}

// The spines notice a host's death one by one.
void Dispatcher::drop(const Cargo& cargo) {
  const bool gone = paths_.outages().down(cargo.dst) || (paths_.model_spine() && !paths_.attached(cargo.dst));
  ledger_.dropped[gone ? DropCause::kTorDown : DropCause::kNoRoute] += cargo.bytes;
  // Any round that is not before the cargo's will do.
  book_loss(site_, std::nullopt, cargo, cargo.bytes,
            Rounds(site_.fabric).number_at(advanced_at_) + INT16_MAX / 2);
}

}  // namespace heliostat
