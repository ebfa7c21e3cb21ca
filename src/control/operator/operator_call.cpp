#include "control/operator/operator_call.h"

#include <algorithm>

namespace heliostat {
namespace {

constexpr Duration kSurveyEvery = 50ms;

// An election needs a majority of voters that are trusted, or else all of them.
bool could_elect(const std::vector<ReplicaView>& members) {
  const auto voters = [&](auto test) {
    return std::ranges::count_if(members, [&](const ReplicaView& view) { return view.voter && test(view); });
  };
  const auto all = voters([](const ReplicaView&) { return true; });
  return voters([](const ReplicaView& view) { return view.heard; }) == all ||
         voters([](const ReplicaView& view) { return view.heard && view.trusted; }) > all / 2;
}

bool is_from_voter(const ControllerStatus& status) {
  return std::ranges::any_of(
      status.replicas, [&](const ReplicaView& view) { return view.id == status.replica && view.voter; });
}

}  // namespace

OperatorCall::OperatorCall(std::vector<NodeId> replicas, OperatorRequest request, Duration timeout)
    : replicas_(std::move(replicas)), request_(std::move(request)), timeout_(timeout) {}

void OperatorCall::receive(Time now, NodeId from, Message message, Outbox& out) {
  auto* reply = std::get_if<OperatorReply>(&message);
  if (reply == nullptr || result_) return;
  unreachable_.erase(from);
  if (reply->status) {
    if (!started_ || reply->id != survey_id()) return;
    weigh_prospects(now, *reply);
    take_status(now, from, *reply->status, out);
  } else if (reply->id == request_.id) {
    take_answer(std::move(*reply));
  }
}

void OperatorCall::disconnected(Time now, NodeId peer) {
  unreachable_.insert(peer);
  if (unreachable_.size() == replicas_.size()) hopeless_since_ = hopeless_since_.value_or(now);
}

void OperatorCall::weigh_prospects(Time now, const OperatorReply& reply) {
  if (reply.leader || could_elect(reply.status->replicas)) {
    hopeless_since_.reset();
  } else if (is_from_voter(*reply.status)) {
    hopeless_since_ = hopeless_since_.value_or(now);
  }
}

void OperatorCall::take_status(Time now, NodeId from, const ControllerStatus& status, Outbox& out) {
  if (!status.refusal.empty()) refusal_ = status.refusal;
  if (!status.leading || status.term < sent_in_term_ || (status.term == sent_in_term_ && now < resend_at_))
    return;
  sent_in_term_ = status.term;
  resend_at_ = now + resend_pause_;
  resend_pause_ *= 2;
  ++unanswered_;
  out.send(from, request_);
}

void OperatorCall::take_answer(OperatorReply reply) {
  switch (reply.outcome) {
    case Outcome::kCommitted:
      committed_ = true;
      break;
    case Outcome::kNotLeader:
      if (unanswered_ > 0) --unanswered_;
      if (!reply.text.empty()) refusal_ = reply.text;
      break;
    case Outcome::kUnknown:
      break;
    case Outcome::kRefused:
    case Outcome::kInvalid:
      if (unanswered_ > 0) --unanswered_;
      if (in_doubt()) reply.outcome = committed_ ? Outcome::kCommitted : Outcome::kUnknown;
      [[fallthrough]];
    case Outcome::kDone:
    case Outcome::kReplaced:
      result_ = std::move(reply);
  }
}

bool OperatorCall::in_doubt() const {
  const bool reads =
      std::holds_alternative<ShowWiring>(request_.body) || std::holds_alternative<Explain>(request_.body);
  return !reads && (unanswered_ > 0 || committed_);
}

// Tells our answers from those to an earlier call on the same connections.
RequestId OperatorCall::survey_id() const { return RequestId(started_->time_since_epoch().count()); }

Time OperatorCall::deadline() const {
  if (unanswered_ > 0 || committed_) return *started_ + timeout_;
  return std::min(*started_ + std::min(timeout_, kRefuseAfter),
                  hopeless_since_ ? *hopeless_since_ + kRefuseHopelessAfter : kNever);
}

Time OperatorCall::tick(Time now, Outbox& out) {
  if (!started_) started_ = now;
  if (!result_ && now >= deadline()) give_up();
  if (result_) return kNever;
  if (now >= survey_at_) {
    survey_at_ = now + kSurveyEvery;
    for (const NodeId replica : replicas_) out.send(replica, OperatorRequest{survey_id(), ShowStatus{}});
  }
  return std::min(survey_at_, deadline());
}

void OperatorCall::give_up() {
  if (committed_) {
    result_ = {request_.id, Outcome::kCommitted, {}, "the switches do not all hold it yet"};
  } else if (in_doubt()) {
    result_ = {request_.id, Outcome::kUnknown, {}, "no answer came in time"};
  } else {
    result_ = {request_.id, Outcome::kRefused, {}, unanswered_ > 0 ? "no answer came in time" : refusal_};
  }
}

Result<> check_outcome(const OperatorReply& reply) {
  switch (reply.outcome) {
    case Outcome::kDone:
      return {};
    case Outcome::kInvalid:
      return bad_input("refused: {}", reply.text);
    case Outcome::kRefused:
    case Outcome::kNotLeader:
      return failed("refused: {}", reply.text);
    case Outcome::kReplaced:
      return failed("committed, but {}", reply.text);
    case Outcome::kCommitted:
      return failed("committed, but {}. To go on waiting, repeat the command with --request-id {}",
                    reply.text, reply.id);
    case Outcome::kUnknown:
      break;
  }
  return failed(
      "the outcome is unknown: {}. It is safe to repeat the command; with --request-id {} it takes effect "
      "once only",
      reply.text, reply.id);
}

}  // namespace heliostat
