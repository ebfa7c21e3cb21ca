#pragma once

#include <deque>

#include "control/controller/leader_core.h"
#include "experiment/fast/changes.h"
#include "experiment/results/conclusion.h"

namespace heliostat::fast {

// Any request, at a time of the trace.
struct TimedRequest {
  Duration at{};
  OperatorRequest request;
};

// What an experiment asks of the leader: its recorded state, its schedule, its drains and its reservations.
// It stands in for their clients, each of which waits for its answer.
class Requests final : private RequestFront {
 public:
  // The references outlive this. The leader serves from `ready_at` on. The `others` are made beside the
  // experiment's own. They may be of kinds that no file can name, and the run does not wait for them.
  Requests(LeaderCore& core, const Experiment& experiment, Time ready_at,
           std::span<const TimedRequest> others);

  // Whether the experiment has any.
  [[nodiscard]] bool any() const { return !calls_.empty(); }
  [[nodiscard]] bool any_open() const {
    return !core_.requests().open().empty() || !core_.view().state.reservations().standing().empty();
  }
  // When the next reaches the leader.
  [[nodiscard]] Time next_due() const;
  [[nodiscard]] Time turn_due() const { return std::min(next_due(), queue_due_); }
  // Call it in each of the leader's turns, after the drain watch.
  Result<> advance(Time now);

  // In order, the times at which a request or a step is judged by the ToRs' rows. They never change.
  [[nodiscard]] std::span<const Time> judged_at() const { return judged_at_; }
  // When the last request, or the last step, is due.
  [[nodiscard]] Time last_due() const { return last_due_; }
  // Whether a run whose traffic is over must still wait for any.
  [[nodiscard]] bool awaited() const;
  // The final answer to one of the others, if it has come.
  [[nodiscard]] std::optional<OperatorReply> reply_to(RequestId id) const;
  void conclude(Ending& ending) const;

 private:
  struct Call {
    Time at;
    OperatorRequest request;     // Unless it sets the state, only its kind is left once it has begun.
    bool sets_state = false;     // It begins only when all before it are done.
    bool follows_state = false;  // Nothing waits for it to be done.
    const Fault* fault = nullptr;
    std::optional<OperatorReply> reply;
    Time answered_at;
  };

  Call& add(Time at, decltype(OperatorRequest::body) body);
  void add_schedule(Time at, const Schedule& schedule);
  [[nodiscard]] bool is_setting_state() const;
  std::optional<OperatorReply> progress(Time now, OpenRequest& open, Outbox& out) override;
  void answer(Time now, const OpenRequest& open, OperatorReply reply, Outbox& out) override;
  [[nodiscard]] bool is_awaited(const Call& call) const;
  [[nodiscard]] OperatorReply last_word_on(const Call& call) const;

  LeaderCore& core_;
  const Site& site_;
  const Experiment& experiment_;
  std::deque<Call> calls_;  // In order of time. Each one's place is the index of its client.
  std::size_t begun_ = 0;
  Time queue_due_ = kNever;
  Result<> verdict_;  // Fails once the leader has refused what the experiment cannot do without.
  std::vector<Time> judged_at_;
  Time last_due_ = kLongAgo;
  bool schedule_is_awaited_ = false;
};

}  // namespace heliostat::fast
