#pragma once

#include <map>

#include "experiment/results/conduct/poller.h"
#include "experiment/results/experiment.h"
#include "experiment/results/record/byte_accounts.h"
#include "experiment/results/record/circuit_log.h"
#include "experiment/results/record/completeness.h"
#include "experiment/results/record/control_tally.h"
#include "experiment/results/record/drop_log.h"
#include "experiment/results/record/flow_log.h"
#include "experiment/results/record/host_tally.h"
#include "experiment/results/record/retarget_steps.h"
#include "experiment/results/record/schedule_log.h"
#include "experiment/results/record/step_delays.h"
#include "experiment/results/record/time_series.h"
#include "experiment/results/record/work_queue.h"

namespace heliostat {

// All that has been learned from the nodes' records.
struct Observations {
  Observations(const Site& site, const Experiment& experiment);

  ByteTotals totals;  // Of all ledgers so far, without what died with a process.
  ByteAccounts accounts;
  CircuitLog circuits;
  ScheduleLog stages;
  StepDelays delays;
  FlowLog flows;
  RetargetSteps steps;
  GuessedCircuits guessed;
  ControlTally control;
  HostTally hosts;
  TimeSeries series;
  Completeness completeness;
  std::set<NodeId> lost_pair_notes;
};

// Hands each part of a record to whatever keeps track of it.
class Recorder {
 public:
  // The site and the experiment outlive the recorder. With a spare thread, events are logged on that, and so
  // the circuits, stages, flows, steps, series and completeness observed may be read only after
  // end_circuits().
  Recorder(const Site& site, const Experiment& experiment, Duration poll_period, bool spare_thread);

  void begin(Time trace_start);
  void take(Time now, NodeId node, const Arrival& arrival, Record record);
  // Takes only the stages from the record of a replica or a switch.
  void take_stages(Time now, NodeId node, const Arrival& arrival, Record& record);
  // Adds to the time series if that is due, and returns when it next will be.
  Time sample(Time now);
  [[nodiscard]] const SampleClock& samples() const { return samples_; }
  // Ends the time series.
  void sample_last(Time now);
  // Ends the circuits that are still lit, each when its host was last heard.
  void end_circuits();

  // When a record last brought news of traffic, or a host's events.
  [[nodiscard]] Time active_at() const { return active_at_; }
  [[nodiscard]] Epoch applied() const { return applied_; }
  [[nodiscard]] bool cuts_were_wrong() {
    queue_.catch_up();
    return cuts_were_wrong_;
  }
  Observations& observed() { return observed_; }

 private:
  struct Process {
    Record last;                     // Only its time and counters.
    Time read_until;                 // Its events have all been taken up to here.
    std::optional<FeedRecord> feed;  // Of this run.
    Time heard_at = kLongAgo;        // By our clock.
  };

  // Whether the record is from before the run, so that all that it counts is to be left out.
  bool precedes_run(Time now, const Arrival& arrival, const Record& record);
  void add_sample(Time now, bool is_last);
  void log_drops(Duration at, bool is_last, DropLog& log);
  void spread_drops(Time now, NodeId node, const Arrival& arrival, const Process& process,
                    const Ledger& ledger);
  void count_dark_time(const CircuitUp& up, Time origin);
  void take_host(HostId host, Process& process, const Arrival& arrival, bool is_baseline, Record& record);
  void take_pairs(NodeId node, const Arrival& arrival, const PairNotes& pairs);
  void take_host_events(HostId host, Time origin, const std::vector<Event>& events);
  void take_bytes_moved(Time origin, const std::vector<Event>& events);

  const Site& site_;
  const Experiment& experiment_;
  Observations observed_;
  Duration poll_period_;
  SampleClock samples_;
  std::pair<Duration, Bytes> last_drops_;  // The time of the last sample, and what had been dropped by then.
  std::map<NodeId, Process> processes_;
  Time start_ = kNever;
  Time earliest_start_ = kNever;  // By our clock. A feeder whose clock is ahead starts sooner.
  Time active_at_ = kLongAgo;
  Epoch applied_;                                                          // The highest by any switch.
  boost::unordered_flat_map<std::pair<SpineId, TorId>, Time> last_moves_;  // When each port's was asked for.
  bool cuts_were_wrong_ = false;
  WorkQueue queue_;  // Last, so that it stops first.
};

}  // namespace heliostat
