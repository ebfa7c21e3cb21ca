// The newest row of each ToR, with the guesses about its pairs.
#pragma once

#include <boost/container/small_vector.hpp>

#include "base/prefetch.h"
#include "control/planner/planner.h"
#include "control/planner/terms/terms.h"

namespace heliostat::planning {

struct PairEntry {
  ShortRate rate;
  TorId dst;
  std::uint8_t share = kAlways;
  std::uint8_t guessed = 0;  // Circuits.
  std::uint8_t guess_worth = 0;

  [[nodiscard]] Demand demand() const { return {rate, share}; }
  [[nodiscard]] Rate mean() const {
    if (share == kAlways) [[likely]]
      return rate;
    return demand().mean();
  }
  friend bool operator==(const PairEntry&, const PairEntry&) = default;
};

// What each circuit of one pair is worth.
struct Claim {
  Worth total = 0;  // While it sends.
  int share = kAlways;
  Worth full = kFullLink;  // What one of its circuits can carry.

  // Of its `k`-th circuit, from 1.
  [[nodiscard]] Worth worth(int k) const {
    const Worth carried = std::min(std::max(total - ((k - 1) * full), 0), full);
    if (share == kAlways) [[likely]]
      return carried;
    // Bytes are dropped when the other spines are full, and a pair that pauses fills them itself. So the time
    // in which it sends counts for more, the more of its traffic this circuit leaves to them: double for four
    // links.
    const std::int64_t usual = std::int64_t{4} * full;
    const std::int64_t sending = share * (usual + std::max(total - (k * full), 0));
    return static_cast<Worth>(carried * sending / (sending + ((kAlways - share) * usual)));
  }
  // The circuits that would carry anything, and those that would each be worth `bar`.
  [[nodiscard]] int in_use() const { return filled_by(total + full - 1); }
  [[nodiscard]] int wanted(Worth bar) const {
    int circuits = share == kAlways ? filled_by(total) : 0;
    while (worth(circuits + 1) >= bar) ++circuits;
    return circuits;
  }
  // With one speed, this is a shift.
  [[nodiscard]] int filled_by(Worth amount) const { return amount / (kAllowsMixedSpeeds ? full : kFullLink); }
};

// Converts between rates and worths without dividing. kFullLink stands for the fabric's fastest circuit.
class WorthScale {
 public:
  // The fabric outlives the scale.
  explicit WorthScale(const Fabric& fabric)
      : link_(fabric.fastest_circuit()),
        mean_(fabric.sum_over_racks([&](const RackClass& racks) { return fabric.circuit_rate(racks); }) /
              static_cast<std::int64_t>(fabric.tors)),
        most_(link_ * static_cast<std::int64_t>(kSpinesInSet + 1)),
        scale_(((std::int64_t{kFullLink} << kBits) / link_.value) + 1),
        mixed_(link_ != fabric.link ? &fabric : nullptr) {}

  [[nodiscard]] Worth worth_of(Rate rate) const {
    return static_cast<Worth>((std::min(rate, most_).value * scale_) >> kBits);
  }
  [[nodiscard]] Rate rate_of(Worth worth) const { return link_ * worth / kFullLink; }
  // What one circuit of the pair carries. The worth is rounded up, so that traffic which fills a whole number
  // of circuits wants no more.
  [[nodiscard]] Rate circuit_rate(TorPair pair) const {
    return !is_mixed() ? link_ : mixed_->circuit_rate(pair.src, pair.dst);
  }
  [[nodiscard]] Worth full_circuit(TorPair pair) const {
    return !is_mixed() ? kFullLink
                       : static_cast<Worth>((circuit_rate(pair) * kFullLink + link_ - Rate(1)) / link_);
  }
  [[nodiscard]] Rate fastest_circuit() const { return link_; }
  [[nodiscard]] Rate mean_circuit() const { return mean_; }  // Over all ToRs.
  [[nodiscard]] Claim claim(TorId src, const PairEntry& pair) const {
    return {std::max(worth_of(pair.rate), pair.rate.value > 0 ? 1 : 0), pair.share,
            full_circuit({src, pair.dst})};
  }

 private:
  static constexpr int kBits = 32;

  [[nodiscard]] bool is_mixed() const { return kAllowsMixedSpeeds && mixed_ != nullptr; }

  Rate link_;
  Rate mean_;
  Rate most_;
  std::int64_t scale_;
  const Fabric* mixed_;  // Null if all circuits have one speed.
};

// One ToR's slot. A new row replaces the old one here before any work is done on either.
struct alignas(kCacheLineBytes) Row {
  static constexpr std::size_t kUsualPairs = 22;  // Makes five cache lines, which spread over a cache's sets.

  // Keeps the guesses.
  void assign(Time now, const RowView& row);
  // Returns the pair's entry.
  PairEntry set_guess(const Expectation& guess);
  // Zeros for a pair that has no entry.
  [[nodiscard]] PairEntry find(TorId dst) const {
    const auto found = std::ranges::find(pairs, dst, &PairEntry::dst);
    return found != pairs.end() ? *found : PairEntry{.dst = dst};
  }
  // Of all its pairs, while they send.
  [[nodiscard]] Rate named_rate() const {
    Rate sum;
    for (const PairEntry& pair : pairs) sum += pair.rate;
    return sum;
  }
  void prefetch() const {
    heliostat::prefetch(std::as_bytes(std::span(this, 1)).first<4 * kCacheLineBytes>());
  }

  Time heard_at;
  Bytes free_buffer;
  ShortRate remainder;
  bool congested = false;
  bool guessed = false;                                          // Whether any entry may hold a guess.
  boost::container::small_vector<PairEntry, kUsualPairs> pairs;  // In rising order of `dst`.
};

}  // namespace heliostat::planning
