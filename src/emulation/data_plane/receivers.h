#pragma once

#include <map>
#include <vector>

#include "emulation/data_plane/capacity_book.h"
#include "emulation/data_plane/dispatcher.h"
#include "emulation/data_plane/flow_sink.h"
#include "emulation/data_plane/rounds.h"

namespace heliostat {

// The receiving side of a host's ToRs. Frames that fit into a ToR's downlinks, and its links to the servers,
// are delivered or relayed.
class Receivers {
 public:
  Receivers(const Site& site, HostId host, Bytes piece, Dispatcher& dispatcher, Ledger& ledger,
            EventLog& events);

  // Takes all but the probes.
  void arrive(Time now, SpineId spine, Traffic& traffic);
  // Takes these bytes out of the next rotor frames for that ToR.
  void lose(Time now, const RelayLoss& loss);
  Time advance(Time now);

  [[nodiscard]] ByteCounter dropped(TorId tor) const { return dropped_[index_of(tor)]; }
  void count_held(ByteCounter& held) const;

 private:
  struct Sink {
    FlowSink flows;
    std::uint64_t circuits = 0;      // The demand-aware spines that last brought it flows.
    std::uint64_t new_circuits = 0;  // Those that have since it last settled.
  };

  // The link model and the book of rotors find the same overloads, which must not be dropped twice.
  struct Losses {
    Bytes owed;
    Bytes paid;
    std::int64_t until_round = 0;  // When the frames of that time have all come.
  };

  // Drops the bytes if the ToR is not one of ours.
  bool ours(TorId tor, Bytes bytes);
  [[nodiscard]] std::size_t index_of(TorId tor) const { return tor.value - first_.value; }
  Sink& sink(TorId tor);
  // Overlaps the cache misses that charging the frames one by one would wait for in turn.
  void prefetch(const Traffic& traffic) const;
  void take(SpineId spine, const CircuitFrame& frame);
  void take(RotorFrame frame);
  void take(StaticFrame frame);
  void take(const SpreadFrame& frame);
  void squeeze_rotors(Cargo& cargo);
  void drop(TorId tor, Cargo& cargo, Bytes bytes);
  // Returns what the book has no room for.
  Bytes charge(TorId tor, CapacityBook& book, const Cargo& cargo);
  // Cuts `cargo` down to what the book has room for.
  void squeeze(TorId tor, CapacityBook& book, Cargo& cargo);
  void deliver(Path path, Cargo cargo);
  [[nodiscard]] Rate capacity_for_flows(TorId tor, const Sink& sink, std::int64_t round) const;

  const Site& site_;
  TorId first_;
  Dispatcher& dispatcher_;
  Ledger& ledger_;
  EventLog& events_;
  Rounds rounds_;
  Duration note_delay_;   // The longest that flows' first notes have lately taken.
  bool servers_keep_up_;  // Then their book stays empty.
  std::int64_t round_ = 0;
  std::vector<ByteCounter> dropped_;
  std::vector<Losses> losses_;
  CapacityBook rotors_;
  CapacityBook statics_;
  CapacityBook servers_;
  CapacityBook spread_;  // Has one entry, since each ToR gets the same.
  std::map<TorId, Sink> sinks_;
  Time settle_at_ = kNever;
};

}  // namespace heliostat
