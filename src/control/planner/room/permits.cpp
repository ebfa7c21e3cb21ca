#include "control/planner/room/permits.h"

namespace heliostat::planning {

const Move* Permits::of(CrossConnect change, Mover mover) const {
  const auto found = list_.find({change, mover == Mover::kOperator});
  return found != list_.end() ? &found->second : nullptr;
}

Move Permits::displaced_by(const Move& move) const {
  Move displaced;
  for (const CrossConnect circuit : move)
    std::ranges::copy(board_.ports().at_ports_of(circuit), std::back_inserter(displaced));
  return displaced;
}

bool Permits::allow_or_ask(const Question& question) {
  constexpr std::size_t kMostQuestions = 4096;  // For one turn. The policy asks again every millisecond.
  const Move* permit = of(question.move.back(), question.mover);
  if (std::ranges::all_of(displaced_by(question.move), [&](CrossConnect old) {
        return permit != nullptr && std::ranges::count(*permit, old) > 0;
      }))
    return true;
  if (questions_.size() < kMostQuestions && asked_.insert(question.move.back()).second)
    questions_.push_back(question);
  return false;
}

std::vector<Question> Permits::take_questions() {
  asked_.clear();
  return std::exchange(questions_, {});
}

bool Permits::has_let_go(const Move& circuits) const {
  return std::ranges::any_of(circuits, [&](CrossConnect each) { return let_go_.contains(each); });
}

void Permits::grant(CrossConnect change, const Move& displaced, Mover mover) {
  list_[{change, mover == Mover::kOperator}] = displaced;
  for (const CrossConnect old : displaced) {
    if (let_go_.try_emplace(old, holds(board_.resting(old.src), old.spine)).second)
      board_.set_resting(old, true);
  }
}

Permits::List Permits::end_turn() {
  for (const auto& [old, was_resting] : std::exchange(let_go_, {})) {
    if (!was_resting) board_.set_resting(old, false);
  }
  return std::exchange(list_, {});
}

}  // namespace heliostat::planning
