// What a ToR agent needs of the ToRs that it serves.
#pragma once

#include <optional>
#include <span>

#include "protocol/node.h"

namespace heliostat {

// A pair whose counter gained another amount in one read than in the read before.
struct RateChange {
  TorId src;
  TorId dst;  // May be kAllTors.
  ShortRate before;
  ShortRate after;
};

// Told what a switch chip's counters show.
class CounterListener {
 public:
  virtual ~CounterListener() = default;

  // The read that ended at `end`. The changes are in order of source. Every other pair gained as much as
  // before.
  virtual void read(Time end, std::span<const RateChange> changes) = 0;
  // The same for a read that may have been longer than the counters' period.
  virtual void read_since(Time /*start*/, Time end, std::span<const RateChange> changes) {
    read(end, changes);
  }
};

// The same, for a driver that leaves finding the changes to the agent.
class ArrivalListener {
 public:
  virtual ~ArrivalListener() = default;

  // `runs`, in order of destination, are all that came from the servers between `start` and `end`, which are
  // in the past. A ToR's steps follow each other in time.
  virtual void arrived(TorId src, Time start, Time end, std::span<const ArrivalRun> runs) = 0;
};

// Counters that nothing is heard of for this long are taken to have stopped.
inline Duration longest_counter_gap(const Fabric& fabric) {
  return 2 * fabric.data_plane.frame_period + fabric.control.stale_after;
}

// How full the ToRs are.
class TorQueues {
 public:
  virtual ~TorQueues() = default;

  // Whether any of its traffic waits for a link.
  [[nodiscard]] virtual bool backlogged(TorId tor) const = 0;
  [[nodiscard]] virtual Bytes free_buffer(TorId tor) const = 0;
};

// Packets that reached a ToR from a demand-aware spine, and failed their checksums.
struct BadPackets {
  SpineId spine;
  TorId tor;
  std::uint64_t count = 0;
  Time since = kLongAgo;  // None came earlier.
};

// What one ToR has dropped since its driver started, as in RackDrops.
struct DropCounters {
  ByteCounter all;
  ByteCounter as_receiver;
};

// A driver may repeat the last rates while its counters are late. That serves the planner, but a recording
// must not take them for counts.
struct CounterCover {
  bool late = false;
  std::uint64_t gaps = 0;  // How often they have come back after a long time that nothing counted.
};

// A driver starts with no circuits. No call waits for a queue to drain. One thread at a time.
class TorDriver : public TorQueues {
 public:
  // The spine's circuits may be used until `end`. A driver whose traffic would go on without the agent must
  // see that it stops by then, whatever becomes of the agent. Comes before the spine's first circuit.
  // `length` is that of the leases which the switch grants, and may differ from this host's setting.
  virtual void extend_lease(SpineId spine, Time end, Duration length) = 0;
  // Comes just before circuit_up(). Packets that the receiver cannot take must keep to the other paths.
  virtual void expect_receiver(const Circuit& /*circuit*/, Intake /*intake*/) {}
  // The circuit may carry bytes from `at` on. Its port has no other. Returns when the ToR could first send on
  // it, which is later by as long as installing it took.
  virtual Time circuit_up(Time at, const Circuit& circuit, GrantId grant) = 0;
  // Begins to stop it. `at` is in the past if a lease ended then.
  virtual void circuit_down(Time at, const Circuit& circuit) = 0;
  // Whether something from a circuit that was taken down on this port may yet enter the link.
  [[nodiscard]] virtual bool draining(SpineId spine, TorId src) const = 0;

  // Does the work that is due, which includes telling the agent what the counters show.
  // Follows the calls above in the same tick, and returns when to call it next.
  virtual Time advance(Time now, Outbox& out) = 0;
  // Whether it cannot read the counters, so that the ToRs may be sending though it tells of no traffic.
  [[nodiscard]] virtual bool unmetered() const { return false; }
  [[nodiscard]] virtual CounterCover counter_cover(Time /*now*/) const { return {}; }
  // Of all its ToRs. A driver that cannot count drops shows none.
  [[nodiscard]] virtual Overflow overflow() const { return {}; }
  // A driver of several ToRs must tell them apart.
  [[nodiscard]] virtual DropCounters drops(TorId /*tor*/) const { return {overflow().dropped}; }
  // Those that have been counted since the last call.
  virtual std::vector<BadPackets> take_bad_packets() { return {}; }

  // For a driver that also steers the static and rotor paths: they are to avoid what is drained.
  virtual void follow(const HostOrders& /*orders*/) {}
  // As in OrderProgress, for the last orders. Empty until it has followed them.
  [[nodiscard]] virtual std::optional<DrainBits> drains_in_use() const { return DrainBits(); }
  // Likewise. Empty if the driver sends on nothing but circuits.
  [[nodiscard]] virtual std::optional<std::vector<HostId>> hosts_off() const { return std::nullopt; }
  [[nodiscard]] virtual std::vector<SpineId> lost_spines() const { return {}; }  // Static and rotor ones.

  // What the ToRs can take from the spine's circuits now.
  [[nodiscard]] virtual Intake intake(SpineId /*spine*/) const { return {}; }
  // Why that is less than the other paths bring, a clause each.
  [[nodiscard]] virtual std::vector<std::string> limits() const { return {}; }
  // What is wrong with the ToR now, a clause each, apart from its links to single spines.
  [[nodiscard]] virtual std::vector<std::string> faults() const { return {}; }
  [[nodiscard]] virtual std::vector<UplinkFault> uplink_faults() const { return {}; }
};

}  // namespace heliostat
