// Sixteen 16-bit numbers at a time, in the vector instructions that every processor has.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <cstring>

#ifdef __SSE2__
#include <emmintrin.h>
#endif

namespace heliostat::planning {

class Sixteen {
 public:
  static constexpr unsigned kSize = 16;

  Sixteen() = default;

  template <class T>
    requires(sizeof(T) == 2)
  static Sixteen load(const T* values) {
    Sixteen loaded;
    std::memcpy(&loaded.low_, values, sizeof(Half));
    std::memcpy(&loaded.high_, values + (kSize / 2), sizeof(Half));
    return loaded;
  }
  void store(std::int16_t* values) const {
    std::memcpy(values, &low_, sizeof(Half));
    std::memcpy(values + (kSize / 2), &high_, sizeof(Half));
  }

  // Both give one bit for each number, the first lowest.
  [[nodiscard]] std::uint64_t equal_to(int value) const {
    return bits(low_ == all(value), high_ == all(value));
  }
  [[nodiscard]] std::uint64_t less_than(int value) const {
    return bits(low_ < all(value), high_ < all(value));
  }

  // With `value` wherever the lowest sixteen bits of `places` say.
  [[nodiscard]] Sixteen with(std::uint64_t places, int value) const {
    constexpr Half kLowBits{1, 2, 4, 8, 16, 32, 64, 128};
    const Half chosen = all(static_cast<int>(places));
    return {(chosen & kLowBits) == 0 ? low_ : all(value),
            (chosen & (kLowBits << 8)) == 0 ? high_ : all(value)};
  }

  // With `value` wherever `keys` has `key`.
  [[nodiscard]] Sixteen with_at(Sixteen keys, int key, int value) const {
    return {keys.low_ == all(key) ? all(value) : low_, keys.high_ == all(key) ? all(value) : high_};
  }
  // Where `other` is off by more than these numbers, which are not negative, divided by `kParts`. Below
  // `exact_up_to`, any difference counts.
  template <int kParts>
  [[nodiscard]] std::uint64_t far_from(Sixteen other, int exact_up_to) const {
    const auto far = [&](Half ours, Half theirs) {
      const Half slack = (ours > all(exact_up_to)) & (theirs > all(exact_up_to)) & (ours / all(kParts));
      return (theirs > ours + slack) | (theirs < ours - slack);
    };
    return bits(far(low_, other.low_), far(high_, other.high_));
  }

  // The larger of each two, or their sum if both are at least `from`. No sum is raised above `most`.
  [[nodiscard]] Sixteen joined_with(Sixteen other, int from, int most) const {
    const auto join = [&](Half ours, Half theirs) {
      const Half sum = smaller(ours + theirs, all(most)) & (smaller(ours, theirs) >= all(from));
      return larger(larger(ours, theirs), sum);
    };
    return {join(low_, other.low_), join(high_, other.high_)};
  }

  [[nodiscard]] int least() const {
    Half low = smaller(low_, high_);
    low = smaller(low, __builtin_shufflevector(low, low, 4, 5, 6, 7, 0, 1, 2, 3));
    low = smaller(low, __builtin_shufflevector(low, low, 2, 3, 0, 1, 6, 7, 4, 5));
    return smaller(low, __builtin_shufflevector(low, low, 1, 0, 3, 2, 4, 5, 6, 7))[0];
  }

  friend Sixteen operator+(Sixteen a, Sixteen b) { return {a.low_ + b.low_, a.high_ + b.high_}; }

 private:
  using Half = std::int16_t __attribute__((vector_size(kSize)));

  Sixteen(Half low, Half high) : low_(low), high_(high) {}

  static Half all(int value) { return Half{} + static_cast<std::int16_t>(value); }
  static Half smaller(Half a, Half b) { return a < b ? a : b; }
  static Half larger(Half a, Half b) { return a > b ? a : b; }
  static std::uint64_t bits(Half low, Half high) {
#ifdef __SSE2__
    return static_cast<unsigned>(
        _mm_movemask_epi8(_mm_packs_epi16(std::bit_cast<__m128i>(low), std::bit_cast<__m128i>(high))));
#else
    std::uint64_t set = 0;
    for (unsigned i = 0; i < kSize / 2; ++i) set |= std::uint64_t((low[i] & 1) | (high[i] & 0x100)) << i;
    return set;
#endif
  }

  Half low_{};
  Half high_{};
};

}  // namespace heliostat::planning
