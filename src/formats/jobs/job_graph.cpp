#include "formats/jobs/job_graph.h"

#include <boost/sort/pdqsort/pdqsort.hpp>
#include <numeric>

namespace heliostat {

JobGraph::Lists JobGraph::Lists::from(std::vector<std::pair<StepIndex, StepIndex>>& pairs,
                                      std::size_t steps) {
  boost::sort::pdqsort(pairs.begin(), pairs.end());
  pairs.erase(std::ranges::unique(pairs).begin(), pairs.end());
  Lists lists{.begins = std::vector<std::uint32_t>(steps + 1)};
  lists.items.reserve(pairs.size());
  for (const auto& [step, item] : pairs) {
    ++lists.begins[step + 1];
    lists.items.push_back(item);
  }
  std::partial_sum(lists.begins.begin(), lists.begins.end(), lists.begins.begin());
  return lists;
}

std::vector<Duration> JobGraph::earliest_starts() const {
  std::vector<Duration> starts(steps_.size());
  const auto cut = [](Duration time) { return std::min(time, kMaxTraceLength + 1us); };
  for (const StepIndex index : order_) {
    Duration start = steps_[index].row.start;
    for (const StepIndex awaited : awaited_by(index))
      start = std::max(start, starts[awaited] + cut(steps_[awaited].row.duration) + cut(steps_[index].delay));
    starts[index] = cut(start);
  }
  return starts;
}

void JobGraph::for_each_row(const JobStep& step, Duration start,
                            const std::function<void(const TraceRow&)>& visit) const {
  TraceRow row = step.row;
  row.start = start;
  if (!step.collective) return visit(row);
  for_each_flow(*step.collective, group_of(step), step.row.bytes, [&](TorId src, TorId dst, Bytes bytes) {
    std::tie(row.src, row.dst, row.bytes) = std::tie(src, dst, bytes);
    visit(row);
    row.line += std::uint64_t{1} << kLineBits;
  });
}

Result<> JobGraph::count(const JobStep& step, Duration start, TraceTotals& totals) const {
  TraceRow row = step.row;
  row.start = start;
  if (!step.collective) {
    HELIO_TRY(totals.add(row));
    return {};
  }
  const CollectiveTraffic traffic = HELIO_TRY(traffic_of(*step.collective, group_of(step), row.bytes));
  HELIO_TRY(totals.add({.start = start, .bytes = traffic.local_bytes}));
  if (HELIO_TRY(totals.add(
          {.start = start, .bytes = traffic.bytes, .dst = TorId(group_of(step).tors_named() - 1)})))
    totals.rows += static_cast<std::uint64_t>(traffic.flows) - 1;
  if (totals.rows > kMaxJobFlows)
    return bad_input("a trace's collectives may come to at most {} flows", kMaxJobFlows);
  return {};
}

Result<StepIndex> JobGraph::Builder::add(const JobStep& step) {
  if (graph_.steps_.size() == kMaxJobSteps)
    return bad_input("a trace may have at most {} rows that wait, have an id or are collectives",
                     kMaxJobSteps);
  graph_.steps_.push_back(step);
  return graph_.steps_.size() - 1;
}

Result<> JobGraph::Builder::wait(StepIndex waiter, StepIndex awaited) {
  if (waits_.size() == kMaxJobWaits)
    return bad_input("a trace's rows may wait for at most {} ids in all", kMaxJobWaits);
  waits_.emplace_back(waiter, awaited);
  return {};
}

std::uint32_t JobGraph::Builder::number_of(const TorGroup& group) {
  const auto [known, is_new] = group_numbers_.try_emplace(group, graph_.groups_.size());
  if (is_new) graph_.groups_.push_back(group);
  return known->second;
}

std::expected<JobGraph, std::vector<StepIndex>> JobGraph::Builder::finish() {
  const std::size_t steps = graph_.steps_.size();
  graph_.awaited_ = Lists::from(waits_, steps);
  for (auto& [waiter, awaited] : waits_) std::swap(waiter, awaited);
  graph_.waiters_ = Lists::from(waits_, steps);

  std::vector<StepIndex>& order = graph_.order_;
  std::vector<std::size_t> unmet(steps);
  for (StepIndex step = 0; step < steps; ++step) {
    unmet[step] = graph_.awaited_by(step).size();
    if (unmet[step] == 0) order.push_back(step);
  }
  for (std::size_t done = 0; done < order.size(); ++done) {
    for (const StepIndex waiter : graph_.waiters_of(order[done])) {
      if (--unmet[waiter] == 0) order.push_back(waiter);
    }
  }
  if (order.size() == steps) return std::move(graph_);

  // Every step that is left waits for another such, so following them comes round.
  const auto is_stuck = [&](StepIndex step) { return unmet[step] > 0; };
  std::vector<bool> seen(steps);
  std::vector<StepIndex> path;
  StepIndex step = 0;
  while (!is_stuck(step)) ++step;
  for (; !seen[step]; step = *std::ranges::find_if(graph_.awaited_by(step), is_stuck)) {
    seen[step] = true;
    path.push_back(step);
  }
  path.erase(path.begin(), std::ranges::find(path, step));
  std::ranges::rotate(path, std::ranges::min_element(path));
  return std::unexpected(path);
}

}  // namespace heliostat
