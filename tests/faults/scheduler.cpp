#include "faults/scheduler.h"

namespace heliostat::faults {
namespace {

constexpr Duration kAnnounceEvery = 10ms;
constexpr Duration kLongestWarning = 40ms;

}  // namespace

Scheduler::Scheduler(const Fabric& fabric, std::size_t controllers, std::vector<TraceRow> rows,
                     Coverage& coverage, const Boot& boot)
    : fabric_(fabric),
      controllers_(controllers),
      rows_(std::move(rows)),
      coverage_(coverage),
      random_(boot.incarnation.value),
      false_share_(random_.fraction()),
      trace_start_(boot.now + kTrafficStarts) {
  std::erase_if(rows_, [&](const TraceRow& row) { return row.dst == kAllTors || random_.chance(0.5); });
}

void Scheduler::receive(Time now, NodeId from, Message message, Outbox& /*out*/) {
  if (const auto* record = std::get_if<Record>(&message)) return count_guesses(from, record->guesses);
  const auto& receipt = std::get<OperatorReply>(message).receipt;
  if (receipt) clock_offsets_[from] = receipt->replica_time - now;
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
  if (now >= trace_start_ - kTrafficStarts + kHealing) return kNever;
  if (now < next_) return next_;
  NoticeRequest request{NoticeAction::kAnnounce, random_.chance(0.5) ? "a" : "b", false, {}, now};
  if (random_.chance(0.1)) {
    request.action = random_.chance(0.5) ? NoticeAction::kWithdraw : NoticeAction::kAskReady;
  } else {
    request.notices = draw_notices(now);
  }
  last_id_ = last_id_.next();
  for (const ReplicaId replica : id_range<ReplicaId>(0, controllers_)) {
    NoticeRequest own = request;
    for (Notice& notice : own.notices) notice.start += clock_offsets_[node_of(replica)];
    out.send(node_of(replica), OperatorRequest{last_id_, std::move(own)});
    out.send(node_of(replica), RecordRequest{.events = false});
  }
  return next_ = now + kAnnounceEvery;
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
