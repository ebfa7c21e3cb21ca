#pragma once

#include <optional>
#include <vector>

#include "experiment/results/conduct/stage_watch.h"
#include "protocol/node.h"

namespace heliostat {

// What a record is to the ones before it from the same node.
struct Arrival {
  bool first_of_node = false;
  bool first_of_incarnation = false;
  std::uint64_t events_lost = 0;  // Forgotten by the node before they were read, or not asked of it.
  Duration clock_ahead{};         // Of the node. Zero unless the polls prove that it differs from ours.
  // If the record ends a silence of its node, the first poll that went unanswered. Whatever silenced the node
  // had happened by then.
  std::optional<Time> silent_from;
  // The same for whichever host or switch fell silent last, unless it has died, or has long been back. It is
  // set only if the record shows new drops.
  std::optional<Time> any_silent_from;
  bool pair_notes_lost = false;
};

// Asks every node for its record, over and over, and turns replies that may be lost, repeated or late into
// one ordered stream for each node. Polls fall on fixed instants, so a rehearsal repeats them exactly.
//
// A node has one poll to answer at a time. If its reply is overdue, it is sent a probe, which asks for no
// events. The poll is repeated only when the probe's reply comes first, so a slow link carries nothing twice.
class Poller {
 public:
  struct Target {
    NodeId id;
    Duration phase{};
    Time due;
    std::optional<Time> asked_at;  // The poll whose reply is awaited.
    std::optional<Time> unanswered_since;
    Time silent_from = kNever;          // The first unanswered poll of its last silence.
    Time silent_until = kLongAgo;       // When that ended, or kNever.
    Duration latency{};                 // Of the last poll.
    Time complete_since = Time::min();  // All that happened before this has been read.
    Time heard_at;
    Time details_due;
    bool disconnected = false;  // Since it was last heard.
    bool ready = false;
    bool leading = false;
    bool more_events = false;
    Incarnation incarnation;
    std::vector<Incarnation> retired;
    Time as_of;
    std::uint64_t next_event = 0;
    std::uint64_t next_pair_note = 0;
    ByteCounter moved;  // Changes whenever the node handles traffic.
    ByteCounter moved_at_details;
    ByteCounter dropped;
    int idle_polls = 0;
    bool circuits_known = false;  // It has listed them, and no event has been lost since.
    bool asked_for_circuits = false;
    // The shortest round trip, and how far the node's clock then seemed to be ahead of ours.
    Duration round_trip = Duration::max();
    Duration clock_ahead{};
    Duration start_ahead{};  // Of the trace's start by its clock, as its feeder judged it, over that by ours.

    [[nodiscard]] Duration usual_latency() const {
      return round_trip == Duration::max() ? latency : round_trip;
    }
    [[nodiscard]] Duration silence(Time now) const { return now - unanswered_since.value_or(now); }
  };

  // `controllers` are in order.
  Poller(const Site& site, std::span<const NodeId> controllers, Time now);

  // Sends the polls that are due, and returns when the next is.
  Time tick(Time now, Outbox& out);
  // Removes from `record` the events that were seen before. Empty if the whole record should be ignored.
  std::optional<Arrival> receive(Time now, NodeId from, Record& record);
  void disconnected(NodeId peer);

  // Hosts are asked about the replay that begins at `start`, and keep its events until they are read.
  void follow(Time start);
  void ask_for_pairs() { wants_pairs_ = true; }
  // Polls out of turn, for details too, and forgets that the node was silent.
  void ask_now(NodeId node);
  // Polls out of turn, unless an answer is awaited.
  void hurry(NodeId node);
  // A fault has taken a host or a switch down, or has ended. It counts as a silence, since a node that is cut
  // off from its peers may still answer us.
  void note_fault(Time now, bool down);
  // From now on, polls ask for any details that have changed and for the newest stages, and idle nodes get no
  // rest.
  void watch_closely();

  [[nodiscard]] Duration period() const { return period_; }
  [[nodiscard]] const std::vector<Target>& targets() const { return targets_; }
  // How far the clocks of two hosts' processes, past or present, can differ, given when their replies came.
  // On one machine they are taken to agree unless the replies prove otherwise.
  [[nodiscard]] Duration clock_error(bool one_machine) const;

 private:
  struct ClockRange {
    Duration most_ahead = Duration::min();
    Duration most_behind = Duration::max();
    // The same for the time since the trace began, which is what a host's circuits bear.
    Duration latest_in_trace = Duration::min();
    Duration earliest_in_trace = Duration::max();
    bool differs_from_ours = false;

    void include(const Target& target);
  };

  Target* find(NodeId node);
  void ask(Time now, Target& target, Outbox& out);
  [[nodiscard]] bool wants_details(Time now, const Target& target) const;
  // Whether the record answers the poll that is awaited.
  bool is_answer(Time now, Target& target, const Record& record);
  // Idle nodes other than hosts are polled rarely in a rehearsal. This restores their pace for a while.
  void end_rest();
  // Switches are polled as often as hosts for a while, so that their drops are found when they happen.
  void expect_drops(Time now);
  void note_silences(Time now);
  [[nodiscard]] std::optional<Time> latest_silence(Time now) const;
  void plan(Target& target, Time due);
  void plan_next(Time now, Target& target);
  void note_reply(Time now, Target& target, const Record& record);
  void note_clock(Target& target, Duration round_trip, Duration least_ahead);

  Duration period_;
  StageWatch stages_;
  bool may_rest_;
  bool closely_ = false;
  bool wants_pairs_ = false;
  Time drops_expected_until_ = kLongAgo;
  Time next_silence_check_ = kLongAgo;
  Time fault_from_ = kLongAgo;   // Of the last to begin.
  Time fault_until_ = kLongAgo;  // Of the last to end.
  std::optional<Time> start_;
  ClockRange ended_clocks_;
  std::vector<Target> targets_;  // In order of id.
  Time next_due_;
};

}  // namespace heliostat
