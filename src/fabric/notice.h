// What a job says about traffic that it is going to send.
#pragma once

#include <algorithm>
#include <string>
#include <string_view>
#include <vector>

#include "base/id_limits.h"
#include "base/units.h"

namespace heliostat {

inline constexpr std::size_t kMaxJobNameLength = 64;
inline constexpr Duration kMaxNoticeSpan =
    24h;  // How far ahead a notice may start, and how long it may last.

// The quotas, which count notices that have yet to start. Replicas apply them to the log, so they are part of
// its format.
inline constexpr std::size_t kMaxJobs = 4096;  // That hold any.
inline constexpr std::size_t kMaxJobNotices = 1'000'000;
inline constexpr std::size_t kSharedNotices = 2'000'000;   // Once all jobs together hold this many,
inline constexpr std::size_t kReservedJobNotices = 1'024;  // each may still hold this many.

// Letters, digits and "-_.", so that a name is safe in a path, a metric's label and a CSV cell.
constexpr bool is_job_name(std::string_view name) {
  const auto plain = [](char c) {
    return (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z') || (c >= '0' && c <= '9');
  };
  const auto allowed = [&](char c) { return plain(c) || c == '-' || c == '_' || c == '.'; };
  return !name.empty() && name.size() <= kMaxJobNameLength && plain(name[0]) &&
         std::ranges::all_of(name, allowed);
}

// A hint, which may be wrong, late or never fulfilled. Notices of one pair that overlap add up.
struct Notice {
  Time start;
  Duration duration{};  // Zero for a flow that goes as fast as it can.
  Bytes bytes;
  TorId src;
  TorId dst;

  [[nodiscard]] bool well_formed() const {
    return is_plausible(start) && duration >= 0s && duration <= kMaxNoticeSpan && bytes >= Bytes() &&
           is_tor(src) && is_tor(dst) && src != dst;
  }
  friend bool operator==(const Notice&, const Notice&) = default;
};

// How the guesses of one job or one learner have fared. All counts are of circuits.
struct GuessScore {
  std::string source;  // A job's name, or "sequence" or "period".
  bool job = false;
  std::uint64_t right = 0;  // The traffic came.
  std::uint64_t wrong = 0;
  std::uint64_t acted_right = 0;  // Of those, the ones that the planner was asked to light.
  std::uint64_t acted_wrong = 0;
  std::uint64_t late = 0;  // Announced after the traffic had begun.
  std::uint8_t confidence_percent = 0;
};

// Of one replica, since it started.
struct GuessTotals {
  std::uint64_t lit_on_guess = 0;  // Circuits that it committed as leader for traffic that had yet to come.
  std::uint64_t lit_otherwise = 0;
  std::vector<GuessScore> sources;
};

}  // namespace heliostat
