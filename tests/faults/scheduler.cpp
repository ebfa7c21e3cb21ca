#include "faults/scheduler.h"

#include "faults/violation.h"

namespace heliostat::faults {
namespace {

constexpr Duration kAnnounceEvery = 10ms;
constexpr Duration kLongestWarning = 40ms;

std::vector<NodeId> first_controllers(std::size_t count) {
  std::vector<NodeId> nodes;
  for (const ReplicaId replica : id_range<ReplicaId>(0, count)) nodes.push_back(node_of(replica));
  return nodes;
}

}  // namespace

Scheduler::Scheduler(const Fabric& fabric, std::size_t controllers, std::vector<TraceRow> rows,
                     Coverage& coverage, const Boot& boot)
    : fabric_(fabric),
      controllers_(controllers),
      rows_(std::move(rows)),
      coverage_(coverage),
      random_(boot.incarnation.value),
      false_share_(random_.fraction()),
      trace_start_(boot.now + kTrafficStarts),
      sender_(first_controllers(controllers)) {
  std::erase_if(rows_, [&](const TraceRow& row) { return row.dst == kAllTors || random_.chance(0.5); });
}

void Scheduler::receive(Time now, NodeId from, Message message, Outbox& out) {
  if (const auto* record = std::get_if<Record>(&message)) return count_guesses(from, record->guesses);
  sender_.receive(now, from, std::move(message), out);
}

void Scheduler::count_guesses(NodeId replica, const GuessTotals& totals) {
  EnumArray<Rare, std::uint64_t> counts;
  counts[Rare::kLitOnGuess] = totals.lit_on_guess;
  for (const GuessScore& score : totals.sources) {
    counts[score.job ? Rare::kNoticeRight : Rare::kLearnedRight] += score.acted_right;
    counts[Rare::kGuessWrong] += score.acted_wrong;
  }
  for (const Rare kind : {Rare::kLitOnGuess, Rare::kNoticeRight, Rare::kLearnedRight, Rare::kGuessWrong}) {
    const std::uint64_t before = std::exchange(counted_[{replica, kind}], counts[kind]);
    coverage_.rare[kind] += counts[kind] - std::min(before, counts[kind]);
  }
}

Time Scheduler::tick(Time now, Outbox& out) {
  const Time healed = trace_start_ - kTrafficStarts + kHealing;
  if (now >= next_ && now < healed) announce(now, out);
  if (!calling_ && now < healed) go_on_counting(now);
  return std::min(sender_.tick(now, out), now < healed ? next_ : kNever);
}

void Scheduler::announce(Time now, Outbox& out) {
  NoticeCall call{.id = last_id_ = last_id_.next(), .job = random_.chance(0.5) ? "a" : "b"};
  if (!random_.chance(0.1)) {
    call.notices = draw_notices(now);
  } else if (random_.chance(0.5)) {
    call.withdraws = true;
  } else {
    call.action = NoticeAction::kAskReady;
  }
  sender_.submit(now, std::move(call));
  for (const NodeId replica : first_controllers(controllers_))
    out.send(replica, RecordRequest{.events = false});
  next_ = now + kAnnounceEvery;
}

void Scheduler::go_on_counting(Time now) {
  if (call_done_ && random_.chance(0.5)) {
    counted_call_ = {.action = NoticeAction::kAskReady, .job = "counted"};
  } else if (call_done_) {
    const std::size_t count = (random_.chance(0.02) ? kMaxNoticesPerMessage : 0) + random_.between(0, 3);
    counted_call_ = {.id = last_id_ = last_id_.next(),
                     .job = "counted",
                     .withdraws = random_.chance(0.3),
                     .notices = std::vector(count, Notice{now + 12h, 1s, mib(1), TorId(0), TorId(1)})};
  }
  calling_ = true;
  sender_.submit(now, counted_call_, [this](const NoticeResult& result) { take_count(result); });
}

void Scheduler::take_count(const NoticeResult& result) {
  calling_ = false;
  call_done_ = result.outcome == Outcome::kDone;
  if (!call_done_) return;
  if (result.readiness) {
    require(result.readiness->notices_ahead == held_, Check::kLog, "the leader holds {} notices, not {}",
            result.readiness->notices_ahead, held_);
    ++coverage_.rare[Rare::kNoticesCounted];
  } else {
    held_ = (counted_call_.withdraws ? 0 : held_) + counted_call_.notices.size();
  }
}

std::vector<Notice> Scheduler::draw_notices(Time now) {
  std::vector<Notice> notices;
  std::erase_if(rows_, [&](const TraceRow& row) {
    if (trace_start_ + row.start > now + kLongestWarning) return false;
    Notice notice{trace_start_ + row.start, row.duration, row.bytes, row.src, row.dst};
    if (random_.chance(false_share_)) std::tie(notice.src, notice.dst) = draw_pair(random_, fabric_);
    notices.push_back(notice);
    return true;
  });
  return notices;
}

std::vector<TraceRow> draw_recurring_traffic(Random& random, const Fabric& fabric) {
  const Duration length = 1ms * random.between(12, 25);
  const Duration turn = length + 1ms * random.between(1, 12);
  std::vector<TraceRow> rows;
  for (const TorId src : id_range<TorId>(0, fabric.tors)) {
    for (int phase = 0; (phase + 1) * turn < kHealing - kTrafficStarts; ++phase) {
      rows.push_back({.start = phase * turn,
                      .duration = length,
                      .bytes = fabric.link * length,
                      .src = src,
                      .dst = TorId((src.value + 1 + phase % 3) % fabric.tors)});
    }
  }
  return rows;
}

}  // namespace heliostat::faults
