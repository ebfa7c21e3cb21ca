// The newest row of each ToR, with the guesses about its pairs.
#pragma once

#include <boost/container/small_vector.hpp>

#include "base/prefetch.h"
#include "control/planner/planner.h"
#include "control/planner/terms.h"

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

  // Of its `k`-th circuit, from 1.
  [[nodiscard]] Worth worth(int k) const {
    const Worth carried = std::min(std::max(total - ((k - 1) * kFullLink), 0), kFullLink);
    if (share == kAlways) [[likely]]
      return carried;
    // Bytes are dropped when the other spines are full, and a pair that pauses fills them itself. So the time
    // in which it sends counts for more, the more of its traffic this circuit leaves to them: double for four
    // links.
    constexpr std::int64_t kUsual = std::int64_t{4} * kFullLink;
    const std::int64_t sending = share * (kUsual + std::max(total - (k * kFullLink), 0));
    return static_cast<Worth>(carried * sending / (sending + ((kAlways - share) * kUsual)));
  }
  // The circuits that would carry anything, and those that would each be worth `bar`.
  [[nodiscard]] int in_use() const { return (total + kFullLink - 1) / kFullLink; }
  [[nodiscard]] int wanted(Worth bar) const {
    int circuits = share == kAlways ? total / kFullLink : 0;
    while (worth(circuits + 1) >= bar) ++circuits;
    return circuits;
  }
};

// Converts between rates and worths without dividing.
class WorthScale {
 public:
  explicit WorthScale(Rate link)
      : link_(link),
        most_(link * static_cast<std::int64_t>(kSpinesInSet + 1)),
        scale_(((std::int64_t{kFullLink} << kBits) / link.value) + 1) {}

  [[nodiscard]] Worth worth_of(Rate rate) const {
    return static_cast<Worth>((std::min(rate, most_).value * scale_) >> kBits);
  }
  [[nodiscard]] Rate rate_of(Worth worth) const { return link_ * worth / kFullLink; }
  [[nodiscard]] Claim claim(const PairEntry& pair) const {
    return {std::max(worth_of(pair.rate), pair.rate.value > 0 ? 1 : 0), pair.share};
  }

 private:
  static constexpr int kBits = 32;

  Rate link_;
  Rate most_;
  std::int64_t scale_;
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
