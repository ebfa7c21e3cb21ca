#pragma once

#include <array>
#include <deque>
#include <memory>
#include <optional>

#include <vector>

#include "client/agenda.h"
#include "protocol/node.h"
#include "trace/trace.h"

namespace heliostat {

// Turns one host's trace rows into steps of arrivals. Like a network card that moderates its interrupts, it
// ends a ToR's step early when a pair's rate changes much, and follows it with a short one; otherwise steps
// end on a grid. Times count from the start of the trace. The steps depend only on the trace, not on when
// play() is called.
class TracePlayer {
 public:
  TracePlayer(const Site& site, HostId host, std::unique_ptr<TraceCursor> rows);

  // Adds the steps that end by `until`, or as many as make a batch of reasonable size.
  void play(Duration until, ArrivalBatch& batch);
  // When there is next something to do; nothing once the trace is over.
  [[nodiscard]] std::optional<Duration> next_due() const;
  // About how many ToRs have had a large change whose short step has not ended yet.
  [[nodiscard]] std::size_t changes_untold() const { return short_ends_.size(); }

 private:
  static constexpr std::size_t kPhases = 8;
  __extension__ using Fine = __int128;  // Bytes, or bytes a nanosecond, with 32 bits after the point.

  struct Pair {
    TorId dst;
    std::uint32_t rows = 0;
    Duration counted_to{};
    Duration swung_at = -1h;  // The last large change.
    Fine rate = 0;
    Fine rate_at_step_start = 0;
    Fine untold = 0;

    void count_to(Duration time) { untold += rate * (time - std::exchange(counted_to, time)).count(); }
  };
  struct Source {
    std::vector<Pair> pairs;  // In order of destination.
    std::vector<ArrivalFlow> flows;
    bool open = false;
    bool blurred = false;  // A rate changed too early in this step to end it.
    Duration step_start{};
    Duration short_end = Duration::max();
  };
  struct RowEnd {
    Duration at;
    TorId src;
    TorId dst;
    Duration duration;
    Bytes bytes;
  };

  Source& source(TorId tor) { return sources_[tor.value - first_.value]; }
  Pair& pair(TorId src, TorId dst);
  void play_instant(Duration at, ArrivalBatch& batch);
  // Notes a change of rate, and returns whether the ToR should hear of it at once.
  bool judge_change(Pair& changed, Duration at) const;
  void begin_flow(const TraceRow& row, ArrivalBatch& batch);
  void begin_row(const TraceRow& row);
  void end_row(const RowEnd& end);
  void notice(TorId src, Duration at, ArrivalBatch& batch);
  void open_step(TorId src, Duration at);
  void shorten_step(TorId src, Duration now);
  void close_phase(std::size_t phase, Duration at, ArrivalBatch& batch);
  void close_step(TorId src, Duration at, ArrivalBatch& batch);

  TorId first_;
  Duration longest_step_;
  Duration short_step_;
  Fine large_change_;
  std::unique_ptr<TraceCursor> rows_;
  std::optional<TraceRow> next_row_;
  std::vector<Source> sources_;
  Agenda<RowEnd> row_ends_;
  std::deque<std::pair<Duration, TorId>> short_ends_;  // Some are of steps that have ended sooner.
  // ToRs take turns: a step ends on the grid when its ToR's phase comes round.
  std::array<Duration, kPhases> phase_ends_;      // Duration::max() for a phase with no open step.
  std::vector<std::pair<TorId, TorId>> changed_;  // At this instant.
  std::vector<TraceRow> new_flows_;
};

}  // namespace heliostat
