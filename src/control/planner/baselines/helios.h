#pragma once

#include "control/planner/baselines/assignment.h"
#include "control/planner/baselines/rounds.h"

namespace heliostat::planning {

// Each period, gives one spine after another the exact maximum-weight matching of the demand that is left,
// with no regard for the wiring before. The spines that change go dark together. The solving is spread over
// many calls, on the demand as it was at the start, so that the leader keeps answering meanwhile.
class Helios final : public RoundStrategy {
 public:
  explicit Helios(Board& board)
      : RoundStrategy(board.fabric(), board.fabric().planner.blackout_period),
        board_(board),
        candidates_(board.fabric().tors),
        left_(board.fabric().tors) {}

  bool draft(Effort& effort) override;
  void set_paused(bool paused) override {
    if (paused) solving_.reset();
  }

 private:
  struct Left {
    PairEntry pair;
    int circuits = 0;  // Given so far in this round.
    int leaving = 0;   // On drained ports.
  };

  // A circuit on a drained port still carries its traffic, so its replacement gets only ports that no pair
  // wants.
  [[nodiscard]] Worth worth(TorId src, const Left& left) const {
    const Worth next = board_.next_worth(src, left.pair, left.circuits, board_.threshold());
    if (left.leaving == 0 || next == 0) return next;
    return std::max(board_.next_worth(src, left.pair, left.circuits + left.leaving, board_.threshold()),
                    kFreed);
  }
  void begin_solving(Effort& effort);
  void begin_spine();
  // Returns whether every spine now has its matching.
  bool solve(Effort& effort);
  [[nodiscard]] Matching fit_to_equipment(Spine spine) const;
  void connect_all(Effort& effort);
  [[nodiscard]] bool locked(Side side, Spine spine) const;
  void gather_demand(TorId src);
  void gather_candidates(TorId src, Spine spine);
  void serve(TorPair pair);

  Board& board_;
  Candidates candidates_;
  IdVector<TorId, std::vector<Left>> left_;
  std::vector<Matching> solved_;       // By spine.
  std::optional<Assignment> solving_;  // The next spine, while a round is under way.
  std::size_t senders_added_ = 0;
};

}  // namespace heliostat::planning
