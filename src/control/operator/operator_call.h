#pragma once

#include <map>
#include <set>

#include "control/operator/commit_evidence.h"
#include "protocol/node.h"
#include "protocol/patience.h"

namespace heliostat {

// A client that takes one request to the leader, whoever that is or becomes, and waits for the outcome.
//
// It sends the request only to a replica that says it leads, and counts the copies that are unanswered. So
// kRefused means that the request has had no effect and never will; any doubt gives kUnknown.
//
// Replicas that a forced resume gave up may have a leader too, with any term. The switches fence that one, so
// a fenced leader is the last choice, and its refusal is final only if no other can serve.
//
// A large schedule goes in parts, one at a time. The timeout starts again with each that is logged.
class OperatorCall : public Node {
 public:
  // Without a leader, a request is refused after this long at the latest.
  static constexpr Duration kRefuseAfter = 700ms;
  // It is refused sooner if, for this long, the voters that answer see neither a leader nor enough of each
  // other to elect one, or no replica takes a connection. An ordinary election does not look like that.
  static constexpr Duration kRefuseHopelessAfter = 250ms;
  // But a client that is held up gives up only once it has listened for this long. That is little, so that
  // the refusal on a machine that is merely busy still comes within a second.
  static constexpr Duration kLeastListening = 150ms;
  static constexpr Duration kPromised = 1s;
  // After a pause it listens anew. If it had listened enough before, and the pause neither took most of that
  // second nor outlasted it, it stops this long after its start.
  static constexpr Duration kListenAnewWithin = 900ms;

  // With `may_repeat`, an earlier call may have had the same id. Only a leader can then say kRefused.
  OperatorCall(std::vector<NodeId> replicas, OperatorRequest request, Duration timeout,
               bool may_repeat = false);

  // For a request of one part, which an earlier release may have committed under another id.
  void set_former_ids(std::vector<RequestId> ids) { former_ids_ = std::move(ids); }
  // Time before the call's start in which another call looked for a leader in vain. It counts toward
  // kRefuseAfter, but the call still listens for kLeastListening.
  void set_leaderless_for(Duration span) { leaderless_for_ = span; }

  void receive(Time now, NodeId from, Message message, Outbox& out) override;
  void disconnected(Time now, NodeId peer) override;
  void held_up(Time now, Duration span) override;
  Time tick(Time now, Outbox& out) override;

  // Set once the call has ended. Never kNotLeader; kCommitted if time ran out before the switches held it.
  [[nodiscard]] const std::optional<OperatorReply>& result() const { return result_; }
  // Where its request is in the log, from the moment that a leader says that it has committed.
  [[nodiscard]] const LogMark& mark() const { return mark_; }
  [[nodiscard]] bool found_no_leader() const { return found_no_leader_; }

 private:
  static constexpr Duration kFirstResend = 500ms;

  void weigh_prospects(Time now, const OperatorReply& reply);
  void take_status(Time now, NodeId from, const OperatorReply& reply, Outbox& out);
  [[nodiscard]] bool should_send(Time now, NodeId leader, const OperatorReply& reply) const;
  [[nodiscard]] bool may_have_rival(NodeId leader) const;
  void send(Time now, NodeId leader, Outbox& out);
  void go_on_from(Time now, NodeId leader, std::uint64_t step, Outbox& out);
  // Notes what an answer says of its leader. True if it is a refusal that another leader may not share.
  bool passes_over(NodeId from, OperatorReply& reply);
  void take_answer(NodeId from, OperatorReply reply);
  void give_up(Time now);
  void refuse_without_leader(const std::string& why);
  [[nodiscard]] RequestId survey_id() const;
  [[nodiscard]] Time deadline() const;
  [[nodiscard]] Time give_up_at() const;
  [[nodiscard]] bool in_doubt() const;
  [[nodiscard]] bool known_committed() const { return evidence_.proven() && !log_in_doubt_; }

  std::vector<NodeId> replicas_;
  OperatorRequest request_;
  std::vector<RequestId> former_ids_;
  Duration leaderless_for_{};
  bool found_no_leader_ = false;
  std::vector<OperatorRequest> parts_;
  std::size_t next_part_ = 0;
  std::size_t furthest_part_ = 0;
  bool part_unanswered_ = false;
  Duration timeout_;
  bool may_repeat_;
  std::optional<Time> started_;
  Patience listening_{std::min(timeout_, kLeastListening)};
  Time listen_anew_until_ = kLongAgo;
  Time timed_from_;
  std::optional<Time> hopeless_since_;
  std::set<NodeId> unreachable_;
  Time survey_at_ = kLongAgo;
  Time resend_at_ = kLongAgo;
  Duration resend_pause_ = kFirstResend;
  Time leader_known_at_ = kLongAgo;
  std::optional<NodeId> sent_to_;
  Token sent_in_term_;
  std::map<NodeId, std::optional<ReplicaId>> leaders_;  // As each replica last said.
  Time served_at_ = kLongAgo;                           // When a leader last said that it is not fenced.
  std::set<NodeId> fenced_;
  std::set<NodeId> turned_down_by_;  // Fenced leaders that have refused it.
  std::size_t unanswered_ = 0;
  bool committed_ = false;
  LogMark mark_;
  ReplicaSet revoked_;  // By any replica's word.
  CommitEvidence evidence_;
  bool log_in_doubt_ = false;
  std::string refusal_ = "no controller replica answers";
  std::string unfinished_ = "the switches do not all hold it yet";
  std::string note_;  // What the leader said of it when it committed.
  std::optional<OperatorReply> result_;
};

// An error unless the outcome is kDone.
Result<> check_outcome(const OperatorReply& reply);

}  // namespace heliostat
