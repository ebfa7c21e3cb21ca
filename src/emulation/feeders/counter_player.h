#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>

#include "emulation/feeders/agenda.h"
#include "emulation/feeders/player.h"
#include "formats/trace.h"
#include "protocol/read_schedule.h"

namespace heliostat {

// Plays only the edges at which pairs' rates change, for a host that emulates no traffic. Its work follows
// the number of rows, and not the number of pairs that are sending.
//
// Each batch has one empty step, by which the host tells how late the batch is. A row's bytes go as excess
// when the row starts, so that a recorder can tell whether the whole trace was played.
class CounterPlayer final : public Player {
 public:
  // Every row has a duration.
  CounterPlayer(const Site& site, HostId host, std::unique_ptr<TraceCursor> rows, Time start);

  [[nodiscard]] std::optional<Time> next_due() const override;
  void play(std::deque<ArrivalBatch>& batches) override;
  [[nodiscard]] std::vector<ArrivalEdge> rates() const override;

 private:
  struct RowEnd {
    Duration at;
    std::uint32_t pair;
    Fine rate;
  };

  [[nodiscard]] Duration next_change() const;
  void change_rate(std::uint32_t pair, Duration at, Fine change, ArrivalBatch& batch);

  TorId first_;
  Time start_;
  ReadSchedule schedule_;
  Duration keep_alive_;  // A host stops the counters of a feed that has been silent for several of these.
  std::unique_ptr<TraceCursor> rows_;
  std::optional<TraceRow> next_row_;
  Agenda<RowEnd> row_ends_;
  boost::unordered_flat_map<std::uint32_t, Fine> rates_;  // By ArrivalEdge::key().
  Duration read_end_{};
  bool had_edges_ = false;  // That read did, so the next shows the rest of them.
};

}  // namespace heliostat
