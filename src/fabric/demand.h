// What a ToR says about its traffic.
#pragma once

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <span>
#include <vector>

#include "base/id_limits.h"
#include "base/units.h"

namespace heliostat {

inline constexpr std::size_t kMaxRowEntries = 48;
inline constexpr Rate kMaxDemand = gbps(1'000'000);

struct PairDemand {
  TorId dst;
  ShortRate rate;  // Arrival rate, plus what would clear the backlog in good time.

  friend bool operator==(const PairDemand&, const PairDemand&) = default;
};

// The whole demand of one ToR. It replaces the row before it: a pair that is not named has no demand.
struct RowView {
  TorId src;
  Rate remainder;  // Evenly spread traffic, and pairs too small to name.
  Bytes free_buffer;
  std::span<const PairDemand> pairs;  // In rising order of `dst`.

  [[nodiscard]] bool well_formed() const;
};

// A row that holds its pairs in place, so that a table of rows needs no other memory.
struct DemandRow {
  TorId src;
  Rate remainder;
  Bytes free_buffer;
  boost::container::small_vector<PairDemand, kMaxRowEntries> pairs;

  [[nodiscard]] RowView view() const { return {src, remainder, free_buffer, {pairs.data(), pairs.size()}}; }
  void assign(const RowView& row);
};

// Any number of rows in two allocations, as messages carry them.
struct DemandRows {
  struct Head {
    TorId src;
    ShortRate remainder;
    Bytes free_buffer;
    std::uint32_t pairs_end = 0;
  };

  std::vector<Head> heads;
  std::vector<PairDemand> pairs;

  [[nodiscard]] std::size_t size() const { return heads.size(); }
  [[nodiscard]] bool empty() const { return heads.empty(); }
  [[nodiscard]] RowView operator[](std::size_t index) const {
    const Head& head = heads[index];
    const std::size_t first = index == 0 ? 0 : heads[index - 1].pairs_end;
    return {head.src, head.remainder, head.free_buffer, {pairs.data() + first, head.pairs_end - first}};
  }
  [[nodiscard]] auto views() const {
    return std::views::iota(std::size_t{0}, size()) |
           std::views::transform([this](std::size_t index) { return (*this)[index]; });
  }
  // Makes room for so many rows of a usual length.
  void reserve(std::size_t rows);
  void add(const RowView& row);
  [[nodiscard]] bool well_formed() const;
};

DemandRows packed(const std::vector<DemandRow>& rows);

// How many circuits a pair wants: the k-th counts once it would carry at least `threshold`. `demand` is at
// most kMaxDemand, which allows the quicker 32-bit division.
constexpr std::int64_t circuits_wanted(Rate demand, Rate link, Rate threshold) {
  return static_cast<std::uint32_t>((demand + link - threshold).value) /
         static_cast<std::uint32_t>(link.value);
}

}  // namespace heliostat
