// Keeps the slow judgement of removals off the path of a need.
//
// Whether a circuit may go for good depends on the peaks of the whole fabric. At 4,096 ToRs, one answer takes
// up to two seconds. So while changes wait in a large fabric, and the policy runs, a copy of the planner's
// Reconciler works them out elsewhere. See journal/judge-on-its-own-thread.md.
//
// The two take turns. The planner collects all that it has heard and staged in a docket. The judge takes that
// in, which makes its board the same as the planner's was then, and returns a verdict. The planner follows
// that for a moment, and then hands over the next docket, at which the permits lapse. So each permit is
// granted in the knowledge of all that was done with earlier ones. Only the planner ever moves a circuit.
#pragma once

#include <deque>
#include <future>

#include "control/planner/claims/reconciler.h"

namespace heliostat::planning {

// The planner's end of that. It starts a judge when one is needed, and ends it afterwards.
class Judge {
 public:
  // `own` outlives this.
  Judge(Reconciler& own, Judging judging);

  [[nodiscard]] bool runs() const { return follows_; }
  // While it runs, call these with every input that `own` takes, and every stage.
  void note(Time now, std::span<const RowView> rows);
  void note(const Observation& observation) { docket_.news.emplace_back(observation); }
  void note_stage(Time now, std::span<const Change> changes);
  // Call this one whether it runs or not, before `own` takes the claims. The draft must be empty if it runs.
  void note(const SharedClaims& claims);

  // Call the first at the start of a plan, and the second once its stage has been noted.
  void hear(Effort& effort) {
    if (is_out()) await_verdict(effort);
  }
  void ask(Effort& effort) {
    if (own_.permits().role() == Role::kPlanner && (copy_ || own_.needs_judge())) begin_turn(effort);
  }

 private:
  struct Rows {
    Time now;
    DemandRows rows;
  };
  using Drafted = std::vector<CrossConnect>;  // Operators' changes that wait no more.
  struct Docket {
    std::deque<std::variant<Rows, Observation, SharedClaims, Drafted>> news;
    std::vector<Question> questions;
  };
  using Copy = std::shared_ptr<std::optional<Reconciler>>;

  static Verdict take_turn(Reconciler& copy, Time now, Docket docket);
  [[nodiscard]] bool is_out() const { return turn_.valid() || verdict_; }
  void note_drafted();
  void await_verdict(Effort& effort);
  void begin_turn(Effort& effort);
  void start(Time now, std::packaged_task<Verdict()> turn);
  void run(std::move_only_function<void()> job) const;
  void end();

  Reconciler& own_;
  const Fabric& fabric_;
  Judging judging_;
  bool suits_fabric_;
  Copy copy_;             // The other thread's while a turn is out. Its first turn only builds it.
  bool follows_ = false;  // It has taken over, and needs all news since.
  Docket docket_;
  std::future<Verdict> turn_;
  std::optional<Verdict> verdict_;  // Of that turn, until its counted work has passed.
  Time began_at_ = kLongAgo;
  Time heard_at_ = kLongAgo;
  Time needed_at_ = kLongAgo;
};

}  // namespace heliostat::planning
