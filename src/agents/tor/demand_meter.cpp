#include "agents/tor/demand_meter.h"

#include <algorithm>
#include <boost/container_hash/hash.hpp>

#include "base/search.h"

namespace heliostat {
namespace {

// Rates within about 6% of each other get the same rank.
std::uint64_t coarse(Rate rate) {
  const auto value = static_cast<std::uint64_t>(rate.value);
  const auto fine_bits = static_cast<unsigned>(std::bit_width(value >> 5));
  return value >> fine_bits << fine_bits;
}

}  // namespace

DemandMeter::DemandMeter(const Site& site, HostId host)
    : link_(site.fabric.link),
      threshold_(site.fabric.planner.threshold(link_)),
      named_from_(site.fabric.planner.lowest_bar(link_)),
      memory_(std::clamp<Duration>(site.fabric.demand_aware.reconfiguration, 1ms, 20ms)),
      most_light_(std::min(kMaxRowEntries, 8 + site.fabric.demand_aware.spines)),
      flight_(site.fabric.flight_time()),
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
  Rate light_change;
  for (const Pair& each : source.pairs) {
    if (each.wanted == 0 && each.dst != kAllTors)
      light_change += Rate(std::abs((each.demand.mean() - each.reported).value));
  }
  news |= light_change >= link_;
  if (news) changed_.add(src);
  return news;
}

bool DemandMeter::measure(Pair& pair, Bytes bytes, Time start, Time end) const {
  if (bytes == Bytes() && pair.estimate.stopped()) return false;  // Its silence is counted for its next row.
  const Time seen_until = pair.estimate.seen_until();
  if (start > seen_until) pair.duty.add(Rate(), seen_until, start, flight_);
  pair.duty.add(bytes / std::max<Duration>(end - start, 1us), start, end, flight_);
  const bool was_falling = pair.estimate.falling();
  pair.estimate.add(bytes, start, end, memory_);
  // Told half way, the end of a pair would leave a remnant that is no news, and keep its circuit in use.
  return (was_falling || !pair.estimate.falling()) && update_demand(pair);
}

bool DemandMeter::update_demand(Pair& pair) const {
  pair.needs.set_rate(pair.estimate.seen_until(), pair.estimate.rate(), link_);
  const Demand demand =
      pair.duty.demand(flight_).value_or(Demand{std::min(pair.estimate.rate(), kMaxDemand)});
  if (std::exchange(pair.demand, demand) == demand || pair.dst == kAllTors) return false;
  const int wanted = demand.circuits_wanted(link_, threshold_);
  return std::exchange(pair.wanted, wanted) != wanted;
}

// Runs that come late are not silence, so while they keep coming, time is taken from them.
Time DemandMeter::counted_until(Time now) {
  if (std::exchange(newest_run_seen_, newest_run_) != newest_run_) progressed_at_ = now;
  return now - progressed_at_ > longest_gap_ ? now - longest_gap_ : newest_run_;
}

void DemandMeter::forget_stopped(Source& source, Time counted) const {
  const auto forgotten = [&](const Pair& pair) {
    return pair.estimate.forgotten(memory_) && pair.duty.forgotten();
  };
  // A little short, as a run that has just begun may still be on its way.
  const Time silent_until = counted - memory_ / 4;
  bool any_forgotten = false;
  for (Pair& pair : source.pairs) {
    const Time seen_until = pair.estimate.seen_until();
    if (silent_until <= seen_until || (!pair.estimate.stopped() && counted - seen_until <= longest_gap_))
      continue;
    pair.duty.add(Rate(), seen_until, silent_until, flight_);
    pair.estimate.add_silence(silent_until, memory_);
    update_demand(pair);
    any_forgotten |= forgotten(pair);
  }
  if (any_forgotten) std::erase_if(source.pairs, forgotten);
}

// The planner takes a pair that is left out to be idle, so those with circuits come first, and one that was
// named yields only to a clearly heavier one. Equals are ranked differently at each ToR, or some receivers
// would be named by nobody.
void DemandMeter::name_heaviest(TorId src, Source& source) const {
  std::vector<std::pair<std::tuple<bool, std::uint64_t, std::uint64_t>, Pair*>> ranked;
  for (Pair& pair : source.pairs) {
    const Rate weight = pair.demand.mean() * (std::exchange(pair.named, false) ? 5 : 4);
    if (pair.dst == kAllTors || pair.demand.mean() < named_from_) continue;
    const std::uint64_t lot = boost::hash_value(std::pair(src.value, pair.dst.value));
    ranked.push_back({{std::ranges::count(source.circuits, pair.dst) > 0, coarse(weight), lot}, &pair});
  }
  std::ranges::sort(ranked, std::greater{}, [](const auto& entry) { return entry.first; });
  std::size_t named = 0;
  for (const auto& [rank, pair] : ranked) {
    const bool light = pair->wanted == 0 && !std::get<0>(rank);
    pair->named = named < (light ? most_light_ : kMaxRowEntries);
    named += pair->named ? 1 : 0;
  }
}

DemandRow DemandMeter::row(Time now, TorId src, const TorDriver& queues) {
  Source& source = sources_[index(src)];
  const Time counted = counted_until(now);
  forget_stopped(source, counted);
  if (counted - source.light_since >= longest_gap_) {
    source.light_rate = std::exchange(source.light_bytes, {}) / (counted - source.light_since);
    source.light_since = counted;
  }

  DemandRow row{src, std::min(source.light_rate, kMaxDemand), std::max(queues.free_buffer(src), Bytes())};
  const auto heavy = [&](const Pair& pair) {
    return pair.dst != kAllTors && pair.demand.mean() >= named_from_;
  };
  const bool crowded = source.pairs.size() > most_light_ &&
                       std::cmp_greater(std::ranges::count_if(source.pairs, heavy), most_light_);
  if (crowded) name_heaviest(src, source);
  bool backlog = false;
  for (Pair& pair : source.pairs) {
    if (!crowded) pair.named = heavy(pair);
    pair.reported = pair.demand.mean();
    if (pair.named) {
      row.pairs.push_back({pair.dst, pair.demand.rate, static_cast<std::uint8_t>(pair.demand.share)});
    } else {
      row.remainder = std::min(row.remainder + pair.reported, kMaxDemand);
    }
    backlog = backlog || queues.backlog(src, pair.dst) > Bytes();
  }
  source.backlog_since = backlog ? std::min(source.backlog_since, now) : kNever;
  // A pair that only waits for its circuit has cleared its queue by then.
  row.congested = source.backlog_since <= now - 2 * flight_;
  return row;
}

DemandMeter::Pair* DemandMeter::find(TorId src, TorId dst) {
  std::vector<Pair>& pairs = sources_[index(src)].pairs;
  prefetch(std::span(pairs));
  const auto pair = first_from(pairs, dst, &Pair::dst);
  return pair != pairs.end() && pair->dst == dst ? &*pair : nullptr;
}

Time DemandMeter::gained_circuit(TorId src, TorId dst) {
  auto& circuits = sources_[index(src)].circuits;
  circuits.push_back(dst);
  Pair* pair = find(src, dst);
  return pair != nullptr ? pair->needs.meet(std::ranges::count(circuits, dst)) : kNever;
}

void DemandMeter::lost_circuit(TorId src, TorId dst) {
  auto& circuits = sources_[index(src)].circuits;
  if (Pair* pair = find(src, dst)) pair->needs.meet(std::ranges::count(circuits, dst));
  circuits.erase(std::ranges::find(circuits, dst));
}

}  // namespace heliostat
