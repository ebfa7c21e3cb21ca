#pragma once

#include <deque>

#include "agents/tor/tor_driver.h"

namespace heliostat {

// Passes a host's counters on, and keeps their changes for the clients that record them. It
// keeps nothing unless one has asked lately.
class CounterTap : public CounterListener {
 public:
  // A change is kept for this long, and a client that is silent for longer is taken to be gone.
  static constexpr Duration kKeptFor = 5s;
  static constexpr std::size_t kMostKept = 1 << 20;

  // `next` outlives this.
  CounterTap(const Fabric& fabric, Incarnation boot, CounterListener& next)
      : period_(fabric.data_plane.counter_period()), boot_(boot), next_(next) {}

  void read(Time end, std::span<const RateChange> changes) override {
    read_since(end - period_, end, changes);
  }
  void read_since(Time start, Time end, std::span<const RateChange> changes) override;
  void note_flows(const ArrivalBatch& batch);
  // `rates` gives the changes that lead from no traffic to the present.
  CounterLog answer(Time now, const ReadCounters& request,
                    const std::function<std::vector<RateChange>()>& rates);
  void forget_old(Time now);
  // Forgets every change, so that each client's next answer tells it that it has missed some.
  void break_off();

 private:
  Duration period_;
  Incarnation boot_;
  CounterListener& next_;
  std::optional<Time> asked_at_;
  Time read_until_ = kLongAgo;
  std::deque<CountedChange> kept_;
  std::uint64_t first_ = 1;
};

}  // namespace heliostat
