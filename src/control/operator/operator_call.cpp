#include "control/operator/operator_call.h"

#include <algorithm>

#include "control/operator/schedule_parts.h"
#include "protocol/generation.h"
#include "protocol/request_kinds.h"

namespace heliostat {
namespace {

constexpr Duration kSurveyEvery = 50ms;
constexpr Duration kWaitForRival = 200ms;  // A fenced leader then takes up to 400 ms to refuse.
constexpr Duration kLongestResendPause = 8s;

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

std::string why_members_wait(const ControllerStatus& status, const ChangeMembers& change) {
  const auto member = std::ranges::find(status.replicas, change.replica, &ReplicaView::id);
  if (change.add && member != status.replicas.end() && !member->heard)
    return fmt::format("replica {} does not answer, and becomes a voter only once it runs", change.replica);
  return "the voters have not changed yet";
}

}  // namespace

OperatorCall::OperatorCall(std::vector<NodeId> replicas, OperatorRequest request, Duration timeout,
                           bool may_repeat)
    : replicas_(std::move(replicas)),
      request_(std::move(request)),
      parts_(split_off_parts(request_)),
      timeout_(timeout),
      may_repeat_(may_repeat) {}

void OperatorCall::receive(Time now, NodeId from, Message message, Outbox& out) {
  if (const auto* record = std::get_if<Record>(&message)) evidence_.take_record(from, *record);
  auto* reply = std::get_if<OperatorReply>(&message);
  if (reply == nullptr || result_) return;
  unreachable_.erase(from);
  if (reply->status) {
    if (!started_ || reply->id != survey_id()) return;
    if (reply->former_id && !sent_to_) request_.id = *reply->former_id;
    evidence_.take_status(*reply);
    weigh_prospects(now, *reply);
    take_status(now, from, *reply, out);
  } else if (reply->id == request_.id && reply->steps_held) {
    if (unanswered_ > 0) --unanswered_;
    go_on_from(now, from, *reply->steps_held, out);
  } else if (reply->id == request_.id) {
    take_answer(from, std::move(*reply));
  } else if (reply->id == id_of_parts(request_.id) && next_part_ < parts_.size()) {
    if (reply->steps_held) return go_on_from(now, from, *reply->steps_held, out);
    part_unanswered_ = false;
    if (reply->outcome != Outcome::kRefused && reply->outcome != Outcome::kInvalid) return;
    if (passes_over(from, *reply)) return;
    if (reply->log_in_doubt && !in_doubt()) return refuse_without_leader(reply->text);
    if (in_doubt()) reply->outcome = Outcome::kUnknown;
    reply->id = request_.id;
    result_ = std::move(*reply);
  } else if (started_ && reply->id == survey_id() && reply->outcome == Outcome::kInvalid && !in_doubt()) {
    reply->id = request_.id;  // It may not even ask who leads.
    result_ = std::move(*reply);
  }
}

void OperatorCall::disconnected(Time now, NodeId peer) {
  if (peer.role != Role::kController) return;
  // The leader forgets a request whose client has gone, so it must be sent again.
  if (peer == sent_to_) {
    resend_at_ = kLongAgo;
    resend_pause_ = kFirstResend;
  }
  unreachable_.insert(peer);
  if (unreachable_.size() == replicas_.size()) hopeless_since_ = hopeless_since_.value_or(now);
}

void OperatorCall::held_up(Time now, Duration span) {
  const bool has_listened = now - span >= listening_.end();
  if (!has_listened || span >= kPromised / 2 || now >= *started_ + kPromised)
    return listening_.held_up(now, span);
  if (span >= kLeastListening)
    listen_anew_until_ = std::min(now + kLeastListening, *started_ + kListenAnewWithin);
}

void OperatorCall::weigh_prospects(Time now, const OperatorReply& reply) {
  if (reply.leader || reply.status->leading) leader_known_at_ = now;
  if (reply.leader || could_elect(reply.status->replicas)) {
    hopeless_since_.reset();
  } else if (is_from_voter(*reply.status)) {
    hopeless_since_ = hopeless_since_.value_or(now);
  }
}

void OperatorCall::take_status(Time now, NodeId from, const OperatorReply& reply, Outbox& out) {
  const ControllerStatus& status = *reply.status;
  leaders_[from] = reply.leader;
  if (reply.fenced) {
    fenced_.insert(from);
  } else if (status.leading) {
    served_at_ = now;
    fenced_.erase(from);
    turned_down_by_.erase(from);
  }
  // A revoked replica hears nobody, and would advise giving up all the others.
  revoked_ = revoked_ | status.revoked;
  if (!status.refusal.empty() && turned_down_by_.empty() && !revoked_.has(status.replica))
    refusal_ = status.refusal;
  if (const auto* change = std::get_if<SetDrained>(&request_.body); change != nullptr && status.leading) {
    const auto drain = std::ranges::find_if(status.drains, [own = change->parts()](const DrainView& each) {
      return !each.waits.empty() && own.has(each.part);
    });
    if (drain != status.drains.end())
      unfinished_ = fmt::format("it is not yet safe to switch off ({})", drain->waits);
  }
  if (status.leading && !status.blocked.empty() && !std::holds_alternative<SetDrained>(request_.body))
    unfinished_ = fmt::format("a change is blocked ({})", status.blocked.front().why);
  if (const auto* change = std::get_if<ChangeMembers>(&request_.body); change != nullptr && status.leading)
    unfinished_ = why_members_wait(status, *change);
  if (!status.revocation_waits.empty() && asks_for<ChangeCredential>(request_))
    unfinished_ = status.revocation_waits;
  if (!status.leading || !should_send(now, from, reply)) return;
  // A forced resume may have lost what had committed, so this leader must say it again.
  if (generation_of(status.term) != generation_of(sent_in_term_)) committed_ = false;
  sent_in_term_ = status.term;
  send(now, from, out);
}

bool OperatorCall::should_send(Time now, NodeId leader, const OperatorReply& reply) const {
  if (turned_down_by_.contains(leader)) return false;
  if (reply.fenced && may_have_rival(leader) && now < std::max(*started_, served_at_) + kWaitForRival)
    return false;
  // The term of a fenced leader says nothing about another's.
  if (sent_to_ && sent_to_ != leader && fenced_.contains(*sent_to_) &&
      (!reply.fenced || turned_down_by_.contains(*sent_to_)))
    return true;
  const Token term = reply.status->term;
  return term > sent_in_term_ || (term == sent_in_term_ && now >= resend_at_);
}

bool OperatorCall::may_have_rival(NodeId leader) const {
  return std::ranges::any_of(replicas_, [&](NodeId other) {
    const auto said = leaders_.find(other);
    const bool follows = said != leaders_.end() && said->second == ReplicaId(leader.index);
    return other != leader && !follows && !unreachable_.contains(other);
  });
}

void OperatorCall::send(Time now, NodeId leader, Outbox& out) {
  sent_to_ = leader;
  resend_at_ = now + resend_pause_;
  resend_pause_ = std::min(2 * resend_pause_, kLongestResendPause);
  part_unanswered_ = next_part_ < parts_.size();
  if (!part_unanswered_) ++unanswered_;
  out.send(leader, part_unanswered_ ? parts_[next_part_] : request_);
}

void OperatorCall::go_on_from(Time now, NodeId leader, std::uint64_t step, Outbox& out) {
  const auto first_step = [](const OperatorRequest& part) {
    return std::get<SchedulePart>(part.body).steps_ahead;
  };
  const auto part =
      static_cast<std::size_t>(std::ranges::lower_bound(parts_, step, {}, first_step) - parts_.begin());
  if (std::exchange(next_part_, part) == part) return;
  if (part > furthest_part_) {
    furthest_part_ = part;
    timed_from_ = now;
  }
  resend_pause_ = kFirstResend;
  send(now, leader, out);
}

bool OperatorCall::passes_over(NodeId from, OperatorReply& reply) {
  log_in_doubt_ |= reply.log_in_doubt;
  if (reply.log_in_doubt) reply.text = fmt::format("{} leads, but {}", from.name(), reply.text);
  if (reply.fenced) fenced_.insert(from);
  if (!reply.fenced || reply.outcome != Outcome::kRefused || !may_have_rival(from)) return false;
  turned_down_by_.insert(from);
  refusal_ = reply.text;
  return true;
}

void OperatorCall::take_answer(NodeId from, OperatorReply reply) {
  if (passes_over(from, reply)) reply.outcome = Outcome::kNotLeader;
  if (reply.committed != LogMark()) mark_ = reply.committed;
  switch (reply.outcome) {
    case Outcome::kCommitted:
      committed_ = true;
      if (!reply.text.empty()) note_ = "; " + reply.text;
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
      if (reply.log_in_doubt && !in_doubt()) return refuse_without_leader(reply.text);
      if (in_doubt()) reply.outcome = committed_ ? Outcome::kCommitted : Outcome::kUnknown;
      [[fallthrough]];
    case Outcome::kDone:
    case Outcome::kReplaced:
      result_ = std::move(reply);
  }
}

bool OperatorCall::in_doubt() const { return !only_reads(request_) && (unanswered_ > 0 || committed_); }

// Tells our answers from those to an earlier call on the same connections.
RequestId OperatorCall::survey_id() const { return RequestId(started_->time_since_epoch().count()); }

Time OperatorCall::deadline() const {
  if (unanswered_ > 0 || committed_) return timed_from_ + timeout_;
  // A part has no effect, so it is waited for only as long as there is a leader.
  const Time hoping_from =
      part_unanswered_ ? std::max(timed_from_, leader_known_at_) : timed_from_ - leaderless_for_;
  const bool awaits_switches = evidence_.remembered() && !evidence_.proven();
  return std::min({timed_from_ + timeout_, hoping_from + kRefuseAfter,
                   hopeless_since_ && !awaits_switches ? *hopeless_since_ + kRefuseHopelessAfter : kNever});
}

Time OperatorCall::give_up_at() const { return std::max({deadline(), listening_.end(), listen_anew_until_}); }

Time OperatorCall::tick(Time now, Outbox& out) {
  if (!started_) {
    started_ = timed_from_ = now;
    listening_.start(now);
  }
  if (!result_ && now >= give_up_at()) give_up(now);
  if (result_) return kNever;
  if (now >= survey_at_) {
    survey_at_ = now + kSurveyEvery;
    for (const NodeId replica : replicas_)
      out.send(replica, OperatorRequest{survey_id(), ShowStatus{request_.id, former_ids_}});
    if (!committed_) evidence_.ask_switches(*started_, out);
  }
  return std::min(survey_at_, give_up_at());
}

void OperatorCall::give_up(Time now) {
  if (committed_) {
    result_ = {request_.id, Outcome::kCommitted, {}, unfinished_ + note_};
  } else if (in_doubt()) {
    result_ = {request_.id,
               known_committed() ? Outcome::kCommitted : Outcome::kUnknown,
               {},
               "no answer came in time"};
  } else {
    refuse_without_leader(unanswered_ > 0 || (part_unanswered_ && now >= timed_from_ + timeout_)
                              ? "no answer came in time"
                              : refusal_);
  }
}

void OperatorCall::refuse_without_leader(const std::string& why) {
  found_no_leader_ = true;
  if (known_committed()) {
    result_ = {request_.id, Outcome::kCommitted, {}, "no leader can say more: " + why};
  } else if (may_repeat_ || evidence_.remembered()) {
    result_ = {request_.id,
               Outcome::kUnknown,
               {},
               "this attempt had no effect, but an earlier one with its id may have: " + why};
  } else {
    result_ = {request_.id, Outcome::kRefused, {}, why};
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
