#pragma once

#include <deque>
#include <memory>

#include "control/controller/live/switch_links.h"
#include "control/controller/notices/notice_keeper.h"
#include "control/controller/requests/open_requests.h"

namespace heliostat {

// One leader's service to job schedulers. It logs their notices, and says whether their circuits are lit. It
// answers in the order of arrival, and behind the same fence as operators' requests.
class NoticeHandler {
 public:
  // The arguments outlive this.
  NoticeHandler(const Fabric& fabric, Raft& raft, const CommittedState& state, const SwitchLinks& switches,
                SwitchQuorum& quorum, NoticeKeeper& keeper, Proposer& proposer);

  // The request's body is a NoticeRequest that does more than read the clock.
  void take(NodeId client, OperatorRequest request);
  // Call it after the rollout's turn, with whether that proposed a stage and when it wants the next. Notices
  // share a stage's write to the log, or have one of their own at a time, clear of a staged schedule's steps.
  void propose(Time now, bool beside_stage, Time rollout_at, bool planner_busy);
  // Whether such a write of their own has yet to commit. It lasts a little longer if a replica has yet to
  // sync it, since that one would answer the next stage at a time that no recording shows.
  [[nodiscard]] bool writing(Time now) const;
  // Call it for each NoticeEntry of this term that has a part.
  void committed(Time now, LogIndex index, NoticeEffect effect);
  // Returns when to call it again.
  Time answer(Time now, Outbox& out);
  // Answers everyone who is still waiting, when the leadership has ended.
  void close(Outbox& out);

 private:
  // Requests share one, so that a stream of them does not flood the switches.
  struct Fence {
    std::optional<OpenRequest> probe;  // Once it has started.
    std::optional<Result<>> passed;
  };

  struct Waiting {
    NodeId client;
    OperatorRequest request;
    std::shared_ptr<Fence> fence;  // None for a part that does not end its call.
    std::optional<NoticeEffect> effect;
    std::size_t logged_weight = 0;  // While its entry is on its way.
    std::optional<Time> due;        // When it gets a write of its own.

    [[nodiscard]] NoticeRequest& body() { return std::get<NoticeRequest>(request.body); }
  };

  bool holds_for_stage(Time now, bool planner_busy);
  Time write_due(Time now, const NoticeRequest& request);
  void begin(Time now, Duration ahead, Waiting& waiting);
  [[nodiscard]] std::optional<NoticeEffect> objection(Time now, Waiting& waiting) const;
  void put_behind_fence(Waiting& waiting);
  const std::optional<Result<>>& check(Time now, Fence& fence);
  std::optional<OperatorReply> reply_to(Time now, Waiting& waiting);
  [[nodiscard]] JobReadiness readiness(const Forecaster& forecaster, std::string_view job) const;

  Raft& raft_;
  const CommittedState& state_;
  const SwitchLinks& switches_;
  SwitchQuorum& quorum_;
  NoticeKeeper& keeper_;
  Proposer& proposer_;
  Duration between_fences_;
  Duration room_for_write_;
  Duration wait_for_followers_;  // At most, after a commit.
  LogIndex committed_index_ = 0;
  Time committed_at_ = kLongAgo;
  std::deque<Waiting> waiting_;
  std::size_t begun_ = 0;  // The first so many.
  std::size_t logged_weight_ = 0;
  bool alone_ = false;                 // The last entries went without a stage.
  std::shared_ptr<Fence> next_fence_;  // Has yet to start.
  Time fenced_at_ = kLongAgo;
  Time logged_at_ = kLongAgo;
  Time trickle_at_ = kLongAgo;
  Time staged_at_ = kLongAgo;
  Time held_until_ = kNever;
};

// For a request that only reads the clock, or that is not this replica's to serve.
OperatorReply answer_at_once(Time now, RequestId id, const NoticeRequest& request,
                             std::optional<Token> leads_in);

}  // namespace heliostat
