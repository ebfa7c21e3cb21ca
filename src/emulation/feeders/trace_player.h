#pragma once

#include <array>
#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "emulation/feeders/agenda.h"
#include "formats/trace.h"
#include "protocol/change_finder.h"

namespace heliostat {

// Turns one host's trace rows into what its ToRs' counters gain from read to read. Reads in which a ToR would
// find no large change are joined into one step, up to the ToR's turn. A read in which a ToR may be
// overloaded goes in parts, so that its queues meet a short burst whole. The steps depend only on the trace
// and its start.
class TracePlayer {
 public:
  TracePlayer(const Site& site, HostId host, std::unique_ptr<TraceCursor> rows, Time start);

  // The next read at which a step may end; nothing once the trace is over.
  [[nodiscard]] std::optional<Time> next_due() const;
  // Adds the steps that the read of next_due() ends, or as many as make a batch of reasonable size.
  void play(ArrivalBatch& batch);

 private:
  __extension__ using Fine = __int128;  // Bytes, or bytes a nanosecond, with 32 bits after the point.

  struct Pair {
    TorId dst;
    bool heavy = false;    // It has been fast enough to stand out.
    bool changed = false;  // Its rate has, in this step.
    std::uint32_t rows = 0;
    Time read_at;
    Bytes earlier;  // Of the whole bytes in `untold`, those from before the read that ended at `read_at`.
    Fine rate = 0;
    Fine untold = 0;
  };
  struct Edge {
    Time at;
    TorId dst;
    Fine change;  // Of rate.
  };
  struct Source {
    std::vector<Pair> pairs;  // In order of destination.
    Time step_start = kNever;
    bool ending = false;  // Its step, at this read.
    std::vector<TorId> stood_out;
    std::vector<Edge> edges;  // Of heavy pairs, in the newest read that had any.
    std::vector<ArrivalFlow> flows;
  };
  struct RowEnd {
    Duration at;
    TorId src;
    TorId dst;
    Duration duration;
    Bytes bytes;
  };
  using Ends = std::pair<TorId, TorId>;

  Source& source(TorId tor) { return sources_[tor.value - first_.value]; }
  [[nodiscard]] const ReadSchedule& schedule() const { return finder_.schedule(); }
  [[nodiscard]] Time read_start() const { return read_end_ - schedule().period(); }

  void read(Time end);
  void count(Pair& pair) const;
  // Adds `rate`, which may be negative, from `at` on.
  Pair& change_rate(TorId src, TorId dst, Duration at, Fine rate);
  void begin_row(const TraceRow& row);
  void end_row(const RowEnd& end);
  void check(TorId src, TorId dst);
  void open_step(TorId src, Time start);
  void end_at_this_read(TorId src);
  void close_steps(TorId src, ArrivalBatch& batch);
  // Tells the bytes that `part_of(pair)` picks, and returns whether there were any.
  bool add_step(TorId src, Time end, auto&& part_of, ArrivalBatch& batch);
  [[nodiscard]] bool may_overload(const Source& from) const;
  void cut_at_edges(Source& from, ArrivalBatch& batch) const;

  TorId first_;
  Time start_;
  bool tells_edges_;
  std::vector<ArrivalEdge> untold_edges_;
  ChangeFinder finder_;
  Fine heavy_rate_;
  Fine uplinks_rate_;  // Of the rotors and static spines.
  std::unique_ptr<TraceCursor> rows_;
  std::optional<TraceRow> next_row_;
  std::vector<Source> sources_;
  Agenda<RowEnd> row_ends_;
  Time read_end_;
  std::array<Time, ReadSchedule::kTurns> turns_;  // kNever for a turn with no open step.
  // The pairs that can stand out in this read and the next. Any other has the rate that it is compared with,
  // or was already found to be close enough.
  std::vector<Ends> suspects_;
  std::vector<Ends> next_suspects_;
  std::vector<TorId> follow_ups_;  // Whose next read is a step of its own.
  std::deque<TorId> ending_;
};

}  // namespace heliostat
