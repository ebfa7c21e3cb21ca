#include "emulation/data_plane/load_exchange.h"

#include "fabric/server_link.h"

namespace heliostat {

void LoadExchange::note_edges(const ArrivalBatch& batch) {
  constexpr std::size_t kMostEdges = 1 << 16;
  for (const ArrivalEdge& edge : batch.edges) {
    if (edges_[edge.src].size() < kMostEdges)
      edges_[edge.src].push_back({batch.trace_start + edge.at, edge.dst, edge.change});
  }
}

// The step goes in parts, within which rates and circuits are constant. With very many edges, the mean
// rates are close enough.
void LoadExchange::announce(TorId src, const Sender::Arrivals& arrivals, const CircuitPorts& ports) {
  constexpr std::size_t kMostEdgesInStep = 64;
  step_ends_.push_back(arrivals.end);
  std::vector<Edge>& known = edges_[src];
  std::ranges::stable_sort(known, {}, &Edge::at);
  const auto past = std::ranges::lower_bound(known, arrivals.end, {}, &Edge::at);
  std::span<const Edge> edges(std::ranges::upper_bound(known.begin(), past, arrivals.start, {}, &Edge::at),
                              past);
  if (edges.size() > kMostEdgesInStep) edges = {};
  find_first_rates(arrivals, edges);
  for (Time start = arrivals.start; start < arrivals.end;) {
    for (; !edges.empty() && edges.front().at <= start; edges = edges.subspan(1))
      change_rate(edges.front().dst, edges.front().change);
    const Time end = std::min(edges.empty() ? arrivals.end : edges.front().at, ports.change_after(start));
    add_part(src, arrivals, std::exchange(start, end), end, ports);
  }
  known.erase(known.begin(), past);
}

void LoadExchange::find_first_rates(const Sender::Arrivals& arrivals, std::span<const Edge> edges) {
  const Duration span = arrivals.end - arrivals.start;
  rates_.clear();
  for (const ArrivalRun& run : arrivals.runs)
    rates_.emplace_back(run.dst, std::min(run.bytes, kMostLoad * span) / span);
  for (const Edge& edge : edges)
    change_rate(edge.dst, Rate(mul_div(edge.change.value, (edge.at - arrivals.end).count(), span.count())));
}

void LoadExchange::change_rate(TorId dst, Rate change) {
  const auto pair = std::ranges::lower_bound(rates_, dst, {}, &std::pair<TorId, Rate>::first);
  if (pair != rates_.end() && pair->first == dst) pair->second += change;
}

void LoadExchange::circuits_changed(TorId src, Time at, const CircuitPorts& ports) {
  fresh_.push_back({.src = src, .start = at, .end = at, .circuits = ports.dsts_at(at)});
}

bool LoadExchange::release_step() {
  if (step_ends_.empty() || step_ends_.front() > model_.known_until()) return false;
  step_ends_.pop_front();
  return true;
}

Time LoadExchange::next_release(Time now) const {
  if (step_ends_.empty()) return kNever;
  return step_ends_.front() <= model_.known_until() ? now : model_.when_known(now, step_ends_.front());
}

void LoadExchange::add_part(TorId src, const Sender::Arrivals& arrivals, Time start, Time end,
                            const CircuitPorts& ports) {
  const Fabric& fabric = site_.fabric;
  LoadStep& step = fresh_.emplace_back(src, arrivals.continues && !arrivals.runs.empty(), start, end,
                                       ports.dsts_at(start));
  constexpr Rate kRoundedAway(2);
  for (const auto& [dst, all] : rates_) {
    const Rate rate = std::min(all, kMostLoad) - fabric.link * std::ranges::count(step.circuits, dst);
    if (rate > kRoundedAway) step.runs.push_back({dst, rate});
  }
  for (const ArrivalFlow& flow : arrivals.flows) {
    if (const Time at = arrivals.start + flow.delay; at >= start && at < end)
      step.flows.push_back({flow.dst, flow.bytes, server_link(fabric, flow.servers), at - start});
  }
}

}  // namespace heliostat
