#include "client/feeder.h"

#include <algorithm>

namespace heliostat {
namespace {

constexpr std::size_t kUsualSteps = 48;  // In a batch.
constexpr std::size_t kUsualRuns = 640;
constexpr std::size_t kSweepingChanges = 16;  // So many at once are worth a batch of their own.
constexpr Duration kPrepareAhead = 2ms;       // And up to twice that.
constexpr std::size_t kMostPrepared = 16;
constexpr Duration kAnswerPeriod = 5ms;
constexpr Duration kRetryPeriod = 20ms;
constexpr Duration kQuickWelcome = 5ms;

}  // namespace

Feeder::Feeder(const Site& site, HostId host, std::unique_ptr<TraceCursor> rows, Time start)
    : site_(site),
      host_(node_of(host)),
      start_(start),
      // Live feeders share cores, and so take turns. In a rehearsal, work at one instant is done in parallel.
      prepare_phase_(site.virtual_time ? 0s : site.layout.stagger(host, kPrepareAhead)),
      feed_(static_cast<std::uint64_t>(start.time_since_epoch().count())),
      player_(site, host, std::move(rows)) {}

void Feeder::receive(Time now, NodeId from, Message message, Outbox& /*out*/) {
  const auto* reply = std::get_if<IngressReply>(&message);
  if (reply == nullptr || from != host_) return;
  if (const auto* welcome = std::get_if<IngressWelcome>(&reply->body)) welcomed(now, *welcome);
  if (const auto* ack = std::get_if<ArrivalAck>(&reply->body)) acknowledged(now, *ack);
}

void Feeder::disconnected(Time /*now*/, NodeId peer) {
  if (peer == host_) connected_ = false;
}

Time Feeder::tick(Time now, Outbox& out) {
  const Duration patience = site_.fabric.control.lease;
  if (owed_since_ != kNever && now - owed_since_ >= patience) {
    connected_ = false;
    owed_since_ = kNever;
  }
  if (!connected_ && now >= ask_at_) {
    out.send(host_, IngressRequest{IngressHello{feed_, now}});
    ask_at_ = now + kRetryPeriod;
  }
  // A host that is slow to give its first welcome gets the traffic late rather than not at all.
  const Time first_play = start_ + patience;
  Time next = all_offered() ? kNever : first_play;
  if (session_ || now >= first_play) next = play(now, out);
  const bool overdue = owed_since_ != kNever && now >= ask_at_;
  // An empty batch tells the host when the trace starts, or draws an answer if the last one was lost.
  if (connected_ && (overdue || (!announced_ && owed_since_ == kNever))) offer(now, {}, out);
  // Even after the last row, as only the host can say what became of batches that it never answered.
  if (owed_since_ != kNever || !connected_) next = std::min(next, ask_at_);
  return next;
}

FeederTotals Feeder::totals() const {
  FeederTotals totals{.accepted = accepted_, .refused = unsent_};
  totals.finished = all_offered() && owed_since_ == kNever;
  if (owed_since_ == kNever) {
    totals.refused += offered_;
    for (const FeederTotals::Accepted& accepted : accepted_) totals.refused -= accepted.bytes;
  }
  return totals;
}

Time Feeder::play(Time now, Outbox& out) {
  const Time horizon = next_multiple(now + kPrepareAhead, kPrepareAhead, prepare_phase_);
  const auto can_prepare = [&] { return prepared_.size() < kMostPrepared && next_batch_due() < horizon; };
  const auto can_send = [&] { return !prepared_.empty() && prepared_.front().due <= now; };
  if (!can_send()) {  // What is ready leaves first.
    while (can_prepare()) prepare(next_batch_due());
  }
  while (can_send()) {
    ArrivalBatch batch = std::move(prepared_.front().batch);
    prepared_.pop_front();
    offer(now, std::move(batch), out);
  }
  if (can_prepare()) return now;
  if (!prepared_.empty()) return prepared_.front().due;
  return all_offered() ? kNever : next_batch_due() - kPrepareAhead;
}

Time Feeder::next_batch_due() const {
  const std::optional<Duration> due = player_.next_due();
  return due ? std::max(start_ + *due, earliest_batch_) : kNever;
}

// A message for each step would cost more than the step, so steps wait for the next turn.
void Feeder::prepare(Time due) {
  const DataPlaneSettings& settings = site_.fabric.data_plane;
  ArrivalBatch batch;
  batch.steps.reserve(kUsualSteps);
  batch.runs.reserve(kUsualRuns);
  player_.play(due - start_, batch);
  if (next_batch_due() <= due) {
    earliest_batch_ = due;
  } else if (batch.steps.empty() || player_.changes_untold() >= kSweepingChanges) {
    earliest_batch_ = due + settings.short_step();
  } else {
    earliest_batch_ = next_multiple(due, settings.arrival_notice);
  }
  if (!batch.steps.empty()) prepared_.push_back({due, std::move(batch)});
}

void Feeder::welcomed(Time now, const IngressWelcome& welcome) {
  count_accepted(welcome.host, welcome.accepted);
  if (connected_) return;
  // A hello that waited for its connection hides a large offset between clocks. The next may do better.
  const Duration round_trip = now - welcome.asked_at;
  if (round_trip > kQuickWelcome && now + round_trip + 2 * kRetryPeriod < start_) return;
  if (!session_ || session_->host != welcome.host) {
    // If the clocks may be equal, they are taken to be. Otherwise the start is put as early on the host's
    // clock as it can be, so that no time that the host measures from it comes out too short.
    const bool agree = welcome.asked_at <= welcome.host_time && welcome.host_time <= now;
    session_ = {welcome.host, agree ? start_ : start_ + (welcome.host_time - now)};
    owed_since_ = kNever;
  }
  // The empty batch that follows also makes the host refuse any older one that is still on its way.
  announced_ = false;
  connected_ = true;
}

void Feeder::acknowledged(Time now, const ArrivalAck& ack) {
  if (!ack.known) {
    connected_ = false;
    return;
  }
  count_accepted(ack.host, ack.accepted);
  if (!session_ || ack.host != session_->host) return;
  announced_ = ack.sequence == sequence_;
  if (owed_since_ != kNever) owed_since_ = ack.sequence == sequence_ ? kNever : now;
}

void Feeder::count_accepted(Incarnation by, ByteCounter accepted) {
  auto known = std::ranges::find(accepted_, by, &FeederTotals::Accepted::by);
  if (known == accepted_.end()) known = accepted_.insert(known, {by, Bytes()});
  known->bytes = std::max(known->bytes, accepted - ByteCounter());
}

void Feeder::offer(Time now, ArrivalBatch batch, Outbox& out) {
  (connected_ ? offered_ : unsent_) += batch.bytes();
  if (!connected_) return;
  batch.feed = feed_;
  batch.host = session_->host;
  batch.sequence = ++sequence_;
  batch.trace_start = session_->trace_start;
  // An answer costs as much as a batch, and one covers all before it.
  batch.wants_answer = batch.steps.empty() || all_offered() || now - answer_wanted_at_ >= kAnswerPeriod;
  if (batch.wants_answer) answer_wanted_at_ = now;
  out.send(host_, IngressRequest{std::move(batch)});
  owed_since_ = std::min(owed_since_, now);
  ask_at_ = now + kRetryPeriod;
}

}  // namespace heliostat
