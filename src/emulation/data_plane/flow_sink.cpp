// What a sink is told, and when it moves on. How it serves a slice of time is in flow_sink_slice.cpp.
#include "emulation/data_plane/flow_sink.h"

#include <algorithm>

#include "base/prefetch.h"
#include "base/search.h"
#include "emulation/data_plane/allotment.h"

namespace heliostat {
namespace {

constexpr Duration kForgetSilentAfter = 1h;  // Only faults leave a pair with flows and no news.
constexpr Duration kOldestTurn = 10s;        // Bounds the work when a source wakes from a long pause.
constexpr std::int64_t kSlicesInRound = 4;

}  // namespace

FlowSink::FlowSink(const Site& site, TorId tor, Ledger& ledger, ByteTimeline& timeline, EventLog& events,
                   Queueing& queueing)
    : site_(site),
      fabric_(site.fabric),
      tor_(tor),
      ledger_(ledger),
      timeline_(timeline),
      events_(events),
      queueing_(queueing) {}

FlowSink::Pair& FlowSink::pair_of(Source src) {
  auto found = first_from(pairs_, src.key(), [](const auto& entry) { return entry.first.key(); });
  if (found == pairs_.end() || src < found->first) {
    found = pairs_.emplace_hint(found, src, std::make_unique<Pair>());
    found->second->circuit_rate = fabric_.circuit_rate(src.tor, tor_);
  }
  return *found->second;
}

FlowSink::Pair& FlowSink::pair_of(Time now, Source src, Duration skew, Time source_time) {
  Pair& pair = pair_of(src);
  pair.to_all = src.to_all;
  if (pair.rotor_slots == 0) pair.rotor_slots = std::ssize(site_.topology.rotor_links(src.tor, tor_));
  pair.heard_at = now;
  pair.skew = std::min(skew, now - source_time);
  return pair;
}

void FlowSink::note(Time now, Duration skew, const FlowNote& note) {
  const Source src{note.src, note.to_all};
  Pair& pair = pair_of(now, src, skew, note.until);
  pair.arrivals.expect(note);
  pair.later_circuits.emplace_hint(pair.later_circuits.lower_bound(note.from + pair.skew),
                                   note.from + pair.skew, PortChange{~PortSet(), note.circuits});
  pair.changes_at = std::min(pair.changes_at, note.from + pair.skew);
  if (note.until + pair.skew > pair.told_until) {
    pair.told_until = note.until + pair.skew;
    pair.continues = note.continues;
  }
  if (!pair.active) turns_.emplace(note.from + pair.skew, src);
  for (FlowMark mark : note.marks) {
    if (mark.kind != FlowMark::Kind::kProgress) {
      Flow& flow = pair.flows[mark.flow];
      flow.size = mark.size;
      flow.of_parts = note.parts;
      if (mark.kind == FlowMark::Kind::kEnded) {
        flow.sent_at = mark.at;
        flow.travel = mark.travel;
      }
    }
    mark.at += pair.skew;
    if (mark.kind == FlowMark::Kind::kBegan) newest_begins_ = std::max(newest_begins_, mark.at);
    pair.groups[mark.servers].add(mark);
    if (mark.kind != FlowMark::Kind::kProgress) turns_.emplace(mark.at, src);
  }
}

void FlowSink::note(Time now, Duration skew, const CircuitNote& note) {
  const Source src{note.src};
  Pair& pair = pair_of(now, src, skew, note.at);
  const PortSet port = PortSet::only(note.port);
  pair.later_circuits.emplace(note.at + pair.skew, PortChange{port, note.lit ? port : PortSet()});
  pair.changes_at = std::min(pair.changes_at, note.at + pair.skew);
  turns_.emplace(note.at + pair.skew, src);
}

void FlowSink::hold(Time now, Source src, std::uint32_t batch, Path path, Bytes bytes) {
  Pair& pair = pair_of(src);
  pair.heard_at = now;
  if (pair.arrivals.held() < kMostWaitingFlowBytes) {
    pair.arrivals.take(now, batch, path, bytes);
  } else {
    ledger_.dropped[DropCause::kOverCapacity] += bytes;
  }
}

// A frame that comes after its time has been served takes as much of the time that follows.
void FlowSink::note_streams(const CircuitFrame& frame) {
  const auto found = pairs_.find({frame.src});
  if (found == pairs_.end() || frame.bytes == frame.of_flows || frame.span == 0ns) return;
  Pair& pair = *found->second;
  const Rate rate = (frame.bytes - frame.of_flows) / frame.span;
  const Time start = std::max(frame.start + pair.skew, clock_);
  pair.stream_changes[start] += rate;
  pair.stream_changes[start + frame.span] -= rate;
  pair.changes_at = std::min(pair.changes_at, start);
}

bool FlowSink::settle(Time now, Time until, UplinkPorts::Stall stall, const RoomAt& room_at) {
  now_ = now;
  for (const auto& [src, pair] : pairs_) {
    if (pair->continues && now - pair->heard_at < kLatestNote) until = std::min(until, pair->told_until);
  }
  for (;;) {
    if (active_.empty()) {
      if (turns_.empty() || turns_.top().first >= until) break;
      clock_ = std::max({clock_, turns_.top().first, until - kOldestTurn});
    }
    if (clock_ >= stall.from) clock_ = std::max(clock_, stall.until);
    if (clock_ >= until) break;
    begin_slice();
    if (active_.empty()) continue;
    const Time end = next_multiple(clock_, fabric_.data_plane.frame_period / kSlicesInRound);
    const Room room = room_at(clock_);
    serve_slice(std::min({until, end, room.until, clock_ < stall.from ? stall.from : kNever}), room);
  }

  bool busy = !turns_.empty() || !active_.empty();
  auto kept = pairs_.begin();
  for (auto at = pairs_.begin(); at != pairs_.end(); ++at) {
    if (at + 1 != pairs_.end()) prefetch(std::span(at[1].second.get(), 1));
    Pair& pair = *at->second;
    pair.arrivals.deliver(now, Rounds(fabric_).number_at(now), !pair.has_work(), timeline_, events_);
    if (site_.pairs != nullptr && pair.arrivals.held() == Bytes()) {
      const PairBytes bytes = pair.arrivals.take_delivered(at->first.tor, at->first.to_all ? kAllTors : tor_);
      if (on_all_paths(bytes.by_path) > Bytes()) site_.pairs->delivered(bytes, now);
    }
    if (pair.groups.empty()) pair.follow_circuits(until);
    busy |= pair.arrivals.held() > Bytes();
    const bool done =
        pair.groups.empty() && pair.flows.empty() && pair.arrivals.empty() && pair.later_circuits.empty();
    const bool silent = now - pair.heard_at > kForgetSilentAfter && pair.arrivals.held() == Bytes();
    if (pair.active || !(done || silent)) std::iter_swap(kept++, at);
  }
  pairs_.erase(kept, pairs_.end());
  return busy;
}

Bytes FlowSink::held() const {
  ByteCounter total;
  for (const auto& [src, pair] : pairs_) total += pair->arrivals.held();
  return total - ByteCounter();
}

void FlowSink::list_unserved(std::vector<FlowLeft>& left) const {
  for (const auto& [src, pair] : pairs_) {
    // A flow that begins or ends just now is in no group.
    for (const FlowId& flow : pair->flows | std::views::keys) left.push_back({flow.line});
    for (const auto& [servers, group] : pair->groups)
      group.unserved().list(pair->to_all ? ServerEnds() : servers, left);
  }
}

void FlowSink::begin_slice() {
  for (; !turns_.empty() && turns_.top().first <= clock_; turns_.pop()) {
    const auto found = pairs_.find(turns_.top().second);
    if (found != pairs_.end() && !std::exchange(found->second->active, true))
      active_.push_back(found->second.get());
  }
  std::erase_if(active_, [&](Pair* pair) {
    pair->follow_circuits(clock_);
    for (auto at = pair->groups.begin(); at != pair->groups.end();) {
      pass_marks(*pair, at->second, clock_ + 1ns);
      at = at->second.empty() ? pair->groups.erase(at) : std::next(at);
    }
    pair->active = pair->has_work();
    return !pair->active;
  });
}

void FlowSink::pass_marks(Pair& pair, FlowGroup& group, Time end) {
  if (!group.has_marks_before(end)) return;
  const auto passed = [&](const FlowMark& mark) {
    if (mark.kind != FlowMark::Kind::kEnded) return;
    if (const auto flow = pair.flows.find(mark.flow); flow != pair.flows.end())
      finish_if_done(pair, mark.flow, flow->second);
  };
  const auto unsent = [&](FlowId id) {
    const auto flow = pair.flows.find(id);
    if (flow != pair.flows.end() && flow->second.sent_at) return false;
    pair.flows.erase(id);
    return true;
  };
  group.pass_marks(end, passed, unsent);
}

void FlowSink::finish_if_done(Pair& pair, FlowId id, const Flow& flow) const {
  if (!flow.served_at || !flow.sent_at) return;
  const Time at = std::max(*flow.served_at, *flow.sent_at) + flow.travel;
  pair.arrivals.flow_served(now_, {id, at, flow.of_parts}, flow.size, *flow.sent_at);
  pair.flows.erase(id);
}

bool FlowSink::Pair::has_work() const {
  return std::ranges::any_of(groups | std::views::values, &FlowGroup::has_work);
}

void FlowSink::Pair::follow_circuits(Time at) {
  if (at < changes_at) return;
  const auto later = later_circuits.upper_bound(at);
  for (const auto& [time, change] : std::ranges::subrange(later_circuits.begin(), later))
    circuits = (circuits & ~change.ports) | change.lit;
  later_circuits.erase(later_circuits.begin(), later);
  lit = circuits.size();
  while (!stream_changes.empty() && stream_changes.begin()->first <= at)
    streams += stream_changes.extract(stream_changes.begin()).mapped();
  changes_at = std::min(later_circuits.empty() ? kNever : later_circuits.begin()->first,
                        stream_changes.empty() ? kNever : stream_changes.begin()->first);
}

}  // namespace heliostat
