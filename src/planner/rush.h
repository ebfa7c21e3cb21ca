// Meets the easy needs of a burst before the board hears of it.
#pragma once

#include <deque>
#include <vector>

#include "planner/strategy.h"

namespace heliostat::planning {

// Most of the work on a row is keeping accounts, which a pair with idle ports at both ends does not need. So
// when many rows come at once, they are only skimmed, and such pairs are staged from a set of idle lanes for
// each end. The board is brought up to date while those circuits are on their way. Until caught_up(), nothing
// else may change it.
class Rush {
 public:
  // The arguments outlive this.
  Rush(Board& board, const Strategy& strategy);

  // These three return work done on news, which does not count toward a stage.
  // Gives the rows to the board, or keeps them if they may be part of a burst.
  std::int64_t take(Time now, std::span<const RowView> rows);
  // In a burst, fills the empty `stage`, and unless that is a lot, goes on to update the board. Otherwise it
  // catches up.
  std::int64_t advance(Effort& effort, Stage& stage);
  std::int64_t catch_up();
  [[nodiscard]] bool caught_up() const { return kept_.empty() && staged_.empty(); }

 private:
  struct Batch {
    Time at;
    DemandRows rows;
    bool skimmed = false;
    std::size_t entered = 0;
  };
  struct Sender {
    LaneSet offered = 0;  // Lanes that have been idle in this rush, and may have been taken.
    bool lacked = false;  // Its later rows are not skimmed, as the board would still show the lack.
  };
  struct Lack {
    TorPair pair;
    int circuits = 0;
  };

  [[nodiscard]] std::size_t rows_of_burst() const;
  [[nodiscard]] bool may_begin_burst(std::span<const RowView> rows) const;
  std::int64_t begin();
  std::int64_t skim();
  void skim_row(const RowView& row);
  void close(TorId src, LaneSet lanes);
  void place(Effort& effort, Stage& stage);
  std::int64_t enter(Time now, std::span<const RowView> rows);
  std::int64_t enter_some();
  std::int64_t enter_rows();
  std::int64_t enter_wires();

  Board& board_;
  const Strategy& strategy_;

  IdVector<End, LaneSet> idle_;
  IdVector<End, std::uint8_t> open_;  // Not stale, and with a port for all that it wants.
  IdVector<TorId, Sender> senders_;
  std::vector<Lack> untried_;
  std::vector<Lack> blocked_;  // They are tried again when more rows have come.

  bool begun_ = false;
  std::size_t rows_taken_ = 0;  // Since it was last caught up.
  std::deque<Batch> kept_;
  std::vector<Wire> staged_;
  Time staged_at_;
  std::vector<RowView> views_;  // Scratch.
};

}  // namespace heliostat::planning
