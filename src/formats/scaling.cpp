#include "formats/scaling.h"

#include <cmath>

namespace heliostat {

std::optional<Bytes> ByteScaler::scaled(Bytes bytes) {
  if (scale_ == 1) return bytes;
  const double exact = static_cast<double>(bytes.value) * scale_ + owed_;
  if (exact > static_cast<double>(kMaxRowBytes.value)) return std::nullopt;
  const double whole = std::floor(exact + 0.5);
  owed_ = exact - whole;
  return Bytes(std::llround(whole));
}

Result<Trace> scaled(const Trace& trace, double scale, std::size_t tors) {
  const auto produce = [&](const RowSink& sink) -> Result<> {
    ByteScaler scaler(scale);
    const auto rows = trace.rows(TorId(0), TorId(trace.tors_named()));
    while (std::optional<TraceRow> row = rows->next()) {
      const std::optional<Bytes> bytes = scaler.scaled(row->bytes);
      if (!bytes) return bad_input("line {} would have more than {} bytes", row->line, kMaxRowBytes.value);
      row->bytes = *bytes;
      HELIO_TRY(sink(*row));
    }
    return {};
  };
  return Trace::collect(produce, tors);
}

}  // namespace heliostat
