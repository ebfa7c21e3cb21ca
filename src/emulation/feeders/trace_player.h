#pragma once

#include <array>
#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "emulation/feeders/agenda.h"
#include "emulation/feeders/player.h"
#include "formats/trace.h"
#include "protocol/read_schedule.h"

namespace heliostat {

// Plays the edges at which pairs' rates changed, and the steps that have ended. A ToR's step ends at its
// turn, or where a pair's rate changes much.
class TracePlayer final : public Player {
 public:
  TracePlayer(const Site& site, HostId host, std::unique_ptr<TraceCursor> rows, Time start);

  [[nodiscard]] std::optional<Time> next_due() const override;
  void play(std::deque<ArrivalBatch>& batches) override;
  [[nodiscard]] std::vector<ArrivalEdge> rates() const override;

 private:
  struct Pair {
    Fine rate = 0;
    Fine untold = 0;  // Besides what `rate` gives from the start of the step.
    TorId dst;
    std::uint32_t rows = 0;
    ShortRate told;        // By its edges.
    ShortRate step_began;  // At this rate.
  };
  // Times count from the start of the trace.
  struct Source {
    std::vector<Pair> pairs;  // In order of destination.
    Rate uplinks_rate;        // What it is sure to send with no circuit.
    std::optional<Duration> step_start;
    Duration changed_at = Duration::min() / 2;  // The last edge.
    Duration cut_at = Duration::min() / 2;      // The last edge that ended a step.
    Duration busy_until{};                      // Its queues may change quickly until then.
    Rate sending;
    bool ending = false;  // Its step, at this read.
    std::vector<ArrivalFlow> flows;
  };
  struct RowEnd {
    Duration at;
    TorId src;
    TorId dst;
    Duration duration;
    Bytes bytes;
  };

  Source& source(TorId tor) { return sources_[tor.value - first_.value]; }
  [[nodiscard]] Duration read_start() const { return read_end_ - schedule_.period(); }

  void play_instant(Duration at);
  // Adds `rate`, which may be negative, from `at` on.
  Pair& change_rate(TorId src, TorId dst, Duration at, Fine rate);
  void tell_edge(TorId src, TorId dst, Duration at);
  void begin_flow(const TraceRow& row);
  void open_step(TorId src, Duration start);
  [[nodiscard]] bool may_skip_turn(const Source& from) const;
  void end_at_this_read(TorId src);
  // Returns whether the step had any bytes.
  bool end_step(TorId src, Duration end);
  ArrivalBatch& batch_with_room();

  TorId first_;
  Time start_;
  ReadSchedule schedule_;
  Duration longest_skip_;  // A step that is no older may go on through a turn.
  Duration dark_time_;
  Rate link_;
  std::unique_ptr<TraceCursor> rows_;
  std::optional<TraceRow> next_row_;
  std::vector<Source> sources_;
  Agenda<RowEnd> row_ends_;
  Duration read_end_{};
  bool had_edges_ = false;                        // That read did, so the next shows the rest of them.
  std::array<Time, ReadSchedule::kTurns> turns_;  // kNever for a turn with no open step.
  std::vector<TorId> follow_ups_;                 // Whose next read is a step of its own.
  // Of the read in hand.
  std::deque<ArrivalBatch>* batches_ = nullptr;
  ArrivalBatch draft_;
  std::vector<ArrivalEdge> edges_;
  std::vector<TorId> ending_;
  std::vector<std::pair<TorId, TorId>> changed_;
  std::vector<TraceRow> new_flows_;
};

}  // namespace heliostat
