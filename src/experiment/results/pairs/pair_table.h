#pragma once

#include <numeric>

#include "experiment/results/record/byte_accounts.h"
#include "experiment/results/result_files.h"
#include "protocol/pair_book.h"

namespace heliostat {

struct PairRow : PairBytes {
  static constexpr std::int64_t kNoFlow = -1;

  Bytes offered;
  std::int64_t longest_flow_us = kNoFlow;  // Distribution::kInfinite if one never finished.

  [[nodiscard]] std::uint32_t key() const { return (std::uint32_t{src.value} << 16U) | dst.value; }
  [[nodiscard]] Bytes delivered() const { return std::reduce(by_path.items.begin(), by_path.items.end()); }
  // Refused, or still queued at the end.
  [[nodiscard]] Bytes unsent() const { return offered - delivered() - dropped; }
  void add(const PairRow& other);
};

// The rows of pairs.csv. Past its limit, the pairs that lost least, and then sent least, join their source's
// row to all ToRs.
class PairTable {
 public:
  explicit PairTable(std::size_t tors, std::size_t most_pairs = std::size_t{1} << 20);

  // In order of key. A pair may come in several parts.
  void add(PairRow row);
  // Call it once, after all rows. Makes each column add up to the run's total.
  void balance(const ByteAudit& audit, double waited_byte_nanos);

  [[nodiscard]] std::span<const PairRow> rows() const { return rows_; }
  [[nodiscard]] Result<> write(const std::filesystem::path& path) const;
  // Those that lost most, or else waited most, for the report.
  [[nodiscard]] Json worst() const;

 private:
  using Rank = std::tuple<Bytes, Bytes, std::uint32_t>;

  static Rank rank_of(const PairRow& row);
  void keep_most();
  void place_missing(Bytes unsent, bool had_faults);
  void place_untraced(const ByteTotals& totals);
  void match_columns(const ByteTotals& totals);
  void share_waits(double waited_byte_nanos);

  std::size_t most_pairs_;
  std::vector<PairRow> rows_;        // In order of key.
  std::optional<Rank> least_kept_;   // Once some rows have had to go.
  IdVector<TorId, PairRow> to_all_;  // Apart until balance().
};

}  // namespace heliostat
