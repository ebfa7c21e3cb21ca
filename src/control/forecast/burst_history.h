#pragma once

#include <boost/container/small_vector.hpp>
#include <span>
#include <vector>

#include "fabric/demand.h"
#include "fabric/fabric.h"

namespace heliostat::forecasting {

// A ToR that has wanted no circuit for this long starts a new history.
inline constexpr Duration kLongestPause = 5s;
// But after bursts that add up to so many flight times of one circuit, as a job's do, only after this long.
inline constexpr int kFlightsOfJob = 16;
inline constexpr Duration kLongestPauseOfJob = 66s;

// A stretch that began when a pair came to want more circuits, and ends when it wants none, or more again.
struct Burst {
  Time start;
  Time end = kNever;
  TorId dst;
  std::uint8_t circuits = 0;
};

struct PairCircuits {
  TorId dst;
  std::uint8_t circuits = 0;

  friend bool operator==(const PairCircuits&, const PairCircuits&) = default;
};
using PairList = boost::container::small_vector<PairCircuits, 16>;

// How many circuits a steady rate would earn if there were spines enough.
int circuits_filled_by(const Fabric& fabric, TorId src, TorId dst, Rate rate);
// How many it earns on an idle fabric.
std::uint8_t circuits_for(const Fabric& fabric, TorId src, TorId dst, Rate rate);

// The latest bursts of one ToR, and the largest of those before, in the order in which they began.
class BurstHistory {
 public:
  static constexpr std::size_t kMostBursts = 256;
  static constexpr std::size_t kMostSpared = 128;
  static constexpr std::ptrdiff_t kNone = -1;

  // Adds to `rises` the pairs that want more circuits than in the last row. Returns whether any burst began,
  // grew or ended.
  bool take(const Fabric& fabric, Time now, const RowView& row, PairList& rises);
  [[nodiscard]] Duration longest_pause() const {
    return to_be_job_ > 0s ? kLongestPause : kLongestPauseOfJob;
  }
  // Starts to load what the next change will read.
  void prefetch() const;

  // How many bursts have dropped out. With an index, it gives a recent burst a number that lasts.
  [[nodiscard]] std::ptrdiff_t forgotten() const { return forgotten_; }
  [[nodiscard]] std::ptrdiff_t size() const { return std::ssize(bursts_); }
  [[nodiscard]] const Burst& operator[](std::ptrdiff_t index) const {
    return bursts_[static_cast<std::size_t>(index)];
  }
  // The receivers of the bursts, which are quicker to search.
  [[nodiscard]] std::span<const TorId> receivers() const { return receivers_; }
  // The pair's last burst before that index, or kNone.
  [[nodiscard]] std::ptrdiff_t last_before(std::ptrdiff_t index, TorId dst) const;
  // What the pair wants now.
  [[nodiscard]] std::uint8_t circuits(TorId dst) const;

 private:
  void rise(Time now, PairCircuits pair, Duration ramp);
  Burst* latest(TorId dst);
  void make_room(Time now);

  PairList sending_;  // In rising order of `dst`.
  Time changed_at_ = kLongAgo;
  Duration to_be_job_ = 1ns;  // The circuit time that this history still lacks.
  std::ptrdiff_t forgotten_ = 0;
  std::size_t spared_ = 0;
  std::vector<Burst> bursts_;
  std::vector<TorId> receivers_;
};

}  // namespace heliostat::forecasting
