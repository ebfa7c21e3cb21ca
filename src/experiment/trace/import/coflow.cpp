// The coflow benchmark: "racks coflows", then "id arrival_ms M mapper... R reducer:megabytes..." on each
// line.
#include <cmath>

#include "experiment/trace/import/readers.h"
#include "experiment/trace/import/word_file.h"

namespace heliostat {
namespace {

constexpr double kBytesPerMegabyte = 1 << 20;
constexpr std::size_t kMaxFlowsPerCoflow = std::size_t{1} << 24;

struct Coflow {
  Duration arrival{};
  std::vector<std::int64_t> mappers;
  std::vector<std::pair<std::int64_t, Bytes>> reducers;
};

Result<std::pair<std::int64_t, Bytes>> parse_reducer(const WordFile& file, std::string_view word) {
  const std::size_t colon = word.find(':');
  if (colon == std::string_view::npos)
    return file.lines().error("{} is not reducer:megabytes", in_quotes(word));
  const std::int64_t rack = HELIO_TRY(file.host(word.substr(0, colon)));
  const double megabytes =
      HELIO_TRY(file.lines().locate(parse_decimal(word.substr(colon + 1), 1e9), "megabytes"));
  return std::pair(rack, Bytes(std::llround(megabytes * kBytesPerMegabyte)));
}

Result<Coflow> parse_coflow(const WordFile& file) {
  const auto words = file.words();
  const auto misshapen = [&] {
    return file.lines().error(
        "expected: id arrival_ms M, then M mappers, then R, then R of reducer:megabytes");
  };
  if (words.size() < 3) return misshapen();
  Coflow coflow{.arrival = HELIO_TRY(file.time(words[1], "arrival_ms", 1e6))};
  const std::size_t mappers = HELIO_TRY(file.whole(words[2], "number of mappers", INT32_MAX));
  if (mappers == 0 || words.size() < 4 + mappers) return misshapen();
  const std::size_t reducers = HELIO_TRY(file.whole(words[3 + mappers], "number of reducers", INT32_MAX));
  if (words.size() != 4 + mappers + reducers) return misshapen();
  if (mappers * reducers > kMaxFlowsPerCoflow) {
    return file.lines().error("a coflow may have at most {} flows", kMaxFlowsPerCoflow);
  }
  for (const auto word : words.subspan(3, mappers)) coflow.mappers.push_back(HELIO_TRY(file.host(word)));
  for (const auto word : words.last(reducers))
    coflow.reducers.push_back(HELIO_TRY(parse_reducer(file, word)));
  return coflow;
}

// Each reducer's bytes come evenly from the mappers; the first few send one byte more if need be.
Result<> add_flows(WordFile& file, const Coflow& coflow, JobList& jobs) {
  const std::uint32_t job = HELIO_TRY(file.lines().locate(jobs.number_of(file.words().front())));
  const std::int64_t mappers = std::ssize(coflow.mappers);
  for (const auto& [reducer, bytes] : coflow.reducers) {
    for (std::int64_t index = 0; index < mappers; ++index) {
      const Bytes share = bytes / mappers + Bytes(index < bytes.value % mappers ? 1 : 0);
      HELIO_TRY(file.add({coflow.mappers[index], reducer, share, coflow.arrival, job}));
    }
  }
  return {};
}

}  // namespace

Result<> read_coflow(ImportIntake& intake) {
  WordFile file = HELIO_TRY(WordFile::open(intake));
  if (!HELIO_TRY(file.next()) || file.words().size() != 2) {
    return file.lines().error("the first line must give the numbers of racks and of coflows");
  }
  HELIO_TRY(file.declare_hosts(file.words()[0]));
  const std::int64_t declared = HELIO_TRY(file.whole(file.words()[1], "number of coflows", INT64_MAX));
  std::int64_t found = 0;
  for (; HELIO_TRY(file.next()); ++found) {
    const Result<Coflow> coflow = parse_coflow(file);
    HELIO_TRY(coflow ? add_flows(file, *coflow, intake.jobs()) : intake.malformed(coflow.error()));
  }
  return file.check_count("coflows", declared, found);
}

}  // namespace heliostat
