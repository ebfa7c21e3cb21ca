#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "experiment/recording/demand_trace.h"
#include "protocol/node.h"
#include "protocol/patience.h"

namespace heliostat {

// A client that follows every change of the collectors' rows, and writes them as a trace. Hosts may move
// between collectors, and collectors may die or restart.
class DemandFollower : public Node {
 public:
  // Through a silence of up to this long, a host's traffic is taken to have gone on. A longer one is left
  // empty.
  static constexpr Duration kLongestBridge = 1s;

  // The site outlives this.
  DemandFollower(const Site& site, RowSink sink);

  void receive(Time now, NodeId from, Message message, Outbox& out) override;
  void disconnected(Time now, NodeId peer) override;
  void held_up(Time now, Duration span) override { patience_.held_up(now, span); }
  Time tick(Time now, Outbox& out) override;
  [[nodiscard]] std::optional<Error> failure() const override { return failure_; }

  // Whether it has the rows of every host that is to be heard: from after its first tick, or up to the end.
  [[nodiscard]] bool caught_up() const { return caught_up_; }
  [[nodiscard]] bool has_heard_any() const;
  void begin(Time start) { start_ = start; }
  // May be called again, to end it sooner. It also ends once the trace is nearly full.
  void end_at(Time end);
  // Writes the last rows, once it has caught up with the end.
  Result<> finish();

  [[nodiscard]] Duration length() const { return std::max<Duration>(end_ - start_, 0s); }
  [[nodiscard]] Bytes spread_bytes() const { return trace_.spread_bytes(); }
  // Of all the ToRs' time, after finish().
  [[nodiscard]] double unheard_share() const;

 private:
  struct Source {
    TapPosition position;
    PeerClock clock;
    std::optional<Time> asked_at;  // The first question that is unanswered.
    Time due = kLongAgo;
    Time complete_until = kLongAgo;
    // A host that comes back to it with the same row makes no change there.
    boost::unordered_flat_map<TorId, DemandRow> rows;
  };
  struct Host {
    const Source* source = nullptr;  // That has heard it without a break.
    Time heard_at = kLongAgo;
  };

  void take(Time now, Source& source, const DemandView& view);
  // Returns whether this collector has the host's latest word.
  bool hear(HostId id, const Source& source, Time at);
  void note_silence(HostId id, Time until);
  void write(Time at, const RowView& row);
  [[nodiscard]] Duration in_trace(Time at) const {
    return std::min(at, end_) < start_ ? 0s : std::min(at, end_) - start_;
  }

  const Site& site_;
  DemandTrace trace_;
  std::vector<Source> sources_;
  IdVector<HostId, Host> hosts_;
  Time start_ = kNever;
  Time end_ = kNever;
  std::optional<Time> wanted_until_;
  bool waiting_ = false;  // For rows from then.
  Patience patience_{2s};
  bool caught_up_ = false;
  Time weigh_at_ = kLongAgo;
  double unheard_tor_ms_ = 0;
  std::optional<Error> failure_;
};

}  // namespace heliostat
