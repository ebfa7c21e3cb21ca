// The requests that a log remembers beyond its most recent ones, so that a late repeat has no effect either.
#pragma once

#include <vector>

#include "base/enum_names.h"
#include "base/ids.h"

namespace heliostat {

// How a request that has committed stands. The log records this before any client is told, so that a repeat
// gets the same answer. Earlier formats have a flag in its place, which reads as one of the first two.
enum class RequestEnd : std::uint8_t {
  kDone,
  kUnfinished,  // A later request undid it before it was done, or it is a change of members not seen
                // complete.
  kReplaced,    // A schedule that another cut short.
  kOpen,        // A schedule, pins or a pause that the switches have yet to be seen to hold.
};
constexpr auto enum_names(RequestEnd) {
  return std::to_array<std::string_view>({"done", "unfinished", "replaced", "open"});
}

struct RememberedRequest {
  RequestId id;
  RequestEnd end = RequestEnd::kDone;

  [[nodiscard]] bool unfinished() const {
    return end == RequestEnd::kUnfinished || end == RequestEnd::kReplaced;
  }
};

struct RequestArchive {
  // It holds at least the last kLeastKept, and forgets older ones a batch at a time.
  static constexpr std::size_t kLeastKept = 250'000;
  static constexpr std::size_t kBatch = 4096;
  static constexpr bool kStoredByPosition = true;  // For tagged_codec.h.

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
