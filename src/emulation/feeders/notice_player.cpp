#include "emulation/feeders/notice_player.h"

namespace heliostat {

NoticePlayer::NoticePlayer(const std::vector<NodeId>& replicas, std::vector<std::string> jobs, Supply rows,
                           Time start, Incarnation boot)
    : sender_(replicas),
      jobs_(std::move(jobs)),
      rows_(std::move(rows)),
      start_(start),
      next_id_(boot.value),
      next_(rows_()) {
  sender_.greet();
}

Time NoticePlayer::tick(Time now, Outbox& out) {
  if (now >= due()) tell(now);
  return std::min(sender_.tick(now, out), due());
}

void NoticePlayer::tell(Time now) {
  told_at_ = now;
  std::map<std::uint32_t, std::vector<Notice>> by_job;
  for (; next_ && start_ + next_->told <= now; next_ = rows_())
    by_job[next_->job].push_back(next_->counted_from(start_));
  for (auto& [job, notices] : by_job) {
    const std::size_t count = notices.size();
    tally_.told += count;
    NoticeCall call{.id = next_id_, .job = jobs_[job], .notices = std::move(notices)};
    next_id_ = RequestId(next_id_.value + call.message_count());
    sender_.submit(now, std::move(call), [this, count](const NoticeResult& result) {
      tally_.lost += count - result.accepted;
      if (tally_.why_lost.empty()) tally_.why_lost = result.text;
    });
  }
}

}  // namespace heliostat
