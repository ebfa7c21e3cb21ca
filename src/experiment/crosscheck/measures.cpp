#include "experiment/crosscheck/measures.h"

#include <fstream>

#include "experiment/results/result_files.h"
#include "experiment/results/score/circuits_file.h"
#include "formats/text/csv_reader.h"

namespace heliostat::packet {
namespace {

constexpr Bytes kLargeFlow = Bytes(1'000'000);

Result<std::vector<std::int64_t>> read_large_flows(const std::filesystem::path& path) {
  enum Column : std::size_t { kBytes, kCompletion };
  constexpr std::int64_t kAny = std::numeric_limits<std::int64_t>::max();
  const std::vector<CsvColumn> columns = {{{"bytes"}}, {{"completion_us"}}};
  CsvReader csv = HELIO_TRY(CsvReader::open(path, columns));
  std::vector<std::int64_t> times_us;
  while (HELIO_TRY(csv.next())) {
    const Bytes bytes(HELIO_TRY(csv.parse(kBytes, parse_whole, kAny)));
    if (bytes <= kLargeFlow || csv.text(kCompletion).empty()) continue;
    times_us.push_back(HELIO_TRY(csv.parse(kCompletion, parse_whole, kAny)));
  }
  return times_us;
}

Result<Measures> read_summary(const std::string& name, const Trace& trace) try {
  std::ifstream file(name);
  if (!file) return bad_input("{}: cannot read it; did the rehearsal finish?", name);
  const Json summary = Json::parse(file);
  if (summary.at("version") != kResultsVersion) {
    return bad_input("{}: this build reads only version {}", name, kResultsVersion);
  }
  if (!summary.at("faults").empty() || !summary.value("drains", Json::array()).empty())
    return bad_input("{}: the run had faults, and the packet engine models none", name);
  const Json& setup = summary.at("setup");
  if (setup.at("trace_rows") != trace.row_count() || setup.at("trace_bytes") != trace.bytes().value) {
    return bad_input("{}: made from a trace of {} rows and {} bytes, but this one has {} and {}", name,
                     setup.at("trace_rows").dump(), setup.at("trace_bytes").dump(), trace.row_count(),
                     trace.bytes().value);
  }
  if (setup.value("trace_digest", trace.digest()) != trace.digest() ||
      setup.at("trace_ms") != in_ms(trace.length()))
    return bad_input("{}: made from another trace, with as many rows and bytes as this one", name);
  if (!setup.value("drained", Json::array()).empty() || !setup.value("drained_later", Json::array()).empty())
    return bad_input("{}: parts of the fabric were drained, and the packet engine models no drains", name);
  const Json& queueing = summary.at("mean_queueing_us");
  Measures measures{.dropped = Bytes(dropped_bytes(summary)),
                    .peak_buffer = Bytes(summary.at("peak_buffer_bytes").get<std::int64_t>()),
                    .mean_queueing_us = queueing.is_null() ? 0 : queueing.get<double>()};
  const Json& by_path = summary.at("bytes").at("delivered_by_path");
  for (const Path path : all_values<Path>()) {
    measures.delivered[path] = Bytes(by_path.value(std::string(name_of(path)), std::int64_t{0}));
  }
  return measures;
} catch (const Json::exception& error) {
  return bad_input("{}: {}", name, error.what());
}

}  // namespace

Measures measures_of(const Outcome& outcome) {
  Measures measures{outcome.delivered, total(outcome.dropped), outcome.peak_buffer,
                    in_ms(outcome.mean_delay) * 1000};
  for (const FinishedFlow& flow : outcome.flows) {
    if (flow.bytes > kLargeFlow) measures.large_flows_us.push_back(whole_us(flow.completion));
  }
  return measures;
}

Result<Measures> read_measures(const std::filesystem::path& results, const Trace& trace) {
  Measures measures = HELIO_TRY(read_summary((results / kSummaryFile).string(), trace));
  measures.large_flows_us = HELIO_TRY(read_large_flows(results / kFlowsFile));
  return measures;
}

Result<std::vector<LitCircuit>> read_circuits(const std::filesystem::path& results, const Fabric& fabric) {
  const std::filesystem::path path = results / kCircuitsFile;
  CircuitSorter rows;
  HELIO_TRY(read_circuits_file(path, rows));
  std::vector<LitCircuit> circuits;
  HELIO_TRY(rows.drain([&](const CircuitRow& row) -> Result<> {
    if (row.spine.value >= fabric.spine_count() || fabric.kind_of(row.spine) != SpineKind::kDemandAware ||
        std::max(row.src, row.dst).value >= fabric.tors || row.src == row.dst) {
      return bad_input("{}: the fabric cannot have a circuit from ToR {} to {} on spine {}", path.string(),
                       row.src, row.dst, row.spine);
    }
    circuits.push_back({{row.spine, row.src, row.dst}, row.up_us * 1us, row.down_us * 1us});
    return {};
  }));
  return circuits;
}

}  // namespace heliostat::packet
