#include "client/batch_maker.h"

namespace heliostat {
namespace {

// Long enough that the player's state is used several times over while it is in the cache.
constexpr Duration kStretch = 20ms;
constexpr std::size_t kMostItemsInStretch = 1 << 18;
constexpr std::size_t kSweepingChanges = 16;  // So many at once are worth a batch of their own.

}  // namespace

// All hosts' stretches end together, so that a rehearsal works them out in parallel.
Stretch BatchMaker::next_stretch() {
  Stretch stretch;
  std::size_t items = 0;
  for (auto due = next_due(); due && items < kMostItemsInStretch; due = next_due()) {
    if (!stretch.empty() && *due > next_multiple(Time(stretch.front().due), kStretch).time_since_epoch())
      break;
    ArrivalBatch batch = make(*due);
    if (batch.steps.empty()) continue;
    items += batch.steps.size() + batch.runs.size() + batch.flows.size();
    stretch.push_back({*due, batch.bytes(), std::move(batch)});
  }
  return stretch;
}

std::optional<Duration> BatchMaker::next_due() const {
  const std::optional<Duration> due = player_.next_due();
  return due ? std::optional(std::max(*due, earliest_)) : std::nullopt;
}

// A message for each step would cost more than the step, so steps wait for the next turn.
ArrivalBatch BatchMaker::make(Duration due) {
  draft_.steps.clear();
  draft_.runs.clear();
  draft_.flows.clear();
  draft_.excess.clear();
  player_.play(due, draft_);
  if (player_.next_due().value_or(Duration::max()) <= due) {
    earliest_ = due;
  } else if (draft_.steps.empty() || player_.changes_untold() >= kSweepingChanges) {
    earliest_ = due + settings_.short_step();
  } else {
    earliest_ = next_multiple(Time(due), settings_.arrival_notice).time_since_epoch();
  }
  return draft_;
}

}  // namespace heliostat
