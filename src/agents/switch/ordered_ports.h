#pragma once

#include <bit>
#include <vector>

#include "base/ids.h"

namespace heliostat {

// A set of ports that is visited in order of their numbers. That needs no sorting, and reads their tables
// from front to back.
class OrderedPorts {
 public:
  explicit OrderedPorts(std::size_t ports) : words_((ports + kBits - 1) / kBits) {}

  void add(TorId port) { words_[port.value / kBits] |= bit(port.value); }
  [[nodiscard]] bool contains(TorId port) const {
    return (words_[port.value / kBits] & bit(port.value)) != 0;
  }

  // Removes those for which `keep(port)` is false. That must add none.
  void keep_if(auto&& keep) {
    for (std::size_t at = 0; at < words_.size(); ++at) {
      for (std::uint64_t left = words_[at]; left != 0; left &= left - 1) {
        const std::size_t port = (at * kBits) + std::countr_zero(left);
        if (!keep(TorId(port))) words_[at] &= ~bit(port);
      }
    }
  }

 private:
  static constexpr std::size_t kBits = 64;
  static std::uint64_t bit(std::size_t port) { return std::uint64_t{1} << (port % kBits); }

  std::vector<std::uint64_t> words_;
};

}  // namespace heliostat
