#include "client/trace_player.h"

#include <algorithm>

#include "base/prefetch.h"
#include "base/search.h"

namespace heliostat {
namespace {

static_assert(kMaxRowBytes <= kMaxFlowBytes && kMaxTraceLength < kMaxTraceTime);

constexpr int kFraction = 32;
constexpr std::size_t kBatchItems = 16384;

// A change of less than this part of a link cannot matter much to a circuit, and waits for its step to end.
constexpr std::int64_t kLargeChangeDivisor = 8;
constexpr Duration kRestlessFor = 20ms;

}  // namespace

TracePlayer::TracePlayer(const Site& site, HostId host, std::unique_ptr<TraceCursor> rows)
    : first_(site.layout.first_tor(host)),
      longest_step_(site.fabric.data_plane.longest_step()),
      short_step_(site.fabric.data_plane.short_step()),
      large_change_((Fine{site.fabric.link.value} << kFraction) / kRateNanosPerByte / kLargeChangeDivisor),
      rows_(std::move(rows)),
      next_row_(rows_->next()),
      sources_(site.layout.tors_of(host).size()) {
  phase_ends_.fill(Duration::max());
}

void TracePlayer::play(Duration until, ArrivalBatch& batch) {
  while (batch.steps.size() + batch.runs.size() + batch.flows.size() < kBatchItems) {
    const std::optional<Duration> due = next_due();
    if (!due || *due > until) return;
    play_instant(*due, batch);
  }
}

std::optional<Duration> TracePlayer::next_due() const {
  Duration due = next_row_ ? next_row_->start : Duration::max();
  due = std::min(due, row_ends_.next_due());
  if (!short_ends_.empty()) due = std::min(due, short_ends_.front().first);
  due = std::min(due, std::ranges::min(phase_ends_));
  return due == Duration::max() ? std::nullopt : std::optional(due);
}

TracePlayer::Pair& TracePlayer::pair(TorId src, TorId dst) {
  std::vector<Pair>& pairs = source(src).pairs;
  const auto found = first_from(pairs, dst, &Pair::dst);
  return found != pairs.end() && found->dst == dst ? *found : *pairs.insert(found, {.dst = dst});
}

// Rates are judged after all of an instant's rows, so a row that takes over from another is no change.
void TracePlayer::play_instant(Duration at, ArrivalBatch& batch) {
  if (row_ends_.next_due() == at) {
    for (const RowEnd& end : row_ends_.take_due()) end_row(end);
  }
  for (; next_row_ && next_row_->start == at; next_row_ = rows_->next()) begin_row(*next_row_);
  std::erase_if(changed_, [&](const auto& ends) { return !judge_change(pair(ends.first, ends.second), at); });
  for (const auto& [src, dst] : changed_) notice(src, at, batch);
  changed_.clear();
  for (const TraceRow& row : new_flows_) begin_flow(row, batch);
  new_flows_.clear();
  for (; !short_ends_.empty() && short_ends_.front().first == at; short_ends_.pop_front()) {
    const TorId src = short_ends_.front().second;
    if (source(src).short_end == at) close_step(src, at, batch);
  }
  for (std::size_t phase = 0; phase < kPhases; ++phase) {
    if (phase_ends_[phase] == at) close_phase(phase, at, batch);
  }
}

// A ToR averages a rate that keeps swinging, so a further swing can wait unless it doubles or halves the
// rate.
bool TracePlayer::judge_change(Pair& changed, Duration at) const {
  const auto [low, high] = std::minmax(changed.rate, changed.rate_at_step_start);
  if (high - low < large_change_) return false;
  return at - std::exchange(changed.swung_at, at) >= kRestlessFor || 2 * low <= high;
}

void TracePlayer::begin_flow(const TraceRow& row, ArrivalBatch& batch) {
  Source& from = source(row.src);
  if (from.open && from.step_start < row.start) close_step(row.src, row.start, batch);
  if (!from.open) open_step(row.src, row.start);
  from.flows.push_back({row.line, row.dst, row.bytes, row.servers});
  shorten_step(row.src, row.start);
}

void TracePlayer::begin_row(const TraceRow& row) {
  if (row.duration == 0ns) {
    new_flows_.push_back(row);
    return;
  }
  if (!source(row.src).open) open_step(row.src, row.start);
  Pair& joined = pair(row.src, row.dst);
  joined.count_to(row.start);
  joined.rate += (Fine{row.bytes.value} << kFraction) / row.duration.count();
  ++joined.rows;
  row_ends_.push({row.start + row.duration, row.src, row.dst, row.duration, row.bytes});
  changed_.emplace_back(row.src, row.dst);
}

void TracePlayer::end_row(const RowEnd& end) {
  prefetch(std::span(source(end.src).pairs));  // Or the search would wait for one line after another.
  Pair& left = pair(end.src, end.dst);
  const Fine bytes = Fine{end.bytes.value} << kFraction;
  const Fine rate = bytes / end.duration.count();
  left.count_to(end.at);
  left.rate -= rate;
  left.untold += bytes - rate * end.duration.count();  // What rounding the rate has left out.
  --left.rows;
  changed_.emplace_back(end.src, end.dst);
}

// Makes the next short step show the rates as they are from `at` on.
void TracePlayer::notice(TorId src, Duration at, ArrivalBatch& batch) {
  Source& from = source(src);
  const Duration age = at - from.step_start;
  if (age >= short_step_ / 4) {
    close_step(src, at, batch);
    if (!from.open) open_step(src, at);
  } else if (age > 0ns) {
    from.blurred = true;
  }
  shorten_step(src, at);
}

void TracePlayer::open_step(TorId src, Duration at) {
  Source& from = source(src);
  from.open = true;
  from.step_start = at;
  const std::size_t phase = (src.value - first_.value) % kPhases;
  if (phase_ends_[phase] != Duration::max()) return;
  const Duration offset =
      longest_step_ * static_cast<std::int64_t>(phase) / static_cast<std::int64_t>(kPhases);
  phase_ends_[phase] = next_multiple(Time(at), longest_step_, offset).time_since_epoch();
}

void TracePlayer::shorten_step(TorId src, Duration now) {
  if (source(src).short_end != Duration::max()) return;
  source(src).short_end = now + short_step_;
  short_ends_.emplace_back(now + short_step_, src);
}

void TracePlayer::close_phase(std::size_t phase, Duration at, ArrivalBatch& batch) {
  phase_ends_[phase] = Duration::max();
  for (std::size_t index = phase; index < sources_.size(); index += kPhases)
    prefetch(std::span(&sources_[index], 1));
  for (std::size_t index = phase; index < sources_.size(); index += kPhases) {
    if (index + kPhases < sources_.size()) prefetch(std::span(sources_[index + kPhases].pairs));
    if (!sources_[index].open) continue;
    const TorId src(first_.value + index);
    if (sources_[index].step_start < at) {
      close_step(src, at, batch);
    } else {
      open_step(src, at);  // It has only just begun, and lasts until the next time.
    }
  }
}

void TracePlayer::close_step(TorId src, Duration at, ArrivalBatch& batch) {
  Source& from = source(src);
  prefetch(std::span(from.pairs));
  from.short_end = Duration::max();
  const std::size_t runs_before = batch.runs.size();
  for (Pair& each : from.pairs) {
    each.count_to(at);
    each.rate_at_step_start = each.rate;
    const Bytes whole(static_cast<std::int64_t>(each.untold >> kFraction));
    each.untold -= Fine{whole.value} << kFraction;
    if (whole > Bytes()) batch.runs.emplace_back(each.dst, std::min(whole, kMaxRunBytes));
    if (whole > kMaxRunBytes) batch.excess.push_back({src, whole - kMaxRunBytes});
  }
  std::erase_if(from.pairs, [](const Pair& each) { return each.rows == 0 && each.untold == 0; });
  const auto runs = static_cast<std::uint32_t>(batch.runs.size() - runs_before);
  // After the last run comes a step with none, which tells the ToR that its pairs have stopped.
  from.open = runs > 0 || !from.pairs.empty();
  batch.steps.push_back(
      {src, from.open, from.step_start, at, runs, static_cast<std::uint32_t>(from.flows.size())});
  batch.flows.insert(batch.flows.end(), from.flows.begin(), from.flows.end());
  from.flows.clear();
  if (!from.open) return;
  open_step(src, at);
  if (std::exchange(from.blurred, false)) shorten_step(src, at);
}

}  // namespace heliostat
