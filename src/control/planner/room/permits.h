// What passes between a planner and its judge about single moves. See claims/judge.h.
#pragma once

#include <map>
#include <set>

#include "control/planner/board/board.h"

namespace heliostat::planning {

// A policy's move gains traffic, so putting it off has a cost. An operator's need not. kRelief is a policy's
// move for a pair of which loses_traffic() holds.
enum class Mover : std::uint8_t { kPolicy, kRelief, kOperator };

// Who finds out whether a circuit may go for good, and who then removes it.
enum class Role : std::uint8_t {
  kAlone,    // It does both.
  kPlanner,  // It makes such a move only with a permit.
  kJudge,    // It grants permits, and moves nothing.
};

// A planner looks over its changes whenever permits come, and otherwise only this often.
inline constexpr Duration kPauseWithJudge = 200ms;

// A move that the policy wants for the sake of a drain. The judge knows an operator's changes already.
struct Question {
  Move move;
  Duration waited{};
  Mover mover = Mover::kPolicy;
};

// A permit names a change, and the circuits that the judge has found may go for it. The policy goes on moving
// circuits while the judge works, so a permit is of no use if others hold the ports by the time it comes.
class Permits {
 public:
  // By the change, and whether it is an operator's. A policy's move goes by its last circuit.
  using List = std::map<std::pair<CrossConnect, bool>, Move>;

  // `board` outlives this.
  Permits(Board& board, Role role) : board_(board), role_(role) {}

  [[nodiscard]] Role role() const { return role_; }
  void set_role(Role role) { role_ = role; }

  // These are the planner's. The first replaces all permits, and the second is null if the change has none.
  void receive(List list) { list_ = std::move(list); }
  [[nodiscard]] const Move* of(CrossConnect change, Mover mover = Mover::kOperator) const;
  // Whether the move displaces nothing, or has a permit. If not, it becomes a question.
  bool allow_or_ask(const Question& question);
  [[nodiscard]] bool has_questions() const { return !questions_.empty(); }
  std::vector<Question> take_questions();

  // These are the judge's. Until its turn ends, the board counts what it has let go as gone. So the permits
  // of one turn are safe together, and no two of them name the same circuit.
  [[nodiscard]] bool has_let_go(const Move& circuits) const;
  void grant(CrossConnect change, const Move& displaced, Mover mover = Mover::kOperator);
  List end_turn();

  // Both halves of all that holds the move's ports.
  [[nodiscard]] Move displaced_by(const Move& move) const;

 private:
  Board& board_;
  Role role_;
  List list_;
  std::vector<Question> questions_;
  std::set<CrossConnect> asked_;         // Their last circuits.
  std::map<CrossConnect, bool> let_go_;  // Each with whether a trial was resting it already.
};

}  // namespace heliostat::planning
