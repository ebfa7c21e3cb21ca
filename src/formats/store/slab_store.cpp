#include "formats/store/slab_store.h"

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>

namespace heliostat {
namespace {

using Position = std::uint16_t;  // Of a row within its slab.
static_assert(SlabStore::kSlabRows <= UINT16_MAX);

struct StoredRow {
  TraceRow row;
  Position rank = 0;  // Its place in the slab's time order.
};

}  // namespace

Result<> SlabStore::append(const TraceRow& row) {
  pending_.push_back(row);
  return pending_.size() == kSlabRows ? write_slab() : Result<>();
}

Result<> SlabStore::finish() {
  if (!pending_.empty()) HELIO_TRY(write_slab());
  pending_.shrink_to_fit();
  return {};
}

Result<> SlabStore::write_slab() {
  std::vector<Position> begins(tors_ + 1);
  for (const TraceRow& row : pending_) ++begins[row.src.value + 1];
  std::partial_sum(begins.begin(), begins.end(), begins.begin());
  HELIO_TRY(file_.append(std::span(begins)));

  std::vector<StoredRow> stored(pending_.size());
  Position rank = 0;
  for (const TraceRow& row : pending_) stored[begins[row.src.value]++] = {row, rank++};
  pending_.clear();
  ++slab_count_;
  return file_.append(std::span(stored));
}

void SlabStore::read(std::size_t slab, TorId first, TorId end, std::vector<TraceRow>& rows) const {
  const std::uint64_t table_bytes = (tors_ + 1) * sizeof(Position);
  const std::uint64_t slab_offset = slab * (table_bytes + kSlabRows * sizeof(StoredRow));
  const auto begin_of = [&](TorId tor) {
    Position position = 0;
    file_.read(slab_offset + std::min<std::size_t>(tor.value, tors_) * sizeof(Position),
               std::span(&position, 1));
    return position;
  };
  const Position begin = begin_of(first);
  std::vector<StoredRow> stored(begin_of(std::max(first, end)) - begin);
  file_.read(slab_offset + table_bytes + begin * sizeof(StoredRow), std::span(stored));

  // Ranks are distinct, so a row's place here is the number of lower ranks present. That beats any sort.
  std::array<std::uint64_t, kSlabRows / 64> present{};
  for (const StoredRow& each : stored) present[each.rank / 64] |= std::uint64_t{1} << (each.rank % 64);
  std::array<int, kSlabRows / 64> before{};
  std::transform_exclusive_scan(present.begin(), present.end(), before.begin(), 0, std::plus(),
                                std::popcount<std::uint64_t>);
  rows.resize(stored.size());
  for (const auto& [row, rank] : stored) {
    const std::uint64_t lower = present[rank / 64] & ((std::uint64_t{1} << (rank % 64)) - 1);
    rows[before[rank / 64] + std::popcount(lower)] = row;
  }
}

}  // namespace heliostat
