#include "control/controller/notices/notice_keeper.h"

namespace heliostat {
namespace {

// In notices. It is more than a leader commits at once, and takes some 100 µs.
constexpr std::size_t kMostToldInATurn = 5 * kMaxNoticesPerMessage;
constexpr std::size_t kWeightOfErrand = 16;
// An entry that is older is being replayed, and its notices were not late because of their job.
constexpr Duration kFreshFor = 1s;
// Behind so many, a replica that still cannot read the clock goes back to the ledger when it can.
constexpr std::size_t kMostUntold = 1 << 16;
// Long enough for a replica that is running to dial again.
constexpr Duration kPatienceForClock = 1s;
constexpr Duration kCheckDateEvery = 100ms;
// Well within the lead of a notice's circuits, and above the time of most turns, which adds to a reading.
constexpr Duration kMostDateError = 5ms;

}  // namespace

void NoticeKeeper::committed(const NoticeEntry& entry) {
  if (untold_.size() >= kMostUntold) return restored();
  const NoticeEffect& effect = ledger_.last_effect();
  if (!starts_over_ && entry.part && (effect.withdraws || effect.added))
    untold_.push_back({entry.part->job, effect.withdraws, effect.added, entry.at});
}

void NoticeKeeper::restored() {
  starts_over_ = true;
  untold_.clear();
}

void NoticeKeeper::receive(Time now, ReplicaId from, const NoticeSync& message, const Raft& raft,
                           Outbox& out) {
  dates_.heard(now, from, message.date);
  clock_.receive(now, date_(now), from, message, raft.leader(), out);
}

// A leader that could read the clock from nobody goes by the voters' date.
std::optional<Duration> NoticeKeeper::lead_clock(Time now, const Raft& raft) {
  if (clock_.ahead()) return clock_.ahead();
  first_led_at_ = std::min(first_led_at_, now);
  const auto may_know = [&](const MemberView& member) {
    return member.id != self_ && !clock_.is_unknown_to(member.id);
  };
  if (ledger_.held() == 0 || now >= first_led_at_ + kPatienceForClock ||
      std::ranges::none_of(raft.members(), may_know))
    clock_.set(voters_date(now).value_or(date_(now)) - now + ledger_.stored().clock_ahead);
  return clock_.ahead();
}

NoticeEntry NoticeKeeper::entry_at(Time now, std::optional<NoticePart> part) const {
  const Time at = now + clock_.ahead().value_or(0s);
  return {at, at - voters_date(now).value_or(date_(now)), std::move(part)};
}

bool NoticeKeeper::date_has_moved(Time now) {
  if (ledger_.held() == 0 || now < date_checked_at_ + kCheckDateEvery) return false;
  date_checked_at_ = now;
  return std::chrono::abs(entry_at(now).clock_ahead - ledger_.stored().clock_ahead) > kMostDateError;
}

Time NoticeKeeper::advance(Time now, const Raft& raft, Outbox& out) {
  voters_ = raft.latest_members().voters;
  if (raft.leading()) lead_clock(now, raft);
  if (now >= clock_.ask_at()) ask_for_clock(now, raft, out);
  const std::optional<Duration> ahead = clock_.ahead();
  const bool has_news = starts_over_ || !untold_.empty() || ahead != told_ahead_;
  if (!ahead || !has_news || !forecasts_.reserve()) return clock_.ask_at();
  forecasts_.forecaster().set_notice_clock(told_ahead_ = *ahead);
  tell(now, forecasts_.forecaster());
  return untold_.empty() ? clock_.ask_at() : now;
}

void NoticeKeeper::ask_for_clock(Time now, const Raft& raft, Outbox& out) {
  std::vector<ReplicaId> others;
  for (const MemberView& member : raft.members()) {
    if (member.id != self_ && (!clock_.ahead() || member.id == raft.leader())) others.push_back(member.id);
  }
  clock_.ask(now, date_(now), others, out);
}

void NoticeKeeper::tell(Time now, Forecaster& forecaster) {
  if (std::exchange(starts_over_, false)) {
    forecaster.withdraw_all(now);
    for (const StoredNotices::Job& job : ledger_.stored().jobs) {
      for (const NoticeRun& run : job.runs) untold_.push_back({job.name, false, run});
    }
  }
  const Time log_time = now + told_ahead_;
  for (std::size_t told = 0; told < kMostToldInATurn && !untold_.empty(); untold_.pop_front()) {
    Errand& errand = untold_.front();
    told += kWeightOfErrand;
    if (errand.withdraws) forecaster.withdraw(now, errand.job);
    if (!errand.added) continue;
    if (errand.logged_at < log_time - kFreshFor) errand.added->drop_started(log_time);
    forecaster.announce(now, errand.job, errand.added->notices());
    told += errand.added->size();
  }
}

const Forecaster* NoticeKeeper::forecaster() {
  return !starts_over_ && untold_.empty() && forecasts_.reserve() ? &forecasts_.forecaster() : nullptr;
}

}  // namespace heliostat
