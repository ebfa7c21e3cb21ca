#pragma once

#include <boost/container/small_vector.hpp>
#include <span>
#include <vector>

#include "fabric/demand.h"
#include "fabric/fabric.h"

namespace heliostat::forecasting {

// A ToR that has wanted no circuit for this long starts a new history.
inline constexpr Duration kLongestPause = 5s;

// A stretch that began when a pair came to want more circuits, and ends when it wants none, or more again.
struct Burst {
  Time start;
  Time end = kNever;
  TorId dst;
  std::uint8_t circuits = 0;
  std::uint8_t back = 0;  // How many places before it the pair's previous burst stands; 0 if there is none.
};

struct PairCircuits {
  TorId dst;
  std::uint8_t circuits = 0;

  friend bool operator==(const PairCircuits&, const PairCircuits&) = default;
};
using PairList = boost::container::small_vector<PairCircuits, 16>;

// How many circuits a steady rate earns on an idle fabric.
std::uint8_t circuits_for(const Fabric& fabric, Rate rate);

// The latest bursts of one ToR, in the order in which they began.
class BurstHistory {
 public:
  static constexpr std::size_t kMostBursts = 255;
  static constexpr std::ptrdiff_t kNone = -1;

  // Adds to `rises` the pairs that want more circuits than in the last row. Returns whether any burst began,
  // grew or ended.
  bool take(const Fabric& fabric, Time now, const RowView& row, PairList& rises);

  [[nodiscard]] std::ptrdiff_t size() const { return std::ssize(bursts_); }
  [[nodiscard]] const Burst& operator[](std::ptrdiff_t index) const {
    return bursts_[static_cast<std::size_t>(index)];
  }
  // The same pair's burst before this one, or kNone.
  [[nodiscard]] std::ptrdiff_t previous(std::ptrdiff_t index) const {
    const std::uint8_t back = (*this)[index].back;
    return back == 0 || back > index ? kNone : index - back;
  }
  // What the pair wants now.
  [[nodiscard]] std::uint8_t circuits(TorId dst) const;

 private:
  void rise(Time now, PairCircuits pair, Duration ramp);
  Burst* latest(TorId dst);

  PairList sending_;  // In rising order of `dst`.
  Time changed_at_ = kLongAgo;
  std::vector<Burst> bursts_;
};

}  // namespace heliostat::forecasting
