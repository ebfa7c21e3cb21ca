#include "experiment/crosscheck/settle.h"

#include "base/thread_pool.h"
#include "experiment/crosscheck/measures.h"
#include "experiment/results/distribution.h"
#include "experiment/results/record/job_log.h"

namespace heliostat::packet {
namespace {

bool can_play(const Experiment& experiment) {
  const Fabric& fabric = experiment.fabric;
  return experiment.faults.empty() &&
         (!experiment.from || (experiment.from->drains.empty() && experiment.from->jobs.empty())) &&
         experiment.trace.graph() == nullptr && fabric.demand_aware.port_failure_period == 0s &&
         check_limits(fabric, experiment.trace).has_value();
}

Json time_jobs(const Trace& trace, std::vector<FinishedFlow> flows) {
  std::ranges::sort(flows, {}, &FinishedFlow::line);
  JobLog jobs(trace);
  for (const auto rows = trace.rows(TorId(0), kAllTors); const std::optional<TraceRow> row = rows->next();) {
    if (row->duration > 0s) continue;
    const auto found = std::ranges::equal_range(flows, row->line, {}, &FinishedFlow::line);
    jobs.add_flow(row->job, found.empty() ? Duration::max() : row->start + found.front().completion);
  }
  return jobs.summary();
}

// The fields of a summary that the rate model gave, as packets give them.
Result<Json> play(const Experiment& experiment, std::int64_t flows) {
  const std::vector<LitCircuit> circuits = HELIO_TRY(read_circuits(experiment.out, experiment.fabric));
  const Outcome outcome = HELIO_TRY(simulate(experiment.fabric, experiment.trace, circuits));
  Json figures;
  for (const DropCause cause : all_values<DropCause>())
    figures["bytes"]["dropped"][std::string(name_of(cause))] = outcome.dropped[cause].value;
  Distribution completions;
  for (const FinishedFlow& flow : outcome.flows) completions.add(whole_us(flow.completion));
  const std::int64_t unfinished = flows - completions.count();
  if (unfinished > 0) completions.add(Distribution::kInfinite, unfinished);
  figures["flows"] = completions.digest();
  figures["flows"]["unfinished"] = unfinished;
  if (!experiment.trace.jobs().empty()) figures["jobs"] = time_jobs(experiment.trace, outcome.flows);
  figures["mean_queueing_us"] = rounded(in_ms(outcome.mean_delay) * 1000, 1);
  figures["peak_buffer_bytes"] = outcome.peak_buffer.value;
  return figures;
}

}  // namespace

Result<> settle(std::span<Candidate> candidates, std::span<const Experiment> experiments, std::size_t threads,
                const std::function<void()>& announce) {
  std::vector<std::size_t> passing;
  std::int64_t packets = 0;
  for (std::size_t index = 0; index < candidates.size(); ++index) {
    if (!candidates[index].passes()) continue;
    if (!can_play(experiments[index])) return {};
    passing.push_back(index);
    packets += experiments[index].trace.bytes() / experiments[index].fabric.data_plane.packet;
  }
  if (passing.size() < 2 || packets > kMostPacketsToSettle) return {};
  announce();
  std::vector<Result<Json>> played(candidates.size());
  ThreadPool(std::min(threads, passing.size()), 0s).run(passing, [&](std::size_t index) {
    played[index] = play(experiments[index], candidates[index].summary.at("flows").at("count"));
  });
  for (const std::size_t index : passing) candidates[index].by_packets = HELIO_TRY(std::move(played[index]));
  return {};
}

}  // namespace heliostat::packet
