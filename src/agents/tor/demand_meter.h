#pragma once

#include <array>
#include <boost/container/small_vector.hpp>
#include <deque>
#include <vector>

#include "agents/tor/own_traffic_watch.h"
#include "agents/tor/pair_gate.h"
#include "agents/tor/pair_meter.h"
#include "agents/tor/tor_driver.h"
#include "base/prefetch.h"
#include "base/work_list.h"
#include "protocol/read_schedule.h"

namespace heliostat {

// Turns the counters of a host's ToRs, and their queue depths, into demand rows. Its work follows the
// counters whose rate has changed: a steady pair costs only its place in a row.
//
// A read in which many ToRs change is a burst. It may show the new rates only in part, and two rows from each
// ToR would cost the planner more than waiting for the next read. The two are then metered together, a range
// of ToRs at a time, so that the planner can start on the first rows while the rest are made.
class DemandMeter : public CounterListener {
 public:
  // A pair's rate has come to be due another number of circuits.
  struct NeedChange {
    Time at;
    TorId src;
    TorId dst;
    Rate rate;
  };

  // `site` outlives this.
  DemandMeter(const Site& site, HostId host);

  void read(Time end, std::span<const RateChange> changes) override;
  // Takes it that the reads up to `now` showed no other change. Returns when to call it next.
  // In a burst, each call meters one range.
  Time advance(Time now);
  // Whether the last advance() did so.
  [[nodiscard]] bool in_burst() const { return in_burst_; }
  // Call advance() next, as the pairs that it holds back may be due sooner.
  void follow(const std::optional<Ration>& ration) { gate_.follow(ration); }

  // The ToRs at which some pair has come to want a different number of circuits, or the lighter pairs have
  // changed by a link between them.
  WorkList<TorId>& changed() { return changed_; }
  [[nodiscard]] bool has_changed() const { return !changed_.empty(); }
  // A hint that the ToR's row is about to be wanted.
  void expect(TorId src) const { prefetch(std::span(&sources_[index(src)], 1)); }
  // Whether the rates in the ToR's row may differ from those in its last one.
  [[nodiscard]] bool has_news(Time now, TorId src) const { return now >= news_from_[index(src)]; }
  // Whether they will stay the same until its traffic changes.
  [[nodiscard]] bool is_settled(TorId src) const { return news_from_[index(src)] == kNever; }
  DemandRow row(Time now, TorId src, const TorQueues& queues);
  // Changes that lead from no traffic to what the counters last showed. A ToR's light pairs are one, to
  // kNoTor.
  [[nodiscard]] std::vector<RateChange> counted_rates() const;
  // Returns when the need that it meets began, or kNever if it meets none.
  Time gained_circuit(TorId src, TorId dst);
  void lost_circuit(TorId src, TorId dst);
  [[nodiscard]] const UntimedNeeds& untimed_needs() const { return untimed_; }  // Since the start.
  // For a caller that hears of circuits late. The list must last until the next call.
  void log_needs_in(std::vector<NeedChange>& log) { need_log_ = &log; }
  OwnTrafficWatch& own_traffic() { return own_traffic_; }

 private:
  static constexpr std::size_t kUsualPairs = 24;

  // As much of a pair as a row needs. One that a ration holds back looks silent here.
  struct Pair {
    TorId dst;
    std::uint8_t share = kAlways;
    bool named = false;  // In the last row.
    ShortRate rate;
    ShortRate reported;  // The mean of its demand at the last row.
    std::uint32_t meter = 0;

    [[nodiscard]] Demand demand() const { return {rate, share}; }
  };

  // Only pairs that have been heavy enough to name are followed one by one, and the rest in sum.
  struct alignas(64) Source {
    boost::container::small_vector<Pair, kUsualPairs> pairs;  // In order of destination.
    boost::container::small_vector<TorId, 16> circuits;       // Where each leads.
    Rate unreported;  // How far the pairs that want no circuit have moved since the last row, in all.
    Rate light_now;
    Rate light_mean;
    Bytes light_bytes;  // From `light_since` to `light_until`.
    Time light_since = kLongAgo;
    Time light_until = kLongAgo;
    Time backlog_since = kNever;

    void count_light(Time until);
  };

  struct Visit {
    Time at;
    TorId src;
    TorId dst;
    std::uint32_t meter = 0;
  };
  struct HeldRead {
    Time end;
    std::vector<RateChange> changes;
    std::size_t taken = 0;
  };
  struct Turn {
    Time at = kNever;
    std::vector<Visit> visits;
  };

  Pair* find(TorId src, TorId dst);
  Pair& follow(Source& source, TorId dst);
  [[nodiscard]] bool is_burst(std::span<const RateChange> changes) const;
  void take_range_of_burst();
  void take(Time end, std::span<const RateChange> changes);
  void take(Time end, const RateChange& change);
  void visit_until(Time now);
  void end_sample(Time end, TorId src, Pair& pair);
  // Copies the pair's demand from its meter, and returns whether that is news.
  bool update(Source& source, Pair& pair);
  // Follows the pair's age, and returns whether it may be named.
  bool passes_gate(Source& source, const Pair& pair, Demand demand, bool heavy);
  void set_held_back(const Source& source, PairMeter& meter, Rate mean);
  void name_now(Source& source, Pair& pair);
  void name_those_due(Time now);
  void log_need(const Source& source, const Pair& pair);
  void plan_next_visit(TorId src, const Pair& pair);
  void take_turn(Time now, Turn& turn);
  void expect(const Visit& visit) const;
  void forget(const Visit& visit);
  void name_heaviest(Time now, TorId src, Source& source, bool congested) const;
  [[nodiscard]] TorId tor_of(const Source& source) const {
    return TorId(first_.value + (&source - sources_.data()));
  }
  [[nodiscard]] Rate least_on_a_port(const Source& source) const;
  [[nodiscard]] bool can_be_joined(TorId src, TorId dst) const;
  [[nodiscard]] std::size_t index(TorId src) const { return src.value - first_.value; }

  const Site& site_;
  MeterRules rules_;
  ReadSchedule schedule_;
  Rate threshold_;
  Rate named_from_;
  std::size_t most_named_;
  std::size_t most_light_;
  Duration light_span_;  // Over which the light pairs' sum is averaged.
  TorId first_;
  std::vector<Source> sources_;
  std::vector<Time> news_from_ = std::vector(sources_.size(), kLongAgo);
  std::vector<PairMeter> meters_;
  std::vector<std::uint32_t> free_meters_;
  std::deque<Visit> next_reads_;                  // Of pairs that have shown a large change.
  std::array<Turn, ReadSchedule::kTurns> turns_;  // Of other pairs that have yet to settle.
  std::deque<Visit> silent_;                      // When to forget each.
  std::deque<HeldRead> held_;                     // From a burst on.
  std::vector<Visit> visiting_;                   // Scratch.
  bool in_burst_ = false;
  UntimedNeeds untimed_;
  std::vector<NeedChange>* need_log_ = nullptr;
  WorkList<TorId> changed_;
  OwnTrafficWatch own_traffic_;
  PairGate gate_{site_.fabric, sources_.size()};
};

}  // namespace heliostat
