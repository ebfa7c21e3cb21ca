// Meets the easy needs of a burst before the board hears of it.
#pragma once

#include <deque>
#include <vector>

#include "control/planner/strategy.h"

namespace heliostat::planning {

// Most of the work on a row is keeping accounts, which a pair with idle ports at both ends does not need. So
// when many rows come at once, they are only skimmed, and such pairs are staged from a set of idle lanes for
// each end. The board is brought up to date while those circuits are on their way. Until caught_up(), nothing
// else may change it.
class BurstPath {
 public:
  // The arguments outlive this.
  BurstPath(Board& board, const Strategy& strategy);

  // Keeps the rows for the next advance() or catch_up(), so that those of several messages go together.
  void take(Time now, std::span<const RowView> rows);
  // Whether so many are kept that the caller should catch up, or other needs might wait for ever.
  [[nodiscard]] bool overdue() const { return rows_taken_ > (begun_ ? 2 : 16) * board_.fabric().tors; }

  // Both return work done on news, which does not count toward a stage.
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
    LaneSet offered = 0;  // Lanes that have been idle in this burst, and may have been taken.
    LaneSet staged = 0;
    std::uint32_t rows = 0;  // Skimmed so far.
  };
  struct Lack {
    TorPair pair;
    int circuits = 0;
    std::uint32_t row = 0;  // Of its sender. A later one replaces it.
  };

  [[nodiscard]] std::size_t rows_of_burst() const;
  [[nodiscard]] bool is_burst(const DemandRows& rows) const;
  std::int64_t begin();
  std::int64_t skim();
  void skim_row(const RowView& row);
  [[nodiscard]] int staged_for(TorPair pair) const;
  void close(TorId src, LaneSet lanes);
  void place(Effort& effort, Stage& stage);
  std::int64_t enter_some();
  std::int64_t enter_rows();
  std::int64_t enter_wires();

  Board& board_;
  const Strategy& strategy_;

  IdVector<End, LaneSet> idle_;
  IdVector<End, LaneSet> empty_;      // When the burst began.
  IdVector<End, std::uint8_t> open_;  // Not stale, and with a port for all that it wants.
  IdVector<TorId, Sender> senders_;
  std::vector<Lack> untried_;
  std::vector<Lack> blocked_;  // They are tried again when more rows have come.

  bool begun_ = false;
  std::size_t rows_taken_ = 0;  // Since it was last caught up.
  std::deque<Batch> kept_;
  IdVector<TorId, std::uint32_t> rows_kept_;  // The board needs only the last.
  std::vector<Wire> staged_;
  std::vector<TorId> staged_to_;  // By sender, then lane.
  Time staged_at_;
  std::vector<RowView> views_;  // Scratch.
};

}  // namespace heliostat::planning
