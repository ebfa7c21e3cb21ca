#include "emulation/feeders/batch_maker.h"

namespace heliostat {
namespace {

// Long enough that the player's state is used several times over while it is in the cache.
constexpr Duration kStretch = 20ms;
constexpr std::size_t kMostItemsInStretch = 1 << 18;

}  // namespace

// All hosts' stretches end together, so that a rehearsal works them out in parallel.
DueBatches BatchMaker::next_stretch() {
  DueBatches stretch;
  std::size_t items = 0;
  for (auto due = player_.next_due(); due && items < kMostItemsInStretch; due = player_.next_due()) {
    if (!stretch.empty() && *due > next_multiple(start_ + stretch.front().due, kStretch)) break;
    draft_.steps.clear();
    draft_.runs.clear();
    draft_.flows.clear();
    draft_.excess.clear();
    player_.play(draft_);
    if (draft_.steps.empty()) continue;
    items += draft_.steps.size() + draft_.runs.size() + draft_.flows.size();
    stretch.push_back({*due - start_, draft_.bytes(), draft_});
  }
  return stretch;
}

}  // namespace heliostat
