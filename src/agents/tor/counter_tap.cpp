#include "agents/tor/counter_tap.h"

namespace heliostat {

void CounterTap::read_since(Time start, Time end, std::span<const RateChange> changes) {
  next_.read(end, changes);
  read_until_ = std::max(read_until_, end);
  if (!asked_at_) return;
  for (const auto& [src, dst, before, after] : changes) kept_.push_back({start, src, dst, before, after});
}

void CounterTap::note_flows(const ArrivalBatch& batch) {
  if (!asked_at_ || batch.host != boot_) return;
  std::span flows = batch.flows;
  for (const ArrivalStep& step : batch.steps) {
    for (const ArrivalFlow& flow : std::exchange(flows, flows.subspan(step.flows)).first(step.flows))
      kept_.push_back({batch.trace_start + step.start + flow.delay,
                       step.src,
                       flow.dst,
                       {},
                       {},
                       flow.bytes,
                       flow.servers});
  }
}

CounterLog CounterTap::answer(Time now, const ReadCounters& request,
                              const std::function<std::vector<RateChange>()>& rates) {
  constexpr std::uint64_t kMostInAnswer = 2048;  // So that it holds up a report by under 0.1 ms.
  const std::uint64_t end = first_ + kept_.size();
  const bool was_open = std::exchange(asked_at_, now).has_value();
  if (!was_open || request.host != boot_ || request.next < first_ || request.next > end) {
    CounterLog log{
        .host = boot_, .as_of = now, .next = end, .whole = true, .ahead = std::max(read_until_, now) - now};
    for (const auto& [src, dst, before, after] : rates())
      log.changes.push_back({now, src, dst, before, after});
    return log;
  }
  const std::uint64_t next = std::min(end, request.next + kMostInAnswer);
  const auto place = [&](std::uint64_t number) {
    return kept_.begin() + static_cast<std::ptrdiff_t>(number - first_);
  };
  return {boot_, now, request.next, next, false, next < end, {place(request.next), place(next)}};
}

void CounterTap::forget_old(Time now) {
  if (!asked_at_) return;
  if (now > *asked_at_ + kKeptFor) return break_off();
  for (; !kept_.empty() && (kept_.size() > kMostKept || now > kept_.front().at + kKeptFor); ++first_)
    kept_.pop_front();
}

void CounterTap::break_off() {
  first_ += kept_.size() + 1;
  kept_.clear();
  asked_at_.reset();
}

}  // namespace heliostat
