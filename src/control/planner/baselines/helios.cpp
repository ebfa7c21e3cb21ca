#include "control/planner/baselines/helios.h"

namespace heliostat::planning {

bool Helios::draft(Effort& effort) {
  if (!solving_ && board_.lanes() > 0 && begin_round(effort)) begin_solving(effort);
  if (!solving_) return false;
  effort.resume_at(effort.now);
  if (!solve(effort)) return false;
  connect_all(effort);
  return true;
}

void Helios::begin_solving(Effort& effort) {
  for (const TorId src : left_.ids()) gather_demand(src);
  effort.work += kWorkPerRow * std::ssize(left_);
  solved_.clear();
  begin_lane();
}

void Helios::begin_lane() {
  solving_.emplace(candidates_);
  senders_added_ = 0;
}

bool Helios::solve(Effort& effort) {
  while (!effort.spent()) {
    const TorId next(senders_added_++);
    gather_candidates(next, static_cast<Lane>(solved_.size()));
    effort.work += 1 + solving_->add(next);
    if (senders_added_ < left_.size()) continue;
    const Matching& matching = solved_.emplace_back(solving_->matching());
    for (const TorId src : left_.ids()) {
      if (matching.dst_of(src) != kNoTor) serve({src, matching.dst_of(src)});
    }
    if (solved_.size() == board_.lanes()) {
      solving_.reset();
      return true;
    }
    begin_lane();
  }
  return false;
}

// A port may have been locked since its lane was solved.
void Helios::connect_all(Effort& effort) {
  for (Lane lane = 0; lane < board_.lanes(); ++lane) {
    for (const TorId src : left_.ids()) {
      const TorId dst = solved_[lane].dst_of(src);
      if (dst == kNoTor || locked(sender(src), lane) || locked(receiver(dst), lane)) continue;
      board_.connect({lane, src, dst});
      effort.work += kWorkPerWire;
    }
  }
}

bool Helios::locked(End end, Lane lane) const {
  return board_.ports().cost(end, lane) == kLocked || board_.stale(tor_of(end));
}

void Helios::gather_demand(TorId src) {
  left_[src].clear();
  board_.demand().for_each_pair(src, [&](TorPair pair, PairState state) {
    state.circuits = 0;
    for_each_lane(board_.ports().lanes_of(pair), [&](Lane lane) {
      if (board_.usable(lane) && board_.pinned({lane, src, pair.dst})) ++state.circuits;
    });
    if (board_.demand().unmet(state) > 0) left_[src].push_back({pair.dst, state});
  });
}

void Helios::gather_candidates(TorId src, Lane lane) {
  candidates_[src].clear();
  if (locked(sender(src), lane)) return;
  for (const auto& [dst, state] : left_[src]) {
    if (locked(receiver(dst), lane)) continue;
    candidates_[src].push_back({dst, static_cast<std::int16_t>(board_.demand().unmet(state))});
  }
}

void Helios::serve(TorPair pair) {
  const auto left = std::ranges::find(left_[pair.src], pair.dst, &Left::dst);
  ++left->state.circuits;
  if (board_.demand().unmet(left->state) == 0) left_[pair.src].erase(left);
}

}  // namespace heliostat::planning
