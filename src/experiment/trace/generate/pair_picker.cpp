#include "experiment/trace/generate/pair_picker.h"

#include <algorithm>

#include "experiment/trace/generate/portable_power.h"
#include "formats/text/csv_reader.h"
#include "formats/trace_file.h"

namespace heliostat {
namespace {

constexpr double kZipfExponent = 0.6;
constexpr std::size_t kMaxWeightedPairs = std::size_t{1} << 24;
constexpr double kMaxWeight = 1e30;

std::vector<TorId> shuffled_tors(std::size_t tors, Random& random) {
  std::vector<TorId> ranking;
  for (const TorId tor : id_range<TorId>(0, tors)) ranking.push_back(tor);
  random.shuffle(ranking);
  return ranking;
}

}  // namespace

PairPicker PairPicker::zipf(std::size_t tors, Random& random) {
  const std::vector<TorId> senders = shuffled_tors(tors, random);
  const std::vector<TorId> receivers = shuffled_tors(tors, random);
  PairPicker picker;
  picker.ends_independent_ = true;
  double total = 0;
  for (std::size_t rank = 0; rank < tors; ++rank) {
    total += 1 / portable_power(static_cast<double>(rank + 1), kZipfExponent);
    picker.entries_.push_back({senders[rank], receivers[rank]});
    picker.cumulative_weights_.push_back(total);
  }
  return picker;
}

Result<PairPicker> PairPicker::from_file(const std::filesystem::path& path, std::size_t tors) {
  enum Column : std::uint8_t { kSrc, kDst, kWeight };
  const std::vector<CsvColumn> columns = {{{"src"}}, {{"dst"}}, {{"weight", "pdf_num_bytes"}}};
  CsvReader csv = HELIO_TRY(CsvReader::open(path, columns));
  PairPicker picker;
  double total = 0;
  while (HELIO_TRY(csv.next())) {
    const TorId src = HELIO_TRY(csv.parse(kSrc, parse_tor, tors));
    const TorId dst = HELIO_TRY(csv.parse(kDst, parse_tor, tors));
    const double weight = HELIO_TRY(csv.parse(kWeight, parse_unambiguous_decimal, kMaxWeight));
    picker.tors_per_copy_ = std::max<std::size_t>(picker.tors_per_copy_, std::max(src, dst).value + 1);
    if (src == dst || weight == 0) continue;
    if (picker.entries_.size() == kMaxWeightedPairs)
      return csv.lines().error("more than {} pairs", kMaxWeightedPairs);
    total += weight;
    picker.entries_.push_back({src, dst});
    picker.cumulative_weights_.push_back(total);
  }
  if (picker.entries_.empty()) return csv.lines().error("no pair of different ToRs has a weight above 0");
  picker.copies_ = tors / picker.tors_per_copy_;
  return picker;
}

Endpoints PairPicker::draw(Random& random) const {
  Endpoints pair = draw_entry(random);
  if (ends_independent_) {
    do {
      pair.dst = draw_entry(random).dst;
    } while (pair.dst == pair.src);
    return pair;
  }
  const std::size_t offset = random.below(copies_) * tors_per_copy_;
  return {TorId(pair.src.value + offset), TorId(pair.dst.value + offset)};
}

const Endpoints& PairPicker::draw_entry(Random& random) const {
  const double point = random.fraction() * cumulative_weights_.back();
  return entries_[std::ranges::lower_bound(cumulative_weights_, point) - cumulative_weights_.begin()];
}

}  // namespace heliostat
