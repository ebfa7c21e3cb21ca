#include "formats/reservation_file.h"

#include <cmath>
#include <set>

#include "formats/trace_file.h"

namespace heliostat {

Result<std::vector<ReservedPair>> read_reserved_pairs(LineReader lines, std::size_t tors) {
  const std::array<CsvColumn, 3> columns{{{{"src"}}, {{"dst"}}, {{"gbps"}}}};
  CsvReader csv = HELIO_TRY(CsvReader::open(std::move(lines), columns));
  const auto in_one_gbps = static_cast<double>(gbps(1).value);
  std::vector<ReservedPair> pairs;
  std::set<std::pair<TorId, TorId>> named;
  while (HELIO_TRY(csv.next())) {
    const TorId src = HELIO_TRY(csv.parse(0, parse_tor, tors));
    const TorId dst = HELIO_TRY(csv.parse(1, parse_tor, tors));
    const double rate = HELIO_TRY(
        csv.parse(2, parse_unambiguous_decimal, static_cast<double>(kMaxDemand.value) / in_one_gbps));
    if (src == dst) return csv.lines().error("ToR {} needs no circuit to itself", src);
    if (rate == 0) return csv.lines().error("gbps: a rate must be above 0");
    if (!named.emplace(src, dst).second)
      return csv.lines().error("an earlier row has the pair from ToR {} to ToR {} too", src, dst);
    if (pairs.size() == kMostReservedPairs)
      return csv.lines().error("a job can reserve at most {} pairs", kMostReservedPairs);
    pairs.push_back({src, dst, std::max(Rate(std::llround(rate * in_one_gbps)), Rate(1))});
  }
  if (pairs.empty()) return csv.lines().error("it lists no pair");
  return pairs;
}

}  // namespace heliostat
