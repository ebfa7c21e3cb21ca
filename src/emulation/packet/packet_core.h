#pragma once

#include <optional>

#include "emulation/packet/packet_buffer.h"
#include "emulation/packet/round_robin.h"
#include "fabric/fabric.h"

namespace heliostat::packet {

// The fabric's electrical network: a link from each ToR, a core that they share, and a queue for the link to
// each. It has no events of its own, and only says when each packet is through.
class PacketCore {
 public:
  struct Port {
    std::optional<Packet> entering;  // On the link from the ToR.
    RoundRobin::Cursor cursor = 0;
    PacketQueue waiting;
    std::optional<Packet> leaving;  // On the link to it.
  };

  // The fabric outlives the core.
  explicit PacketCore(const Fabric& fabric)
      : fabric_(fabric), rate_(fabric.packet_core()), ports_(fabric.tors) {}

  Port& operator[](TorId tor) { return ports_[tor]; }
  [[nodiscard]] Bytes waiting_for(TorId tor) const { return ports_[tor].waiting.bytes(); }

  // Returns when the packet has crossed the link and the core. A ToR has one packet in them at a time, so
  // those that wait for the core take turns.
  Picos enter(Picos now, TorId src, const Packet& packet) {
    ports_[src].entering = packet;
    // A packet can take under a picosecond, so the time is rounded for many together.
    if (const Picos free_at = busy_since_ + time_to_send(taken_, rate_);
        free_at < now || taken_ > mib(1024)) {
      busy_since_ = std::max(free_at, now);
      taken_ = Bytes();
    }
    taken_ += packet.bytes();
    return std::max(now + time_to_send(packet.bytes(), fabric_.packet_speed(src)),
                    busy_since_ + time_to_send(taken_, rate_));
  }
  // False if it is a stream's, and the queue is longer than `limit`.
  [[nodiscard]] bool queue(const Packet& packet, Bytes limit) {
    if (!packet.of_flow() && waiting_for(packet.dst) >= limit) return false;
    buffer_.push(ports_[packet.dst].waiting, packet);
    return true;
  }
  // If the link to the ToR is free and has a packet, starts it, and returns how long it takes.
  std::optional<Picos> start_leaving(TorId dst) {
    Port& port = ports_[dst];
    if (port.leaving || port.waiting.empty()) return std::nullopt;
    port.leaving = buffer_.pop_oldest(port.waiting);
    return time_to_send(port.leaving->bytes(), fabric_.packet_speed(dst));
  }

 private:
  const Fabric& fabric_;
  Rate rate_;
  IdVector<TorId, Port> ports_;
  PacketBuffer buffer_;
  Picos busy_since_{};
  Bytes taken_;  // By the core, since then.
};

}  // namespace heliostat::packet
