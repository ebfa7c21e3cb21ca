#pragma once

#include <queue>

#include "experiment/fast/jobs/flow_watch.h"
#include "formats/jobs/job_graph.h"
#include "formats/store/external_sorter.h"

namespace heliostat::fast {

// Plays a trace's graph: offers each row to the cluster when its time comes, and expands collectives then.
//
// The cluster cannot go back, so no window may pass the start of a row that is still waiting. Once all that a
// row waits for has started, the player looks at one ToR that has bytes of it left, and works out the
// earliest that the row could start if that ToR had its links to itself. It ends a window then, and looks
// again. So every row starts on time, or a microsecond late if it has no delay, and a collective costs about
// one look for each of its ToRs.
//
// At a ToR that is crowded with other rows' flows, that bound is far too early, and each look is dear. There
// the looks of all rows are gathered on round times, and a row may be late by a small part of its wait.
class JobPlayer {
 public:
  // The trace has a graph. The references outlive this.
  JobPlayer(const Site& site, const Trace& trace, Cluster& cluster);

  // Runs the cluster's next window, which ends by `latest`.
  Result<> advance(Time latest);
  // It must see all events of the hosts.
  void hear(std::span<const Event> events);

  [[nodiscard]] bool idle() const { return agenda_.empty(); }
  // The latest start, or end of a row with a duration, that is known so far.
  [[nodiscard]] Duration length() const { return length_; }
  // The whole trace, with the starts that its rows had. Call it once, last.
  Result<Trace> take_played();

 private:
  struct Step {
    Duration start{};             // As far as the rows that have ended decide.
    std::uint32_t unstarted = 0;  // Both count rows that it waits for.
    std::uint32_t unended = 0;
    std::uint32_t passed =
        0;  // Looks go through those rows twice: for their senders, then for their receivers.
    bool ended = false;
  };
  // A row whose flows are under way.
  struct Running {
    StepIndex step = 0;
    std::int64_t flows = 0;
    std::int64_t ends = 0;  // Of its flows, or of the parts of one to all ToRs.
    Duration last_end{};
    Duration least_time{};
    std::vector<TorId> senders;  // Both have those that may not be done with it.
    std::vector<TorId> receivers;
  };
  struct Outlook {
    Duration least_time{};  // In which a ToR can be done with the flows that a step waits for.
    bool crowded = false;   // It has many others.
  };
  enum class Task : std::uint8_t { kLook, kAnnounce, kStart };
  struct Appointment {
    Duration at;
    Task task = Task::kLook;
    StepIndex step = 0;

    friend auto operator<=>(const Appointment&, const Appointment&) = default;
  };

  [[nodiscard]] Duration now() const { return cluster_.now() - kTraceStart; }
  Result<> follow_ordinary_rows(Duration until);
  // Of the steps that wait no longer.
  void schedule_released();
  void announce(StepIndex index);
  Result<> start(StepIndex index);
  // It cannot end before `earliest_end`.
  void note_started(StepIndex index, Duration earliest_end);
  void note_ended(StepIndex index, Duration at);
  void note_finished(const FlowFinished& flow);
  void look(const Appointment& appointment);
  // Empty if the step waits for none of a ToR's flows.
  [[nodiscard]] std::optional<Outlook> outlook_for(StepIndex waiter, std::span<const FlowLeft> flows) const;
  // With a `slack`, the look may come that much too late, and falls where others do.
  void look_after(StepIndex waiter, Duration earliest_end, std::optional<Duration> slack = {});

  const Site& site_;
  const Trace& trace_;
  const JobGraph& graph_;
  Cluster& cluster_;
  FlowWatch watch_;
  Rate tor_speed_;
  bool announces_;
  std::vector<Step> steps_;
  std::vector<Job> jobs_;
  std::vector<StepIndex> released_;
  boost::unordered_flat_map<std::uint64_t, Running> running_;  // By line.
  // The ends that a look has found, and that the hosts' events will bring again, by line and time.
  boost::unordered_flat_map<std::pair<std::uint64_t, std::int64_t>, std::int64_t> found_early_;
  std::priority_queue<Appointment, std::vector<Appointment>, std::greater<>> agenda_;
  std::int64_t running_flows_ = 0;
  Duration their_least_times_{};
  Duration length_;
  std::unique_ptr<TraceCursor> ordinary_rows_;
  std::optional<TraceRow> next_ordinary_;
  ExternalSorter<TraceRow, InTimeOrder> played_;
  std::vector<FlowFinished> finished_;  // Scratch.
};

}  // namespace heliostat::fast
