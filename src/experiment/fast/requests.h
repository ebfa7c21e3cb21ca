#pragma once

#include <deque>

#include "control/controller/requests/path_counts.h"
#include "control/controller/requests/request_watch.h"
#include "control/controller/reservations/reservation_keeper.h"
#include "experiment/fast/changes.h"
#include "experiment/results/conclusion.h"

namespace heliostat::fast {

// What an experiment asks of the leader: its recorded state, its schedule, its drains and its reservations.
// They are checked, logged and watched by the controller's own code, one entry at a time. Only the calls that
// carry them are replaced by delays.
class Requests {
 public:
  // The references outlive this. The leader serves from `ready_at` on.
  Requests(const LeaderView& view, const Experiment& experiment, Time ready_at, Rollout& rollout,
           const DrainWatch& drains, Proposer& proposer);

  // Whether the experiment has any.
  [[nodiscard]] bool any() const { return !calls_.empty(); }
  [[nodiscard]] bool any_open() const { return !open_.empty() || !state_.reservations().standing().empty(); }
  // When the next reaches the leader.
  [[nodiscard]] Time next_due() const;
  [[nodiscard]] Time turn_due() const { return std::min(next_due(), slice_due_); }
  // Call it in each of the leader's turns, after the drain watch.
  Result<> advance(Time now);

  // In order, the times at which a request or a step is judged by the ToRs' rows. They never change.
  [[nodiscard]] std::span<const Time> judged_at() const { return judged_at_; }
  // When the last request, or the last step, is due.
  [[nodiscard]] Time last_due() const { return last_due_; }
  // Whether a run whose traffic is over must still wait for any.
  [[nodiscard]] bool awaited() const;
  void conclude(Ending& ending) const;

 private:
  struct Call {
    Time at;
    OpenRequest open;
    bool sets_state = false;     // It begins only when all before it are done.
    bool follows_state = false;  // Nothing waits for it to be done.
    const Fault* fault = nullptr;
    std::optional<OperatorReply> reply;
    Time answered_at;
  };

  Call& add(Time at, decltype(OperatorRequest::body) body);
  void add_schedule(Time at, const Schedule& schedule);
  [[nodiscard]] bool is_committing(const Call& call) const;
  void keep_reservations(Time now);
  Result<> begin_due(Time now);
  void pass_on_force();
  Checked<Entry> entry_for(Time now, OperatorRequest& request);
  std::optional<OperatorReply> outcome(Time now, OpenRequest& open);
  // Returns the refusal, if there is one.
  std::optional<OperatorReply> submit(Time now, OpenRequest& open);
  Result<> answer(Time now, Call& call, OperatorReply reply);
  [[nodiscard]] bool is_awaited(const Call& call) const;
  [[nodiscard]] OperatorReply last_word_on(const Call& call) const;

  const Site& site_;
  const Experiment& experiment_;
  const CommittedState& state_;
  Rollout& rollout_;
  const DrainWatch& drains_;
  Proposer& proposer_;
  PathCounts counts_;
  RequestWatch watch_;
  ReservationKeeper reservations_;
  std::deque<Call> calls_;  // In order of time.
  std::size_t begun_ = 0;
  std::vector<Call*> open_;
  Time held_until_ = kLongAgo;  // The next call waits for a search for spines, or for a job's swap.
  Time slice_due_ = kNever;     // Of a search.
  std::vector<Time> judged_at_;
  Time last_due_ = kLongAgo;
  bool schedule_is_awaited_ = false;
};

}  // namespace heliostat::fast
