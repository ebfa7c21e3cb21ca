// Between a job's scheduler and the replicas, and among the replicas.
#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "base/enum_names.h"
#include "base/ids.h"
#include "fabric/notice.h"

namespace heliostat {

// Few enough that taking them keeps a replica from its other work for tens of microseconds only.
inline constexpr std::size_t kMaxNoticesPerMessage = 1024;

enum class NoticeAction : std::uint8_t { kReadClock, kChange, kAskReady };
constexpr auto enum_names(NoticeAction) {
  return std::to_array<std::string_view>({"read_clock", "change", "ask_ready"});
}

// One message of a call that changes a job's notices.
struct NoticePart {
  RequestId call;  // A repeat of the call has the same.
  std::string job;
  bool withdraws = false;   // The call begins by withdrawing the job's notices.
  std::uint32_t first = 0;  // How many of the call's notices come before these,
  std::uint32_t total = 0;  // and how many it has in all.
  std::vector<Notice> notices;

  [[nodiscard]] std::uint64_t end() const { return std::uint64_t{first} + notices.size(); }
  [[nodiscard]] bool well_formed() const { return notices.size() <= kMaxNoticesPerMessage && end() <= total; }
};

// The body of an OperatorRequest, whose id names only that message. Any replica reads its clock. The rest is
// for the leader.
struct NoticeRequest {
  NoticeAction action = NoticeAction::kReadClock;
  NoticePart part;  // Its times are by the replica's clock. To ask for readiness, only the job is set.
  Token term;     // Of the leader for which it is meant. So a message that is held up cannot act much later.
  Time asked_at;  // By the sender's clock.
  // Whether the answer waits until the switches have vouched for the leader. A trace's player, which only
  // counts its losses, spares them that.
  bool fenced = true;

  [[nodiscard]] bool well_formed() const {
    return (action == NoticeAction::kReadClock || is_job_name(part.job)) && is_plausible(asked_at);
  }
};

// Whether the circuits are lit for the traffic that a job is about to start.
struct JobReadiness {
  bool known = false;
  bool trusted = false;
  std::uint64_t notices_ahead = 0;  // Too early to be given circuits yet.
  std::uint64_t circuits_wanted = 0;
  std::uint64_t circuits_lit = 0;
  GuessScore score;
};

// Part of the OperatorReply to every NoticeRequest.
struct NoticeReceipt {
  Time asked_at;
  Time replica_time;
  std::optional<Token> leads_in;  // If the replica takes notices.
  std::uint64_t withdrawn = 0;
  std::uint64_t replicas = 0;             // At least so many have stored a change.
  std::optional<JobReadiness> readiness;  // From the leader, if it was asked.

  [[nodiscard]] bool well_formed() const { return is_plausible(asked_at) && is_plausible(replica_time); }
};

// One replica asks another what time it is on the clock by which the log's notices start.
struct NoticeSync {
  Time asked_at;             // By the asker's own clock.
  std::optional<Time> time;  // The answer.
  Time date;                 // The sender's, in both.

  [[nodiscard]] bool well_formed() const {
    return is_plausible(asked_at) && is_plausible(date) && (!time || is_plausible(*time));
  }
};

// Whether two plausible clocks could be so far apart.
constexpr bool is_clock_lead(Duration lead) { return lead > -24h * 365 * 201 && lead < 24h * 365 * 201; }

// How far another clock is ahead, given that it showed `time` between `asked_at` and `now`. The estimate
// moves only as far as that proves it wrong, so clocks that may be equal are taken to be.
constexpr Duration corrected_lead(Duration estimate, Time asked_at, Time time, Time now) {
  return std::min(std::max(estimate, time - now), time - asked_at);
}

}  // namespace heliostat
