// What a ToR says about its traffic.
#pragma once

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <span>
#include <vector>

#include "base/id_limits.h"
#include "base/units.h"
#include "fabric/settings/spines.h"

namespace heliostat {

// A row has room for a pair on each demand-aware spine, and for others that may take their places.
constexpr std::size_t most_row_entries(std::size_t spines) { return std::max<std::size_t>(spines, 16) + 32; }
// Pairs under the threshold are named only until a row has this many, which is enough to fill its ports. Each
// that waits is work for the planner.
constexpr std::size_t most_light_row_entries(std::size_t spines) { return spines + 8; }

inline constexpr std::size_t kUsualRowEntries = most_row_entries(0);
inline constexpr std::size_t kMaxRowEntries = most_row_entries(kMaxDemandAwareSpines);
inline constexpr Rate kMaxDemand = gbps(1'000'000);

inline constexpr std::uint8_t kAlways = 100;

// What a pair is expected to send while a circuit that is planned now would be lit.
struct Demand {
  Rate rate;
  int share = kAlways;  // Percent of that time in which it sends at that rate.

  // What its `k`-th circuit would carry, counting from 1.
  [[nodiscard]] constexpr Rate carried(Rate link, std::int64_t k) const {
    return on_average(std::clamp(rate - link * (k - 1), Rate(), link));
  }
  // What so many circuits would leave to the rotors and static spines.
  [[nodiscard]] constexpr Rate beyond(Rate link, std::int64_t circuits) const {
    return on_average(std::max(rate - link * circuits, Rate()));
  }
  [[nodiscard]] constexpr Rate mean() const { return on_average(rate); }
  // How many circuits would each carry at least `bar`. `rate` is at most kMaxDemand, which allows the quicker
  // 32-bit division.
  [[nodiscard]] constexpr int circuits_wanted(Rate link, Rate bar) const {
    if (share != kAlways) bar = bar * kAlways / share;
    if (bar > link) return 0;
    return static_cast<int>(static_cast<std::uint32_t>((rate + link - bar).value) /
                            static_cast<std::uint32_t>(link.value));
  }
  friend bool operator==(const Demand&, const Demand&) = default;

 private:
  [[nodiscard]] constexpr Rate on_average(Rate part) const { return part * share / kAlways; }
};

struct PairDemand {
  TorId dst;
  ShortRate rate;
  std::uint8_t share = kAlways;

  [[nodiscard]] Demand demand() const { return {rate, share}; }
  friend bool operator==(const PairDemand&, const PairDemand&) = default;
};

// The whole demand of one ToR. It replaces the row before it. A pair that is not named has no circuit in use,
// and too little demand to earn one before those that are.
struct RowView {
  TorId src;
  Rate remainder;  // Evenly spread traffic, and pairs too small to name.
  Bytes free_buffer;
  std::span<const PairDemand> pairs;  // In rising order of `dst`.
  bool congested = false;             // Its queues have stood for longer than a move takes.
  // The remainder has heavy pairs, which a ration holds back. So it may be far from evenly spread.
  bool partial = false;

  [[nodiscard]] bool well_formed() const;
};

// A row that holds its pairs in place, so that a table of usual rows needs no other memory.
struct DemandRow {
  TorId src;
  Rate remainder;
  Bytes free_buffer;
  boost::container::small_vector<PairDemand, kUsualRowEntries> pairs;
  bool congested = false;
  bool partial = false;

  [[nodiscard]] RowView view() const {
    return {src, remainder, free_buffer, {pairs.data(), pairs.size()}, congested, partial};
  }
  void assign(const RowView& row);
};

// Any number of rows in two allocations, as messages carry them.
struct DemandRows {
  struct Head {
    TorId src;
    ShortRate remainder;
    Bytes free_buffer;
    std::uint32_t pairs_end = 0;
    bool congested = false;
    bool partial = false;
  };

  std::vector<Head> heads;
  std::vector<PairDemand> pairs;

  [[nodiscard]] std::size_t size() const { return heads.size(); }
  [[nodiscard]] bool empty() const { return heads.empty(); }
  [[nodiscard]] RowView operator[](std::size_t index) const {
    const Head& head = heads[index];
    const std::size_t first = index == 0 ? 0 : heads[index - 1].pairs_end;
    return {head.src,       head.remainder, head.free_buffer, {pairs.data() + first, head.pairs_end - first},
            head.congested, head.partial};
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

}  // namespace heliostat
