#include "experiment/results/score/circuits_file.h"

#include "formats/text/csv_reader.h"

namespace heliostat {
namespace {

enum Column : std::size_t { kSpine, kSrc, kDst, kEpoch, kUp, kDown };

constexpr std::int64_t kFarthestUs = whole_us(Duration::max());

// Negative for a circuit that was lit before the trace began.
Result<std::int64_t> parse_time_us(std::string_view text) {
  if (!text.starts_with('-')) return parse_whole(text, kFarthestUs);
  return -HELIO_TRY(parse_whole(text.substr(1), kFarthestUs));
}

Result<CircuitRow> parse_row(const CsvReader& csv) {
  const auto whole = [&](Column column, std::uint64_t end) {
    return csv.parse(column, parse_whole, static_cast<std::int64_t>(end - 1));
  };
  return CircuitRow{.up_us = HELIO_TRY(csv.parse(kUp, parse_time_us)),
                    .down_us = HELIO_TRY(csv.parse(kDown, parse_time_us)),
                    .spine = SpineId(HELIO_TRY(whole(kSpine, kMaxSpines))),
                    .src = TorId(HELIO_TRY(whole(kSrc, kMaxTors))),
                    .dst = TorId(HELIO_TRY(whole(kDst, kMaxTors))),
                    .epoch = Epoch(HELIO_TRY(whole(kEpoch, std::numeric_limits<std::int64_t>::max())))};
}

}  // namespace

Result<> read_circuits_file(const std::filesystem::path& path, CircuitSorter& rows) {
  const std::vector<CsvColumn> columns = {{{"spine"}}, {{"src"}},   {{"dst"}},
                                          {{"epoch"}}, {{"up_us"}}, {{"down_us"}}};
  CsvReader csv = HELIO_TRY(CsvReader::open(path, columns));
  while (HELIO_TRY(csv.next())) {
    const CircuitRow row = HELIO_TRY(parse_row(csv));
    HELIO_TRY(rows.add(row));
  }
  return {};
}

}  // namespace heliostat
