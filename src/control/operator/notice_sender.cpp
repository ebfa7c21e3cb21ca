#include "control/operator/notice_sender.h"

#include <algorithm>

namespace heliostat {
namespace {

// In rows. Even an empty message costs a replica as much as some dozens.
constexpr std::int64_t kLeastWeight = 64;
constexpr std::int64_t kMostWeightInFlight = 3 * kMaxNoticesPerMessage;

// The first reading waits for the connection, and so says little.
constexpr int kClockReadings = 2;
constexpr Duration kRedialAfter = 50ms;

}  // namespace

std::size_t NoticeCall::message_count() const {
  const std::size_t full = (notices.size() + kMaxNoticesPerMessage - 1) / kMaxNoticesPerMessage;
  return std::max<std::size_t>(full + (replace ? 1 : 0), 1);
}

std::span<const Notice> NoticeSender::Part::notices() const {
  if (withdraws()) return {};
  const auto rest =
      std::span(of->call.notices).subspan((index - (of->call.replace ? 1 : 0)) * kMaxNoticesPerMessage);
  return rest.first(std::min(rest.size(), kMaxNoticesPerMessage));
}

std::int64_t NoticeSender::Part::weight() const { return std::max(std::ssize(notices()), kLeastWeight); }

NoticeSender::NoticeSender(const std::vector<NodeId>& replicas) {
  for (const NodeId replica : replicas)
    links_.push_back({.index = links_.size(), .replica = replica, .clock_readings_wanted = kClockReadings});
}

void NoticeSender::submit(Time now, NoticeCall call, Done done) {
  const auto open = open_.emplace_back(std::make_shared<OpenCall>(
      OpenCall{std::move(call), std::move(done), now, std::vector<Progress>(links_.size())}));
  for (Link& link : links_) {
    std::deque<Part>& parts = link.waiting[open->call.job];
    for (std::size_t index = 0; index < open->call.message_count(); ++index) parts.push_back({open, index});
  }
}

void NoticeSender::greet() {
  for (Link& link : links_) link.greeting = true;
}

void NoticeSender::receive(Time now, NodeId from, Message message, Outbox& /*out*/) {
  auto* reply = std::get_if<OperatorReply>(&message);
  const auto link = std::ranges::find(links_, from, &Link::replica);
  if (reply == nullptr || !reply->receipt || link == links_.end()) return;
  NoticeReceipt& receipt = *reply->receipt;
  // The replica read its clock between question and answer. The estimate moves only as far as that proves it
  // wrong, so clocks that may be equal are taken to be.
  link->clock_ahead = std::min(std::max(link->clock_ahead, receipt.replica_time - now),
                               receipt.replica_time - receipt.asked_at);
  link->down = false;
  if (link->clock_readings_wanted > 0) {
    --link->clock_readings_wanted;
    link->ask_clock_at = now;
    link->owes_since = kNever;
  }
  // After a lost message, the wait for its answer runs out and all that followed it is sent again.
  if (link->in_flight.empty() || link->in_flight.front().id() != reply->id) return;
  const Part part = std::move(link->in_flight.front());
  link->in_flight.pop_front();
  link->owes_since = link->in_flight.empty() ? kNever : now;

  Progress& progress = part.of->progress[link->index];
  ++progress.answered;
  progress.leading = receipt.leading;
  NoticeResult& result = progress.result;
  if (result.outcome != Outcome::kDone) return;
  result.outcome = reply->outcome;
  result.text = std::move(reply->text);
  result.withdrawn += receipt.withdrawn;
  result.readiness = std::move(receipt.readiness);
  if (result.outcome == Outcome::kDone) result.accepted += part.notices().size();
}

void NoticeSender::disconnected(Time now, NodeId peer) {
  const auto link = std::ranges::find(links_, peer, &Link::replica);
  if (link == links_.end()) return;
  start_over(*link);
  link->ask_clock_at = now + kRedialAfter;
}

// The replica may be a new process, with another clock.
void NoticeSender::start_over(Link& link) {
  for (; !link.in_flight.empty(); link.in_flight.pop_back())
    link.waiting[link.in_flight.back().of->call.job].push_front(link.in_flight.back());
  link.clock_readings_wanted = kClockReadings;
  link.owes_since = kNever;
  link.down = true;
}

void NoticeSender::drop_old_parts(Time now, Link& link) {
  for (auto& [job, parts] : link.waiting) {
    while (!parts.empty() && parts.front().of->ended < now - kKeptFor) parts.pop_front();
  }
  std::erase_if(link.waiting, [](const auto& job) { return job.second.empty(); });
}

Time NoticeSender::tick(Time now, Outbox& out) {
  Time next = kNever;
  const bool sweep = now >= sweep_at_;
  if (sweep) sweep_at_ = now + kRedialAfter;
  for (Link& link : links_) {
    if (sweep) drop_old_parts(now, link);
    if (now - kPatience >= link.owes_since) start_over(link);
    next = std::min(next, send(now, link, out));
    if (link.owes_since != kNever) next = std::min(next, link.owes_since + kPatience);
  }
  std::erase_if(open_, [&](const std::shared_ptr<OpenCall>& open) {
    const std::optional<Time> again = settle(now, *open);
    next = std::min(next, again.value_or(kNever));
    return !again;
  });
  return next;
}

Time NoticeSender::send(Time now, Link& link, Outbox& out) {
  if (link.clock_readings_wanted > 0) {
    if (now < link.ask_clock_at) return link.ask_clock_at;
    if (link.waiting.empty() && (link.down || !link.greeting)) return kNever;
    out.send(link.replica, OperatorRequest{.body = NoticeRequest{.asked_at = now}});
    link.owes_since = now;
    return link.ask_clock_at = now + kPatience;
  }
  std::int64_t weight = 0;
  for (const Part& part : link.in_flight) weight += part.weight();
  for (; !link.waiting.empty() && weight < kMostWeightInFlight; weight += link.in_flight.back().weight()) {
    if (now < link.send_at) return link.send_at;
    send_next(now, link, out);
  }
  return kNever;
}

void NoticeSender::send_next(Time now, Link& link, Outbox& out) {
  auto turn = link.waiting.upper_bound(link.last_job);
  if (turn == link.waiting.end()) turn = link.waiting.begin();
  link.last_job = turn->first;
  const Part& part = link.in_flight.emplace_back(std::move(turn->second.front()));
  turn->second.pop_front();
  if (turn->second.empty()) link.waiting.erase(turn);

  const std::span<const Notice> notices = part.notices();
  NoticeRequest request{.action = part.withdraws() ? NoticeAction::kWithdraw : part.of->call.action,
                        .job = part.of->call.job,
                        .continues = part.index > 0,
                        .notices = {notices.begin(), notices.end()},
                        .asked_at = now};
  for (Notice& notice : request.notices) notice.start += link.clock_ahead;
  out.send(link.replica, OperatorRequest{part.id(), std::move(request), part.of->call.by});
  link.owes_since = std::min(link.owes_since, now);
  // A sender that has been quiet may catch up by one full message.
  link.send_at = std::max(link.send_at, now - kTimePerRow * std::int64_t{kMaxNoticesPerMessage}) +
                 kTimePerRow * part.weight();
}

std::optional<Time> NoticeSender::settle(Time now, OpenCall& open) const {
  const auto rank = [](const Progress& each) { return std::pair(each.leading, each.result.accepted); };
  const Progress* best = nullptr;
  bool awaited = false;
  std::size_t answered = 0;
  std::size_t carried_out = 0;
  for (std::size_t i = 0; i < links_.size(); ++i) {
    const Progress& progress = open.progress[i];
    if (progress.answered < open.call.message_count()) {
      awaited |= !links_[i].down;
      continue;
    }
    ++answered;
    carried_out += progress.result.outcome == Outcome::kDone ? 1 : 0;
    if (best == nullptr || rank(progress) > rank(*best)) best = &progress;
  }
  const bool led = best != nullptr && best->leading;
  if (led) open.led_at = std::min(open.led_at, now);
  if (awaited && !led) return kNever;
  const bool only_reads = open.call.action == NoticeAction::kAskReady;
  if (awaited && !only_reads && now < open.led_at + kPatience) return open.led_at + kPatience;
  // The leader may be among those that were down when they were last tried.
  if (!led && answered < links_.size() && now < open.submitted + kPatience) return open.submitted + kPatience;
  open.ended = now;
  NoticeResult result =
      best != nullptr ? best->result : NoticeResult{.text = "no controller replica answers"};
  result.replicas = carried_out;
  if (open.done) std::exchange(open.done, {})(std::move(result));
  return std::nullopt;
}

}  // namespace heliostat
