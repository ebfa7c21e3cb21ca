#include "fabric/demand.h"

namespace heliostat {
namespace {

bool is_demand(Rate rate) { return rate >= Rate() && rate <= kMaxDemand; }

}  // namespace

bool RowView::well_formed() const {
  bool good = is_tor(src) && is_demand(remainder) && free_buffer >= Bytes() && pairs.size() <= kMaxRowEntries;
  int last = -1;
  for (const PairDemand& pair : pairs) {
    good &= is_tor(pair.dst) && pair.dst != src && pair.dst.value > last && is_demand(pair.rate) &&
            pair.share > 0 && pair.share <= kAlways;
    last = pair.dst.value;
  }
  return good;
}

void DemandRow::assign(const RowView& row) {
  src = row.src;
  remainder = row.remainder;
  free_buffer = row.free_buffer;
  congested = row.congested;
  partial = row.partial;
  pairs.resize(row.pairs.size(), boost::container::default_init);
  std::ranges::copy(row.pairs, pairs.data());
}

void DemandRows::reserve(std::size_t rows) {
  constexpr std::size_t kUsualPairs = 10;
  heads.reserve(rows);
  pairs.reserve(rows * kUsualPairs);
}

void DemandRows::add(const RowView& row) {
  pairs.insert(pairs.end(), row.pairs.begin(), row.pairs.end());
  heads.push_back({row.src, row.remainder, row.free_buffer, static_cast<std::uint32_t>(pairs.size()),
                   row.congested, row.partial});
}

bool DemandRows::well_formed() const {
  if (!std::ranges::is_sorted(heads, {}, &Head::pairs_end)) return false;
  if (pairs.size() != (empty() ? 0 : heads.back().pairs_end)) return false;
  return std::ranges::all_of(views(), &RowView::well_formed);
}

DemandRows packed(const std::vector<DemandRow>& rows) {
  DemandRows all;
  for (const DemandRow& row : rows) all.add(row.view());
  return all;
}

}  // namespace heliostat
