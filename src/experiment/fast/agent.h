#pragma once

#include <deque>

#include "agents/tor/demand_meter.h"
#include "emulation/feeders/agenda.h"
#include "emulation/host/feed_counters.h"
#include "experiment/fast/changes.h"
#include "protocol/report_routes.h"

namespace heliostat::fast {

// What flows have brought, which only the queues can tell, on its way to the meter.
struct FlowReads final : CounterListener {
  void read(Time end, std::span<const RateChange> news) override {
    reads.emplace_back(end, news.size());
    changes.insert(changes.end(), news.begin(), news.end());
  }

  std::vector<std::pair<Time, std::size_t>> reads;  // The end of each, and how many of the changes it has.
  std::vector<RateChange> changes;
  Time held_from = kNever;  // Reads that end from then on wait for the link model's next answer.
};

// One host's ToR agent, and its collector's choice of rows, around the real counters and meter. It makes the
// reports that would reach the leader. A ToR whose row cannot have changed makes none, so silence is free.
class Agent final : private TorQueues {
 public:
  // The references outlive this.
  Agent(const Site& site, HostId host, const TorQueues& queues, FlowReads& flows);

  // Each change comes before run_until() passes its time.
  void expect(std::span<const TrafficChange> changes);
  // The queues have been settled until `now`. The `stepped` ToRs have had a step, and the `steady` ones
  // hold more or less for their rotor slots.
  void hear_of_queues(Time now, bool all_hosts_busy, std::span<const TorId> stepped,
                      std::span<const TorId> steady);
  // A hint that a circuit of the ToR is about to change.
  void expect(TorId tor) const { meter_.expect(tor); }
  void follow(const CircuitChange& change);
  void follow(const Orders& orders);
  void follow(const std::optional<Ration>& ration);

  [[nodiscard]] Time next_due() const;
  // Adds to both lists.
  void run_until(Time end, std::vector<ReportOnItsWay>& sent, std::vector<DemandMeter::NeedChange>& needs);
  // When the queues last changed what it tells the leader.
  [[nodiscard]] Time last_news_of_queues() const { return news_of_queues_at_; }

 private:
  struct Tor {
    Time changed_at = kLongAgo;
    Time report_at = kNever;  // Its next periodic report that could be news.
    Time minor_change_at = kLongAgo;
    Time refresh_at = kLongAgo;
    Bytes free_buffer;      // In its last row.
    bool is_known = false;  // The leader has that row's rates, and none is on and off.
  };
  struct QueueState {
    Bytes free_buffer;
    bool backlogged = false;
  };
  struct Visit {
    Duration at;  // Since kTraceStart.
    TorId tor;
  };

  Tor& state(TorId tor) { return tors_[tor.value - first_.value]; }
  DemandRow& passed_on(TorId tor) { return passed_on_[tor.value - first_.value]; }
  [[nodiscard]] bool backlogged(TorId tor) const override {
    return seen_[tor.value - first_.value].backlogged;
  }
  [[nodiscard]] Bytes free_buffer(TorId tor) const override {
    return seen_[tor.value - first_.value].free_buffer;
  }
  [[nodiscard]] Time next_read() const;
  [[nodiscard]] Time next_visit() const;
  [[nodiscard]] Time next_periodic() const { return std::min(repeats_due_, next_visit()); }
  [[nodiscard]] bool has_urgent_news() const;
  void tick(Time now, std::vector<ReportOnItsWay>& sent);
  void read_counters(Time end);
  void see_queues();
  void read_flows(Time now);
  void note_change(Time now, TorId tor);
  void report_after(Time time, TorId tor);
  void plan_next_report(Time now, const DemandRow& row);
  [[nodiscard]] bool is_unchanged(Time now, TorId tor);
  void report(Time now, TorId tor);
  [[nodiscard]] Time next_refresh(Time now, TorId tor) const;
  bool passes_collector(Time now, const DemandRow& row);
  void pass_on(Time now, const DemandRow& row);
  void expect_row(TorId tor);
  void report_changes(Time now, std::vector<ReportOnItsWay>& sent);
  void report_periodic(Time now, std::vector<ReportOnItsWay>& sent);
  // Sends `rows_`. `collected` is how many rows the collector handles, and `repeats` how many more it
  // passes on.
  void send(Time now, std::int64_t collected, std::int64_t repeats, std::vector<ReportOnItsWay>& sent);

  const Site& site_;
  HostId host_;
  TorId first_;
  const TorQueues& queues_;
  FlowReads& flows_;
  ReadSchedule reads_;
  ReportSlices slices_;
  FeedCounters counters_;
  DemandMeter meter_;
  std::vector<Tor> tors_;
  std::vector<DemandRow> passed_on_;
  std::deque<ArrivalEdge> edges_;  // That no read has shown.
  ArrivalBatch batch_;
  Time second_read_ = kNever;  // After one with edges, which it may have shown only in part.
  // What the queues have done reaches the meter when a real host would have the link model's answer.
  std::vector<QueueState> seen_;
  std::vector<std::pair<TorId, QueueState>> unseen_;
  Time answer_due_ = kNever;
  Time flows_due_ = kNever;
  Agenda<Visit> visits_;
  Time meter_due_ = kNever;
  Time changes_due_ = kLongAgo;
  Time ticked_at_ = kLongAgo;
  Time sent_until_ = kLongAgo;  // Reports wait only for each other.
  Time clock_ = kTraceStart;
  Time news_of_queues_at_ = kLongAgo;
  // Urgent rows reach the collector with the next periodic report.
  std::int64_t repeats_ = 0;
  Time repeats_due_ = kNever;
  bool exact_rates_ = false;
  std::optional<Ration> ration_;
  std::uint64_t sequence_ = 1;
  DemandRows rows_;  // Scratch.
};

}  // namespace heliostat::fast
