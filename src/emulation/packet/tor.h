// One ToR's shared buffer, and its choice of the next packet for each uplink.
#pragma once

#include <optional>

#include "base/random.h"
#include "emulation/packet/packet_buffer.h"
#include "emulation/packet/round_robin.h"
#include "fabric/topology.h"

namespace heliostat::packet {

// What the way to a destination will take right now. Flows yield to congestion ahead; streams do not.
enum class Way : std::uint8_t { kNone, kStreamsOnly, kOpen };

// The add functions may overfill the buffer: call shed() after each, until it returns nothing.
class Tor {
 public:
  Tor(const Fabric& fabric, const Topology& topology, TorId id);
  Tor(const Tor&) = delete;
  Tor(Tor&&) = default;

  // From its own servers. `spread` marks a packet of a `*` row.
  void add_own(const Packet& packet, bool spread);
  // For another ToR, by rotor or on a static uplink. False if a stream's packet finds that queue at its
  // limit.
  [[nodiscard]] bool add_relayed(TorId next, const Packet& packet);
  [[nodiscard]] bool add_static(SpineId spine, const Packet& packet) {
    return add_transit(statics_[spine], packet);
  }
  // For another ToR, after a first hop over a circuit, or for a last one.
  void add_crossed(const Packet& packet);
  // For its own servers.
  void add_arrived(const Packet& packet) { add_droppable(arrived_, packet); }
  // If the buffer is over its size, pushes out the newest packet of the longest queue.
  std::optional<Packet> shed();

  void change_circuits(TorId dst, std::int64_t more);
  void change_waiting_at_servers(TorId dst, Bytes more);
  // The receiver lets one more packet of the pair's flows in. False if the pair has no room for it.
  bool grant(TorId dst);
  [[nodiscard]] std::int64_t circuits_to(TorId dst) const { return pairs_[dst].circuits; }
  // The next destination whose flows wait at the servers, and have been granted a packet.
  std::optional<TorId> next_flow_to_pull();

  // Each removes and returns the packet that a free link should send. `way(dst)` says what may go there.
  std::optional<Packet> next_for_circuit(TorId dst, Way way);
  std::optional<Packet> next_for_first_hop(const RoundRobin& dsts, RoundRobin::Cursor& cursor, auto&& way);
  std::optional<Packet> next_for_rotor_peer(TorId peer, Way way);
  std::optional<Packet> next_for_relay(RoundRobin::Cursor& cursor, auto&& way);
  std::optional<Packet> next_in_transit(SpineId spine) { return take(statics_[spine]); }
  std::optional<Packet> next_for_static(RoundRobin::Cursor& cursor, auto&& way);
  std::optional<Packet> next_for_core(RoundRobin::Cursor& cursor, auto&& way);
  std::optional<Packet> next_for_servers() { return take(arrived_); }

  // Whether more waits for `dst` than its circuits and its own rotor slots will soon carry.
  [[nodiscard]] bool wants_relays(TorId dst) const { return want_relays_.contains(dst.value); }
  [[nodiscard]] bool wants_static(TorId dst) const {
    return want_static_.contains(dst.value) || (rotors_behind() && wants_relays(dst));
  }

  // Whether so much waits that all paths to `dst` but other pairs' circuits are behind.
  [[nodiscard]] bool all_behind(TorId dst) const;
  [[nodiscard]] bool rotors_have_room() const {
    return excess_ < rotors_in_slot_ / 4 && want_static_.empty();
  }
  [[nodiscard]] bool offers_last_hop(TorId dst) const {
    const Pair& pair = pairs_[dst];
    return leaves_room(pair) && pair.last_hops.bytes() < link_in_cycle_ * pair.circuits * 2;
  }
  [[nodiscard]] const RoundRobin& circuit_peers() const { return circuit_peers_; }
  [[nodiscard]] const RoundRobin& wanting_relays() const { return want_relays_; }

  struct Crowd {
    Bytes queued;
    Bytes limit;  // At which flows yield: what is gone within one visit of the queue's link.
  };
  [[nodiscard]] Crowd for_rotor(TorId dst) const { return {pairs_[dst].relayed.bytes(), rotor_in_slot_}; }
  [[nodiscard]] Crowd for_static(SpineId spine) const { return {statics_[spine].bytes(), link_in_slot_}; }
  [[nodiscard]] bool nearly_full(Crowd transit) const;
  [[nodiscard]] Crowd for_servers() const { return {arrived_.bytes(), servers_in_slot_}; }
  [[nodiscard]] bool has_flows(TorId dst) const {
    return pairs_[dst].at_servers > Bytes() || !pairs_[dst].flows.empty();
  }
  [[nodiscard]] Bytes held() const { return buffer_.held(); }

 private:
  struct Pair {
    PacketQueue streams;
    PacketQueue flows;
    PacketQueue spread;
    PacketQueue relayed;
    PacketQueue crossed;  // These go on as its own streams do, but take no second first hop.
    PacketQueue last_hops;
    Bytes at_servers;
    Bytes granted;  // Of those.
    std::int64_t circuits = 0;
    Bytes circuit_in_slot;          // What each of those carries.
    std::int64_t own_in_a_row = 0;  // The packets that those have found waiting since they last found none.
    std::int64_t rotor_slots = 0;   // In a cycle.
    Bytes passed_over;    // The transit that has taken those since it last had one, while its flows waited.
    Bytes excess;         // Of its backlog, over what is kept for its direct paths.
    Bytes stream_excess;  // The same of its own streams alone.

    [[nodiscard]] Bytes backlog() const {
      return streams.bytes() + crossed.bytes() + flows.bytes() + at_servers;
    }
  };

