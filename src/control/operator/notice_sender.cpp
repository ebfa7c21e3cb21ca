#include "control/operator/notice_sender.h"

#include <algorithm>

namespace heliostat {
namespace {

// In rows. Even an empty message costs a replica as much as some dozens.
constexpr std::int64_t kLeastWeight = 32;
constexpr std::int64_t kMostWeightInFlight = 6 * kMaxNoticesPerMessage;

// The first reading waits for the connection, and so says little.
constexpr int kClockReadings = 2;
// Two clocks that are each 1% off drift 4 ms apart in this time.
constexpr Duration kReadingLasts = 200ms;
constexpr Duration kLookEvery = 20ms;
constexpr Duration kResendAfter = 1s;

}  // namespace

NoticeSender::NoticeSender(const std::vector<NodeId>& replicas) {
  for (const NodeId replica : replicas) replicas_[replica] = {};
}

void NoticeSender::submit(Time now, NoticeCall call, Done done) {
  // Tells our answers from those to an earlier sender on the same connections.
  if (last_message_ == RequestId()) last_message_ = RequestId(now.time_since_epoch().count());
  const CallPointer& open =
      open_.emplace_back(std::make_shared<OpenCall>(OpenCall{std::move(call), std::move(done), now}));
  open->listening.start(now);
  unsent_[open->call.job].push_back(open);
}

void NoticeSender::receive(Time now, NodeId from, Message message, Outbox& out) {
  const auto* reply = std::get_if<OperatorReply>(&message);
  if (reply == nullptr || !replicas_.contains(from)) return;
  // After a lost message, the wait for its answer runs out and all that followed it is sent again.
  if (!in_flight_.empty() && in_flight_.front().id == reply->id) take_answer(now, *reply);
  // This comes second, as a receipt that names no term makes us forget what is in flight.
  if (reply->receipt) note_clock(now, from, *reply, out);
}

void NoticeSender::note_clock(Time now, NodeId from, const OperatorReply& reply, Outbox& out) {
  const NoticeReceipt& receipt = *reply.receipt;
  Replica& replica = replicas_[from];
  heard_at_ = replica.read_at = now;
  replica.clock_ahead = corrected_lead(replica.clock_ahead, receipt.asked_at, receipt.replica_time, now);
  replica.clock_readings = std::min(replica.clock_readings + 1, kClockReadings);
  if (!receipt.leads_in) {
    if (!reply.text.empty()) refusal_ = reply.text;
    if (leader_ && leader_->node == from) start_over(std::nullopt);
  } else if (replica.clock_readings < kClockReadings) {
    ask_for_clock(now, from, out);
  } else if (!leader_ || *receipt.leads_in > leader_->term) {
    start_over(Leader{from, *receipt.leads_in});
  }
}

void NoticeSender::take_answer(Time now, OperatorReply reply) {
  if (reply.outcome == Outcome::kNotLeader) return start_over(std::nullopt);
  const Part part = std::move(in_flight_.front());
  in_flight_.pop_front();
  owed_since_ = served_at_ = now;
  refusal_.clear();
  OpenCall& open = *part.of;
  if (open.ended) return;
  if (reply.receipt) {
    open.result.withdrawn = std::max(open.result.withdrawn, reply.receipt->withdrawn);
    open.result.replicas = reply.receipt->replicas;
    open.result.readiness = std::move(reply.receipt->readiness);
  }
  if (reply.outcome == Outcome::kDone) {
    open.result.accepted = part.end;
    open.result.committed = reply.committed;
  }
  if (reply.outcome != Outcome::kDone || part.end == open.call.notices.size())
    end(open, reply.outcome, std::move(reply.text));
}

void NoticeSender::end(OpenCall& open, Outcome outcome, std::string text) {
  open.ended = true;
  open.result.outcome = outcome;
  open.result.text = std::move(text);
  if (open.done) std::exchange(open.done, {})(open.result);
}

// The replica may come back as a new process, with another clock.
void NoticeSender::disconnected(Time /*now*/, NodeId peer) {
  if (const auto replica = replicas_.find(peer); replica != replicas_.end())
    replica->second.clock_readings = 0;
  if (leader_ && leader_->node == peer) start_over(std::nullopt);
}

void NoticeSender::start_over(std::optional<Leader> leader) {
  leader_ = leader;
  greeting_ = greeting_ && !leader;
  in_flight_.clear();
  unsent_.clear();
  for (const CallPointer& open : open_) {
    open->sent = open->result.accepted;
    if (!open->ended) unsent_[open->call.job].push_back(open);
  }
}

void NoticeSender::held_up(Time now, Duration span) {
  for (const CallPointer& open : open_) open->listening.held_up(now, span);
}

Time NoticeSender::tick(Time now, Outbox& out) {
  Time next = give_up_on_overdue(now);
  if (!in_flight_.empty() && now >= owed_since_ + kResendAfter) start_over(std::nullopt);
  if (leader_ && now < replicas_[leader_->node].read_at + kReadingLasts) {
    next = std::min(next, send(now, out));
  } else if (leader_ && in_flight_.empty() && !open_.empty()) {
    start_over(std::nullopt);  // Finding the leader reads its clock.
  }
  return std::min(next, look_for_leader(now, out));
}

Time NoticeSender::give_up_on_overdue(Time now) {
  for (; !open_.empty(); open_.pop_front()) {
    OpenCall& open = *open_.front();
    if (open.ended) continue;
    const Time silent_at = std::max(open.submitted, heard_at_) + kPatience;
    const Time leaderless_at = std::max(open.submitted, served_at_) + kPatienceForLeader;
    const Time deadline = std::max(std::min(silent_at, leaderless_at), open.listening.end());
    if (now < deadline) return deadline;
    end(open, Outcome::kUnknown,
        now >= silent_at   ? "no controller replica answers"
        : refusal_.empty() ? "the leader did not answer in time"
                           : "no controller replica leads and takes notices: " + refusal_);
  }
  if (!leader_) unsent_.clear();
  return kNever;
}

// Also while the leader is slow to answer, as it may have been replaced.
Time NoticeSender::look_for_leader(Time now, Outbox& out) {
  if (open_.empty() && !greeting_) return kNever;
  if (leader_ && in_flight_.empty()) return kNever;
  if (const Time due = leader_ ? std::max(ask_at_, owed_since_ + kLookEvery) : ask_at_; now < due) return due;
  for (const auto& [replica, known] : replicas_) ask_for_clock(now, replica, out);
  return ask_at_ = now + kLookEvery;
}

void NoticeSender::ask_for_clock(Time now, NodeId replica, Outbox& out) {
  out.send(replica, OperatorRequest{.body = NoticeRequest{.asked_at = now}});
}

Time NoticeSender::send(Time now, Outbox& out) {
  std::int64_t weight = 0;
  for (const Part& part : in_flight_) weight += part.weight;
  while (!unsent_.empty() && weight < kMostWeightInFlight) {
    if (now < send_at_) return send_at_;
    const std::size_t before = in_flight_.size();
    send_next(now, out);
    if (in_flight_.size() > before) weight += in_flight_.back().weight;
  }
  return kNever;
}

void NoticeSender::send_next(Time now, Outbox& out) {
  auto turn = unsent_.upper_bound(last_job_);
  if (turn == unsent_.end()) turn = unsent_.begin();
  last_job_ = turn->first;
  const CallPointer open = turn->second.front();
  const NoticeCall& call = open->call;
  const std::size_t first = open->sent;
  open->sent = std::min(first + kMaxNoticesPerMessage, call.notices.size());
  if (open->ended || open->sent == call.notices.size()) turn->second.pop_front();
  if (turn->second.empty()) unsent_.erase(turn);
  if (open->ended) return;

  const auto notices = std::span(call.notices).subspan(first, open->sent - first);
  NoticePart part{call.id,
                  call.job,
                  call.withdraws,
                  static_cast<std::uint32_t>(first),
                  static_cast<std::uint32_t>(call.notices.size()),
                  {notices.begin(), notices.end()}};
  const Duration ahead = replicas_[leader_->node].clock_ahead;
  for (Notice& notice : part.notices) notice.start += ahead;
  if (in_flight_.empty()) owed_since_ = now;
  last_message_ = last_message_.next();
  const std::int64_t weight = std::max(std::ssize(notices), kLeastWeight);
  in_flight_.push_back({last_message_, open, open->sent, weight});
  out.send(
      leader_->node,
      OperatorRequest{last_message_,
                      NoticeRequest{call.action, std::move(part), leader_->term, now, call.fenced}, call.by});
  // A sender that has been quiet may catch up by one full message.
  send_at_ = std::max(send_at_, now - kTimePerRow * std::int64_t{kMaxNoticesPerMessage}) +
             std::chrono::ceil<std::chrono::microseconds>(kTimePerRow * weight);
}

}  // namespace heliostat
