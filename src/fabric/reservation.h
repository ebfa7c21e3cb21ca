// What a job scheduler asks to have set aside for a job.
#pragma once

#include <string>
#include <vector>

#include "fabric/demand.h"
#include "fabric/notice.h"

namespace heliostat {

inline constexpr std::size_t kMostReservations = 1024;
inline constexpr std::size_t kMostReservedPairs = 65'536;  // Of one job.
inline constexpr std::uint32_t kHighestPriority = 1'000'000;
inline constexpr Duration kShortestReservation = 1ms;
inline constexpr Duration kLongestReservation = 24h * 366;

struct ReservedPair {
  TorId src;
  TorId dst;
  Rate rate;

  [[nodiscard]] bool well_formed() const {
    return is_tor(src) && is_tor(dst) && src != dst && rate > Rate() && rate <= kMaxDemand;
  }
  friend auto operator<=>(const ReservedPair&, const ReservedPair&) = default;
};

// Gets the job circuits enough for every pair, in place of those that it has, or else changes nothing. With
// no pairs, it releases them.
struct Reserve {
  std::string job;
  std::vector<ReservedPair> pairs;
  std::uint32_t priority = 0;  // It may end reservations of a lower one, if it has no other way to fit.
  Duration ttl = kShortestReservation;

  [[nodiscard]] bool well_formed() const {
    return is_job_name(job) && pairs.size() <= kMostReservedPairs && priority <= kHighestPriority &&
           ttl >= kShortestReservation && ttl <= kLongestReservation;
  }
};

}  // namespace heliostat
