#pragma once

#include <map>
#include <set>

#include "control/forecast/notice_book.h"
#include "protocol/notices.h"

namespace heliostat {

// The announcements and withdrawals that a replica has carried out, for as long as they matter to another
// that missed them: until their notices have all started, or been withdrawn.
class NoticeJournal {
 public:
  static constexpr std::size_t kMostListed = 256;

  // A withdrawal takes the place of its job's earlier requests, whose ids are returned.
  std::vector<RequestId> add(Time now, RequestId id, NoticeRequest request);
  [[nodiscard]] bool has(RequestId id) const { return ids_.contains(id); }
  // Leaves out the newest, which are probably still on their way from the scheduler.
  NoticeList list(Time now, Incarnation boot, const NoticeQuery& query);

 private:
  static constexpr Duration kUnlistedFor = 20ms;
  static constexpr std::size_t kMostNotices = 2 * kSharedNotices;  // Beyond it the oldest requests go.

  struct Kept {
    RequestId id;
    Time added;
    Time expires;
    NoticeRequest request;
  };

  void erase(std::uint64_t number);
  void trim(Time now);

  std::map<std::uint64_t, Kept> kept_;  // By number.
  std::set<RequestId> ids_;
  std::set<std::pair<std::string, std::uint64_t>> by_job_;
  std::set<std::pair<Time, std::uint64_t>> by_expiry_;
  std::uint64_t next_number_ = 0;
  std::size_t notices_ = 0;
};

}  // namespace heliostat
