#include "control/controller/notice_journal.h"

namespace heliostat {

std::vector<RequestId> NoticeJournal::add(Time now, RequestId id, NoticeRequest request) {
  Time expires = kLongAgo;
  for (const Notice& notice : request.notices) expires = std::max(expires, notice.start);
  std::vector<RequestId> replaced;
  if (request.action == NoticeAction::kWithdraw) {
    for (auto at = by_job_.lower_bound({request.job, 0}); at != by_job_.end() && at->first == request.job;) {
      const std::uint64_t number = (at++)->second;
      expires = std::max(expires, kept_.at(number).expires);
      replaced.push_back(kept_.at(number).id);
      erase(number);
    }
  }
  if (expires > now && ids_.insert(id).second) {
    const std::uint64_t number = next_number_++;
    notices_ += request.notices.size();
    by_job_.emplace(request.job, number);
    by_expiry_.emplace(expires, number);
    kept_.emplace(number, Kept{id, now, expires, std::move(request)});
  }
  trim(now);
  return replaced;
}

NoticeList NoticeJournal::list(Time now, Incarnation boot, const NoticeQuery& query) {
  trim(now);
  NoticeList list{.boot = boot, .asked_at = query.asked_at, .replica_time = now};
  for (auto at = kept_.lower_bound(query.boot == boot ? query.first : 0);
       at != kept_.end() && at->second.added + kUnlistedFor <= now && list.items.size() < kMostListed; ++at) {
    if (list.items.empty() && query.wants_request) list.request = at->second.request;
    list.items.push_back({at->first, at->second.id});
  }
  if (list.request)
    std::erase_if(list.request->notices, [now](const Notice& each) { return each.start <= now; });
  return list;
}

void NoticeJournal::erase(std::uint64_t number) {
  const Kept kept = std::move(kept_.extract(number).mapped());
  notices_ -= kept.request.notices.size();
  ids_.erase(kept.id);
  by_job_.erase({kept.request.job, number});
  by_expiry_.erase({kept.expires, number});
}

void NoticeJournal::trim(Time now) {
  for (std::size_t left = kMostListed; left > 0 && !kept_.empty() && by_expiry_.begin()->first <= now; --left)
    erase(by_expiry_.begin()->second);
  while (notices_ > kMostNotices) erase(kept_.begin()->first);
}

}  // namespace heliostat
