#pragma once

#include <gmock/gmock.h>

#include "formats/trace.h"
#include "trace/sample_files.h"

namespace heliostat {

inline void PrintTo(const TraceRow& row, std::ostream* out) {
  *out << fmt::format("line {}: {},{},{},{},{}", row.line, whole_us(row.start), row.src, row.dst,
                      row.bytes.value, whole_us(row.duration));
}

inline std::vector<TraceRow> rows_of(const Trace& trace, TorId first = TorId(0), TorId end = kAllTors) {
  std::vector<TraceRow> rows;
  const auto cursor = trace.rows(first, end);
  while (const std::optional<TraceRow> row = cursor->next()) rows.push_back(*row);
  return rows;
}

// The message of an error about bad input, or a note that there was none.
template <class T>
std::string refusal(const Result<T>& result) {
  if (result) return "(accepted)";
  return result.error().kind == Error::Kind::kBadInput ? result.error().message : "(not blamed on the input)";
}

// Fails the test with the error's message.
template <class T>
T must(Result<T> result) {
  if (!result) throw std::runtime_error(result.error().message);
  return *std::move(result);
}

class FileTest : public testing::Test {
 protected:
  SampleFolder folder_;
};

}  // namespace heliostat
