// The ToRs and the links between them. A link sends one packet at a time, and has no propagation delay.
#pragma once

#include <boost/container/small_vector.hpp>

#include "emulation/packet/downlink_meter.h"
#include "emulation/packet/engine.h"
#include "emulation/packet/event_queue.h"
#include "emulation/packet/packet_core.h"
#include "emulation/packet/route_table.h"
#include "emulation/packet/standings.h"
#include "emulation/packet/tor.h"

namespace heliostat::packet {

// Hears what becomes of packets. It must not hand the network another until its next event.
class PacketListener {
 public:
  virtual ~PacketListener() = default;
  // The ToR may have room for more of its servers' flows.
  virtual void pull_flows(TorId src) = 0;
  virtual void delivered(const Packet& packet) = 0;
  virtual void dropped(const Packet& packet) = 0;
};

class Network {
 public:
  // The arguments outlive the network.
  Network(const Fabric& fabric, EventQueue& events, PacketListener& listener);

  [[nodiscard]] Tor& tor(TorId id) { return stations_[id].tor; }
  [[nodiscard]] Bytes peak_buffer() const { return peak_buffer_; }

  // The circuits into `dst` whose own pairs have no flows.
  [[nodiscard]] Rate last_hops_into(TorId dst) const;

  // So many more bytes of flows wait at the servers.
  void expect_flows(TorId src, TorId dst, Bytes bytes);
  void accept(TorId src, const Packet& packet, bool spread);
  void circuit_up(const LitCircuit& lit);
  void circuit_down(const Circuit& circuit);

  // One for each event that the network schedules.
  void uplink_done(std::size_t subject);
  void downlink_done(TorId id);
  void entered_core(TorId src);
  void left_core(TorId dst);
  void slot_lit();

 private:
  struct Uplink {
    Packet packet;  // The one on the wire.
    TorId peer = kNoTor;
    RoundRobin::Cursor cursor = 0;
    Picos last_start = Picos::max();  // After this, a full-size packet would not be through before the dark.
  };
  struct Direct {
    Topology::RotorLinks rotors;
    boost::container::small_vector<SpineId, 4> circuits;
    Picos lossy_until{};  // A queue on one of the pair's static routes has lately been nearly full.
  };
  struct Station {
    Tor tor;
    Standings senders;
    DownlinkMeter rotor_downlinks;
    IdVector<SpineId, Uplink> uplinks;
    IdVector<TorId, Direct> direct;
    EnumArray<SpineKind, RoundRobinBelow<kMaxSpines>> idle;  // Uplinks that are lit and free.
    EnumArray<SpineKind, RoundRobin::Cursor> idle_cursor;
    std::optional<Packet> downlink;  // The packet on its way to the servers.
    RoundRobin circuit_sources;
    Picos crowded_until{};    // A relay's queue for it, or the packet network's, has lately been nearly full.
    bool absent = false;      // Like any drained ToR, it relays for nobody.
    bool rotor_idled = true;  // One has found nothing to send in this slot.
  };

  void admitted(TorId id);
  void wake_for(TorId id, TorId dst);
  void wake_direct_rotors(TorId id, TorId dst);
  void wake_one(TorId id, SpineKind kind);
  void wake_all(TorId id);
  bool wake(TorId id, SpineId spine);
  void wake_core_link(TorId id);
  void feed_from_core(TorId dst);
  // Its source or a relay has put it on a link.
  void note_sent(TorId id, Packet& packet);
  std::optional<Packet> next_packet(TorId id, SpineId spine);
  std::optional<Packet> next_for_circuit(TorId id, Uplink& uplink);
  [[nodiscard]] bool wants_first_hop(TorId src, TorId dst) const;
  [[nodiscard]] bool wants_last_hop(TorId dst) const;
  [[nodiscard]] bool downlinks_full(TorId id) const;
  [[nodiscard]] bool takes_last_hop_from_rotors(TorId last, TorId dst) const;
  std::optional<Packet> next_for_rotor(TorId id, Uplink& uplink);
  std::optional<Packet> next_for_static(TorId id, SpineId spine);
  // Then streams leave relays that are nearly full, and take the packet network.
  [[nodiscard]] Bytes core_queue(TorId dst) const;
  [[nodiscard]] bool core_has_room(TorId dst) const;
  [[nodiscard]] bool has_room(TorId src, TorId dst, Tor::Crowd crowd) const;
  [[nodiscard]] Way way_into(TorId src, TorId dst) const;
  void arrive(TorId id, Packet packet);
  void relay_from_rotor(TorId id, Packet packet);
  void take_crossed(TorId id, const Packet& packet);
  // A ToR with a circuit to `dst` that has room, and which this relay is, or can pass a packet to.
  std::optional<TorId> find_last_hop(TorId relay, TorId dst);
  void feed_downlink(TorId id);
  void deliver(const Packet& packet);
  void drop(const Packet& packet);
  void schedule_slot(std::int64_t slot);
  void point_rotors(TorId id);

  const Fabric& fabric_;
  EventQueue& events_;
  PacketListener& listener_;
  Topology topology_;
  RouteTable routes_;
  IdVector<TorId, Station> stations_;
  PacketCore core_;
  Picos packet_time_;
  Picos cycle_;
  bool relays_;           // Over circuits.
  bool downlinks_queue_;  // False if the servers outrun all uplinks together.

  std::int64_t slot_ = 0;  // Counted from the start of the trace.
  std::size_t slot_in_cycle_ = 0;
  bool most_are_full_ = false;  // Their rotors, which are then not lent to ways over circuits.
  bool slots_running_ = false;  // They stop while the fabric is empty.
  std::uint64_t packets_inside_ = 0;
  Bytes peak_buffer_;
  Random random_{0};
};

}  // namespace heliostat::packet
