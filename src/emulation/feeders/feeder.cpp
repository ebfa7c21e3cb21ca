#include "emulation/feeders/feeder.h"

#include <algorithm>

namespace heliostat {
namespace {

constexpr Duration kAnswerPeriod = 5ms;
constexpr Duration kRetryPeriod = 20ms;
constexpr Duration kQuickWelcome = 5ms;
// Long enough that the player's state is used several times over while it is in the cache.
constexpr Duration kStretch = 20ms;
constexpr std::size_t kMostItemsInTick = 1 << 18;
constexpr std::size_t kMostItemsAhead = 1 << 19;

}  // namespace

Feeder::Feeder(const Site& site, HostId host, std::unique_ptr<Player> player, Time start, std::uint64_t id,
               Duration lead)
    : site_(site), host_(node_of(host)), start_(start), id_(id), lead_(lead), player_(std::move(player)) {}

void Feeder::receive(Time now, NodeId from, Message message, Outbox& /*out*/) {
  const auto* reply = std::get_if<IngressReply>(&message);
  if (reply == nullptr || from != host_) return;
  if (const auto* welcome = std::get_if<IngressWelcome>(&reply->body)) welcomed(now, *welcome);
  if (const auto* ack = std::get_if<ArrivalAck>(&reply->body)) acknowledged(now, *ack);
  if (const auto* lost = std::get_if<EdgesLost>(&reply->body)) must_restate_ |= lost->sequence > restated_in_;
}

void Feeder::disconnected(Time now, NodeId peer) {
  if (peer == host_) lose_host(now);
}

void Feeder::lose_host(Time now) {
  if (std::exchange(connected_, false)) ask_at_ = std::min(ask_at_, now + kRetryPeriod);
}

Time Feeder::tick(Time now, Outbox& out) {
  const Duration patience = site_.fabric.control.lease;
  if (owed_since_ != kNever && now - owed_since_ >= patience + lead_) {
    lose_host(now);
    owed_since_ = kNever;
  }
  if (!connected_ && now >= ask_at_) {
    out.send(host_, IngressRequest{hello(now)});
    ask_at_ = now + kRetryPeriod;
  }
  // A host that is slow to give its first welcome gets the traffic late rather than not at all.
  const Time first_play = start_ + patience;
  Time next = player_->next_due() ? first_play : kNever;
  if (session_ || now >= first_play) next = play(now, out);
  const bool overdue = owed_since_ != kNever && now >= ask_at_;
  // An empty batch tells the host when the trace starts, or draws an answer if the last one was lost.
  if (connected_ && (overdue || (!announced_ && owed_since_ == kNever))) {
    const std::uint64_t awaited = awaited_;
    offer(now, {}, out);
    // A reminder needs no answer of its own, or a host that is slower than the reminders would always owe
    // one.
    if (overdue && awaited > welcomed_after_) awaited_ = awaited;
  }
  // Even after the last row, as only the host can say what became of batches that it never answered.
  if (owed_since_ != kNever || !connected_) next = std::min(next, ask_at_);
  return next;
}

FeederTotals Feeder::totals() const {
  FeederTotals totals{.accepted = accepted_, .refused = unsent_};
  totals.finished = !player_->next_due() && owed_since_ == kNever;
  if (owed_since_ == kNever) {
    totals.refused += unacknowledged();
    if (!connected_) totals.unanswered = std::max(unacknowledged() - declined_, Bytes());
  }
  return totals;
}

Bytes Feeder::unacknowledged() const {
  Bytes left = offered_;
  for (const FeederTotals::Accepted& accepted : accepted_) left -= accepted.bytes;
  return left;
}

IngressHello Feeder::hello(Time now) const {
  IngressHello hello{.feed = feed_starting_at(start_),
                     .feeder = id_,
                     .sequence = sequence_,
                     .asked_at = now,
                     .rows_digest = rows_digest_};
  if (session_) {
    hello.host = session_->host;
    hello.accepted += std::ranges::find(accepted_, hello.host, &FeederTotals::Accepted::by)->bytes;
  }
  return hello;
}

// All hosts' stretches end together, so that a rehearsal works them out in parallel. A feeder that is far
// behind stops now and then, to let its batches leave.
Time Feeder::play(Time now, Outbox& out) {
  for (; !ahead_.empty() && ahead_.front().first <= now; ahead_.pop_front())
    items_ahead_ -= ahead_.front().second;
  const bool leads = connected_ && lead_ > 0s;
  const Time until = leads ? next_multiple(now + lead_ - kStretch, kStretch) : now;
  std::deque<ArrivalBatch> batches;
  for (std::size_t items = 0; const std::optional<Time> due = player_->next_due(); batches.clear()) {
    if (*due > until) return leads ? next_multiple(*due - lead_ - 1ns, kStretch, -lead_) : *due;
    if (*due > now && items_ahead_ >= kMostItemsAhead) return ahead_.front().first;
    if (items >= kMostItemsInTick) return now;
    play_read(batches);
    for (ArrivalBatch& batch : batches) {
      items += batch.items();
      items_ahead_ += ahead_.emplace_back(*due, batch.items()).second;
      offer(now, std::move(batch), out);
    }
  }
  return kNever;
}

// A host that lacks the earlier rates gets them before the read's own edges.
void Feeder::play_read(std::deque<ArrivalBatch>& batches) {
  if (!connected_ || !std::exchange(must_restate_, false)) return player_->play(batches);
  const std::vector<ArrivalEdge> earlier = player_->rates();
  player_->play(batches);
  ArrivalBatch& first = batches.front();
  first.restates = true;
  first.edges.insert(first.edges.begin(), earlier.begin(), earlier.end());
  restated_in_ = sequence_ + 1;
}

void Feeder::welcomed(Time now, const IngressWelcome& welcome) {
  count_accepted(welcome.host, welcome.accepted);
  if (connected_) return;
  // A hello that waited for its connection hides a large offset between clocks. The next may do better.
  const Duration round_trip = now - welcome.asked_at;
  if (round_trip > kQuickWelcome &&
      (now + round_trip + 2 * kRetryPeriod < start_ || ask_new_boot_again(now, welcome)))
    return;
  if (!session_ || session_->host != welcome.host) {
    // If the clocks may be equal, they are taken to be. Otherwise the start is put as early on the host's
    // clock as it can be, so that no time that the host measures from it comes out too short.
    const bool agree = welcome.asked_at <= welcome.host_time && welcome.host_time <= now;
    session_ = {welcome.host, agree ? start_ : start_ + (welcome.host_time - now)};
    owed_since_ = kNever;
  }
  // The empty batch that follows also makes the host refuse any older one that is still on its way.
  announced_ = false;
  welcomed_after_ = sequence_;
  connected_ = must_restate_ = true;
  declined_ = unacknowledged();
}

// In mid-run there is time for only one more hello, over the connection that is now up.
bool Feeder::ask_new_boot_again(Time now, const IngressWelcome& welcome) {
  if (!session_ || session_->host == welcome.host) return false;
  if (std::exchange(newest_boot_, welcome.host) != welcome.host) ask_at_ = newest_boot_heard_at_ = now;
  return welcome.asked_at < newest_boot_heard_at_;
}

void Feeder::acknowledged(Time now, const ArrivalAck& ack) {
  if (!ack.known) {
    lose_host(now);
    return;
  }
  count_accepted(ack.host, ack.accepted);
  if (!session_ || ack.host != session_->host) return;
  announced_ = ack.sequence >= awaited_;
  if (owed_since_ != kNever) owed_since_ = announced_ ? kNever : now;
}

void Feeder::count_accepted(Incarnation by, ByteCounter accepted) {
  auto known = std::ranges::find(accepted_, by, &FeederTotals::Accepted::by);
  if (known == accepted_.end()) known = accepted_.insert(known, {by, Bytes()});
  known->bytes = std::max(known->bytes, accepted - ByteCounter());
}

void Feeder::offer(Time now, ArrivalBatch batch, Outbox& out) {
  (connected_ ? offered_ : unsent_) += batch.bytes();
  if (!connected_) return;
  const Time due = batch.read_at ? std::max(now, start_ + *batch.read_at) : now;
  batch.feed = feed_starting_at(start_);
  batch.feeder = id_;
  batch.host = session_->host;
  batch.sequence = awaited_ = ++sequence_;
  batch.trace_start = session_->trace_start;
  // An answer costs as much as a batch, and one covers all before it.
  batch.wants_answer = !batch.read_at || !player_->next_due() || due - answer_wanted_at_ >= kAnswerPeriod;
  if (batch.wants_answer) answer_wanted_at_ = due;
  out.send(host_, IngressRequest{std::move(batch)});
  owed_since_ = std::min(owed_since_, due);
  ask_at_ = due + kRetryPeriod;
}

}  // namespace heliostat
