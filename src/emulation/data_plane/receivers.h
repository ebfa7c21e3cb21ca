#pragma once

#include <array>
#include <map>
#include <vector>

#include "emulation/data_plane/capacity_book.h"
#include "emulation/data_plane/dated_losses.h"
#include "emulation/data_plane/dispatcher.h"
#include "emulation/data_plane/flow_sink.h"
#include "emulation/data_plane/note_copies.h"
#include "emulation/data_plane/queueing.h"
#include "emulation/data_plane/rounds.h"
#include "emulation/data_plane/server_queues.h"

namespace heliostat {

// The receiving side of a host's ToRs. Frames that fit into a ToR's downlinks, and its links to the servers,
// are delivered or relayed.
class Receivers {
 public:
  Receivers(const Site& site, HostId host, Bytes piece, FrameOutlet& dispatcher, Ledger& ledger,
            ByteTimeline& timeline, EventLog& events);

  // Takes all but the probes. The kind and the clock are those of the switch that they came by.
  void arrive(Time now, SpineKind kind, const ClockOffset& clock, Traffic& traffic);
  // Takes these bytes out of that ToR's rotor frames of the same round.
  void lose(Time now, const RelayLoss& loss);
  // Notes what last hops bring, of which flows may have what streams leave.
  void hear(Time now, std::span<const TorRates> rates);
  // Takes the ToRs' downlinks that work from `paths`, which outlive this. While the host `awaits_links`,
  // they keep what they had, as what was sent over those may yet come.
  void paths_changed(Time now, const Paths& paths, bool awaits_links = false);
  // For a caller that passes each flow note on only once.
  void expect_no_copies() { notes_.reset(); }
  Time advance(Time now, UplinkPorts::Stall stall);
  // Serves one ToR's flows right up to `now`, and lists those that are left. All their notes must have come.
  void serve_flows_now(Time now, TorId tor, std::vector<FlowLeft>& left);

  // Our ToRs among which spread frames are dealt. There is always one.
  [[nodiscard]] std::span<const TorId> spread_over() const { return spread_over_; }
  [[nodiscard]] bool any_dead() const { return any_dead_; }
  [[nodiscard]] ByteCounter dropped(TorId tor) const { return dropped_[index_of(tor)]; }
  // For the links to the servers, and for downlinks that flows fill. The link model counts the rest.
  [[nodiscard]] Queueing queueing() const;
  void count_held(ByteCounter& held) const;
  // How often it has charged bytes to a ToR.
  [[nodiscard]] std::int64_t work() const { return work_; }

 private:
  // What streams took in a round, of the rotor and static downlinks together, the static ones, the servers
  // and the packet network, and what they brought over other pairs' circuits.
  using Taken = std::array<Bytes, 5>;
  struct Sink {
    static constexpr std::int64_t kRounds = 32;

    FlowSink flows;
    bool busy = true;
    std::int64_t first_round = 0;  // Of those that it has served without a gap.
    std::int64_t round = 0;        // The last of those.
    FlowSink::Room room;           // In that.
    std::vector<Taken> counted;    // For the last few.
    Taken overdrawn{};             // What came too late for those, and has found no room since.
  };

  // Drops the bytes if the ToR is not one of ours.
  bool ours(TorId tor, Bytes bytes);
  [[nodiscard]] std::size_t index_of(TorId tor) const { return tor.value - first_.value; }
  Sink& sink(TorId tor);
  // Overlaps the cache misses that charging the frames one by one would wait for in turn.
  void prefetch(const Traffic& traffic) const;
  void take(const CircuitFrame& frame);
  void take(RotorFrame frame);
  void take(StaticFrame frame);
  void take_from_packets(Cargo cargo);
  void take_over_circuits(TorId here, Cargo cargo);
  void take_spread(std::int64_t round, Bytes bytes);
  void take_spread_from_packets(std::int64_t round, Bytes bytes);
  // Returns when to call it again.
  Time deal_spread(Time now);
  void take(const RouteNote& note);
  void take_from_rotors(Path path, Cargo cargo);
  // Returns what to drop of bytes that have passed the book of their own kind of downlink, if they have one.
  Bytes charge_downlinks(const Cargo& cargo);
  // Calls `take(round, part)` for the part of the cargo in each of its rounds.
  void for_each_round(const Cargo& cargo, auto&& take);
  [[nodiscard]] bool is_dead(TorId tor) const { return any_dead_ && paths_->is_dead(tor); }
  void drop(Path path, Cargo& cargo, Bytes bytes);
  // Returns what the book has no room for.
  Bytes charge(TorId tor, CapacityBook& book, const Cargo& cargo);
  // Cuts `cargo` down to what the book has room for.
  void squeeze(Path path, CapacityBook& book, Cargo& cargo);
  void deliver(Path path, Cargo cargo);
  void enter(Path path, const Cargo& cargo);
  Time settle_flows(Time now, UplinkPorts::Stall stall);
  [[nodiscard]] Paths::Downlinks closed_to_flows(TorId tor, const Sink& sink) const;
  FlowSink::Room room_for_flows(TorId tor, Sink& sink, std::int64_t round) const;
  FlowSink::Room room_for_flows(TorId tor, Sink& sink, Time at) const;

  const Site& site_;
  TorId first_;
  FrameOutlet& dispatcher_;
  Ledger& ledger_;
  ByteTimeline& timeline_;
  EventLog& events_;
  const Paths* paths_ = nullptr;
  // As in Paths, by index_of(). Each is worked out when the ToR first has flows.
  mutable std::vector<std::optional<Paths::Downlinks>> without_transit_;
  Rounds rounds_;
  Duration note_delay_;      // The longest that flows' notes have lately taken.
  Duration static_delay_{};  // By which most static frames have come, whose room flows must not take.
  bool servers_keep_up_;     // Then their book stays empty.
  bool any_dead_ = false;
  Time now_;
  std::int64_t round_ = 0;
  std::vector<ByteCounter> dropped_;
  DatedLosses at_relays_;  // That the link model has found.
  // Rotor frames need not lose again what the books have dropped before the model told of it, and the books
  // need not drop what spread frames have lost in their place.
  DatedLosses dropped_early_;
  DatedLosses lost_by_spread_;
  DatedLosses on_long_routes_;
  CapacityBook rotors_;
  CapacityBook statics_;
  CapacityBook downlinks_;  // Both kinds. Spread bytes are only here, as they take whichever has room.
  CapacityBook packets_;
  CapacityBook servers_;
  CapacityBook relayed_;  // It only counts.
  ServerQueues to_servers_;
  // By round. Each frame is for all our ToRs, and a round's bytes come in many, so they are dealt out
  // together.
  std::map<std::pair<std::int64_t, SpineKind>, Bytes> spread_;
  std::vector<TorId> spread_over_;
  Time deal_at_ = kLongAgo;
  std::optional<NoteCopies> notes_ = NoteCopies();
  Queueing of_flows_;
  std::map<TorId, Sink> sinks_;
  std::vector<Sink*> sink_of_;                       // By index_of(). Null for a ToR that has none.
  std::map<TorId, std::map<Time, Rate>> last_hops_;  // Each rate from that time on.
  Time settle_at_ = kNever;
  std::int64_t work_ = 0;
};

}  // namespace heliostat
