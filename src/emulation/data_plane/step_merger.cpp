#include "emulation/data_plane/step_merger.h"

#include <algorithm>
#include <map>

namespace heliostat {

void StepMerger::expect(Time now, std::uint64_t feed, Time start) {
  auto known = std::ranges::find(feeds_, feed, &Feed::id);
  if (known == feeds_.end()) known = feeds_.insert(known, {feed, start});
  known->heard_at = now;
  ++known->expected;
}

void StepMerger::add(Time now, Duration patience, std::uint64_t feed, const Sender::Arrivals& step,
                     const Take& take) {
  Feed& own = *std::ranges::find(feeds_, feed, &Feed::id);
  own = {feed, step.end, now, own.expected - 1, step.continues};
  const auto over = std::ranges::remove_if(feeds_, [&](const Feed& each) {
    return each.expected == 0 && (!each.continues || now - each.heard_at > patience);
  });
  feeds_.erase(over.begin(), over.end());
  Time until = kNever;
  for (const Feed& each : feeds_) until = std::min(until, each.told_until);
  if (step.end <= handed_until_ || (steps_.empty() && until >= step.end)) {
    handed_until_ = std::max(handed_until_, step.end);
    take(step);
  } else {
    steps_.push_back(
        {step.start, step.end, {step.runs.begin(), step.runs.end()}, {step.flows.begin(), step.flows.end()}});
  }
  hand_on(until, take);
}

void StepMerger::flush(const Take& take) { hand_on(kNever, take); }

// Cuts time wherever a step begins or ends. What a step has for a time that has been handed on goes with the
// rest of it.
void StepMerger::hand_on(Time until, const Take& take) {
  while (!steps_.empty()) {
    const Time start = std::max(handed_until_, std::ranges::min_element(steps_, {}, &Step::start)->start);
    if (start >= until) return;
    Time end = until;
    for (const Step& step : steps_) end = std::min(end, step.start > start ? step.start : step.end);
    std::map<TorId, Bytes> sums;
    std::vector<ArrivalFlow> flows;
    for (Step& step : steps_) {
      if (step.start > start) continue;
      for (ArrivalRun& run : step.runs) {
        const Bytes part(mul_div(run.bytes.value, (end - start).count(), (step.end - start).count()));
        run.bytes -= part;
        if (part > Bytes()) sums[run.dst] += part;
      }
      std::erase_if(step.flows, [&](const ArrivalFlow& flow) {
        if (step.start + flow.delay >= end && end < step.end) return false;
        flows.push_back(flow);
        flows.back().delay = std::clamp(step.start + flow.delay, start, end - 1ns) - start;
        return true;
      });
    }
    std::erase_if(steps_, [&](const Step& step) { return step.end <= end; });
    std::ranges::stable_sort(flows, {}, &ArrivalFlow::delay);
    std::vector<ArrivalRun> runs;
    runs.reserve(sums.size());
    for (const auto& [dst, bytes] : sums) runs.push_back({dst, bytes});
    handed_until_ = end;
    take({start, end, !steps_.empty() || until != kNever, runs, flows});
  }
}

void StepMerger::count_held(ByteCounter& held) const {
  for (const Step& step : steps_) {
    for (const ArrivalRun& run : step.runs) held += run.bytes;
    for (const ArrivalFlow& flow : step.flows) held += flow.bytes;
  }
}

void StepMerger::list_flows(TorId src, std::vector<WaitingFlow>& flows) const {
  for (const Step& step : steps_) {
    for (const ArrivalFlow& flow : step.flows)
      flows.push_back({src, flow.dst, step.start + flow.delay, flow.servers, flow.bytes});
  }
}

}  // namespace heliostat
