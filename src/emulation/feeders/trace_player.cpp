#include "emulation/feeders/trace_player.h"

#include <algorithm>

#include "base/prefetch.h"
#include "base/search.h"
#include "fabric/demand.h"
#include "fabric/rack_classes.h"
#include "fabric/rate_change.h"
#include "protocol/frame_batcher.h"

namespace heliostat {
namespace {

static_assert(kMaxRowBytes <= kMaxFlowBytes && kMaxTraceLength < kMaxTraceTime);

constexpr std::size_t kBatchItems = 16384;

}  // namespace

TracePlayer::TracePlayer(const Site& site, HostId host, std::unique_ptr<TraceCursor> rows, Time start)
    : first_(site.layout.first_tor(host)),
      start_(start),
      schedule_(site, host),
      longest_skip_(longest_quiet_step(site) - site.fabric.data_plane.longest_step()),
      dark_time_(site.fabric.demand_aware.reconfiguration),
      link_(site.fabric.link),
      rows_(std::move(rows)),
      next_row_(rows_->next()),
      sources_(site.layout.tors_of(host).size()) {
  turns_.fill(kNever);
  const Fabric& fabric = site.fabric;
  for (const Rate share = sure_core_share(fabric); const TorId tor : site.layout.tors_of(host))
    source(tor).uplinks_rate = fabric.static_and_rotor_rate() + std::min(fabric.packet_speed(tor), share);
}

std::optional<Time> TracePlayer::next_due() const {
  if (had_edges_ || !follow_ups_.empty()) return start_ + read_end_ + schedule_.period();
  Time due = std::ranges::min(turns_);
  if (next_row_) due = std::min(due, schedule_.read_after(start_ + next_row_->start));
  if (const Duration end = row_ends_.next_due(); end != Duration::max())
    due = std::min(due, schedule_.read_after(start_ + end));
  return due == kNever ? std::nullopt : std::optional(due);
}

void TracePlayer::play(std::deque<ArrivalBatch>& batches) {
  const Time end = *next_due();
  read_end_ = end - start_;
  batches_ = &batches;
  const std::size_t first_batch = batches.size();
  for (const TorId src : std::exchange(follow_ups_, {})) end_at_this_read(src);
  for (;;) {
    const Duration at = std::min(next_row_ ? next_row_->start : Duration::max(), row_ends_.next_due());
    if (at >= read_end_) break;
    play_instant(at);
  }
  for (std::size_t turn = 0; turn < turns_.size(); ++turn) {
    if (turns_[turn] > end) continue;
    turns_[turn] = kNever;
    for (std::size_t index = turn; index < sources_.size(); index += turns_.size()) {
      const TorId src(first_.value + index);
      if (!may_skip_turn(sources_[index])) {
        end_at_this_read(src);
      } else if (turns_[turn] == kNever) {
        turns_[turn] = schedule_.turn_after(src, end);
      }
    }
  }
  for (std::size_t i = 0; i < ending_.size(); ++i) {
    if (i + 1 < ending_.size()) prefetch(std::span(source(ending_[i + 1]).pairs));
    Source& from = source(ending_[i]);
    from.ending = false;
    if (end_step(ending_[i], read_end_) || !from.pairs.empty()) {
      open_step(ending_[i], read_end_);
    } else {
      from.step_start.reset();
      draft_.steps.back().continues = false;
    }
  }
  ending_.clear();
  batches.push_back(draft_);
  draft_.clear();
  for (ArrivalBatch& batch : batches | std::views::drop(first_batch)) batch.read_at = read_end_;
  had_edges_ = !edges_.empty();
  batches[first_batch].edges = edges_;
  edges_.clear();
}

std::vector<ArrivalEdge> TracePlayer::rates() const {
  std::vector<ArrivalEdge> edges;
  for (TorId src = first_; const Source& from : sources_) {
    for (const Pair& pair : from.pairs) {
      if (pair.told != ShortRate()) edges.push_back({src, pair.dst, 0s, pair.told});
    }
    src = src.next();
  }
  return edges;
}

// Rows that end and begin at one instant make one edge.
void TracePlayer::play_instant(Duration at) {
  if (row_ends_.next_due() == at) {
    for (const RowEnd& row : row_ends_.take_due()) {
      const Fine bytes = Fine{row.bytes.value} << kFraction;
      const Fine rate = fine_rate(row.bytes, row.duration);
      Pair& pair = change_rate(row.src, row.dst, at, -rate);
      pair.untold += bytes - rate * row.duration.count();  // What rounding the rate has left out.
      --pair.rows;
    }
  }
  for (; next_row_ && next_row_->start == at; next_row_ = rows_->next()) {
    const TraceRow& row = *next_row_;
    if (row.duration == 0ns) {
      new_flows_.push_back(row);
      continue;
    }
    if (!source(row.src).step_start) {
      open_step(row.src, read_start());
      end_at_this_read(row.src);  // Nobody waits for the steps of a ToR that was idle.
    }
    ++change_rate(row.src, row.dst, at, fine_rate(row.bytes, row.duration)).rows;
    row_ends_.push({at + row.duration, row.src, row.dst, row.duration, row.bytes});
  }
  for (const auto& [src, dst] : changed_) tell_edge(src, dst, at);
  for (const auto& [src, dst] : changed_) {
    if (const Source& from = source(src); from.cut_at == at && *from.step_start < at) end_step(src, at);
  }
  changed_.clear();
  for (const TraceRow& row : new_flows_) begin_flow(row);
  new_flows_.clear();
}

TracePlayer::Pair& TracePlayer::change_rate(TorId src, TorId dst, Duration at, Fine rate) {
  Source& from = source(src);
  prefetch(std::span(from.pairs));  // Or the search would wait for one line after another.
  auto pair = first_from(from.pairs, dst, &Pair::dst);
  if (pair == from.pairs.end() || pair->dst != dst) pair = from.pairs.insert(pair, {.dst = dst});
  pair->untold -= rate * (at - *from.step_start).count();
  pair->rate += rate;
  from.changed_at = at;
  changed_.emplace_back(src, dst);
  return *pair;
}

// The queues see only a step's mean rates, so an urgent change ends the step. One read has several steps only
// if they may overload the ToR.
void TracePlayer::tell_edge(TorId src, TorId dst, Duration at) {
  Source& from = source(src);
  Pair& pair = *first_from(from.pairs, dst, &Pair::dst);
  const Rate rate = counted(pair.rate);
  const Rate change = rate - std::exchange(pair.told, rate);
  if (change == Rate()) return;
  edges_.push_back({src, dst, at, change});
  const bool overloads = std::max(from.sending, from.sending + change) > from.uplinks_rate;
  from.sending += change;
  // Until it has a circuit, a pair may cost its rate twice.
  const bool crowds = overloads || (change > Rate() && is_large_change(change, link_) &&
                                    from.sending * 2 > from.uplinks_rate);
  // Many light ToRs can overload one receiver, which must know when they did.
  const bool starts_or_stops = longest_skip_ > 0ns && std::min(from.sending, from.sending - change) == Rate();
  if (crowds || starts_or_stops) from.busy_until = std::max(from.busy_until, at + dark_time_);
  if (starts_or_stops && *from.step_start <= read_start()) from.cut_at = at;
  if (*from.step_start == at) pair.step_began = rate;
  if (!is_urgent_change(pair.step_began, rate, at - from.cut_at, link_)) return;
  if (*from.step_start > read_start() && !overloads) return end_at_this_read(src);
  from.cut_at = at;
}

// Only the host can tell what a flow brings, so its first two reads are steps of their own.
void TracePlayer::begin_flow(const TraceRow& row) {
  Source& from = source(row.src);
  if (!from.step_start) open_step(row.src, read_start());
  if (*from.step_start < read_start()) end_step(row.src, std::max(read_start(), from.changed_at));
  from.busy_until = Duration::max();
  if (from.flows.empty()) follow_ups_.push_back(row.src);
  from.flows.push_back({row.line, row.dst, row.bytes, row.servers, row.start - *from.step_start});
  end_at_this_read(row.src);
}

void TracePlayer::open_step(TorId src, Duration start) {
  source(src).step_start = start;
  Time& turn = turns_[schedule_.turn_of(src)];
  if (turn == kNever) turn = schedule_.turn_after(src, start_ + start);
}

// Short steps tell only of backlogs, flows and bursts of transit, so a ToR that can have none needs few.
bool TracePlayer::may_skip_turn(const Source& from) const {
  return from.step_start && longest_skip_ > 0ns && read_end_ - *from.step_start <= longest_skip_ &&
         read_end_ > from.busy_until && from.sending > Rate() && from.sending <= from.uplinks_rate;
}

void TracePlayer::end_at_this_read(TorId src) {
  Source& from = source(src);
  if (from.step_start && !std::exchange(from.ending, true)) ending_.push_back(src);
}

bool TracePlayer::end_step(TorId src, Duration end) {
  Source& from = source(src);
  ArrivalBatch& batch = batch_with_room();
  const Duration start = *std::exchange(from.step_start, end);
  const std::size_t runs_before = batch.runs.size();
  bool any_ended = false;
  for (Pair& pair : from.pairs) {
    const Fine owed = pair.untold + pair.rate * (end - start).count();
    const Bytes bytes(static_cast<std::int64_t>(owed >> kFraction));
    pair.untold = owed & ((Fine{1} << kFraction) - 1);
    pair.step_began = pair.told;
    any_ended |= pair.rows == 0;
    if (bytes > Bytes()) batch.runs.emplace_back(pair.dst, std::min(bytes, kMaxRunBytes));
    if (bytes > kMaxRunBytes) batch.excess.push_back({src, bytes - kMaxRunBytes});
  }
  if (any_ended) std::erase_if(from.pairs, [](const Pair& pair) { return pair.rows == 0; });
  const ArrivalStep& step = batch.steps.emplace_back(
      src, true, start, end, static_cast<std::uint32_t>(batch.runs.size() - runs_before),
      static_cast<std::uint32_t>(from.flows.size()));
  batch.flows.insert(batch.flows.end(), from.flows.begin(), from.flows.end());
  from.flows.clear();
  return step.runs + step.flows > 0;
}

ArrivalBatch& TracePlayer::batch_with_room() {
  if (draft_.items() >= kBatchItems) {
    batches_->push_back(draft_);
    draft_.clear();
  }
  return draft_;
}

}  // namespace heliostat
