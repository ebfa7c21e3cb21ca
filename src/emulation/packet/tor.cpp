#include "emulation/packet/tor.h"

namespace heliostat::packet {
namespace {

constexpr Bytes kFlowBytesPerPair = mib(1);
constexpr std::int64_t kTransitSlots = 4;
constexpr std::int64_t kPacketsForCircuit = 4;       // So many keep it busy.
constexpr std::int64_t kPacketsOfFullCircuit = 128;  // A pair that sends so many with no gap leaves no room.

std::optional<Packet> on_path(std::optional<Packet> packet, Path path) {
  if (packet) packet->path = path;
  return packet;
}

}  // namespace

Tor::Tor(const Fabric& fabric, const Topology& topology, TorId id)
    : buffer_size_(fabric.buffer),
      packet_(fabric.data_plane.packet),
      rotor_in_slot_(std::max(packet_, fabric.rotor_link() * fabric.rotors.slot)),
      rotors_in_slot_(rotor_in_slot_ * static_cast<std::int64_t>(fabric.rotors.spines)),
      link_in_slot_(fabric.link * fabric.rotors.slot),
      statics_in_slot_(link_in_slot_ * static_cast<std::int64_t>(fabric.statics.spines)),
      core_in_slot_(fabric.packet_speed(id) * fabric.rotors.slot),
      link_in_cycle_(link_in_slot_ * static_cast<std::int64_t>(topology.rotor_slots())),
      servers_in_slot_(fabric.servers * fabric.rotors.slot),
      jitter_(id.value),
      pairs_(fabric.tors),
      statics_(fabric.statics.spines) {
  for (const TorId dst : pairs_.ids()) {
    pairs_[dst].rotor_slots = std::ssize(topology.rotor_links(id, dst));
    pairs_[dst].circuit_in_slot = fabric.circuit_rate(id, dst) * fabric.rotors.slot;
  }
}

void Tor::add_own(const Packet& packet, bool spread) {
  Pair& pair = pairs_[packet.dst];
  if (packet.of_flow()) {
    buffer_.push(pair.flows, packet);
    pair.at_servers -= packet.bytes();
    pair.granted = std::max(pair.granted - packet.bytes(), Bytes());
    own_flows_ += packet.bytes();
  } else {
    add_droppable(spread && pair.rotor_slots > 0 ? pair.spread : pair.streams, packet);
  }
  review(packet.dst);
}

void Tor::add_crossed(const Packet& packet) {
  Pair& pair = pairs_[packet.dst];
  Packet held = packet;
  held.last_hop = false;
  held.missed_last_hop = packet.last_hop;
  add_droppable(packet.last_hop && pair.circuits > 0 ? pair.last_hops : pair.crossed, held);
  review(packet.dst);
}

// Flows at the servers may be waiting for their receiver or their servers' links, where a relay gains
// nothing. They wait for uplinks only if their own packets pile up here.
bool Tor::all_behind(TorId dst) const {
  return own_flows_ > buffer_size_ * 3 / 8 || pairs_[dst].flows.bytes() > kFlowBytesPerPair * 3 / 4 ||
         stream_excess_ > rotors_in_slot_ + statics_in_slot_ + core_in_slot_ || buffer_nearly_full() ||
         !far_behind_.empty();
}

bool Tor::leaves_room(const Pair& pair) const {
  return pair.own_in_a_row < kPacketsOfFullCircuit && pair.backlog() < pair.circuit_in_slot * pair.circuits;
}

Bytes Tor::kept_for_circuits(const Pair& pair) const {
  return std::min(pair.circuit_in_slot * pair.circuits, buffer_size_ / 16);
}

Bytes Tor::kept_for_own_slots(const Pair& pair) const {
  return std::max(rotor_in_slot_ * pair.rotor_slots - pair.relayed.bytes() - pair.passed_over, Bytes());
}

// Flows that are held to a pace would otherwise take whichever uplink was free as each packet came, and
// leave better paths idle.
Bytes Tor::flows_kept_from(Path path, const Pair& pair) const {
  if (path == Path::kCircuit) return {};
  const Bytes for_circuits = packet_ * kPacketsForCircuit * pair.circuits;
  return for_circuits +
         (path == Path::kRotorDirect || flows_pile_up() ? Bytes() : flows_kept_for_slots(pair));
}

Bytes Tor::flows_kept_for_slots(const Pair& pair) const {
  const bool servers_are_behind = pair.granted > kFlowBytesPerPair / 4;
  return servers_are_behind ? std::min(kept_for_own_slots(pair), kFlowBytesPerPair * 5 / 8) : Bytes();
}

bool Tor::nearly_full(Crowd transit) const { return transit.queued > rotor_in_slot_ * (kTransitSlots - 1); }

bool Tor::add_relayed(TorId next, const Packet& packet) {
  Pair& pair = pairs_[next];
  if (!add_transit(pair.relayed, packet)) return false;
  if (pair.backlog() > Bytes()) review(next);
  return true;
}

// Links here run in exact step, so with a fixed limit the same input would take every place that falls free.
// The limit therefore wanders, by up to a slot's worth.
bool Tor::add_transit(PacketQueue& queue, const Packet& packet) {
  const Bytes over = queue.bytes() - rotor_in_slot_ * kTransitSlots;
  if (!packet.of_flow() && over >= Bytes() && over >= Bytes(jitter_.below(rotor_in_slot_.value)))
    return false;
  add_droppable(queue, packet);
  return true;
}

void Tor::add_droppable(PacketQueue& queue, const Packet& packet) {
  buffer_.push(queue, packet);
  if (longest_ == nullptr || queue.bytes() > longest_->bytes()) longest_ = &queue;
}

std::optional<Packet> Tor::shed() {
  if (held() <= buffer_size_) return std::nullopt;
  if (longest_->empty()) longest_ = &find_longest();
  const Packet packet = buffer_.pop_newest(*longest_);
  review(packet.dst);
  return packet;
}

// Own flows fill little more than half the buffer, so in a full one some other queue holds a packet.
PacketQueue& Tor::find_longest() {
  std::vector<PacketQueue*> queues = {&arrived_};
  for (Pair& pair : pairs_)
    queues.insert(queues.end(), {&pair.streams, &pair.spread, &pair.relayed, &pair.crossed, &pair.last_hops});
  for (PacketQueue& queue : statics_) queues.push_back(&queue);
  return *std::ranges::max(queues, {}, &PacketQueue::bytes);
}

void Tor::change_circuits(TorId dst, std::int64_t more) {
  Pair& pair = pairs_[dst];
  pair.circuits += more;
  circuit_peers_.set(dst.value, pair.circuits > 0);
  while (pair.circuits == 0 && !pair.last_hops.empty())
    buffer_.push(pair.crossed, buffer_.pop_oldest(pair.last_hops));
  review(dst);
}

void Tor::change_waiting_at_servers(TorId dst, Bytes more) {
  pairs_[dst].at_servers += more;
  review(dst);
}

bool Tor::grant(TorId dst) {
  Pair& pair = pairs_[dst];
  if (pair.granted >= pair.at_servers || pair.flows.bytes() + pair.granted + packet_ > kFlowBytesPerPair)
    return false;
  pair.granted = std::min(pair.granted + packet_, pair.at_servers);
  want_pull_.set(dst.value, true);
  return true;
}

// Pairs that wait for uplinks can fill the flows' half of the buffer. Circuits must not run dry for that.
std::optional<TorId> Tor::next_flow_to_pull() {
  std::optional<TorId> found;
  if (own_flows_ < buffer_size_ / 2) {
    want_pull_.offer(pull_cursor_, [&](std::size_t dst) {
      found = TorId(dst);
      return true;
    });
  } else if (own_flows_ < buffer_size_ * 5 / 8) {
    circuit_peers_.offer(circuit_cursor_, [&](std::size_t dst) {
      const Pair& pair = pairs_[TorId(dst)];
      if (want_pull_.contains(dst) && pair.flows.bytes() < flows_kept_from(Path::kRotorDirect, pair))
        found = TorId(dst);
      return found.has_value();
    });
  }
  return found;
}

// Its own pair goes first. But once that leaves no room, the few packets that were promised some must not
// wait for ever.
std::optional<Packet> Tor::next_for_circuit(TorId dst, Way way) {
  Pair& pair = pairs_[dst];
  if (pair.last_hops.empty() || leaves_room(pair)) {
    const std::optional<Packet> packet = take_own(dst, way, Path::kCircuit);
    pair.own_in_a_row = packet ? pair.own_in_a_row + 1 : 0;
    if (packet) return packet;
  }
  const std::optional<Packet> packet = take(pair.last_hops.empty() ? pair.crossed : pair.last_hops);
  if (packet) review(dst);
  return on_path(packet, Path::kCircuitRelayed);
}

std::optional<Packet> Tor::next_for_rotor_peer(TorId peer, Way way) {
  Pair& pair = pairs_[peer];
  if (const std::optional<Packet> packet = take(pair.relayed)) {
    if (has_flows(peer)) pair.passed_over += packet->bytes();
    if (pair.excess > Bytes() || has_flows(peer)) review(peer);
    return packet;
  }
  pair.passed_over = Bytes();
  if (!pair.spread.empty()) return take_spread(peer, Path::kRotorDirect);
  if (pair.backlog() <= kept_for_circuits(pair)) return std::nullopt;
  return take_named(peer, way, Path::kRotorDirect);
}

std::optional<Packet> Tor::take_excess(TorId dst, Way way, Path path) {
  if (way == Way::kNone) return std::nullopt;
  if (spread_overflows(pairs_[dst])) return take_spread(dst, path);
  return take_named(dst, way, path);
}

std::optional<Packet> Tor::take(PacketQueue& queue) {
  if (queue.empty()) return std::nullopt;
  return buffer_.pop_oldest(queue);
}

std::optional<Packet> Tor::take_spread(TorId dst, Path path) {
  const std::optional<Packet> packet = take(pairs_[dst].spread);
  review(dst);
  return on_path(packet, path);
}

std::optional<Packet> Tor::take_named(TorId dst, Way way, Path path) {
  if (way == Way::kNone) return std::nullopt;
  if (pairs_[dst].crossed.empty()) return take_own(dst, way, path);
  // What has had a first hop takes only room that is left, or a source's circuits could flood the relays.
  if (way == Way::kStreamsOnly &&
      (path == Path::kRotorRelayed || buffer_.oldest(pairs_[dst].crossed).of_flow()))
    return take_own(dst, way, path);
  const std::optional<Packet> packet = take(pairs_[dst].crossed);
  review(dst);
  return on_path(packet, path);
}

// A pair's flows get what its streams leave.
std::optional<Packet> Tor::take_own(TorId dst, Way way, Path path) {
  Pair& pair = pairs_[dst];
  const bool flow =
      way == Way::kOpen && pair.streams.empty() && pair.flows.bytes() > flows_kept_from(path, pair);
  const std::optional<Packet> packet = take(flow ? pair.flows : pair.streams);
  if (!packet) return std::nullopt;
  if (flow) own_flows_ -= packet->bytes();
  review(dst);
  return on_path(packet, path);
}

void Tor::review(TorId dst) {
  Pair& pair = pairs_[dst];
  if (!has_flows(dst)) pair.passed_over = Bytes();
  const Bytes direct = kept_for_circuits(pair) + kept_for_own_slots(pair);
  const Bytes excess = std::max(pair.backlog() - direct, Bytes());
  excess_ += excess - pair.excess;
  pair.excess = excess;
  const Bytes of_streams = std::max(pair.streams.bytes() - direct, Bytes());
  stream_excess_ += of_streams - std::exchange(pair.stream_excess, of_streams);
  const bool overflows = excess > Bytes();
  want_relays_.set(dst.value, overflows || spread_overflows(pair));
  want_static_.set(dst.value,
                   spread_overflows(pair) || (overflows && (!pair.flows.empty() || pair.rotor_slots == 0)));
  far_behind_.set(dst.value, pair.spread.bytes() >
                                 spread_room(pair) + (link_in_slot_ * (core_in_slot_ > Bytes() ? 2 : 1)));
  want_pull_.set(dst.value, pair.granted > Bytes());
  const bool has_streams = !pair.streams.empty() || !pair.spread.empty() || !pair.crossed.empty();
  const Bytes flows = pair.flows.bytes() - flows_kept_from(Path::kRotorDirect, pair);
  hold_any_.set(dst.value, has_streams || flows > Bytes());
  hold_spare_.set(dst.value, has_streams || flows > flows_kept_for_slots(pair));
}

}  // namespace heliostat::packet
