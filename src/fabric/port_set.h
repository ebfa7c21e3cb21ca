#pragma once

#include <array>
#include <bit>
#include <cstdint>

#include "fabric/settings/spines.h"

namespace heliostat {

// Some of one ToR's ports on the demand-aware spines, which are counted from 0. Unlike std::bitset it is a
// plain struct, so a message can hold it.
struct PortSet {
  static constexpr std::size_t kBits = 64;

  std::array<std::uint64_t, kMaxDemandAwareSpines / kBits> words{};

  static constexpr PortSet only(std::size_t port) {
    PortSet ports;
    ports.set(port, true);
    return ports;
  }
  static constexpr PortSet below(std::size_t end) {
    PortSet ports;
    for (std::size_t index = 0; index < end / kBits; ++index) ports.words[index] = ~std::uint64_t{0};
    if (end % kBits != 0) ports.words[end / kBits] = (std::uint64_t{1} << (end % kBits)) - 1;
    return ports;
  }

  [[nodiscard]] constexpr bool has(std::size_t port) const {
    return ((words[port / kBits] >> (port % kBits)) & 1) != 0;
  }
  [[nodiscard]] constexpr bool empty() const { return *this == PortSet(); }
  [[nodiscard]] constexpr int size() const {
    int count = 0;
    for (const std::uint64_t word : words) count += word == 0 ? 0 : std::popcount(word);
    return count;
  }
  constexpr void set(std::size_t port, bool member) {
    const std::uint64_t bit = std::uint64_t{1} << (port % kBits);
    words[port / kBits] = (words[port / kBits] & ~bit) | (member ? bit : 0);
  }
  // In rising order. `visit` may remove the port that it is given.
  constexpr void for_each(auto&& visit) const {
    for (std::size_t index = 0; index < words.size(); ++index) {
      for (std::uint64_t left = words[index]; left != 0; left &= left - 1)
        visit((index * kBits) + static_cast<std::size_t>(std::countr_zero(left)));
    }
  }

  friend constexpr PortSet operator&(PortSet a, const PortSet& b) {
    for (std::size_t index = 0; index < a.words.size(); ++index) a.words[index] &= b.words[index];
    return a;
  }
  friend constexpr PortSet operator|(const PortSet& a, const PortSet& b) { return ~(~a & ~b); }
  friend constexpr PortSet operator~(PortSet ports) {
    for (std::uint64_t& word : ports.words) word = ~word;
    return ports;
  }
  friend constexpr bool operator==(const PortSet&, const PortSet&) = default;
};

}  // namespace heliostat
