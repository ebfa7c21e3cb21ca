#include "runtime/planner_news.h"

#include <ranges>

namespace heliostat {

void PlannerNews::make_room(std::size_t rows) {
  rows_.reserve(rows);
  rows_.heads.resize(rows_.heads.capacity());
  rows_.pairs.resize(rows_.pairs.capacity());
  views_.resize(rows);
  clear();
}

void PlannerNews::add(Time now, std::span<const RowView> rows) {
  for (const RowView& row : rows) rows_.add(row);
  heard_at_ = now;
}

void PlannerNews::drop_outdated_rows(std::size_t tors) {
  IdVector<TorId, std::size_t> last(tors);
  for (std::size_t index = given_rows_; index < rows_.size(); ++index) last[rows_[index].src] = index;
  DemandRows kept;
  const auto keep_rows = [&](std::size_t end) {
    for (; given_rows_ < end; ++given_rows_) {
      if (const RowView row = rows_[given_rows_]; last[row.src] == given_rows_) kept.add(row);
    }
    return kept.size();
  };
  for (auto& [after, input] : inputs_ | std::views::drop(given_inputs_)) after = keep_rows(after);
  keep_rows(rows_.size());
  rows_ = std::move(kept);
  given_rows_ = 0;
}

void PlannerNews::move_into(Planner& planner, std::size_t most_rows) {
  // A few rows over are not worth a stage of their own.
  const std::size_t last = rows() <= most_rows + most_rows / 4 ? rows_.size() : given_rows_ + most_rows;
  const auto give_rows = [&](std::size_t end) {
    for (views_.clear(); given_rows_ < end; ++given_rows_) views_.push_back(rows_[given_rows_]);
    planner.set_demand(heard_at_, views_);
  };
  for (; given_inputs_ < inputs_.size() && inputs_[given_inputs_].first <= last; ++given_inputs_) {
    give_rows(inputs_[given_inputs_].first);
    inputs_[given_inputs_].second(planner);
  }
  give_rows(last);
  if (size() == 0) clear();
}

void PlannerNews::clear() {
  inputs_.clear();
  rows_.heads.clear();
  rows_.pairs.clear();
  given_rows_ = given_inputs_ = 0;
}

}  // namespace heliostat
