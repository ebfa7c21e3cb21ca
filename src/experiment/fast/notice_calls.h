#pragma once

#include <deque>
#include <map>

#include "control/controller/notices/notice_ledger.h"
#include "control/forecast/forecaster.h"
#include "emulation/feeders/notice_player.h"
#include "experiment/fast/changes.h"

namespace heliostat::fast {

// The jobs' notices on their way to the forecaster. Those that fall due together share a message, and go
// through the log first.
class NoticeCalls {
 public:
  NoticeCalls(const RehearsalSettings& costs, const NoticeFile& file)
      : delay_(3 * costs.hop + costs.disk_sync), jobs_(file.jobs()), rows_(file), next_row_(rows_.next()) {}

  [[nodiscard]] Duration delay() const { return delay_; }
  // For notices that the file does not hold. Calls come in order of time.
  void add(Time sent_at, std::string job, std::vector<Notice> notices) {
    calls_.push_back({sent_at, std::move(job), std::move(notices)});
  }

  [[nodiscard]] Time next_due() const {
    const Time told = std::min(next_row_ ? kTraceStart + next_row_->told : kNever,
                               calls_.empty() ? kNever : calls_.front().sent_at);
    return told == kNever ? kNever : std::max(told + delay_, told_at_ + NoticePlayer::kLeastGap);
  }

  void announce(Time now, Forecaster& forecaster) {
    told_at_ = now;
    std::map<std::uint32_t, std::vector<Notice>> by_job;
    for (; next_row_ && kTraceStart + next_row_->told + delay_ <= now; next_row_ = rows_.next())
      by_job[next_row_->job].push_back(next_row_->counted_from(kTraceStart));
    for (const auto& [job, notices] : by_job) commit(now, jobs_[job], notices, forecaster);
    for (; !calls_.empty() && calls_.front().sent_at + delay_ <= now; calls_.pop_front())
      commit(now, calls_.front().job, calls_.front().notices, forecaster);
  }

  [[nodiscard]] const NoticeTally& tally() const { return tally_; }

 private:
  struct Call {
    Time sent_at;
    std::string job;
    std::vector<Notice> notices;
  };

  // A call ends at the first part that a quota refuses.
  void commit(Time now, const std::string& job, std::span<const Notice> notices, Forecaster& forecaster) {
    tally_.told += notices.size();
    while (!notices.empty()) {
      const auto part = notices.first(std::min(notices.size(), kMaxNoticesPerMessage));
      last_call_ = last_call_.next();
      const NoticeEffect& effect =
          ledger_.apply({.at = now,
                         .part = NoticePart{.call = last_call_,
                                            .job = job,
                                            .total = static_cast<std::uint32_t>(part.size()),
                                            .notices = {part.begin(), part.end()}}});
      if (effect.outcome != Outcome::kDone) break;
      forecaster.announce(now, job, part);
      notices = notices.subspan(part.size());
    }
    tally_.lost += notices.size();
    if (!notices.empty() && tally_.why_lost.empty()) tally_.why_lost = ledger_.last_effect().text;
  }

  Duration delay_;
  std::vector<std::string> jobs_;
  NoticeFile::Cursor rows_;
  std::optional<NoticeRow> next_row_;
  std::deque<Call> calls_;
  Time told_at_ = kLongAgo;
  NoticeLedger ledger_;
  RequestId last_call_;
  NoticeTally tally_;
};

}  // namespace heliostat::fast
