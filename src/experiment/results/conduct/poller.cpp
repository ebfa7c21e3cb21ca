#include "experiment/results/conduct/poller.h"

#include <algorithm>

#include "emulation/feeders/feeder.h"

namespace heliostat {
namespace {

constexpr Duration kShortestPeriod = 20ms;
constexpr std::int64_t kHostsPerShortestPeriod = 100;  // Keeps the runner near 5,000 polls a second.
constexpr std::int64_t kPhases = 10;
constexpr Duration kSoonestProbe = 100ms;
constexpr Duration kLatestProbe = 1s;
constexpr Duration kDetailsPeriod = 1s;
constexpr int kPeriodsPerSwitchPoll = 5;  // Switches are most of the nodes, and seldom have news.
constexpr Duration kNearRoundTrip = 1ms;
constexpr int kIdlePollsBeforeRest = 25;
constexpr int kPeriodsOfRest = 20;
constexpr Duration kDropsExpectedFor = 500ms;
// After a silence, what was held up or lost in it has come to light within so many polls.
constexpr int kPeriodsAfterSilence = 5;

bool carries_traffic(NodeId node) { return node.role == Role::kTor || node.role == Role::kSwitch; }

ByteCounter bytes_dropped(const Record& record) {
  ByteCounter all;
  for (const ByteCounter dropped : record.ledger.dropped.items) all.value += dropped.value;
  return all;
}

ByteCounter bytes_moved(const Record& record) {
  ByteCounter moved{record.ledger.accepted.value + bytes_dropped(record).value};
  for (const PeerBytes& peer : record.peers) moved.value += peer.sent.value + peer.received.value;
  return moved;
}

// The items are numbered from `first`. Moves `next` past them, and returns how many it has had to skip.
std::uint64_t keep_unseen(std::uint64_t first, auto& items, std::uint64_t& next) {
  const std::uint64_t wanted = std::exchange(next, std::max(next, first + items.size()));
  if (first > wanted) return first - wanted;
  const auto seen = static_cast<std::ptrdiff_t>(std::min(wanted - first, items.size()));
  items.erase(items.begin(), items.begin() + seen);
  return 0;
}

}  // namespace

Poller::Poller(const Site& site, std::span<const NodeId> controllers, Time now)
    : period_(kShortestPeriod *
              (1 + (static_cast<std::int64_t>(site.layout.hosts) - 1) / kHostsPerShortestPeriod)),
      stages_(period_),
      may_rest_(site.virtual_time),
      next_due_(now) {
  const auto add = [&](NodeId id) {
    const Duration phase = period_ / kPhases * (std::ssize(targets_) % kPhases);
    targets_.push_back({.id = id, .phase = phase, .due = next_multiple(now, period_, phase)});
  };
  const auto add_all = [&](Role role, std::size_t count) {
    for (std::uint32_t index = 0; index < count; ++index) add({role, index});
  };
  std::ranges::for_each(controllers, add);
  add_all(Role::kCollector, site.layout.collectors);
  for (const SpineId spine : site.switches()) add(node_of(spine));
  add_all(Role::kTor, site.layout.hosts);
}

Time Poller::tick(Time now, Outbox& out) {
  if (now < next_due_) return next_due_;
  if (start_ && now >= next_silence_check_) note_silences(now);
  next_due_ = kNever;
  for (Target& target : targets_) {
    if (target.due <= now) ask(now, target, out);
    next_due_ = std::min(next_due_, target.due);
  }
  return next_due_;
}

// A node is silent once it has missed a whole period, beyond the time that its answers usually take.
void Poller::note_silences(Time now) {
  next_silence_check_ = now + period_ / 2;
  for (Target& target : targets_) {
    if (!carries_traffic(target.id) || target.silent_until == kNever ||
        target.silence(now) <= period_ + target.usual_latency())
      continue;
    target.silent_from = now - target.silence(now);
    target.silent_until = kNever;
    expect_drops(now);
  }
}

std::optional<Time> Poller::latest_silence(Time now) const {
  const Time lately = now - period_ * kPeriodsAfterSilence;
  std::optional<Time> latest = fault_until_ > lately ? std::optional(fault_from_) : std::nullopt;
  for (const Target& target : targets_) {
    if (!target.disconnected && target.silent_until > lately)
      latest = std::max(latest.value_or(kLongAgo), target.silent_from);
  }
  return latest;
}

void Poller::ask(Time now, Target& target, Outbox& out) {
  const bool is_probe = target.asked_at.has_value();
  const bool heard = target.incarnation != Incarnation();
  RecordRequest request{.incarnation = target.incarnation,
                        .next_event = target.next_event,
                        .details = !is_probe && wants_details(now, target),
                        .circuits = !target.circuits_known,
                        .events = !is_probe,
                        .asked_at = now,
                        .skip_history = !heard && !start_,
                        .feed = start_ ? feed_starting_at(*start_) : 0,
                        .short_reply = !may_rest_ && target.round_trip < kNearRoundTrip};
  if (!is_probe && wants_pairs_) request.next_pair_note = target.next_pair_note;
  if (!is_probe) target.asked_for_circuits = request.details && request.circuits;
  if (target.id.role == Role::kSwitch || (target.id.role == Role::kController && !target.leading))
    request.known = stages_.known(now, !closely_);
  out.send(target.id, request);
  target.asked_at = target.asked_at.value_or(now);
  target.unanswered_since = target.unanswered_since.value_or(now);
  const Duration patience =
      heard && !target.disconnected ? std::max(2 * target.latency, now - *target.asked_at) : 0s;
  target.due = next_multiple(now + std::clamp(patience, kSoonestProbe, kLatestProbe), period_, target.phase);
}

// Totals by ToR are large. They have to be current only as the trace begins and as the run ends.
bool Poller::wants_details(Time now, const Target& target) const {
  if (target.more_events) return false;
  const bool matter = closely_ || now < start_.value_or(kNever);
  return target.details_due <= now || (matter && target.moved != target.moved_at_details);
}

// A node without events echoes nothing, and any of its replies is as good as another.
bool Poller::is_answer(Time now, Target& target, const Record& record) {
  if (!target.asked_at) return false;
  const Time asked_at = record.asked_at.value_or(*target.asked_at);
  if (asked_at <= *target.asked_at) return asked_at == *target.asked_at;
  target.asked_at.reset();
  plan(target, now);
  return false;
}

std::optional<Arrival> Poller::receive(Time now, NodeId from, Record& record) {
  Target* target = find(from);
  if (target == nullptr || std::ranges::count(target->retired, record.incarnation) > 0) return std::nullopt;
  if (!is_answer(now, *target, record)) return std::nullopt;
  Arrival arrival{.first_of_node = target->incarnation == Incarnation(),
                  .first_of_incarnation = record.incarnation != target->incarnation};
  if (arrival.first_of_incarnation) {
    target->retired.push_back(std::exchange(target->incarnation, record.incarnation));
    target->next_event = target->next_pair_note = 0;
    // A process takes the date when it starts.
    ended_clocks_.include(*target);
    target->round_trip = Duration::max();
  } else if (record.as_of < target->as_of) {
    return std::nullopt;
  }

  if (record.first_event + record.events.size() < target->next_event) return std::nullopt;
  arrival.events_lost = keep_unseen(record.first_event, record.events, target->next_event);
  if (std::optional<PairNotes>& pairs = record.pairs)
    arrival.pair_notes_lost = keep_unseen(pairs->first, pairs->notes, target->next_pair_note) > 0;

  note_reply(now, *target, record);
  if (target->silent_until == kNever) {
    target->silent_until = now;
    arrival.silent_from = target->silent_from;
    expect_drops(now);
  }
  if (const ByteCounter dropped = bytes_dropped(record); std::exchange(target->dropped, dropped) != dropped) {
    arrival.any_silent_from = latest_silence(now);
    if (from.role == Role::kSwitch) expect_drops(now);
  }
  if (from.role == Role::kController) stages_.take(now, record);
  if (std::chrono::abs(target->clock_ahead) > target->round_trip / 2)
    arrival.clock_ahead = target->clock_ahead;
  if (arrival.events_lost > 0) target->details_due = now;
  if (arrival.events_lost > 0 || arrival.first_of_incarnation) target->circuits_known = false;
  target->circuits_known |= target->asked_for_circuits && !record.more_events;
  if (record.more_events) {
    plan(*target, now);
  } else {
    plan_next(now, *target);
  }
  return arrival;
}

void Poller::note_reply(Time now, Target& target, const Record& record) {
  target.latency = now - std::exchange(target.asked_at, std::nullopt).value_or(now);
  const std::optional<Time> asked = std::exchange(target.unanswered_since, std::nullopt);
  if (asked && !record.more_events) target.complete_since = *asked;
  if (record.asked_at && *record.asked_at <= now)
    note_clock(target, now - *record.asked_at, record.as_of - now);
  if (start_ && record.host && record.host->feed)
    target.start_ahead = record.host->feed->trace_start - *start_;
  const ByteCounter moved = bytes_moved(record);
  if (record.host && !record.host->tors.empty() && !record.more_events) {
    target.details_due = now + kDetailsPeriod;
    target.moved_at_details = moved;
  }
  const bool idle = record.ready && record.events.empty() && record.held == Bytes() && moved == target.moved;
  target.idle_polls = idle ? std::min(target.idle_polls + 1, kIdlePollsBeforeRest) : 0;
  target.moved = moved;
  target.as_of = record.as_of;
  target.ready = record.ready;
  target.leading = record.leading;
  target.more_events = record.more_events;
  target.heard_at = now;
  target.disconnected = false;
}

// The quickest reply tells a clock best, until a later one proves that the clock has drifted.
void Poller::note_clock(Target& target, Duration round_trip, Duration least_ahead) {
  const Duration ahead = least_ahead + (round_trip - round_trip / 2);
  const bool drifted = std::chrono::abs(ahead - target.clock_ahead) > round_trip / 2 + target.round_trip / 2;
  if (drifted) ended_clocks_.include(target);
  if (!drifted && round_trip >= target.round_trip) return;
  target.round_trip = round_trip;
  target.clock_ahead = ahead;
}

void Poller::plan_next(Time now, Target& target) {
  // Traffic that came to a resting host would enter the time series late, and all at once.
  const bool hurried = closely_ || (target.id.role == Role::kSwitch && now < drops_expected_until_);
  const bool rests =
      may_rest_ && !hurried && target.id.role != Role::kTor && target.idle_polls == kIdlePollsBeforeRest;
  const bool slow = target.id.role == Role::kSwitch && !hurried && now >= start_.value_or(kNever);
  const int periods = rests ? kPeriodsOfRest : slow ? kPeriodsPerSwitchPoll : 1;
  plan(target, next_multiple(now, period_ * periods, target.phase + period_ * (target.id.index % periods)));
}

void Poller::plan(Target& target, Time due) {
  target.due = due;
  next_due_ = std::min(next_due_, due);
}

void Poller::disconnected(NodeId peer) {
  Target* target = find(peer);
  if (target != nullptr) target->disconnected = true;
}

void Poller::follow(Time start) {
  start_ = start;
  end_rest();
}

void Poller::hurry(NodeId node) {
  if (Target* target = find(node); target != nullptr && !target->asked_at) plan(*target, Time::min());
}

void Poller::ask_now(NodeId node) {
  Target* target = find(node);
  if (target == nullptr) return;
  target->details_due = Time::min();
  target->idle_polls = 0;
  target->asked_at.reset();
  target->unanswered_since.reset();
  target->disconnected = false;
  plan(*target, Time::min());
}

void Poller::end_rest() {
  for (Target& target : targets_) {
    target.idle_polls = 0;
    if (!target.unanswered_since && target.incarnation != Incarnation())
      plan(target, std::min(target.due, next_multiple(target.heard_at, period_, target.phase)));
  }
}

void Poller::note_fault(Time now, bool down) {
  if (down || fault_from_ != kLongAgo) (down ? fault_from_ : fault_until_) = now;
  expect_drops(now);
}

void Poller::expect_drops(Time now) {
  if (std::exchange(drops_expected_until_, now + kDropsExpectedFor) > now) return;
  for (Target& target : targets_) {
    if (target.id.role == Role::kSwitch && !target.unanswered_since)
      plan(target, std::min(target.due, next_multiple(now, period_, target.phase)));
  }
}

void Poller::watch_closely() {
  closely_ = true;
  end_rest();
}

void Poller::ClockRange::include(const Target& target) {
  if (target.id.role != Role::kTor || target.round_trip == Duration::max()) return;
  most_ahead = std::max(most_ahead, target.clock_ahead + target.round_trip / 2);
  most_behind = std::min(most_behind, target.clock_ahead - target.round_trip / 2);
  const Duration in_trace = target.clock_ahead - target.start_ahead;
  latest_in_trace = std::max(latest_in_trace, in_trace + target.round_trip / 2);
  earliest_in_trace = std::min(earliest_in_trace, in_trace - target.round_trip / 2);
  differs_from_ours |=
      target.start_ahead != 0s || std::chrono::abs(target.clock_ahead) > target.round_trip / 2;
}

Duration Poller::clock_error(bool one_machine) const {
  ClockRange all = ended_clocks_;
  for (const Target& target : targets_) all.include(target);
  if (all.most_ahead < all.most_behind || (one_machine && !all.differs_from_ours)) return 0s;
  return std::max(all.most_ahead - all.most_behind, all.latest_in_trace - all.earliest_in_trace);
}

Poller::Target* Poller::find(NodeId node) {
  const auto found = std::ranges::lower_bound(targets_, node, {}, &Target::id);
  return found != targets_.end() && found->id == node ? &*found : nullptr;
}

}  // namespace heliostat
