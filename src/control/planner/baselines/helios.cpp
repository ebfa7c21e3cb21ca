#include "control/planner/baselines/helios.h"

#include <map>

namespace heliostat::planning {

bool Helios::draft(Effort& effort) {
  board_.review(effort);
  board_.drop_findings();
  if (!solving_ && board_.spines() > 0 && begin_round(effort)) begin_solving(effort);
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
  begin_spine();
}

void Helios::begin_spine() {
  solving_.emplace(candidates_);
  senders_added_ = 0;
}

bool Helios::solve(Effort& effort) {
  while (!effort.spent()) {
    const TorId next(senders_added_++);
    gather_candidates(next, static_cast<Spine>(solved_.size()));
    effort.work += kWorkPerRow + (std::ssize(left_[next]) / kItemsPerWork) + solving_->add(next);
    if (senders_added_ < left_.size()) continue;
    const Matching& matching = solved_.emplace_back(fit_to_equipment(static_cast<Spine>(solved_.size())));
    for (const TorId src : left_.ids()) {
      if (matching.dst_of(src) != kNoTor) serve({src, matching.dst_of(src)});
    }
    if (solved_.size() == board_.spines()) {
      solving_.reset();
      return true;
    }
    begin_spine();
  }
  return false;
}

// The assignment knows neither duplex links nor bundles. Under those, its matches are kept heaviest first
// while they fit, and the other candidates fill the ports that are left.
Matching Helios::fit_to_equipment(Spine spine) const {
  const PortTable& ports = board_.ports();
  const Bundles* bundles = ports.bundles();
  if (!ports.duplex() && bundles == nullptr) return solving_->matching();
  std::vector<std::tuple<bool, Worth, CrossConnect>> matches;
  std::map<BundleId, int>
      taken;  // Beyond what the table has, which is all to be replaced but what is locked.
  for (const TorId src : left_.ids()) {
    for (const auto [dst, worth] : candidates_[src])
      matches.emplace_back(solving_->matching().dst_of(src) == dst, worth, CrossConnect{spine, src, dst});
    const std::optional<CrossConnect> old = ports.holder(sender(src), spine);
    if (bundles != nullptr && old && ports.cost(sender(src), spine) != kLocked) --taken[bundles->of(*old)];
  }
  std::ranges::sort(matches, std::greater());
  Matching matching(left_.size());
  for (const auto& [assigned, worth, circuit] : matches) {
    if (matching.dst_of(circuit.src) != kNoTor || matching.src_of(circuit.dst) != kNoTor) continue;
    const Halves halves = ports.halves(circuit);
    if (bundles != nullptr) {
      bool fits = true;
      for (const CrossConnect half : halves)
        fits = ++taken[bundles->of(half)] <= bundles->free(bundles->of(half)) && fits;
      for (const CrossConnect half : halves) taken[bundles->of(half)] -= fits ? 0 : 1;
      if (!fits) continue;
    }
    for (const CrossConnect half : halves) matching.connect(half.src, half.dst);
  }
  return matching;
}

// A port may have been locked since its spine was solved.
void Helios::connect_all(Effort& effort) {
  for (Spine spine = 0; spine < board_.spines(); ++spine) {
    for (const TorId src : left_.ids()) {
      const TorId dst = solved_[spine].dst_of(src);
      if (dst == kNoTor || locked(sender(src), spine) || locked(receiver(dst), spine)) continue;
      board_.connect({spine, src, dst});
      effort.work += kWorkPerCircuit;
    }
  }
}

bool Helios::locked(Side side, Spine spine) const {
  return board_.ports().cost(side, spine) == kLocked || board_.conditions().stale(tor_of(side));
}

void Helios::gather_demand(TorId src) {
  left_[src].clear();
  for (const PairEntry& entry : board_.row(src).pairs) {
    Left left{entry};
    for_each_spine(board_.ports().spines_of({src, entry.dst}), [&](Spine spine) {
      const Conditions& conditions = board_.conditions();
      if (!conditions.usable(spine)) return;
      const auto at_an_end = [&](const IdVector<Side, SpineSet>& ports) {
        return holds(ports[sender(src)] | ports[receiver(entry.dst)], spine);
      };
      if (board_.pinned({spine, src, entry.dst})) {
        ++left.circuits;
      } else if (at_an_end(conditions.drained) && !at_an_end(conditions.failed)) {
        ++left.leaving;
      }
    });
    if (worth(src, left) > 0) left_[src].push_back(left);
  }
}

void Helios::gather_candidates(TorId src, Spine spine) {
  candidates_[src].clear();
  if (locked(sender(src), spine)) return;
  for (const Left& left : left_[src]) {
    const TorId dst = left.pair.dst;
    if (locked(receiver(dst), spine) || board_.ports().joining({src, dst}, only(spine)) == 0) continue;
    Worth both = worth(src, left);
    if (board_.ports().duplex())
      both = worth_of_link(both, board_.next_worth(dst, board_.row(dst).find(src), left.circuits, 1));
    candidates_[src].push_back({dst, static_cast<std::int16_t>(both)});
  }
}

void Helios::serve(TorPair pair) {
  const auto left =
      std::ranges::find(left_[pair.src], pair.dst, [](const Left& each) { return each.pair.dst; });
  if (left == left_[pair.src].end()) return;  // Only its reverse wanted the link.
  ++left->circuits;
  if (worth(pair.src, *left) == 0) left_[pair.src].erase(left);
}

}  // namespace heliostat::planning
