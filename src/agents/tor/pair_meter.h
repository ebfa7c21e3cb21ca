#pragma once

#include "agents/tor/duty_cycle.h"
#include "agents/tor/rate_estimate.h"
#include "fabric/fabric.h"
#include "fabric/need.h"
#include "fabric/rate_change.h"

namespace heliostat {

inline constexpr Duration kLongestRateMemory = 20ms;

struct MeterRules {
  explicit MeterRules(const Fabric& fabric)
      : link(fabric.link),
        circuit(link),
        all_ports(link * static_cast<std::int64_t>(fabric.demand_aware.spines)),
        threshold(fabric.planner.threshold(link)),
        full_scale(std::min(link, threshold * 8)),
        period(fabric.data_plane.counter_period()),
        memory(std::clamp<Duration>(fabric.demand_aware.reconfiguration, 1ms, kLongestRateMemory)),
        flight(fabric.flight_time()) {}

  // These rules, with the speed of the pair's circuits and the ports of its sender.
  [[nodiscard]] MeterRules of_pair(const Fabric& fabric, TorId src, TorId dst) const {
    MeterRules own = *this;
    if (fabric.classes.empty()) return own;
    own.circuit = fabric.circuit_rate(src, dst);
    own.all_ports = own.circuit * fabric.demand_aware_port_count(fabric.classes.of(src));
    return own;
  }
  [[nodiscard]] int circuits_for(Rate rate) const {
    return Demand{std::min(rate, kMaxDemand)}.circuits_wanted(circuit, threshold);
  }

  Rate link;
  Rate circuit;
  Rate all_ports;  // The demand-aware ones of a ToR.
  Rate threshold;
  Rate full_scale;  // In place of the link, so that a change which can earn a circuit is always large.
  Duration period;  // Of the reads.
  Duration memory;  // As in RateEstimate.
  Duration flight;
};

// Turns the reads of one pair's counter into samples, and those into its demand. A read that shows a large
// change is a sample of its own. Other reads add up until end_sample(). A pair that has settled needs no
// calls until its rate changes.
class PairMeter {
 public:
  // The read that ends at `end` shows this rate, and so do later ones. Returns whether that is a large
  // change. It may have shown only in part, so the next read should then be a sample too.
  bool change(Time end, Rate rate, const MeterRules& rules) {
    const Time start = std::max(end - rules.period, counted_until_);
    const bool follows_change = changed_at_ == start;
    if (settled_) end_sample(start, rules);
    count_until(start);
    // The estimate believes a further step up at once, so one that calls for another circuit need not wait.
    const bool climbs = estimate_.rising() && rules.circuits_for(rate) > rules.circuits_for(estimate_.rate());
    const bool large =
        !follows_change && (climbs || is_urgent_change(mean_, rate, start - changed_at_, rules.full_scale));
    if (large) end_sample(start, rules);
    rate_ = rate;
    settled_ = false;
    if (large || follows_change) end_sample(start + rules.period, rules);
    if (large) changed_at_ = counted_until_;
    return large;
  }

  void end_sample(Time end, const MeterRules& rules) {
    const Time start = estimate_.seen_until();
    if (end <= start || end < counted_until_) return;
    count_until(end);
    duty_.add(mean_, start, end, rules.flight);
    const bool was_falling = estimate_.falling();
    estimate_.add(mean_, start, end, rules.memory);
    // Told half way, the end of a pair would leave a remnant that is no news, and keep its circuit in use.
    if (!was_falling && estimate_.falling()) return;
    needs.set_rate(end, estimate_.rate(), rules.circuit);
    const std::optional<Demand> pattern = duty_.demand(rules.flight, rules.all_ports);
    demand_ = pattern.value_or(Demand{std::min(estimate_.rate(), kMaxDemand)});
    settled_ = !pattern && estimate_.settled_at(rate_);
  }

  [[nodiscard]] Rate rate() const { return rate_; }
  [[nodiscard]] Demand demand() const { return demand_; }
  // Whether more samples of the same rate would change nothing.
  [[nodiscard]] bool settled() const { return settled_; }
  [[nodiscard]] Time sampled_until() const { return estimate_.seen_until(); }

  PairNeeds needs;
  Time heavy_since = kNever;  // While it wants a circuit.
  ShortRate held_back;        // Its mean, while a ration keeps it out of the rows.
  std::int16_t logged_due = 0;
  bool awaits_turn = false;

 private:
  void count_until(Time end) {
    const Duration counted = end - std::exchange(counted_until_, end);
    const Duration whole = end - estimate_.seen_until();
    if (counted == 0s) return;
    if (counted == whole) mean_ = rate_;
    if (mean_ != rate_) mean_ += Rate(mul_div((rate_ - mean_).value, counted.count(), whole.count()));
  }

  bool settled_ = true;
  Rate rate_;
  Rate mean_;  // Of the reads that are in no sample yet or, if there are none, of the last sample.
  Time counted_until_ = kLongAgo;
  Time changed_at_ = kLongAgo;  // The end of the last read that showed a large change.
  Demand demand_;
  RateEstimate estimate_;
  DutyCycle duty_;
};

}  // namespace heliostat
