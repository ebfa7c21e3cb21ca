#include "control/planner/board/working_parts.h"

namespace heliostat::planning {

void WorkingParts::set_faults(LinkFaults faults) {
  changes_ += faults != present_ ? 1 : 0;
  present_ = std::move(faults);
  std::erase_if(unbroken_, [&](const LinkFault& fault) { return !has(fault); });
  renew();
}

void WorkingParts::set_closed(DrainSet closed) {
  closed_ = std::move(closed);
  renew();
}

void WorkingParts::advance(Effort& effort) {
  if (effort.now >= judge_at_) {
    judge_at_ = kNever;
    if (std::exchange(lasting_, unbroken_) != unbroken_) renew();
  }
  if (judge_at_ == kNever && !settled()) {
    unbroken_ = present_;
    judge_at_ = effort.now + for_planning_.fabric().control.lease;
  }
  effort.resume_at(judge_at_);
}

void WorkingParts::renew() {
  LinkFaults all;
  std::ranges::set_union(present_, lasting_, std::back_inserter(all));
  for_planning_.set(lasting_, closed_);
  for_removals_.set(all, closed_);
}

}  // namespace heliostat::planning
