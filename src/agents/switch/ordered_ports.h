#pragma once

#include <boost/dynamic_bitset.hpp>

#include "base/ids.h"

namespace heliostat {

// A set of ports that is visited in order of their numbers. That needs no sorting, and reads their tables
// from front to back.
class OrderedPorts {
 public:
  explicit OrderedPorts(std::size_t ports) : bits_(ports) {}

  void add(TorId port) { bits_.set(port.value); }
  [[nodiscard]] bool contains(TorId port) const { return bits_.test(port.value); }

  // Removes those for which `keep(port)` is false.
  void keep_if(auto&& keep) {
    for (std::size_t at = bits_.find_first(); at != Bits::npos; at = bits_.find_next(at))
      bits_.set(at, keep(TorId(at)));
  }

 private:
  using Bits = boost::dynamic_bitset<std::uint64_t>;

  Bits bits_;
};

}  // namespace heliostat
