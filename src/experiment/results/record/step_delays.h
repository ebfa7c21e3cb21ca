#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <map>
#include <optional>
#include <string>

#include "experiment/results/experiment.h"

namespace heliostat {

// Finds the steps of a plan that went on late, or that the controller held back, by matching the stages to
// the changes that they carry out. Times are as played, from the start of the trace.
class StepDelays {
 public:
  // The experiment outlives this.
  explicit StepDelays(const Experiment& experiment);

  // Stages come in order.
  void add_stage(Duration at, const Stage& stage);
  void note_traffic(Duration until) { traffic_until_ = std::max(traffic_until_, until); }

  // Of the first step that outwaited the traffic, or else of such a recorded pin and of a step that was late.
  [[nodiscard]] std::optional<std::string> warning() const;
  // Whether a drain or a reservation that took this span of the trace was held up when the traffic ended.
  [[nodiscard]] bool outwaits_traffic(Duration from, Duration until) const;

 private:
  using Port = std::pair<SpineId, TorId>;
  struct Wanted {
    TorId dst;
    std::size_t step = 0;
    std::size_t first_step = 0;  // Of those that have asked for the port since it last caught up.
  };
  struct Hold {
    Duration due;    // In the schedule.
    Duration from;   // When the switches were free for it.
    Duration until;  // When it went on.
  };

  struct Backlog {
    TorId last_dst = kNoTor;
    std::deque<std::pair<TorId, std::size_t>>
        changes;  // That are due and have had no stage, with their steps.
  };

  // Of the first step that was held, or else of the latest.
  [[nodiscard]] std::optional<std::string> warning_of_lateness() const;
  void take_steps_due(Duration at);
  void forget_idle_disconnect(const Port& port);
  // Notes a step that begins late for any reason, such as a plan that is too fast for the mirrors.
  void follow_backlog(Duration at, const Change& change);
  // When neither its own time nor a mirror of this or an earlier step stood in its way.
  [[nodiscard]] Duration free_from(std::size_t step) const;

  const Experiment& experiment_;
  Duration patience_;
  Duration late_after_;  // With faults it allows for an election.
  std::size_t next_step_ = 0;
  // When the stages so far of each step, and of those before it, were lit. Lists the steps at which it rises.
  std::map<std::size_t, Duration> lit_by_;
  boost::unordered_flat_map<Port, Wanted> wanted_;
  boost::unordered_flat_map<Port, TorId> staged_;
  Duration traffic_until_;
  std::vector<Hold> holds_;
  std::map<Circuit, Duration> waiting_pins_;  // Those of the recording, and when each was staged.
  boost::unordered_flat_map<Port, Backlog> backlogs_;
  std::vector<bool> begun_;     // By step.
  std::optional<Hold> latest_;  // The step that began longest after its time, if that was late.
};

}  // namespace heliostat
