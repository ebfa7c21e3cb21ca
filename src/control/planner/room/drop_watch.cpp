#include "control/planner/room/drop_watch.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace heliostat::planning {

void DropWatch::note(Time now, Overflow overflow) {
  samples_.push_back({now, overflow});
  while (samples_.size() > 1 && samples_[1].at <= now - window_) samples_.pop_front();
  if (now < span_from_) return;
  worst_ = std::max(worst_, dropped_since(span_from_));
  if (now >= span_from_ + span_) end_span(now);
}

void DropWatch::end_span(Time now) {
  constexpr int kMostWindowsInSpan = 16;
  usual_ = std::min(worst_, worst_before_.value_or(Bytes()));
  // Where the fabric has been seen to drop nothing, only drops that outlast a brief outage become usual.
  was_clean_ = was_clean_ || worst_ == Bytes();
  if (was_clean_ && span_ < kMostWindowsInSpan * window_) usual_ = {};
  if (now < doubted_until_) usual_ = {};
  if (ready_ || was_clean_) span_ = std::min(2 * span_, kMostWindowsInSpan * window_);
  ready_ = ready_ || worst_ == Bytes() || drops_anyway();
  worst_before_ = worst_;
  worst_ = {};
  span_from_ = now;
}

void DropWatch::doubt_until(Time until) {
  if (std::exchange(doubted_until_, until) != until) usual_ = {};
}

void DropWatch::trial_began(Time now) {
  trial_from_ = now;
  span_from_ = kNever;
}

// What was queued during the trial still overflows for a moment.
void DropWatch::trial_failed(Time now) {
  span_from_ = now + window_ / 2;
  worst_ = {};
  ready_ = false;
  if (drops_anyway()) return;
  span_ = window_;
  worst_before_.reset();
}

// Reports do not line up with windows, so even steady drops differ a little from one to the next.
bool DropWatch::drops_more() const { return dropped_since(trial_from_) - usual_ > usual_ / 8; }

bool DropWatch::queues_grow() const {
  const auto third = std::ssize(samples_) / 3;
  if (third == 0) return false;
  const auto queued =
      samples_ | std::views::transform([](const Sample& each) { return each.overflow.queued; });
  const Bytes before = std::ranges::max(queued | std::views::take(third));
  return std::ranges::min(queued | std::views::reverse | std::views::take(third)) - before > before / 64;
}

Bytes DropWatch::dropped_since(Time from) const {
  const auto first = std::ranges::lower_bound(samples_, from, {}, &Sample::at);
  return first == samples_.end() ? Bytes() : samples_.back().overflow.dropped - first->overflow.dropped;
}

}  // namespace heliostat::planning
