#pragma once

#include <atomic>
#include <vector>

#include "agents/tor/tor_driver.h"
#include "base/handoff.h"

namespace heliostat {

// All that passes between a host's agent and its emulator, which may have a thread each.
struct HostChannel {
  struct CircuitChange {
    Time at;
    Circuit circuit;
    std::optional<GrantId> grant;  // Empty if it goes down.
  };
  struct Read {
    Time end;
    std::vector<RateChange> changes;
  };
  struct Queues {
    std::atomic<Bytes> free_buffer;
    std::atomic<bool> backlogged;
    std::atomic<ByteCounter> dropped;  // These two are as in DropCounters.
    std::atomic<ByteCounter> dropped_as_receiver;
  };

  HostChannel(const Site& site, HostId host) : queues(site.layout.tors_of(host).size()) {
    for (Queues& each : queues) each.free_buffer = site.fabric.buffer;
  }

  // From the agent. Every change up to `horizon` has been put in `circuits`, so the emulator may send until
  // then.
  Handoff<CircuitChange> circuits;
  std::atomic<Time> horizon = kLongAgo;
  Handoff<HostOrders> orders;

  // From the emulator. Reads come ahead of their time.
  Handoff<Read> reads;
  Handoff<Event> events;
  Handoff<OrderProgress> progress;
  Handoff<BadPackets> bad_packets;
  std::vector<Queues> queues;        // By ToR. As old as the emulator is behind.
  std::atomic<ByteCounter> dropped;  // These two are likewise, and as in Overflow.
  std::atomic<Bytes> queued;
};

}  // namespace heliostat
