#include "tor/demand_meter.h"

#include <algorithm>

#include "base/search.h"

namespace heliostat {
namespace {

// A full buffer adds a fifth of a link to demand: enough to rank pairs, too little to make a pair that is
// only waiting for its circuit want one more.
constexpr int kBacklogHorizonBuffers = 5;
// A pair is named in a row from this fraction of the threshold up.
constexpr int kNamedFraction = 4;

// Keeps the heaviest pairs that a row can name, in the order that it needs.
void trim(DemandRow& row) {
  if (row.pairs.size() > kMaxRowEntries) {
    std::ranges::stable_sort(row.pairs, std::greater{}, &PairDemand::rate);
    for (const PairDemand& pair : row.pairs | std::views::drop(kMaxRowEntries)) row.remainder += pair.rate;
    row.pairs.resize(kMaxRowEntries);
    std::ranges::sort(row.pairs, {}, &PairDemand::dst);
  }
  row.remainder = std::min(row.remainder, kMaxDemand);
}

}  // namespace

DemandMeter::DemandMeter(const Site& site, HostId host)
    : link_(site.fabric.link),
      threshold_(site.fabric.planner.threshold(link_)),
      named_from_(threshold_ / kNamedFraction),
      memory_(std::clamp<Duration>(site.fabric.demand_aware.reconfiguration, 1ms, 20ms)),
      backlog_horizon_(site.fabric.buffer * kBacklogHorizonBuffers / link_),
      longest_gap_(2 * site.fabric.data_plane.frame_period + site.fabric.control.stale_after),
      first_(site.layout.first_tor(host)),
      sources_(site.layout.tors_of(host).size()),
      changed_(site.fabric.tors) {}

bool DemandMeter::arrived(TorId src, Time start, Time end, std::span<const ArrivalRun> runs) {
  newest_run_ = std::max(newest_run_, end);
  Source& source = sources_[index(src)];
  const Bytes most_unnamed = named_from_ * (end - start);
  bool news = false;
  auto pair = source.pairs.begin();
  for (const ArrivalRun& run : runs) {
    for (; pair != source.pairs.end() && pair->dst < run.dst; ++pair) news |= measure(*pair, {}, start, end);
    if (pair == source.pairs.end() || pair->dst != run.dst) {
      if (run.bytes <= most_unnamed) {
        source.light_bytes += run.bytes;
        continue;
      }
      pair = source.pairs.insert(pair, {.dst = run.dst});
    }
    news |= measure(*pair++, run.bytes, start, end);
  }
  for (; pair != source.pairs.end(); ++pair) news |= measure(*pair, {}, start, end);
  if (news) changed_.add(src);
  return news;
}

bool DemandMeter::measure(Pair& pair, Bytes bytes, Time start, Time end) const {
  if (bytes == Bytes() && pair.estimate.stopped()) return false;  // Its silence is counted for its next row.
  const Rate before = pair.estimate.rate();
  pair.estimate.add(bytes, start, end, memory_);
  return pair.estimate.rate() != before && pair.dst != kAllTors && update_wanted(pair);
}

bool DemandMeter::update_wanted(Pair& pair) const {
  const auto wanted = static_cast<std::int32_t>(
      circuits_wanted(std::min(pair.estimate.rate(), kMaxDemand), link_, threshold_));
  if (wanted > pair.wanted) pair.needed_at = pair.estimate.seen_until();
  return std::exchange(pair.wanted, wanted) != wanted;
}

// Runs that come late are not silence, so while they keep coming, time is taken from them.
Time DemandMeter::counted_until(Time now) {
  if (std::exchange(newest_run_seen_, newest_run_) != newest_run_) progressed_at_ = now;
  return now - progressed_at_ > longest_gap_ ? now - longest_gap_ : newest_run_;
}

void DemandMeter::forget_stopped(Source& source, Time counted) const {
  bool any_forgotten = false;
  for (Pair& pair : source.pairs) {
    if (!pair.estimate.stopped() && counted - pair.estimate.seen_until() <= longest_gap_) continue;
    // A little short, as a run that has just begun may still be on its way.
    pair.estimate.add_silence(counted - memory_ / 4, memory_);
    update_wanted(pair);
    any_forgotten |= pair.estimate.forgotten(memory_);
  }
  if (any_forgotten)
    std::erase_if(source.pairs, [&](const Pair& pair) { return pair.estimate.forgotten(memory_); });
}

DemandRow DemandMeter::row(Time now, TorId src, const DataPlane& queues) {
  Source& source = sources_[index(src)];
  const Time counted = counted_until(now);
  forget_stopped(source, counted);
  if (counted - source.light_since >= longest_gap_) {
    source.light_rate = std::exchange(source.light_bytes, {}) / (counted - source.light_since);
    source.light_since = counted;
  }

  DemandRow row{src, std::min(source.light_rate, kMaxDemand), std::max(queues.free_buffer(src), Bytes())};
  row.pairs.reserve(source.pairs.size());
  for (const Pair& pair : source.pairs) {
    const TorId dst = pair.dst;
    const Rate rate = std::min(pair.estimate.rate(), kMaxDemand);
    if (dst == kAllTors || rate < named_from_) {
      row.remainder += rate;
    } else {
      row.pairs.push_back({dst, std::min(rate + queues.backlog(src, dst) / backlog_horizon_, kMaxDemand)});
    }
  }
  trim(row);
  return row;
}

DemandMeter::Pair* DemandMeter::find(TorId src, TorId dst) {
  std::vector<Pair>& pairs = sources_[index(src)].pairs;
  prefetch(std::span(pairs));
  const auto pair = first_from(pairs, dst, &Pair::dst);
  return pair != pairs.end() && pair->dst == dst ? &*pair : nullptr;
}

Time DemandMeter::needed_at(TorId src, TorId dst) {
  const Pair* pair = find(src, dst);
  return pair != nullptr && pair->wanted > 0 ? pair->needed_at : kNever;
}

void DemandMeter::lost_circuit(TorId src, TorId dst) {
  if (Pair* pair = find(src, dst)) pair->needed_at = kNever;
}

}  // namespace heliostat
