#include "formats/scaling.h"

#include <cmath>

#include "formats/jobs/job_graph.h"

namespace heliostat {

std::optional<Bytes> ByteScaler::scaled(Bytes bytes) {
  if (scale_ == 1) return bytes;
  const double exact = static_cast<double>(bytes.value) * scale_ + owed_;
  if (exact > static_cast<double>(kMaxRowBytes.value)) return std::nullopt;
  const double whole = std::floor(exact + 0.5);
  owed_ = exact - whole;
  return Bytes(std::llround(whole));
}

Result<Bytes> ByteScaler::bytes_of(const TraceRow& row) {
  if (const std::optional<Bytes> bytes = scaled(row.bytes)) return *bytes;
  return bad_input("line {} would have more than {} bytes", row.line, kMaxRowBytes.value);
}

Result<Trace> scaled(const Trace& trace, double scale, std::size_t tors) {
  ByteScaler scaler(scale);
  const auto produce = [&](const RowSink& sink) -> Result<> {
    const auto rows = trace.rows(TorId(0), TorId(trace.tors_named()));
    while (std::optional<TraceRow> row = rows->next()) {
      row->bytes = HELIO_TRY(scaler.bytes_of(*row));
      HELIO_TRY(sink(*row));
    }
    return {};
  };
  Trace result = HELIO_TRY(Trace::collect(produce, tors));
  result.set_jobs(trace.jobs());
  if (trace.graph() == nullptr) return result;
  JobGraph graph = *trace.graph();
  for (StepIndex step = 0; step < graph.steps().size(); ++step)
    graph.set_bytes(step, HELIO_TRY(scaler.bytes_of(graph.steps()[step].row)));
  if (const Result<> added = result.add_graph(std::move(graph)); !added)
    return bad_input("line {}", added.error().message);
  return result;
}

}  // namespace heliostat
