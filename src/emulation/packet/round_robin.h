#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <functional>
#include <numeric>

namespace heliostat::packet {

// A set of numbers below a multiple of 64, whose members take turns.
template <std::size_t kBelow>
class RoundRobinBelow {
 public:
  static constexpr std::size_t kSize = kBelow;
  // Where a turn starts. Each user of a set keeps its own.
  using Cursor = std::uint16_t;

  [[nodiscard]] bool contains(std::size_t number) const {
    return (words_[number / 64] >> (number % 64) & 1) != 0;
  }
  [[nodiscard]] bool empty() const {
    return std::reduce(words_.begin(), words_.end(), std::uint64_t{0}, std::bit_or()) == 0;
  }
  void set(std::size_t number, bool member) {
    std::uint64_t& word = words_[number / 64];
    word = (word & ~(std::uint64_t{1} << (number % 64))) | (std::uint64_t{member} << (number % 64));
  }

  friend RoundRobinBelow operator|(RoundRobinBelow a, const RoundRobinBelow& b) {
    for (std::size_t index = 0; index < kWords; ++index) a.words_[index] |= b.words_[index];
    return a;
  }
  friend RoundRobinBelow operator&(RoundRobinBelow a, const RoundRobinBelow& b) {
    for (std::size_t index = 0; index < kWords; ++index) a.words_[index] &= b.words_[index];
    return a;
  }

  // Offers the turn to each member from the cursor on, until `take` returns true, and moves the cursor past
  // that member. Only the call that returns true may change the set.
  bool offer(Cursor& cursor, auto&& take) const {
    const std::uint64_t ahead = ~std::uint64_t{0} << (cursor % 64);
    for (std::size_t step = 0; step <= kWords; ++step) {
      const std::size_t index = (cursor / 64 + step) % kWords;
      std::uint64_t word = words_[index];
      if (step == 0) word &= ahead;
      if (step == kWords) word &= ~ahead;
      for (; word != 0; word &= word - 1) {
        const std::size_t number = index * 64 + static_cast<std::size_t>(std::countr_zero(word));
        if (!take(number)) continue;
        cursor = static_cast<Cursor>((number + 1) % kSize);
        return true;
      }
    }
    return false;
  }

  [[nodiscard]] bool any_of(auto&& holds) const {
    Cursor from = 0;
    return offer(from, holds);
  }

  void for_each(auto&& visit, Cursor from = 0) const {
    offer(from, [&](std::size_t number) {
      visit(number);
      return false;
    });
  }

 private:
  static_assert(kSize % 64 == 0);
  static constexpr std::size_t kWords = kSize / 64;
  std::array<std::uint64_t, kWords> words_{};
};

using RoundRobin = RoundRobinBelow<256>;  // Of ToRs.

}  // namespace heliostat::packet
