#include "control/planner/room/outlook.h"

namespace heliostat::planning {

const WorkingFabric& Outlook::suppose(const DrainSet& closed) {
  if (!paths_) paths_ = std::make_unique<Paths>(board_.fabric(), topology_);
  paths_->working.set(board_.parts().faults(), closed);
  return paths_->working;
}

void Outlook::suppose_mended(const DrainSet& closed) {
  if (!paths_) paths_ = std::make_unique<Paths>(board_.fabric(), topology_);
  paths_->working.set({}, closed);
}

Rate Outlook::shortfall(const CountsOn& counts_on, Shortfall::Margins margins) {
  paths_->pairs.refresh();
  peaks_.refresh();
  Shortfall found(board_.fabric(), paths_->pairs, margins);
  std::vector<TorId> peers;
  for (const TorId src : board_.rows().ids()) {
    peers.clear();
    const SpineSet lit = board_.all_spines() & ~board_.ports().empty(sender(src)) & board_.draft().lit(src);
    for_each_spine(lit & ~board_.conditions().down, [&](Spine spine) {
      const CrossConnect circuit{spine, src, board_.ports().peer(sender(src), spine)};
      if (!faults_.is_broken(circuit) && counts_on(circuit)) peers.push_back(circuit.dst);
    });
    found.add(src, peaks_.offered().rows[src], peers);
  }
  found.place();
  work_ += found.work() + paths_->pairs.take_work();
  return found.total();
}

bool Outlook::fits_without(CrossConnect circuit) {
  asked_[circuit].at = board_.reviewed_at();
  renew();
  return fits_without_ && asked_[circuit].left_out;
}

bool Outlook::peaks_mislead(Rate by_more_than) {
  renew();
  return misled_by_ > by_more_than;
}

bool Outlook::allows_untried() {
  return peaks_mislead(board_.fabric().link) && estimated_at_ >= misled_since_ + peaks_.span();
}

void Outlook::renew() {
  constexpr Duration kRemembered = 500ms;  // Longer than the pause between two looks at a blocked change.
  constexpr std::int64_t kRestPerWork = 8;
  const Time now = board_.reviewed_at();
  if (now < renew_at_) return;
  if (now > std::exchange(estimated_at_, now) + peaks_.span()) misled_since_ = kNever;
  std::erase_if(asked_, [&](const auto& each) { return now > each.second.at + kRemembered; });
  for (Asked& asked : asked_ | std::views::values) asked.left_out = true;
  const CountsOn stays = [&](CrossConnect circuit) {
    return holds(board_.working(circuit.src), circuit.spine) && !asked_.contains(circuit);
  };
  const std::int64_t work_before = work_;
  // During an outage, no trial would meet the traffic that comes back after it.
  const bool all_well = board_.parts().settled() && !peaks_.any_frozen();
  suppose(board_.parts().closed());
  fits_without_ = all_well && shortfall(stays) == Rate();
  misled_by_ = all_well && !fits_without_ ? shortfall([](CrossConnect) { return true; }) : Rate();
  misled_since_ = misled_by_ > Rate() ? std::min(misled_since_, now) : kNever;
  renew_at_ =
      now + board_.fabric().control.report_period + (kRestPerWork * (work_ - work_before) * kTimePerWork);
}

}  // namespace heliostat::planning
