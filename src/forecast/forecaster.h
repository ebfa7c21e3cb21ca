#pragma once

#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "fabric/notice.h"

namespace heliostat {

inline constexpr std::size_t kMaxJobs = 4096;  // A job that holds no notices makes room for a new one.
inline constexpr std::size_t kMaxJobNotices =
    1'000'000;  // Held at once, from arrival until their traffic ends.
inline constexpr std::size_t kSharedNotices = 2'000'000;   // Once all jobs together hold this many,
inline constexpr std::size_t kReservedJobNotices = 1'024;  // each may still hold this many.

// A pair whose announced traffic is about to start.
struct AwaitedPair {
  TorId src;
  TorId dst;
  int circuits = 0;
};

struct JobOutlook {
  GuessScore score;
  bool trusted = false;              // Whether its notices are acted on. They are judged either way.
  std::size_t notices = 0;           // Held.
  std::size_t notices_ahead = 0;     // Of those, the ones that start too far ahead to be given circuits yet.
  std::vector<AwaitedPair> awaited;  // The job is ready when each of these has so many circuits lit.
};

// Turns notices and past demand into circuits that the planner should light ahead of need. Every replica
// keeps one. Has no I/O, clock or randomness, and is not thread-safe.
class Forecaster {
 public:
  // Takes all of the notices or, with an error that names the limit, none. They are well formed, and their
  // times are by this replica's clock. A repeat counts twice, so the caller drops repeated messages.
  Result<> announce(Time now, std::string_view job, std::span<const Notice> notices);
  // Forgets all notices of the job, but not its score. Returns how many it held.
  std::size_t withdraw(Time now, std::string_view job);
  // Empty for a job that is not known.
  [[nodiscard]] std::optional<JobOutlook> outlook(std::string_view job) const;
};

}  // namespace heliostat
