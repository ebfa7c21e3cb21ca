#pragma once

#include <memory>
#include <optional>

#include "fabric/topology.h"

namespace heliostat {

// Topology::unreachable_pairs a slice at a time. With few spines left on a large fabric, it takes seconds.
class UnreachableCount {
 public:
  // `topology` outlives this.
  UnreachableCount(const Topology& topology, Outages outages);
  UnreachableCount(const UnreachableCount&) = delete;
  UnreachableCount& operator=(const UnreachableCount&) = delete;
  ~UnreachableCount();

  // Goes on from one ToR to the next until it has done so much work, in units of a few nanoseconds. Returns
  // the count once that is whole.
  std::optional<std::uint64_t> advance(std::size_t work);

 private:
  class Search;
  std::unique_ptr<Search> search_;
};

}  // namespace heliostat
