// The servers under all ToRs: they turn a trace's rows into packets, and count what becomes of them.
#pragma once

#include <deque>
#include <map>

#include "emulation/packet/grants.h"
#include "emulation/packet/network.h"
#include "emulation/packet/waiting_streams.h"
#include "fabric/installed_tors.h"

namespace heliostat::packet {

class Servers final : private PacketListener {
 public:
  // The arguments outlive the servers.
  Servers(const Fabric& fabric, EventQueue& events);

  [[nodiscard]] Network& network() { return network_; }
  [[nodiscard]] Bytes accepted() const { return outcome_.accepted; }
  [[nodiscard]] Outcome outcome() &&;

  void start(const TraceRow& row);

  // One for each event that the servers schedule.
  void send_stream_packet(std::size_t subject);
  void leave_server(std::uint32_t flow);
  void deal_grants(TorId dst);
  void send_server_packet(TorId src);

 private:
  struct Stream {
    TraceRow row;
    Bytes sent;
    Bytes lead;              // By how much its packets are early.
    std::uint64_t turn = 0;  // Picks the destination of a `*` row's next packet.
  };
  struct Flow {
    TraceRow row;
    Bytes undelivered;
    Bytes at_server;  // That its servers' links have yet to carry, if it names servers.
    std::uint64_t first_turn = 0;
  };
  // Bytes of a flow that have yet to enter its ToR.
  struct Unsent {
    std::uint32_t flow;
    Bytes bytes;
  };
  struct Rack {
    IdVector<TorId, std::deque<Unsent>> unsent;  // The flows of a pair take turns.
    WaitingStreams streams;
    bool sending = false;
    Grants grants;
    bool granting = false;
    // Until when each server's link is taken, each way.
    std::map<std::uint16_t, Picos> sending_until;
    std::map<std::uint16_t, Picos> receiving_until;
  };

  void start_stream(const TraceRow& row);
  void schedule_stream(std::size_t subject);
  void send_up(TorId src, const Packet& packet, bool spread);
  void start_flow(const TraceRow& row);
  void queue_for_server_links(std::uint32_t flow);
  void hold(TorId src, TorId dst, Unsent unsent);
  [[nodiscard]] Packet accept(TorId src, TorId dst, Bytes unsent);

  void pull_flows(TorId src) override;
  void delivered(const Packet& packet) override;
  void dropped(const Packet& packet) override;

  const Fabric& fabric_;
  InstalledTors installed_{fabric_.tors, fabric_.absent};
  EventQueue& events_;
  Network network_;
  std::vector<Stream> streams_;
  std::vector<std::size_t> ended_streams_;  // Places to use again.
  std::vector<Flow> flows_;
  IdVector<TorId, Rack> racks_;
  std::uint64_t rows_started_ = 0;
  Random random_{1};
  Outcome outcome_;
  __int128 byte_picos_ = 0;  // Each delivered byte's delay, summed.
};

}  // namespace heliostat::packet
