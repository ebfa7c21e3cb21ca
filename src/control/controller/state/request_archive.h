// The requests that a log remembers beyond its most recent ones, so that a late repeat has no effect either.
#pragma once

#include <vector>

#include "base/ids.h"

namespace heliostat {

struct RememberedRequest {
  RequestId id;
  // One that another request replaced or undid before it was done, or a change of members not seen complete.
  bool unfinished = false;
};

struct RequestArchive {
  // It holds at least the last kLeastKept, and forgets older ones a batch at a time.
  static constexpr std::size_t kLeastKept = 250'000;
  static constexpr std::size_t kBatch = 4096;

  std::vector<std::vector<RememberedRequest>> batches;  // Oldest first. Each is sorted by id.

  void add(const RememberedRequest& request);
  // Those of `other` count as the newer.
  void add(const RequestArchive& other);
  // The newest with this id, or null.
  [[nodiscard]] const RememberedRequest* find(RequestId id) const;
  [[nodiscard]] std::size_t size() const;
  [[nodiscard]] bool well_formed() const;
};

// Looks among the recent ones first. Null if neither has it.
const RememberedRequest* find_remembered(const std::vector<RememberedRequest>& recent,
                                         const RequestArchive& older, RequestId id);

}  // namespace heliostat