  [[nodiscard]] bool rotors_behind() const {
    return excess_ > std::min(rotors_in_slot_, buffer_size_ / 8) || buffer_nearly_full();
  }
  [[nodiscard]] bool buffer_nearly_full() const { return held() > buffer_size_ * 3 / 4; }
  // A queue that its slots keep up with peaks at one cycle's worth.
  [[nodiscard]] Bytes spread_room(const Pair& pair) const { return rotor_in_slot_ * pair.rotor_slots * 2; }
  [[nodiscard]] bool spread_overflows(const Pair& pair) const {
    return pair.spread.bytes() > spread_room(pair);
  }
  // The destinations that may have a packet for a path other than their own. Flows that wait at their servers
  // want such paths too, and every idle uplink would ask each of them again for every packet.
  [[nodiscard]] const RoundRobin& with_packets() const { return flows_pile_up() ? hold_any_ : hold_spare_; }
  [[nodiscard]] bool flows_pile_up() const { return own_flows_ > buffer_size_ / 4; }
  [[nodiscard]] bool leaves_room(const Pair& pair) const;
  // What waits for those paths, as they will soon carry it.
  [[nodiscard]] Bytes kept_for_circuits(const Pair& pair) const;
  [[nodiscard]] Bytes kept_for_own_slots(const Pair& pair) const;
  [[nodiscard]] Bytes flows_kept_from(Path path, const Pair& pair) const;
  [[nodiscard]] Bytes flows_kept_for_slots(const Pair& pair) const;
  bool add_transit(PacketQueue& queue, const Packet& packet);
  void add_droppable(PacketQueue& queue, const Packet& packet);
  PacketQueue& find_longest();
  std::optional<Packet> take(PacketQueue& queue);
  std::optional<Packet> take_named(TorId dst, Way way, Path path);
  std::optional<Packet> take_own(TorId dst, Way way, Path path);
  std::optional<Packet> take_spread(TorId dst, Path path);
  std::optional<Packet> take_excess(TorId dst, Way way, Path path);
  void review(TorId dst);

  Bytes buffer_size_;
  Bytes packet_;
  Bytes rotor_in_slot_;   // What one rotor uplink carries in a slot.
  Bytes rotors_in_slot_;  // And all of them.
  Bytes link_in_slot_;
  Bytes statics_in_slot_;
  Bytes core_in_slot_;
  Bytes link_in_cycle_;
  Bytes servers_in_slot_;
  Random jitter_;

  PacketBuffer buffer_;
  IdVector<TorId, Pair> pairs_;
  IdVector<SpineId, PacketQueue> statics_;
  PacketQueue arrived_;
  // The longest of the queues that were added to lately, which is how switch chips approximate the longest.
  PacketQueue* longest_ = nullptr;
  Bytes own_flows_;  // The part of the buffer that cannot be pushed out.
  Bytes excess_;     // Of all pairs.
  Bytes stream_excess_;

  // Sets of destinations, which review() keeps current.
  RoundRobin want_relays_;
  RoundRobin want_static_;  // Even while the rotors keep up with the ToR as a whole.
  RoundRobin hold_any_;
  RoundRobin hold_spare_;  // Beyond the flows that they keep for their own paths.
  RoundRobin far_behind_;  // With their spread traffic.
  RoundRobin circuit_peers_;
  RoundRobin want_pull_;
  RoundRobin::Cursor pull_cursor_ = 0;
  RoundRobin::Cursor circuit_cursor_ = 0;
};

std::optional<Packet> Tor::next_for_relay(RoundRobin::Cursor& cursor, auto&& way) {
  std::optional<Packet> packet;
  (want_relays_ & with_packets()).offer(cursor, [&](std::size_t dst) {
    packet = take_excess(TorId(dst), way(TorId(dst)), Path::kRotorRelayed);
    return packet.has_value();
  });
  return packet;
}

std::optional<Packet> Tor::next_for_static(RoundRobin::Cursor& cursor, auto&& way) {
  std::optional<Packet> packet;
  ((rotors_behind() ? want_static_ | want_relays_ : want_static_) & with_packets())
      .offer(cursor, [&](std::size_t dst) {
        packet = take_excess(TorId(dst), way(TorId(dst)), Path::kStatic);
        return packet.has_value();
      });
  return packet;
}

// Only a ToR's own packets are offered, so none loops.
std::optional<Packet> Tor::next_for_first_hop(const RoundRobin& dsts, RoundRobin::Cursor& cursor,
                                              auto&& way) {
  std::optional<Packet> packet;
  (dsts & with_packets()).offer(cursor, [&](std::size_t index) {
    const TorId dst(index);
    if (!wants_relays(dst) && pairs_[dst].spread.empty()) return false;
    const Way open = way(dst);
    if (open == Way::kNone) return false;
    packet = spread_overflows(pairs_[dst]) || !wants_relays(dst) ? take_spread(dst, Path::kCircuitRelayed)
                                                                 : take_own(dst, open, Path::kCircuitRelayed);
    return packet.has_value();
  });
  return packet;
}

// The packet network comes after the spines. Beside static spines, it takes only what they too are behind
// with.
std::optional<Packet> Tor::next_for_core(RoundRobin::Cursor& cursor, auto&& way) {
  const bool behind = excess_ > rotors_in_slot_ + statics_in_slot_;
  std::optional<Packet> packet;
  ((behind ? want_static_ | want_relays_ : want_static_) & with_packets())
      .offer(cursor, [&](std::size_t index) {
        const TorId dst(index);
        if (!behind && !statics_.empty() &&
            pairs_[dst].spread.bytes() <= spread_room(pairs_[dst]) + link_in_slot_)
          return false;
        packet = take_excess(dst, way(dst), Path::kPacket);
        return packet.has_value();
      });
  return packet;
}

}  // namespace heliostat::packet
