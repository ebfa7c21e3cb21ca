// Between a job's scheduler and every replica, and among the replicas. None of it enters the log.
#pragma once

#include <optional>
#include <variant>
#include <vector>

#include "base/enum_names.h"
#include "base/ids.h"
#include "fabric/notice.h"

namespace heliostat {

// Few enough that taking them keeps a replica from its other work for tens of microseconds only.
inline constexpr std::size_t kMaxNoticesPerMessage = 1024;

enum class NoticeAction : std::uint8_t { kReadClock, kAnnounce, kWithdraw, kAskReady };
constexpr auto enum_names(NoticeAction) {
  return std::to_array<std::string_view>({"read_clock", "announce", "withdraw", "ask_ready"});
}

// The body of an OperatorRequest. A replica knows a repeat by that request's id.
struct NoticeRequest {
  NoticeAction action = NoticeAction::kReadClock;
  std::string job;
  bool continues = false;       // It is refused unless the request whose id is one lower was carried out.
  std::vector<Notice> notices;  // By the replica's clock.
  Time asked_at;                // By the sender's.

  [[nodiscard]] bool well_formed() const {
    return (action == NoticeAction::kReadClock || is_job_name(job)) && is_plausible(asked_at) &&
           notices.size() <= (action == NoticeAction::kAnnounce ? kMaxNoticesPerMessage : 0);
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
  bool leading = false;
  std::uint64_t withdrawn = 0;
  std::optional<JobReadiness> readiness;  // From the leader, if it was asked.

  [[nodiscard]] bool well_formed() const { return is_plausible(asked_at) && is_plausible(replica_time); }
};

// Asks another replica which of the requests that it has carried out still matter. It numbers them in order.
struct NoticeQuery {
  Incarnation boot;  // Of that replica, to which `first` refers. Any other boot starts from its oldest.
  std::uint64_t first = 0;
  bool wants_request = false;  // The first that is listed.
  Time asked_at;
};

struct NoticeList {
  struct Item {
    std::uint64_t number = 0;
    RequestId id;
  };
  Incarnation boot;
  Time asked_at;
  Time replica_time;
  std::vector<Item> items;
  std::optional<NoticeRequest> request;
  std::vector<RequestId> withdrawals;  // The latest that the replica has carried out for that request's job.

  [[nodiscard]] bool well_formed() const {
    return is_plausible(asked_at) && is_plausible(replica_time) && (!request || !items.empty());
  }
};

struct NoticeSync {
  std::variant<NoticeQuery, NoticeList> body;
};

}  // namespace heliostat
