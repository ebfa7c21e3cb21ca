#include "control/planner/claims/judge.h"

#include "base/overloaded.h"

namespace heliostat::planning {
namespace {

// Starting a judge holds the planner up for a few milliseconds, so one stays for the next request.
constexpr Duration kJudgeStays = 1s;
constexpr Duration kVerdictAwaitedEvery = 1ms;

}  // namespace

// The other policies and rollouts plan in rounds, or judge little.
Judge::Judge(Reconciler& own, Judging judging)
    : own_(own),
      fabric_(own.board().fabric()),
      judging_(std::move(judging)),
      suits_fabric_(fabric_.tors >= judging_.from_tors && fabric_.planner.policy == Policy::kAdaptive &&
                    fabric_.planner.rollout == RolloutMode::kLoadAware) {
  if (suits_fabric_) own_.set_role(Role::kPlanner);
}

void Judge::note(Time now, std::span<const RowView> rows) {
  Rows kept{now};
  kept.rows.reserve(rows.size());
  for (const RowView& row : rows) kept.rows.add(row);
  docket_.news.emplace_back(std::move(kept));
}

void Judge::note_stage(Time now, std::span<const Change> changes) {
  if (!changes.empty()) note(seen::ForeignStage{now, {changes.begin(), changes.end()}});
}

void Judge::note_drafted() {
  if (Drafted drafted = own_.targets().take_drafted(); follows_ && !drafted.empty())
    docket_.news.emplace_back(std::move(drafted));
}

// While planning is paused no need can be delayed, and a schedule keeps its times best without a judge. But
// one that has begun on some change knows its trials, and so sees it through.
void Judge::note(const SharedClaims& claims) {
  if (!suits_fabric_) return;
  if (claims->paused && !(follows_ && own_.needs_judge())) end();
  own_.set_role(claims->paused && !follows_ ? Role::kAlone : Role::kPlanner);
  note_drafted();
  if (!follows_) return;
  docket_.news.emplace_back(claims);
}

// With no thread, the turn has run already. Its verdict then counts only once its work would have been done.
void Judge::await_verdict(Effort& effort) {
  if (!verdict_ && turn_.wait_for(0s) != std::future_status::ready)
    return effort.resume_at(effort.now + kVerdictAwaitedEvery);
  if (!verdict_) verdict_ = turn_.get();
  const Time due = began_at_ + (fabric_.rehearsal.planning_step * verdict_->work * kCostOfBoardsWork / 100);
  if (!judging_.run_elsewhere && effort.now < due) return effort.resume_at(due);
  heard_at_ = effort.now;
  if (follows_) own_.follow(*std::move(verdict_));
  verdict_.reset();
}

void Judge::begin_turn(Effort& effort) {
  const Time now = effort.now;
  if (own_.needs_judge() || own_.progress().rests) needed_at_ = now;
  if (is_out()) return;
  if (now >= needed_at_ + kJudgeStays) {
    end();
    if (own_.claims().paused) own_.set_role(Role::kAlone);
    return;
  }
  // The permits need time to be used, but a long pass over the changes must not keep the judge idle.
  const Duration flight = own_.board().flight_time();
  const Time due = follows_ ? heard_at_ + (own_.is_in_pass() ? 2 * flight : flight / 4) : now;
  if (now < due) return effort.resume_at(due);
  // Whatever is drafted goes into a stage within a batch, by a plan that comes here again.
  if (own_.board().draft().touched_spines() != 0) return;
  if (!copy_) {
    copy_ = std::make_shared<std::optional<Reconciler>>();
    start(now, std::packaged_task([copy = copy_, &fabric = fabric_] {
            copy->emplace(fabric, Role::kJudge);
            return Verdict();
          }));
  } else {
    note_drafted();
    if (!std::exchange(follows_, true)) copy_->value().take_over(own_);
    own_.permits().receive({});
    docket_.questions = own_.permits().take_questions();
    start(now, std::packaged_task([copy = copy_, now, docket = std::exchange(docket_, {})]() mutable {
            return take_turn(copy->value(), now, std::move(docket));
          }));
  }
  effort.resume_at(now);
}

Verdict Judge::take_turn(Reconciler& copy, Time now, Docket docket) {
  const seen::TrialReport* last_report = nullptr;
  for (const auto& news : docket.news) {
    const auto* report = std::get_if<seen::TrialReport>(std::get_if<Observation>(&news));
    if (report != nullptr) last_report = report;
  }
  std::vector<RowView> views;
  for (auto& news : docket.news) {
    std::visit(Overloaded{
                   [&](const Rows& heard) {
                     views.clear();
                     std::ranges::copy(heard.rows.views(), std::back_inserter(views));
                     copy.set_demand(heard.now, views);
                   },
                   [&](Observation& observation) {
                     const auto* report = std::get_if<seen::TrialReport>(&observation);
                     report != nullptr ? copy.hear(*report, report == last_report)
                                       : copy.observe(observation);
                   },
                   [&](const SharedClaims& claims) { copy.claim(claims); },
                   [&](const Drafted& drafted) { copy.targets().note_drafted(drafted); },
               },
               news);
  }
  return copy.judge(now, docket.questions);
}

void Judge::start(Time now, std::packaged_task<Verdict()> turn) {
  began_at_ = now;
  turn_ = turn.get_future();
  run(std::move(turn));
}

void Judge::run(std::move_only_function<void()> job) const {
  judging_.run_elsewhere ? judging_.run_elsewhere(std::move(job)) : job();
}

// A turn that is out is not waited for. Freeing the copy takes milliseconds, so that is done elsewhere too.
void Judge::end() {
  if (!copy_) return;
  turn_ = {};
  verdict_.reset();
  follows_ = false;
  run([copy = std::exchange(copy_, nullptr), docket = std::exchange(docket_, {})] {});
  own_.follow({});
}

}  // namespace heliostat::planning
