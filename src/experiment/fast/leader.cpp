#include "experiment/fast/leader.h"

#include "control/controller/live/stage_order.h"

namespace heliostat::fast {
namespace {

constexpr Token kTerm{1};
// While no stage comes, older reports are forgotten. They only date the hops of needs.
constexpr std::size_t kMostReportsHeard = 1 << 12;
// About when a full rehearsal's first leader takes office. It sets the phase of a policy that plans in
// rounds.
constexpr Time kElectedAt = kTraceStart - 1055ms;

}  // namespace

// The table trusts a host once it has had a row of each of its ToRs, and is never asked to doubt it again.
Leader::Leader(const Site& site, const NoticeFile& notices, Switches& switches)
    : site_(site),
      costs_(site.fabric.rehearsal),
      switches_(switches),
      planner_(make_planner(site.fabric, Wiring(site.fabric), kElectedAt)),
      demand_(site),
      jobs_(notices.jobs()),
      notices_(notices),
      next_notice_(notices_.next()),
      disk_(costs_.disk_sync, site.fabric.consensus.replicas == 1) {
  for (const HostId host : site.layout.all_hosts()) {
    Reports idle{.stamp = {kBoot, 1, kElectedAt}};
    for (const TorId tor : site.layout.tors_of(host))
      idle.rows.add({.src = tor, .free_buffer = site.fabric.buffer});
    demand_.take(kElectedAt, host, idle);
  }
  demand_.feed(kElectedAt, planner_.get());
  plan_due_ = active_at_ = kElectedAt;
}

void Leader::expect(std::vector<ReportOnItsWay>& reports) {
  for (ReportOnItsWay& report : reports) {
    inbox_.push_back(std::move(report));
    inbox_sorted_ = false;
  }
  reports.clear();
}

// Notices that fall due together share a message, and go through the log before the forecaster hears them.
Time Leader::notices_due() const {
  const Time told = std::min(next_notice_ ? kTraceStart + next_notice_->told : kNever,
                             calls_.empty() ? kNever : calls_.front().sent_at);
  return told == kNever ? kNever : std::max(told + notice_delay(), told_at_ + NoticePlayer::kLeastGap);
}

void Leader::tell(Time now, std::string job, std::vector<Notice> notices) {
  calls_.push_back({now, std::move(job), std::move(notices)});
}

Time Leader::input_due() const {
  const std::deque<Switches::Status>& statuses = switches_.statuses();
  return std::max(free_at_,
                  std::min({forecast_due_, notices_due(), inbox_.empty() ? kNever : inbox_.front().arrives,
                            statuses.empty() ? kNever : statuses.front().arrives, disk_.next_due()}));
}

bool Leader::rests() const {
  constexpr std::int64_t kIdleRounds = 4;
  const Fabric& fabric = site_.fabric;
  const Duration longest_wait = fabric.flight_time() + fabric.planner.blackout_period;
  return fabric.planner.plans_in_rounds() && round_ > 0s &&
         free_at_ > active_at_ + kIdleRounds * (round_ + longest_wait);
}

void Leader::run_until(Time end) {
  if (!std::exchange(inbox_sorted_, true)) std::ranges::stable_sort(inbox_, {}, &ReportOnItsWay::arrives);
  // The last of the rounds that are passed over keeps the later ones in step.
  if (const Time until = std::min(end, input_due()); rests() && plan_due_ < until)
    plan_due_ += (until - plan_due_) / round_ * round_;
  for (Time now = own_due(); std::min(now, switches_.next_due()) < end; now = own_due())
    switches_.next_due() <= now ? switches_.step() : tick(now);
}

void Leader::tick(Time now) {
  free_at_ = now;
  take_messages(now);
  for (const Epoch committed = disk_.advance(now);
       !proposals_.empty() && proposals_.front().event.epoch <= committed; proposals_.pop_front())
    command(now, std::move(proposals_.front()));
  const Time due = std::max(now, plan(now));
  if (due != kNever && now == plan_due_ && due > now) round_ = due - now;
  plan_due_ = due;
  if (free_at_ > now || !proposals_.empty()) active_at_ = now;
  if (notices_due() <= now) announce(now);
  forecast_due_ = demand_.look_ahead(now, site_.fabric.planner.policy);
}

void Leader::take_messages(Time now) {
  for (; !inbox_.empty() && inbox_.front().arrives <= now; inbox_.pop_front()) {
    const auto& [arrives, host, reports] = inbox_.front();
    free_at_ += costs_.message + costs_.demand_row / 2 * std::ssize(reports->rows);
    demand_.take(now, host, *reports);
    if (heard_.size() == kMostReportsHeard) heard_.clear();
    heard_.push_back({host, reports->stamp.sent_at, now});
  }
  for (auto& statuses = switches_.statuses(); !statuses.empty() && statuses.front().arrives <= now;
       statuses.pop_front()) {
    free_at_ += costs_.message;
    planner_->lit(statuses.front().lit);
  }
}

void Leader::announce(Time now) {
  const Time told = now - notice_delay();
  std::map<std::uint32_t, std::vector<Notice>> by_job;
  for (; next_notice_ && kTraceStart + next_notice_->told <= told;
       next_notice_ = notices_.next(), ++told_.told)
    by_job[next_notice_->job].push_back(next_notice_->counted_from(kTraceStart));
  told_at_ = now;
  for (const auto& [job, notices] : by_job)
    demand_.forecasts().forecaster().announce(now, jobs_[job], notices);
  for (; !calls_.empty() && calls_.front().sent_at <= told; calls_.pop_front()) {
    told_.told += calls_.front().notices.size();
    demand_.forecasts().forecaster().announce(now, calls_.front().job, calls_.front().notices);
  }
}

Time Leader::plan(Time now) {
  if (now < plan_from_) return plan_from_;
  if (!being_planned_) {
    Plan plan = planner_->plan(now);
    behind_ = plan.next <= now || plan.more_ready;
    if (!plan.stage.changes.empty())
      being_planned_ = {.planned_at = plan.began,
                        .stage = in_recorded_order(site_.fabric, std::move(plan.stage))};
    if (!being_planned_ && !behind_) return plan.next;
    const auto cost = std::chrono::floor<std::chrono::microseconds>(costs_.planning_step *
                                                                    static_cast<std::int64_t>(plan.work));
    if (cost > 0s || !being_planned_) return plan_from_ = now + cost;
  }
  plan_from_ = std::max(being_planned_->planned_at + (behind_ ? 0s : site_.fabric.control.batch), now + 1us);
  propose(now, *std::exchange(being_planned_, std::nullopt));
  return plan_from_;
}

void Leader::propose(Time now, StageCommitted event) {
  event.epoch = epoch_ = epoch_.next();
  event.term = kTerm;
  event.proposed_at = now;
  append(event.epoch);
  event.sync = costs_.disk_sync;
  event.reports = std::exchange(heard_, {});
  Proposal& proposal = proposals_.emplace_back(std::move(event));
  const Stage& stage = proposal.event.stage;
  const ControlSettings& control = site_.fabric.control;
  const bool prepares = control.prepare_moves && !stage.blackout;
  for_each_spine(stage, [&](SpineId /*spine*/, std::span<const Change> changes) {
    const bool connects =
        std::ranges::any_of(changes, [](const Change& change) { return change.dst != kNoTor; });
    const Time arrives = proposal.prepared_at.emplace_back(prepares && connects ? send() : kNever);
    if (arrives != kNever) switches_.prepare(arrives, changes);
  });
}

// The follower that completes a majority decides. Its times count here as when its answer would be back.
void Leader::append(Epoch epoch) {
  const std::size_t followers = site_.fabric.consensus.replicas - 1;
  Time written_at = free_at_;
  for (std::size_t follower = 1; follower <= followers; ++follower) {
    const Time arrives = send();
    if (follower == (followers + 1) / 2) written_at = arrives + costs_.message + costs_.hop;
  }
  disk_.write(written_at, epoch);
}

void Leader::command(Time now, Proposal proposal) {
  StageCommitted& event = proposal.event;
  auto prepared_at = proposal.prepared_at.begin();
  for_each_spine(event.stage, [&](SpineId /*spine*/, std::span<const Change> changes) {
    switches_.command(send(), *prepared_at++, event.epoch, changes, event.stage.blackout);
  });
  event.applied_at = now;
  event.guesses = demand_.count_lit(event.stage);
  events_.emplace_back(std::move(event));
}

Time Leader::send() { return (free_at_ += costs_.message) + costs_.hop; }

Record Leader::record(Time now) {
  return {.incarnation = kBoot,
          .as_of = now,
          .leading = true,
          .term = kTerm,
          .guesses = demand_.guess_totals(),
          .events = std::exchange(events_, {})};
}

}  // namespace heliostat::fast
