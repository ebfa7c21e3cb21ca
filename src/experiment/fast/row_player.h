#pragma once

#include <deque>

#include "emulation/feeders/agenda.h"
#include "experiment/fast/changes.h"
#include "formats/trace.h"

namespace heliostat::fast {

// Turns the rows of one host's ToRs into changes of traffic, in order of time. Within an instant, rows end
// first and flows begin last. It holds only the rows that are under way.
class RowPlayer {
 public:
  RowPlayer(const Trace& trace, TorId first, TorId end);

  // Adds a row that the trace does not hold. Such rows come in order of time, and before play() passes them.
  void offer(const TraceRow& row) { more_rows_.push_back(row); }

  // kNever once all rows have ended.
  [[nodiscard]] Time next_due() const;
  [[nodiscard]] bool any_under_way() const { return ends_.next_due() != Duration::max(); }
  // Adds the changes before `until`. Fails if a ToR is offered more than kMaxDemand.
  Result<> play(Time until, std::vector<TrafficChange>& changes);

  // What rounding down their rates has left out of the rows so far.
  [[nodiscard]] const Volume& rounded_off() const { return rounded_off_; }

 private:
  struct RowEnd {
    Duration at;
    TorId src;
    TorId dst;
    BitRate rate;
  };

  Result<> begin(const TraceRow& row, std::vector<TrafficChange>& changes);
  Result<> begin_stream(const TraceRow& row, std::vector<TrafficChange>& changes);

  TorId first_;
  std::unique_ptr<TraceCursor> rows_;
  std::optional<TraceRow> next_row_;
  std::deque<TraceRow> more_rows_;
  Agenda<RowEnd> ends_;
  std::vector<BitRate> offered_;  // To each ToR now.
  std::vector<TrafficChange> flows_;
  Volume rounded_off_;
};

}  // namespace heliostat::fast
