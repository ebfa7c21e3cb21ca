#include "emulation/packet/network.h"

#include "fabric/absent_tors.h"

namespace heliostat::packet {

static_assert(kMaxEngineTors <= RoundRobin::kSize);

Network::Network(const Fabric& fabric, EventQueue& events, PacketListener& listener)
    : fabric_(fabric),
      events_(events),
      listener_(listener),
      topology_(fabric),
      routes_(topology_, Outages().with(fabric, absent_tors_of(fabric))),
      core_(fabric),
      packet_time_(time_to_send(fabric.data_plane.packet, fabric.link)),
      cycle_(fabric.rotors.slot * static_cast<std::int64_t>(topology_.rotor_slots())),
      relays_(fabric.relays_over_circuits()),
      downlinks_queue_(!fabric.servers_keep_up()) {
  stations_.reserve(fabric.tors);
  for (const TorId id : id_range<TorId>(0, fabric.tors)) {
    Station& station = stations_.emplace_back(Tor(fabric, topology_, id), Standings(fabric, topology_, id),
                                              DownlinkMeter(fabric));
    station.uplinks.resize(fabric.spine_count());
    station.direct.resize(fabric.tors);
    for (const TorId dst : station.direct.ids()) station.direct[dst].rotors = topology_.rotor_links(id, dst);
    for (const SpineId spine : topology_.static_spines()) {
      station.uplinks[spine].peer = topology_.static_dst(spine, id);
      station.idle[SpineKind::kStatic].set(spine.value, station.uplinks[spine].peer != kNoTor);
    }
  }
  for (const Drain& part : absent_tors_of(fabric).parts) stations_[part.tor.value()].absent = true;
}

void Network::expect_flows(TorId src, TorId dst, Bytes bytes) {
  if (!tor(src).has_flows(dst)) stations_[dst].senders.join(src);
  tor(src).change_waiting_at_servers(dst, bytes);
}

void Network::accept(TorId src, const Packet& packet, bool spread) {
  ++packets_inside_;
  if (!slots_running_) schedule_slot(events_.now() / fabric_.rotors.slot);
  tor(src).add_own(packet, spread);
  admitted(src);
  wake_for(src, packet.dst);
}

void Network::wake_for(TorId id, TorId dst) {
  Station& station = stations_[id];
  for (const SpineId spine : station.direct[dst].circuits) wake(id, spine);
  wake_direct_rotors(id, dst);
  if (wants_first_hop(id, dst) || wants_last_hop(dst)) wake_one(id, SpineKind::kDemandAware);
  if (station.tor.wants_relays(dst)) wake_one(id, SpineKind::kRotor);
  if (station.tor.wants_static(dst)) wake_one(id, SpineKind::kStatic);
  wake_core_link(id);
}

bool Network::wants_first_hop(TorId src, TorId dst) const {
  const Station& station = stations_[src];
  return relays_ && (station.tor.all_behind(dst) || station.direct[dst].lossy_until > events_.now());
}

bool Network::wants_last_hop(TorId dst) const {
  return relays_ && stations_[dst].crowded_until > events_.now() &&
         stations_[dst].circuit_sources.any_of(
             [&](std::size_t last) { return stations_[TorId(last)].tor.offers_last_hop(dst); });
}

bool Network::downlinks_full(TorId id) const { return stations_[id].rotor_downlinks.full(events_.now()); }

bool Network::takes_last_hop_from_rotors(TorId last, TorId dst) const {
  return stations_[last].tor.offers_last_hop(dst) && !downlinks_full(last);
}

Rate Network::last_hops_into(TorId dst) const {
  Rate rate;
  stations_[dst].circuit_sources.for_each([&](std::size_t src) {
    const Tor& relay = stations_[TorId(src)].tor;
    if (relays_ && !relay.has_flows(dst))
      rate += fabric_.circuit_rate(TorId(src), dst) * relay.circuits_to(dst);
  });
  return rate;
}

void Network::circuit_up(const LitCircuit& lit) {
  const auto [spine, src, dst] = lit.circuit;
  Station& station = stations_[src];
  station.uplinks[spine] = {
      .peer = dst,
      .last_start = lit.down - time_to_send(fabric_.data_plane.packet, fabric_.circuit_rate(src, dst))};
  station.direct[dst].circuits.push_back(spine);
  station.tor.change_circuits(dst, 1);
  stations_[dst].circuit_sources.set(src.value, true);
  station.idle[SpineKind::kDemandAware].set(spine.value, true);
  wake(src, spine);
}

void Network::circuit_down(const Circuit& circuit) {
  Station& station = stations_[circuit.src];
  auto& circuits = station.direct[circuit.dst].circuits;
  circuits.erase(std::ranges::find(circuits, circuit.spine));
  station.tor.change_circuits(circuit.dst, -1);
  stations_[circuit.dst].circuit_sources.set(circuit.src.value, !circuits.empty());
  station.idle[SpineKind::kDemandAware].set(circuit.spine.value, false);
  wake_all(circuit.src);
}

void Network::uplink_done(std::size_t subject) {
  const TorId id(subject / kMaxSpines);
  const SpineId spine(subject % kMaxSpines);
  Station& station = stations_[id];
  const Uplink& uplink = station.uplinks[spine];
  if (fabric_.kind_of(spine) == SpineKind::kRotor &&
      (uplink.packet.dst == uplink.peer || uplink.packet.last_hop))
    stations_[uplink.peer].rotor_downlinks.count(events_.now(), uplink.packet.bytes());
  arrive(uplink.peer, uplink.packet);
  station.idle[fabric_.kind_of(spine)].set(spine.value, true);
  wake(id, spine);
}

void Network::downlink_done(TorId id) {
  deliver(*std::exchange(stations_[id].downlink, std::nullopt));
  feed_downlink(id);
}

// This is also when an uplink whose flows had to yield looks again.
void Network::slot_lit() {
  slot_ = events_.now() / fabric_.rotors.slot;
  slot_in_cycle_ = static_cast<std::size_t>(slot_) % topology_.rotor_slots();
  slots_running_ = false;
  if (packets_inside_ > 0) schedule_slot(slot_ + 1);
  std::size_t full = 0;
  for (Station& station : stations_) {
    if (!std::exchange(station.rotor_idled, false) && !station.tor.rotors_have_room()) ++full;
  }
  most_are_full_ = 2 * full > fabric_.tors;
  for (const TorId id : stations_.ids()) point_rotors(id);
  const std::size_t first = static_cast<std::size_t>(slot_) / topology_.rotor_slots();
  for (std::size_t turn = 0; turn < fabric_.tors; ++turn) {
    const TorId id((first + turn) % fabric_.tors);
    if (tor(id).held() > Bytes()) wake_all(id);
  }
}

void Network::schedule_slot(std::int64_t slot) {
  slots_running_ = true;
  events_.add(std::max<Picos>(events_.now(), fabric_.rotors.slot * slot + fabric_.rotors.dark),
              EventKind::kSlotLit);
}

void Network::point_rotors(TorId id) {
  Station& station = stations_[id];
  for (const SpineId spine : topology_.rotor_spines()) {
    Uplink& uplink = station.uplinks[spine];
    const Picos last_start = fabric_.rotors.slot * (slot_ + 1) - packet_time_;
    if (uplink.last_start == last_start) return;  // The fabric emptied and filled again within this slot.
    uplink.peer = topology_.rotor_dst(spine, slot_in_cycle_, id);
    uplink.last_start = last_start;
    station.idle[SpineKind::kRotor].set(spine.value, uplink.peer != kNoTor);
  }
}

void Network::admitted(TorId id) {
  while (const std::optional<Packet> packet = tor(id).shed()) drop(*packet);
  peak_buffer_ = std::max(peak_buffer_, tor(id).held());
}

void Network::wake_direct_rotors(TorId id, TorId dst) {
  for (const Topology::RotorLink link : stations_[id].direct[dst].rotors) {
    if (link.slot == slot_in_cycle_ && wake(id, link.spine)) return;
  }
}

// Static uplinks are drawn by lot. Taking turns, they could stay in step with streams of equal rates, and
// give each the same uplink for ever.
void Network::wake_one(TorId id, SpineKind kind) {
  if (kind == SpineKind::kStatic && fabric_.statics.spines > 0)
    stations_[id].idle_cursor[kind] = static_cast<RoundRobin::Cursor>(random_.below(fabric_.statics.spines));
  const auto idle = stations_[id].idle[kind];
  idle.offer(stations_[id].idle_cursor[kind], [&](std::size_t spine) { return wake(id, SpineId(spine)); });
}

void Network::wake_all(TorId id) {
  for (const SpineKind kind : {SpineKind::kDemandAware, SpineKind::kRotor, SpineKind::kStatic}) {
    const auto idle = stations_[id].idle[kind];
    // Each uplink that finds a packet moves the cursor on, so a few packets do not always take the same ones.
    // A rotor with packets for its own peer must not, or every slot would favour the relays just after it.
    RoundRobin::Cursor& cursor = stations_[id].idle_cursor[kind];
    const auto start = [&](std::size_t spine) {
      const Uplink& uplink = stations_[id].uplinks[SpineId(spine)];
      if (wake(id, SpineId(spine)) && (kind != SpineKind::kRotor || uplink.packet.dst != uplink.peer))
        cursor = static_cast<RoundRobin::Cursor>((spine + 1) % kMaxSpines);
    };
    idle.for_each(start, cursor);
  }
  wake_core_link(id);
}

// Starts a packet if the uplink is free and there is one for it.
bool Network::wake(TorId id, SpineId spine) {
  auto& idle = stations_[id].idle[fabric_.kind_of(spine)];
  Uplink& uplink = stations_[id].uplinks[spine];
  if (!idle.contains(spine.value)) return false;
  if (events_.now() > uplink.last_start) {
    idle.set(spine.value, false);
    return false;
  }
  const std::optional<Packet> packet = next_packet(id, spine);
  stations_[id].rotor_idled |= !packet && fabric_.kind_of(spine) == SpineKind::kRotor;
  if (!packet) return false;
  idle.set(spine.value, false);
  uplink.packet = *packet;
  const bool is_circuit = fabric_.kind_of(spine) == SpineKind::kDemandAware;
  const Rate speed = is_circuit ? fabric_.circuit_rate(id, uplink.peer) : fabric_.link;
  events_.add(events_.now() + time_to_send(packet->bytes(), speed), EventKind::kUplinkDone,
              id.value * kMaxSpines + spine.value);
  note_sent(id, uplink.packet);
  return true;
}

void Network::note_sent(TorId id, Packet& packet) {
  packet.accepted = std::min(packet.accepted, events_.now());
  packet.crossed = packet.crossed || packet.path == Path::kCircuitRelayed;
  if (!packet.of_flow()) return;
  if (packet.src == id && packet.path != Path::kCircuit)
    stations_[packet.dst].senders.note(id, packet.bytes());
  listener_.pull_flows(id);
}

void Network::wake_core_link(TorId id) {
  if (!fabric_.packet.exists() || core_[id].entering) return;
  std::optional<Packet> packet = tor(id).next_for_core(core_[id].cursor, [&](TorId dst) {
    return has_room(id, dst, {core_.waiting_for(dst), core_queue(dst)}) ? way_into(id, dst)
                                                                        : Way::kStreamsOnly;
  });
  if (!packet) return;
  note_sent(id, *packet);
  events_.add(core_.enter(events_.now(), id, *packet), EventKind::kEnteredCore, id.value);
}

// As at a relay, the queue's limit wanders, or the same source would take every place that falls free.
void Network::entered_core(TorId src) {
  const Packet packet = *std::exchange(core_[src].entering, std::nullopt);
  if (!core_.queue(packet, fabric_.buffer - Bytes(random_.below(fabric_.buffer.value / 64)))) drop(packet);
  if (core_.waiting_for(packet.dst) >
      std::min(fabric_.packet_speed(packet.dst) * fabric_.rotors.slot * 3, fabric_.buffer / 2))
    stations_[packet.dst].crowded_until = events_.now() + cycle_;
  feed_from_core(packet.dst);
  wake_core_link(src);
}

void Network::left_core(TorId dst) {
  arrive(dst, *std::exchange(core_[dst].leaving, std::nullopt));
  feed_from_core(dst);
}

void Network::feed_from_core(TorId dst) {
  if (const std::optional<Picos> span = core_.start_leaving(dst))
    events_.add(events_.now() + *span, EventKind::kLeftCore, dst.value);
}

std::optional<Packet> Network::next_packet(TorId id, SpineId spine) {
  Uplink& uplink = stations_[id].uplinks[spine];
  const SpineKind kind = fabric_.kind_of(spine);
  if (kind == SpineKind::kStatic) return next_for_static(id, spine);
  if (kind == SpineKind::kRotor) return next_for_rotor(id, uplink);
  return next_for_circuit(id, uplink);
}

// Two circuits take no room on the rotors, so a packet that the far end has a circuit for goes first.
std::optional<Packet> Network::next_for_circuit(TorId id, Uplink& uplink) {
  std::optional<Packet> packet = tor(id).next_for_circuit(
      uplink.peer,
      tor(uplink.peer).for_servers().queued < fabric_.buffer / 4 ? Way::kOpen : way_into(id, uplink.peer));
  if (packet || !relays_ || stations_[uplink.peer].absent) return packet;
  const Tor& relay = tor(uplink.peer);
  packet = tor(id).next_for_first_hop(relay.circuit_peers(), uplink.cursor, [&](TorId dst) {
    const bool open = relay.offers_last_hop(dst) && (wants_first_hop(id, dst) || wants_last_hop(dst));
    return open ? way_into(id, dst) : Way::kNone;
  });
  if (packet) packet->last_hop = true;
  if (packet || most_are_full_ || !relay.rotors_have_room()) return packet;
  return tor(id).next_for_first_hop(tor(id).wanting_relays(), uplink.cursor, [&](TorId dst) {
    if (dst == uplink.peer || !wants_first_hop(id, dst)) return Way::kNone;
    // Another ToR's rotors are no help if they lead to the same full downlinks.
    const auto is_last_hop = [&](std::size_t last) { return takes_last_hop_from_rotors(TorId(last), dst); };
    if (stations_[dst].circuit_sources.any_of(is_last_hop)) return way_into(id, dst);
    if (stations_[dst].crowded_until > events_.now()) return Way::kNone;
    return downlinks_full(dst) ? Way::kStreamsOnly : way_into(id, dst);
  });
}

std::optional<Packet> Network::next_for_rotor(TorId id, Uplink& uplink) {
  if (auto packet = tor(id).next_for_rotor_peer(uplink.peer, way_into(id, uplink.peer))) return packet;
  const Station& relay = stations_[uplink.peer];
  if (relay.absent) return std::nullopt;
  return tor(id).next_for_relay(uplink.cursor, [&](TorId dst) {
    if (relay.direct[dst].rotors.empty()) return Way::kNone;
    if (relay.tor.nearly_full(relay.tor.for_rotor(dst)) && core_has_room(dst)) return Way::kNone;
    const bool open = has_room(id, dst, relay.tor.for_rotor(dst)) ||
                      (downlinks_full(dst) && find_last_hop(uplink.peer, dst));
    return open ? way_into(id, dst) : Way::kStreamsOnly;
  });
}

std::optional<Packet> Network::next_for_static(TorId id, SpineId spine) {
  if (auto packet = tor(id).next_in_transit(spine)) return packet;
  std::span<const RouteTable::Hop> route;
  std::optional<Packet> packet = tor(id).next_for_static(stations_[id].uplinks[spine].cursor, [&](TorId dst) {
    route = routes_.route(id, spine, dst);
    if (route.empty()) return Way::kNone;
    const auto is_open = [&](const RouteTable::Hop& hop) {
      return has_room(id, dst, tor(hop.from).for_static(hop.spine));
    };
    if (std::ranges::all_of(route, is_open)) return way_into(id, dst);
    const auto is_full = [&](const RouteTable::Hop& hop) {
      return tor(hop.from).nearly_full(tor(hop.from).for_static(hop.spine));
    };
    return core_has_room(dst) && std::ranges::any_of(route, is_full) ? Way::kNone : Way::kStreamsOnly;
  });
  if (packet) packet->next_hop = routes_.place_of(route.front()) + 1;
  return packet;
}

// Flows yield to a longer queue for this receiver.
Bytes Network::core_queue(TorId dst) const {
  return std::max(fabric_.packet_speed(dst) * fabric_.rotors.slot, fabric_.data_plane.packet * 2);
}

bool Network::core_has_room(TorId dst) const {
  return fabric_.packet.exists() && core_.waiting_for(dst) < core_queue(dst);
}

bool Network::has_room(TorId src, TorId dst, Tor::Crowd crowd) const {
  return stations_[dst].senders.may_add(src, crowd.queued, crowd.limit);
}

Way Network::way_into(TorId src, TorId dst) const {
  const bool open = !downlinks_queue_ || has_room(src, dst, stations_[dst].tor.for_servers());
  return open ? Way::kOpen : Way::kStreamsOnly;
}

void Network::arrive(TorId id, Packet packet) {
  if (packet.dst == id && !downlinks_queue_) return deliver(packet);
  if (packet.dst == id) {
    tor(id).add_arrived(packet);
    admitted(id);
    feed_downlink(id);
  } else if (packet.last_hop || packet.path == Path::kCircuitRelayed) {
    tor(id).add_crossed(packet);
    admitted(id);
    wake_for(id, packet.dst);
  } else if (packet.path == Path::kStatic) {
    const SpineId spine = routes_.spine_at(packet.next_hop++);
    if (tor(id).nearly_full(tor(id).for_static(spine)))
      stations_[packet.src].direct[packet.dst].lossy_until = events_.now() + fabric_.rotors.slot;
    if (!tor(id).add_static(spine, packet)) return drop(packet);
    admitted(id);
    wake(id, spine);
  } else {
    relay_from_rotor(id, packet);
  }
}

// A relay looks for a last hop if its queue for the receiver is nearly full, or would make a flow yield that
// has no better relay. A packet that has had a first hop always looks, so that others keep their plain paths.
void Network::relay_from_rotor(TorId id, Packet packet) {
  const Tor::Crowd crowd = tor(id).for_rotor(packet.dst);
  TorId next = packet.dst;
  const bool full = packet.of_flow() ? crowd.queued >= crowd.limit && downlinks_full(packet.dst)
                                     : tor(id).nearly_full(crowd);
  if (full) stations_[packet.dst].crowded_until = events_.now() + cycle_;
  if ((full || packet.crossed) && !packet.missed_last_hop)
    next = find_last_hop(id, packet.dst).value_or(next);
  packet.last_hop = next != packet.dst;
  if (next == id) return take_crossed(id, packet);
  if (!tor(id).add_relayed(next, packet)) return drop(packet);
  admitted(id);
  wake_direct_rotors(id, next);
}

void Network::take_crossed(TorId id, const Packet& packet) {
  tor(id).add_crossed(packet);
  admitted(id);
  wake_for(id, packet.dst);
}

std::optional<TorId> Network::find_last_hop(TorId relay, TorId dst) {
  std::optional<TorId> best;
  const auto waiting = [&](TorId last) {
    return last == relay ? Bytes() : tor(relay).for_rotor(last).queued;
  };
  if (!relays_ || most_are_full_) return best;
  stations_[dst].circuit_sources.for_each(
      [&](std::size_t index) {
        const TorId last(index);
        const bool open = last == relay ? tor(last).offers_last_hop(dst)
                                        : !stations_[relay].direct[last].rotors.empty() &&
                                              takes_last_hop_from_rotors(last, dst);
        if (open && waiting(last) < (best ? waiting(*best) : tor(relay).for_rotor(last).limit)) best = last;
      },
      static_cast<RoundRobin::Cursor>(relay.value));
  return best;
}

void Network::feed_downlink(TorId id) {
  std::optional<Packet>& downlink = stations_[id].downlink;
  if (downlink) return;
  downlink = tor(id).next_for_servers();
  if (!downlink) return;
  events_.add(events_.now() + time_to_send(downlink->bytes(), fabric_.servers), EventKind::kDownlinkDone,
              id.value);
}

void Network::deliver(const Packet& packet) {
  --packets_inside_;
  listener_.delivered(packet);
}

void Network::drop(const Packet& packet) {
  --packets_inside_;
  listener_.dropped(packet);
}

}  // namespace heliostat::packet
