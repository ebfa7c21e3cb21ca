#include "emulation/feeders/notice_player.h"

namespace heliostat {

Duration NoticePlayer::gap_for(const Site& site, std::size_t hosts) {
  constexpr std::int64_t kPartsOfBudget = 5;
  if (site.packet_budget == 0 || hosts == 0) return kLeastGap;
  const Duration alone = Duration(1s) * kPartsOfBudget / site.packet_budget;
  return std::max(kLeastGap,
                  alone * static_cast<std::int64_t>(site.layout.hosts) / static_cast<std::int64_t>(hosts));
}

NoticePlayer::NoticePlayer(const std::vector<NodeId>& replicas, std::vector<std::string> jobs, Supply rows,
                           Time start, Incarnation boot, Duration gap)
    : sender_(replicas),
      jobs_(std::move(jobs)),
      rows_(std::move(rows)),
      start_(start),
      gap_(gap),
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
    NoticeCall call{.id = next_id_, .job = jobs_[job], .notices = std::move(notices), .fenced = false};
    next_id_ = next_id_.next();
    sender_.submit(now, std::move(call), [this, count](const NoticeResult& result) {
      tally_.lost += count - result.accepted;
      if (tally_.why_lost.empty()) tally_.why_lost = result.text;
    });
  }
}

}  // namespace heliostat
