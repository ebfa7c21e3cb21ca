// Prints the highest direct share that the default fabric could reach on a trace if it had no dark time.
//
//   direct_bound TRACE    takes the exact optimum every 10 ms
#include <map>

#include "formats/trace.h"
#include "planner/support/exact_bound.h"
#include "planner/support/rig.h"

namespace heliostat {
namespace {

std::vector<DemandRow> demand_of(const std::vector<TraceRow>& active, std::size_t tors) {
  std::map<std::pair<TorId, TorId>, Rate> rates;
  for (const TraceRow& row : active) rates[{row.src, row.dst}] += row.bytes / row.duration;
  std::vector<DemandRow> rows;
  for (const TorId src : id_range<TorId>(0, tors)) rows.push_back({src});
  for (const auto& [pair, rate] : rates) rows[pair.first.value].pairs.push_back({pair.second, rate});
  return rows;
}

double direct_bound(const Trace& trace) {
  constexpr Duration kInterval = 10ms;
  const Fabric fabric = fabric_of(trace.tors_named(), DemandAwareSpines().spines);
  const std::unique_ptr<TraceCursor> cursor = trace.rows(TorId(0), TorId(fabric.tors));
  std::optional<TraceRow> next = cursor->next();
  std::vector<TraceRow> active;
  Rate offered;
  Rate direct;
  for (Duration at = kInterval / 2; at < trace.length(); at += kInterval) {
    for (; next && next->start <= at; next = cursor->next()) {
      if (next->dst != kAllTors) active.push_back(*next);
    }
    std::erase_if(active, [&](const TraceRow& row) { return row.start + row.duration <= at; });
    for (const TraceRow& row : active) offered += row.bytes / row.duration;
    direct += exact_bound(fabric, demand_of(active, fabric.tors));
  }
  return static_cast<double>(direct.value) / static_cast<double>(std::max(offered, Rate(1)).value);
}

}  // namespace
}  // namespace heliostat

int main(int argc, char** argv) {
  if (argc != 2) {
    fmt::print(stderr, "usage: direct_bound TRACE\n");
    return 2;
  }
  const auto trace = heliostat::Trace::load(argv[1], heliostat::kMaxTors);
  if (!trace) {
    fmt::print(stderr, "{}\n", trace.error().message);
    return 2;
  }
  fmt::print("{:.5f}\n", heliostat::direct_bound(*trace));
}
