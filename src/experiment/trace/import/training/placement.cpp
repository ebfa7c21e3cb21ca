#include "experiment/trace/import/training/placement.h"

#include "base/id_limits.h"
#include "formats/trace_file.h"

namespace heliostat {
namespace {

// A rank that the file leaves out has kNoTor.
Result<std::vector<TorId>> read_placement(const std::filesystem::path& path) {
  const std::vector<CsvColumn> columns = {{{"rank"}}, {{"tor"}}};
  CsvReader csv = HELIO_TRY(CsvReader::open(path, columns));
  std::vector<TorId> tors;
  while (HELIO_TRY(csv.next())) {
    const auto rank = static_cast<std::size_t>(HELIO_TRY(csv.parse(0, parse_whole, kMaxRanks - 1)));
    tors.resize(std::max(tors.size(), rank + 1), kNoTor);
    if (tors[rank] != kNoTor) return csv.lines().error("rank {} is placed twice", rank);
    tors[rank] = HELIO_TRY(csv.parse(1, parse_tor, kMaxTors));
  }
  if (tors.empty()) return bad_input("{}: it places no rank", path.string());
  return tors;
}

}  // namespace

Result<std::vector<TorId>> place_ranks(const ImportOptions& options, std::optional<std::int64_t> ranks) {
  const TrainingOptions& job = options.training;
  if (ranks && job.ranks && ranks != job.ranks)
    return bad_input("{}: it has {} ranks, but --ranks is {}", options.input.string(), *ranks, *job.ranks);
  if (!ranks) ranks = job.ranks;
  if (!job.ranks_per_tor) {
    std::vector<TorId> tors = HELIO_TRY(read_placement(job.placement));
    tors.resize(static_cast<std::size_t>(ranks.value_or(tors.size())), kNoTor);
    const auto missing = std::ranges::find(tors, kNoTor);
    if (missing == tors.end()) return tors;
    return bad_input("{}: rank {} has no ToR, and the job has {} ranks", job.placement.string(),
                     missing - tors.begin(), tors.size());
  }
  if (!ranks)
    return bad_input("{}: it does not say how many ranks the job has; give --ranks N",
                     options.input.string());
  if (std::cmp_greater_equal((*ranks - 1) / *job.ranks_per_tor, kMaxTors))
    return bad_input("{}: {} ranks would need more than {} ToRs; raise --ranks-per-tor",
                     options.input.string(), *ranks, kMaxTors);
  std::vector<TorId> tors;
  tors.reserve(static_cast<std::size_t>(*ranks));
  for (std::int64_t rank = 0; rank < *ranks; ++rank) tors.emplace_back(rank / *job.ranks_per_tor);
  return tors;
}

}  // namespace heliostat
