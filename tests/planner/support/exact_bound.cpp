#include "planner/support/exact_bound.h"

#include <lemon/network_simplex.h>
#include <lemon/smart_graph.h>

namespace heliostat {

Rate exact_bound(const Fabric& fabric, std::span<const DemandRow> rows) {
  using Graph = lemon::SmartDigraph;
  const auto tors = static_cast<int>(fabric.tors);
  const auto spines = static_cast<std::int64_t>(fabric.demand_aware.spines);
  Graph graph;
  for (int node = 0; node < 2 * tors; ++node) graph.addNode();
  const Graph::Node source = graph.addNode();
  const Graph::Node sink = graph.addNode();
  std::vector<std::int64_t> capacities;
  std::vector<std::int64_t> costs;
  const auto add_arc = [&](Graph::Node from, Graph::Node to, std::int64_t circuits, Rate each) {
    if (circuits == 0) return;
    graph.addArc(from, to);
    capacities.push_back(circuits);
    costs.push_back(-each.value);
  };
  add_arc(source, sink, tors * spines, Rate());
  for (int tor = 0; tor < tors; ++tor) {
    add_arc(source, Graph::nodeFromId(tor), spines, Rate());
    add_arc(Graph::nodeFromId(tors + tor), sink, spines, Rate());
  }
  for (const DemandRow& row : rows) {
    for (const PairDemand& pair : row.pairs) {
      const Graph::Node from = Graph::nodeFromId(row.src.value);
      const Graph::Node to = Graph::nodeFromId(tors + pair.dst.value);
      const std::int64_t full = pair.rate / fabric.link;
      const Rate rest = pair.rate - fabric.link * full;
      add_arc(from, to, full, fabric.link);
      add_arc(from, to, rest > Rate() ? 1 : 0, rest);
    }
  }

  struct ByArc {
    const std::vector<std::int64_t>& values;
    std::int64_t operator[](Graph::Arc arc) const { return values[static_cast<std::size_t>(Graph::id(arc))]; }
  };
  lemon::NetworkSimplex<Graph, std::int64_t> solver(graph);
  solver.upperMap(ByArc{capacities}).costMap(ByArc{costs}).stSupply(source, sink, tors * spines).run();
  return Rate(-solver.totalCost());
}

std::int64_t circuits_of(const Wiring& wiring, TorId src, TorId dst) {
  std::int64_t count = 0;
  for (const SpineId spine : wiring.spines()) count += wiring.has({spine, src, dst}) ? 1 : 0;
  return count;
}

Rate carried(const Fabric& fabric, std::span<const DemandRow> rows, const Wiring& wiring) {
  Rate total;
  for (const DemandRow& row : rows) {
    for (const PairDemand& pair : row.pairs) {
      total += std::min<Rate>(pair.rate, fabric.link * circuits_of(wiring, row.src, pair.dst));
    }
  }
  return total;
}

}  // namespace heliostat
