#include "protocol/ingress.h"

#include <algorithm>
#include <span>

namespace heliostat {

void add_runs(std::vector<ArrivalRun>& sums, std::span<const ArrivalRun> runs,
              std::vector<ArrivalRun>& scratch) {
  scratch.clear();
  std::ranges::merge(sums, runs, std::back_inserter(scratch), {}, &ArrivalRun::dst, &ArrivalRun::dst);
  sums.clear();
  for (const ArrivalRun& run : scratch) {
    if (sums.empty() || sums.back().dst != run.dst) sums.push_back({run.dst});
    sums.back().bytes = std::min(sums.back().bytes + run.bytes, kMaxRunBytes);
  }
}

void ArrivalBatch::clear() {
  steps.clear();
  runs.clear();
  flows.clear();
  excess.clear();
  edges.clear();
}

Bytes ArrivalBatch::bytes() const {
  ByteCounter total;
  for (const ArrivalRun& run : runs) total += run.bytes;
  for (const ArrivalFlow& flow : flows) total += flow.bytes;
  for (const ArrivalExcess& each : excess) total += each.bytes;
  return total - ByteCounter();
}

bool ArrivalBatch::well_formed() const {
  std::span<const ArrivalRun> runs_left = runs;
  std::span<const ArrivalFlow> flows_left = flows;
  for (const ArrivalStep& step : steps) {
    if (step.runs > runs_left.size() || step.flows > flows_left.size()) return false;
    if (!step.well_formed()) return false;
    const auto own_runs = runs_left.first(step.runs);
    const auto own_flows = flows_left.first(step.flows);
    const auto misplaced = [&](const ArrivalFlow& flow) {
      return flow.dst == step.src || flow.delay < 0ns || flow.delay >= step.end - step.start;
    };
    if (std::ranges::adjacent_find(own_runs, std::greater_equal{}, &ArrivalRun::dst) != own_runs.end() ||
        std::ranges::count(own_runs, step.src, &ArrivalRun::dst) > 0 ||
        std::ranges::any_of(own_flows, misplaced) ||
        !std::ranges::is_sorted(own_flows, {}, &ArrivalFlow::delay)) {
      return false;
    }
    runs_left = runs_left.subspan(step.runs);
    flows_left = flows_left.subspan(step.flows);
  }
  return runs_left.empty() && flows_left.empty() && is_plausible(trace_start) &&
         (!read_at || (*read_at >= 0ns && *read_at <= kMaxTraceTime));
}

}  // namespace heliostat
