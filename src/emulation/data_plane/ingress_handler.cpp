#include "emulation/data_plane/ingress_handler.h"

#include <algorithm>

namespace heliostat {
namespace {

constexpr Duration kFarthestStep = 24h;   // From now, either way.
constexpr std::size_t kMostFeeds = 1024;  // The one that has been silent longest makes room.
constexpr std::size_t kMostWaitingItems = std::size_t{1} << 24;

std::size_t items_in(const ArrivalBatch& batch) { return 1 + batch.items(); }

}  // namespace

IngressHandler::IngressHandler(const Site& site, HostId host, Incarnation incarnation, Ledger& ledger,
                               ByteTimeline& timeline)
    : site_(site), host_(host), incarnation_(incarnation), ledger_(ledger), timeline_(timeline) {}

IngressWelcome IngressHandler::greet(Time now, const IngressHello& hello) {
  const auto [feed, is_new] = feeds_.try_emplace({hello.feed, hello.feeder});
  if (is_new && hello.host == incarnation_)
    feed->second = {.sequence = hello.sequence, .accepted = hello.accepted};
  feed->second.rows_digest = hello.rows_digest;
  feed->second.heard_at = now;
  const IngressWelcome welcome{incarnation_, hello.asked_at, now, feed->second.accepted};
  if (feeds_.size() > kMostFeeds)
    feeds_.erase(std::ranges::min_element(feeds_, {}, [](const auto& each) { return each.second.heard_at; }));
  return welcome;
}

ArrivalAck IngressHandler::accept(Time now, ArrivalBatch batch,
                                  const std::function<void(const ArrivalBatch&)>& taken) {
  const auto found = feeds_.find({batch.feed, batch.feeder});
  if (found == feeds_.end() || batch.host != incarnation_) return {.host = incarnation_};
  Feed* const feed = &found->second;
  feed->heard_at = now;
  const bool fresh = batch.sequence > feed->sequence;
  feed->sequence = std::max(feed->sequence, batch.sequence);
  if (fresh && can_take(now, batch)) {
    feed->accepted += batch.bytes();
    feed->trace_start = batch.trace_start;
    for (const ArrivalExcess& each : std::exchange(batch.excess, {})) {
      timeline_.accept(now, now, each.bytes);
      excess_[each.src] += each.bytes;
      ledger_.dropped[DropCause::kBufferOverflow] += each.bytes;
    }
    // Nothing may arrive in our future, or a circuit would be used at a time when it may be down.
    if (!batch.steps.empty()) {
      const Duration end = std::ranges::max(batch.steps, {}, &ArrivalStep::end).end;
      feed->ahead = std::max(feed->ahead, batch.trace_start + end - now);
      batch.trace_start -= feed->ahead;
      feed->note_delay(now - (batch.trace_start + end));
      const Time due = batch.trace_start + end + feed->least_delay;
      waiting_items_ += items_in(batch);
      const Bytes kept = enter_steps(batch);
      taken(waiting_.emplace_back(std::move(batch), kept, due, now).batch);
    } else {
      batch.trace_start -= feed->ahead;
      taken(batch);
    }
  }
  return {incarnation_, true, feed->sequence, feed->accepted};
}

// Most steps of a batch have the same times.
Bytes IngressHandler::enter_steps(const ArrivalBatch& batch) {
  Bytes all;
  Bytes entered;
  Cursor at;
  for (const ArrivalStep& step : batch.steps) {
    for (const ArrivalRun& run : std::span(batch.runs).subspan(at.runs, step.runs)) all += run.bytes;
    for (const ArrivalFlow& flow : std::span(batch.flows).subspan(at.flows, step.flows)) {
      const Time start = batch.trace_start + step.start + flow.delay;
      timeline_.accept(start, start, flow.bytes);
      all += flow.bytes;
      entered += flow.bytes;
    }
    at = {at.steps + 1, at.runs + step.runs, at.flows + step.flows};
    const bool same_next = at.steps < batch.steps.size() && batch.steps[at.steps].start == step.start &&
                           batch.steps[at.steps].end == step.end;
    if (same_next) continue;
    timeline_.accept(batch.trace_start + step.start, batch.trace_start + step.end, all - entered);
    entered = all;
  }
  return all;
}

void IngressHandler::Feed::note_delay(Duration delay) {
  least_delay = std::min(least_delay, delay);
  longest_delay = std::max(longest_delay, delay);
  longest_stall = std::max(longest_stall, delay - std::exchange(last_delay, delay));
}

std::optional<FeedRecord> IngressHandler::feed(std::uint64_t id) const {
  std::optional<FeedRecord> record;
  for (auto at = feeds_.lower_bound({id, 0}); at != feeds_.end() && at->first.first == id; ++at) {
    const Feed& feed = at->second;
    if (!feed.trace_start) continue;
    if (record) {
      record->accepted.value += feed.accepted.value;
      record->several_feeders = true;
    } else {
      record = {*feed.trace_start,  feed.accepted, feed.longest_delay,
                feed.longest_stall, false,         feed.rows_digest};
    }
  }
  return record;
}

Time IngressHandler::next_end() {
  if (!waiting_.empty() && settled_.steps == waiting_.front().batch.steps.size()) {
    waiting_items_ -= items_in(waiting_.front().batch);
    waiting_.pop_front();
    settled_ = {};
  }
  if (waiting_.empty()) return kNever;
  const ArrivalBatch& batch = waiting_.front().batch;
  const ArrivalStep& step = batch.steps[settled_.steps];
  return batch.trace_start + step.end + (step.flows > 0 ? site_.fabric.data_plane.counter_period() : 0ns);
}

IngressHandler::Step IngressHandler::next() {
  const ArrivalBatch& batch = waiting_.front().batch;
  const ArrivalStep& step = batch.steps[settled_.steps++];
  const Sender::Arrivals arrivals{batch.trace_start + step.start, batch.trace_start + step.end,
                                  step.continues, std::span(batch.runs).subspan(settled_.runs, step.runs),
                                  std::span(batch.flows).subspan(settled_.flows, step.flows)};
  settled_.runs += step.runs;
  settled_.flows += step.flows;
  return {step.src,
          feed_key(batch),
          waiting_.front().due,
          waiting_.front().came,
          arrivals,
          std::span(batch.steps).subspan(settled_.steps)};
}

Bytes IngressHandler::dropped(TorId tor) const {
  const auto found = excess_.find(tor);
  return found == excess_.end() ? Bytes() : found->second - ByteCounter();
}

void IngressHandler::count_held(ByteCounter& held) const {
  if (waiting_.empty()) return;
  const ArrivalBatch& first = waiting_.front().batch;
  for (const ArrivalRun& run : std::span(first.runs).subspan(settled_.runs)) held += run.bytes;
  for (const ArrivalFlow& flow : std::span(first.flows).subspan(settled_.flows)) held += flow.bytes;
  for (const Waiting& waiting : waiting_ | std::views::drop(1)) held += waiting.bytes;
}

void IngressHandler::list_flows(std::vector<WaitingFlow>& flows) const {
  Cursor from = settled_;
  for (const Waiting& waiting : waiting_) {
    const ArrivalBatch& batch = waiting.batch;
    for (const ArrivalStep& step : std::span(batch.steps).subspan(from.steps)) {
      for (const ArrivalFlow& flow : std::span(batch.flows).subspan(from.flows, step.flows)) {
        flows.push_back(
            {step.src, flow.dst, batch.trace_start + step.start + flow.delay, flow.servers, flow.bytes});
      }
      from.flows += step.flows;
    }
    from = {};
  }
}

bool IngressHandler::can_take(Time now, const ArrivalBatch& batch) const {
  const auto fits = [&](const ArrivalStep& step) {
    return site_.layout.host_of(step.src) == host_ &&
           std::chrono::abs(batch.trace_start + step.end - now) <= kFarthestStep &&
           step.end - step.start <= std::max(site_.fabric.data_plane.frame_period, longest_quiet_step(site_));
  };
  return waiting_items_ + items_in(batch) <= kMostWaitingItems && std::ranges::all_of(batch.steps, fits);
}

}  // namespace heliostat
