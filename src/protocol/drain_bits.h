#pragma once

#include <vector>

#include "fabric/drain.h"

namespace heliostat {

// Some of the drains of a host's orders, by their places in that list.
struct DrainBits {
  static constexpr std::size_t kWordBits = 64;

  std::vector<std::uint64_t> words;  // The last is not 0, so equal sets compare equal.

  static DrainBits every() { return {std::vector(kMostDrains / kWordBits, ~std::uint64_t{0})}; }

  void add(std::size_t index) {
    words.resize(std::max(words.size(), (index / kWordBits) + 1));
    words[index / kWordBits] |= std::uint64_t{1} << (index % kWordBits);
  }
  void add(const DrainBits& others) {
    words.resize(std::max(words.size(), others.words.size()));
    for (std::size_t each = 0; each < others.words.size(); ++each) words[each] |= others.words[each];
  }
  [[nodiscard]] bool empty() const { return words.empty(); }
  [[nodiscard]] bool has(std::size_t index) const {
    return index / kWordBits < words.size() && ((words[index / kWordBits] >> (index % kWordBits)) & 1) != 0;
  }

  [[nodiscard]] bool well_formed() const { return words.size() <= kMostDrains / kWordBits; }
  friend auto operator<=>(const DrainBits&, const DrainBits&) = default;
};

inline DrainBits drain_bit(std::size_t index) {
  DrainBits bits;
  bits.add(index);
  return bits;
}

}  // namespace heliostat
