#include "emulation/feeders/trace_player.h"

#include <algorithm>

#include "base/prefetch.h"
#include "base/search.h"

namespace heliostat {
namespace {

static_assert(kMaxRowBytes <= kMaxFlowBytes && kMaxTraceLength < kMaxTraceTime);

constexpr int kFraction = 32;
constexpr std::size_t kBatchItems = 16384;

Bytes whole_bytes(auto fine) { return Bytes(static_cast<std::int64_t>(fine >> kFraction)); }

}  // namespace

TracePlayer::TracePlayer(const Site& site, HostId host, std::unique_ptr<TraceCursor> rows, Time start)
    : first_(site.layout.first_tor(host)),
      start_(start),
      tells_edges_(site.fabric.tors <= kMaxSmallFabricTors),
      finder_(site, host),
      heavy_rate_((Fine{finder_.least_heavy().value} << kFraction) / kRateNanosPerByte),
      uplinks_rate_((Fine{site.fabric.rotor_link().value} * site.fabric.rotors.spines +
                     Fine{site.fabric.link.value} * site.fabric.statics.spines) *
                    (Fine{1} << kFraction) / kRateNanosPerByte),
      rows_(std::move(rows)),
      next_row_(rows_->next()),
      sources_(site.layout.tors_of(host).size()) {
  turns_.fill(kNever);
}

std::optional<Time> TracePlayer::next_due() const {
  if (!ending_.empty()) return read_end_;
  if (!follow_ups_.empty() || !next_suspects_.empty()) return read_end_ + schedule().period();
  Time due = std::ranges::min(turns_);
  if (next_row_) due = std::min(due, schedule().read_after(start_ + next_row_->start));
  if (const Duration end = row_ends_.next_due(); end != Duration::max())
    due = std::min(due, schedule().read_after(start_ + end - 1ns));
  return due == kNever ? std::nullopt : std::optional(due);
}

void TracePlayer::play(ArrivalBatch& batch) {
  if (ending_.empty()) read(*next_due());
  while (!ending_.empty() && batch.steps.size() + batch.runs.size() + batch.flows.size() < kBatchItems) {
    if (ending_.size() > 1) {
      prefetch(std::span(source(ending_[1]).pairs));
      finder_.prefetch(ending_[1]);
    }
    close_steps(ending_.front(), batch);
    ending_.pop_front();
  }
  if (!batch.steps.empty()) batch.edges = std::exchange(untold_edges_, {});
}

void TracePlayer::read(Time end) {
  read_end_ = end;
  suspects_.swap(next_suspects_);
  next_suspects_.clear();
  for (; next_row_ && start_ + next_row_->start < end; next_row_ = rows_->next()) begin_row(*next_row_);
  while (row_ends_.next_due() <= end - start_) {
    for (const RowEnd& row : row_ends_.take_due()) end_row(row);
  }
  for (const auto& [src, dst] : suspects_) check(src, dst);
  for (const TorId src : follow_ups_) end_at_this_read(src);
  follow_ups_.clear();
  for (std::size_t turn = 0; turn < turns_.size(); ++turn) {
    if (turns_[turn] != end) continue;
    turns_[turn] = kNever;
    for (std::size_t index = turn; index < sources_.size(); index += turns_.size())
      end_at_this_read(TorId(first_.value + index));
  }
  std::ranges::sort(ending_);
}

// Brings the pair's counter up to this read, at the rate that it had before.
void TracePlayer::count(Pair& pair) const {
  if (pair.read_at == read_end_) return;
  pair.untold += pair.rate * (read_start() - std::exchange(pair.read_at, read_end_)).count();
  pair.earlier = whole_bytes(pair.untold);
  pair.untold += pair.rate * schedule().period().count();
}

TracePlayer::Pair& TracePlayer::change_rate(TorId src, TorId dst, Duration at, Fine rate) {
  std::vector<Pair>& pairs = source(src).pairs;
  prefetch(std::span(pairs));  // Or the search would wait for one line after another.
  auto pair = first_from(pairs, dst, &Pair::dst);
  if (pair == pairs.end() || pair->dst != dst) pair = pairs.insert(pair, {.dst = dst, .read_at = read_end_});
  count(*pair);
  pair->untold += rate * (read_end_ - (start_ + at)).count();
  pair->rate += rate;
  pair->heavy |= pair->rate >= heavy_rate_;
  pair->changed = true;
  if (tells_edges_) {
    const Fine mbps = (rate * kRateNanosPerByte + (Fine{1} << (kFraction - 1))) >> kFraction;
    untold_edges_.push_back(
        {src, dst, at,
         Rate(static_cast<std::int64_t>(std::clamp<Fine>(mbps, -kMostLoad.value, kMostLoad.value)))});
  }
  if (pair->heavy) {
    suspects_.emplace_back(src, dst);
    next_suspects_.emplace_back(src, dst);
    std::vector<Edge>& edges = source(src).edges;
    if (!edges.empty() && edges.back().at <= read_start()) edges.clear();
    if (start_ + at > read_start() && start_ + at < read_end_) edges.push_back({start_ + at, dst, rate});
  }
  return *pair;
}

// Only the host can tell what a flow brings, so its first read is told whatever its size.
void TracePlayer::begin_row(const TraceRow& row) {
  if (source(row.src).step_start == kNever) open_step(row.src, read_start());
  if (row.duration == 0ns) {
    source(row.src).flows.push_back(
        {row.line, row.dst, row.bytes, row.servers, start_ + row.start - read_start()});
    return end_at_this_read(row.src);
  }
  ++change_rate(row.src, row.dst, row.start, (Fine{row.bytes.value} << kFraction) / row.duration.count())
        .rows;
  row_ends_.push({row.start + row.duration, row.src, row.dst, row.duration, row.bytes});
}

void TracePlayer::end_row(const RowEnd& end) {
  const Fine bytes = Fine{end.bytes.value} << kFraction;
  const Fine rate = bytes / end.duration.count();
  Pair& left = change_rate(end.src, end.dst, end.at, -rate);
  left.untold += bytes - rate * end.duration.count();  // What rounding the rate has left out.
  --left.rows;
}

void TracePlayer::check(TorId src, TorId dst) {
  Source& from = source(src);
  ChangeFinder::Counted counted{dst};
  if (const auto pair = first_from(from.pairs, dst, &Pair::dst);
      pair != from.pairs.end() && pair->dst == dst) {
    count(*pair);
    counted = {dst, pair->earlier, whole_bytes(pair->untold) - pair->earlier};
  }
  if (from.step_start == kNever || !finder_.stands_out(src, from.step_start, read_end_, counted)) return;
  from.stood_out.push_back(dst);
  end_at_this_read(src);
}

void TracePlayer::open_step(TorId src, Time start) {
  source(src).step_start = start;
  Time& turn = turns_[schedule().turn_of(src)];
  if (turn == kNever) turn = schedule().turn_after(src, start);
}

void TracePlayer::end_at_this_read(TorId src) {
  Source& from = source(src);
  if (from.step_start != kNever && !std::exchange(from.ending, true)) ending_.push_back(src);
}

bool TracePlayer::add_step(TorId src, Time end, auto&& part_of, ArrivalBatch& batch) {
  Source& from = source(src);
  const std::size_t runs_before = batch.runs.size();
  for (Pair& pair : from.pairs) {
    count(pair);
    const Bytes bytes = part_of(pair);
    pair.untold -= Fine{bytes.value} << kFraction;
    if (bytes > Bytes()) batch.runs.emplace_back(pair.dst, std::min(bytes, kMaxRunBytes));
    if (bytes > kMaxRunBytes) batch.excess.push_back({src, bytes - kMaxRunBytes});
  }
  const auto runs = std::span(batch.runs).subspan(runs_before);
  const Time start = std::exchange(from.step_start, end);
  finder_.take_sample(src, start, end, runs, end == read_end_ ? from.stood_out : std::span<const TorId>());
  batch.steps.push_back({src, true, start - start_, end - start_, static_cast<std::uint32_t>(runs.size())});
  return !runs.empty();
}

bool TracePlayer::may_overload(const Source& from) const {
  if (from.edges.empty() || from.edges.back().at <= read_start()) return false;
  Fine peak = 0;
  for (const Pair& pair : from.pairs) peak += pair.rate;
  for (const Edge& edge : from.edges) peak -= std::min<Fine>(edge.change, 0);
  return peak > uplinks_rate_;
}

// Replaces the batch's last step, a single read, by one for each stretch of constant rates.
void TracePlayer::cut_at_edges(Source& from, ArrivalBatch& batch) const {
  const ArrivalStep whole = batch.steps.back();
  std::vector<ArrivalRun> left(batch.runs.end() - whole.runs, batch.runs.end());
  batch.steps.pop_back();
  batch.runs.resize(batch.runs.size() - whole.runs);
  std::vector<Fine> rates;
  rates.reserve(left.size());
  for (const ArrivalRun& run : left) rates.push_back(first_from(from.pairs, run.dst, &Pair::dst)->rate);
  const auto apply = [&](const Edge& edge, int sign) {
    const auto run = first_from(left, edge.dst, &ArrivalRun::dst);
    if (run != left.end() && run->dst == edge.dst) rates[run - left.begin()] += edge.change * sign;
  };
  for (const Edge& edge : from.edges) apply(edge, -1);

  Time start = read_start();
  const auto add_part = [&](Time end) {
    batch.steps.push_back({whole.src, true, start - start_, end - start_});
    for (std::size_t index = 0; index < left.size(); ++index) {
      const Fine sent = (rates[index] * (end - start).count()) >> kFraction;
      Bytes& rest = left[index].bytes;
      const Bytes bytes =
          end == read_end_ ? rest : Bytes(static_cast<std::int64_t>(std::clamp<Fine>(sent, 0, rest.value)));
      if (bytes == Bytes()) continue;
      rest -= bytes;
      batch.runs.emplace_back(left[index].dst, bytes);
      ++batch.steps.back().runs;
    }
    start = end;
  };
  std::ranges::sort(from.edges, {}, &Edge::at);
  for (const Edge& edge : from.edges) {
    if (edge.at > start) add_part(edge.at);
    apply(edge, 1);
  }
  add_part(read_end_);
}

void TracePlayer::close_steps(TorId src, ArrivalBatch& batch) {
  Source& from = source(src);
  const bool alone = !from.stood_out.empty() || !from.flows.empty();
  if (alone && from.step_start < read_start())
    add_step(src, read_start(), [](const Pair& pair) { return pair.earlier; }, batch);
  const bool any = add_step(src, read_end_, [](const Pair& pair) { return whole_bytes(pair.untold); }, batch);
  const bool one_read = start_ + batch.steps.back().start == read_start();
  if (one_read && from.flows.empty() && may_overload(from)) cut_at_edges(from, batch);
  batch.steps.back().flows = static_cast<std::uint32_t>(from.flows.size());
  batch.flows.insert(batch.flows.end(), from.flows.begin(), from.flows.end());
  from.flows.clear();
  from.stood_out.clear();
  from.ending = false;
  if (alone) follow_ups_.push_back(src);

  // The next read is compared with this step's mean, which a pair that changed during it does not have.
  for (Pair& pair : from.pairs) {
    if (std::exchange(pair.changed, false) && pair.heavy) next_suspects_.emplace_back(src, pair.dst);
  }
  std::erase_if(from.pairs, [](const Pair& pair) { return pair.rows == 0 && pair.untold == 0; });
  // After the last run comes a step with none, which tells the ToR that its pairs have stopped.
  if (alone || any || !from.pairs.empty()) return open_step(src, read_end_);
  from.step_start = kNever;
  batch.steps.back().continues = false;
}

}  // namespace heliostat
