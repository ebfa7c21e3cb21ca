// Lets the placer go ahead of the board through a burst.
#pragma once

#include <functional>

#include "control/planner/placer/placer.h"

namespace heliostat::planning {

// Storing a row, noting its peaks, pricing its ports and keeping the draft take several times as long as
// placing its needs, and no new circuit has to wait for them. So rows wait in an inbox until the next plan.
// If they are a burst, the placer stages their circuits, and the board takes in rows and stages in the turns
// that bring no more of it. The board makes no move until it has caught up. It is then as if it had made the
// placer's moves itself, and the front and the advisers find the needs that are left. See journal/placer.md.
class Bursts {
 public:
  // How news reaches the board.
  struct Intake {
    std::function<void(Time, std::span<const RowView>)> rows;
    std::function<void(Observation&)> observation;
  };

  // The first three outlive this.
  Bursts(Board& board, const Ledger& ledger, Staging& staging, Intake intake);

  // A burst begins only if `may_begin`, here and in plan().
  void set_demand(Time now, std::span<const RowView> rows, bool may_begin);
  void observe(Observation observation);
  // Ends any burst, and gives the board all news. Call before anything else reads or changes the board.
  void catch_up();
  // Takes a turn of a burst, or returns false once the board has caught up.
  bool plan(Effort& effort, bool may_begin, Plan& plan);
  // Of the rows that the placer has not read.
  [[nodiscard]] std::size_t new_rows() const { return inbox_.rows().size() - rows_read_; }

 private:
  [[nodiscard]] bool has_rested(Time now) const {
    return now >= std::max(began_ + board_.flight_time(), last_slice_) + board_.flight_time() / 2;
  }
  [[nodiscard]] bool can_begin(Time now) const;
  [[nodiscard]] bool is_burst() const;
  [[nodiscard]] bool expects_more(Time now) const;
  void place(Effort& effort, Plan& plan);
  void follow(Effort& effort);
  void give_next();
  void replay(const Inbox::Circuits& stage);

  Board& board_;
  const Bars& bars_;
  Staging& staging_;
  Intake intake_;
  std::unique_ptr<Placer> placer_;  // If null, news goes straight to the board.
  Inbox inbox_;
  std::size_t rows_read_ = 0;
  bool is_ahead_ = false;
  bool has_staged_ = false;     // In the last turn.
  bool has_caught_up_ = false;  // The board, by the end of the last turn.
  Time began_ = kLongAgo;       // When the latest burst did.
  Time last_slice_ = kLongAgo;  // When rows last came by the hundred.
  Time counted_from_ = kLongAgo;
  std::size_t recent_rows_ = 0;  // Since then.
  std::size_t rows_of_burst_ = 0;
  std::int64_t work_ = 0;  // Of replaying, since the last turn.
  Plan replayed_;          // Scratch.
};

}  // namespace heliostat::planning
