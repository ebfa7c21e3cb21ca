#pragma once

#include <map>

#include "experiment/recording/demand_trace.h"
#include "protocol/node.h"
#include "protocol/patience.h"

namespace heliostat {

// A client that follows every change of the hosts' counters, and writes them as a trace. It needs no
// collector and no leader.
class DemandFollower : public Node {
 public:
  // Through a silence of up to this long, a host's traffic is taken to have gone on. A longer one is left
  // empty.
  static constexpr Duration kLongestBridge = 1s;

  // The site outlives this.
  DemandFollower(const Site& site, Time now, RowSink sink);

  void receive(Time now, NodeId from, Message message, Outbox& out) override;
  void held_up(Time now, Duration span) override { patience_.held_up(now, span); }
  Time tick(Time now, Outbox& out) override;
  [[nodiscard]] std::optional<Error> failure() const override { return failure_; }

  // For a host that is drained and off. Unless it answers, it is neither waited for nor counted as unheard.
  void excuse(HostId host) { hosts_[host].excused = true; }
  // Whether every host that answers has told its present rates; or once there is an end, has told all up to
  // it.
  [[nodiscard]] bool caught_up() const { return caught_up_; }
  [[nodiscard]] bool has_heard_any() const;
  void begin(Time start);
  // May be called again, to end it sooner. It also ends once the trace is nearly full.
  void end_at(Time end);
  // Writes the last rows, once it has caught up with the end.
  Result<> finish();

  [[nodiscard]] Duration length() const { return in_trace(end_); }
  [[nodiscard]] Bytes spread_bytes() const { return trace_.spread_bytes(); }
  // Of all the ToRs' time, after finish().
  [[nodiscard]] double unheard_share() const;

 private:
  struct Host {
    ReadCounters question;
    Time due;
    bool asked = false;
    bool excused = false;
    Time heard_until = kLongAgo;
    Duration missed{};
    // What to add to its clock. An answer gives an upper bound, so the quickest gives the best.
    Duration to_own_clock{};
    Time clock_set_at;
    // An emulated host counts each replay ahead by itself, so its changes wait here to be put in order. Both
    // are by the host's clock.
    std::multimap<Time, CountedChange> unsorted;
    Time sorted_until = kLongAgo;
    // By pair, the flows that began between the start and its list of those under way.
    std::map<std::pair<TorId, TorId>, Bytes> new_flows;
  };

  Result<> take(Time now, HostId id, const CounterLog& log);
  Result<> take_change(Host& host, const CountedChange& change);
  Result<> take_earlier_flows(Host& host, std::span<const CountedChange> under_way);
  Result<> sort_in(Host& host, Time until);
  Result<> end_traffic(HostId id, Time at);
  [[nodiscard]] Duration in_trace(Time at) const {
    return std::min(at, end_) < start_ ? 0s : std::min(at, end_) - start_;
  }

  const Site& site_;
  Duration period_;  // Between two questions to one host.
  DemandTrace trace_;
  IdVector<HostId, Host> hosts_;
  Time start_ = kNever;
  Time end_ = kNever;
  Time wanted_until_;
  Patience patience_{period_ + 2s};  // From then, or from the last answer that brought it nearer.
  bool caught_up_ = false;
  Time weigh_at_ = kLongAgo;
  double unheard_tor_ms_ = 0;
  std::optional<Error> failure_;
};

}  // namespace heliostat
