#include "agents/tor/demand_meter.h"

#include <algorithm>
#include <boost/container_hash/hash.hpp>

#include "base/search.h"
#include "fabric/rack_classes.h"

namespace heliostat {
namespace {

// A read is a burst once so many ToRs, and one in so many of the host's, have found a change in it.
constexpr std::size_t kLeastBurst = 4;
constexpr std::size_t kBurstShare = 16;
constexpr std::size_t kChangesInRange = 512;  // Of a burst's first read. Each range takes about 0.1 ms.
constexpr std::int64_t kMostHeldReads = 16;
constexpr std::size_t kChangesAhead = 12;
constexpr std::size_t kVisitsAhead = 4;
constexpr std::size_t kMostCounted = 32;
constexpr std::int64_t kPlacesTakenInTurn = 16;
constexpr std::int64_t kFlightsInTurn = 16;  // Long enough for a light pair to earn a circuit.

// Rates within about 6% of each other get the same rank.
std::uint64_t coarse(Rate rate) {
  const auto value = static_cast<std::uint64_t>(rate.value);
  const auto fine_bits = static_cast<unsigned>(std::bit_width(value >> 5));
  return value >> fine_bits << fine_bits;
}

}  // namespace

DemandMeter::DemandMeter(const Site& site, HostId host)
    : site_(site),
      rules_(site.fabric),
      schedule_(site, host),
      threshold_(site.fabric.planner.threshold(rules_.link)),
      named_from_(site.fabric.planner.lowest_bar(rules_.link)),
      most_named_(most_row_entries(site.fabric.demand_aware.spines)),
      most_light_(most_light_row_entries(site.fabric.demand_aware.spines)),
      light_span_(longest_counter_gap(site.fabric)),
      first_(site.layout.first_tor(host)),
      sources_(site.layout.tors_of(host).size()),
      changed_(site.fabric.tors),
      own_traffic_(site.fabric) {
  meters_.reserve(sources_.size() * 2 *
                  kUsualPairs);  // Growing would copy them all, in the middle of a burst.
}

void DemandMeter::read(Time end, std::span<const RateChange> changes) {
  own_traffic_.count(changes);
  // After a stall, only the newest rows are worth sending.
  while (!held_.empty() && end > held_.front().end + kMostHeldReads * rules_.period) take_range_of_burst();
  if (held_.empty()) visit_until(end - 1ns);
  if (held_.empty() && !is_burst(changes)) return take(end, changes);
  held_.push_back({end, {changes.begin(), changes.end()}});
}

Time DemandMeter::advance(Time now) {
  in_burst_ = !held_.empty() && now >= held_.front().end + rules_.period;
  if (in_burst_) take_range_of_burst();
  if (!held_.empty()) return std::max(now, held_.front().end + rules_.period);
  visit_until(now);
  name_those_due(now);
  return std::min({next_reads_.empty() ? kNever : next_reads_.front().at,
                   std::ranges::min_element(turns_, {}, &Turn::at)->at, gate_.next_due()});
}

void DemandMeter::take_range_of_burst() {
  const HeldRead& first = held_.front();
  const Time second_end = first.end + rules_.period;
  const bool last = first.taken + kChangesInRange * 3 / 2 >= first.changes.size();
  const TorId last_tor = last ? kNoTor : first.changes[first.taken + kChangesInRange].src;
  const auto later = std::ranges::find_if(held_, [&](const HeldRead& each) { return each.end > second_end; });
  for (HeldRead& each : std::ranges::subrange(held_.begin(), later)) {
    const auto left = std::span(each.changes).subspan(each.taken);
    const std::span range(left.begin(), std::ranges::upper_bound(left, last_tor, {}, &RateChange::src));
    take(each.end, range);
    each.taken += range.size();
  }
  if (!last) return;
  held_.erase(held_.begin(), later);
  for (const HeldRead& each : std::exchange(held_, {})) read(each.end, each.changes);
}

// A pair's state has usually left the cache, and fetching it takes longer than metering it.
void DemandMeter::take(Time end, std::span<const RateChange> changes) {
  for (std::size_t i = 0; i < changes.size() + kChangesAhead; ++i) {
    if (i < changes.size() && (i == 0 || changes[i].src != changes[i - 1].src)) expect(changes[i].src);
    if (const std::size_t near = i - (kChangesAhead / 2); near < changes.size()) {
      if (const Pair* pair = find(changes[near].src, changes[near].dst))
        prefetch(std::span(&meters_[pair->meter], 1));
    }
    if (i >= kChangesAhead) take(end, changes[i - kChangesAhead]);
  }
}

bool DemandMeter::is_burst(std::span<const RateChange> changes) const {
  std::size_t tors = 0;
  TorId last = kNoTor;
  for (const RateChange& change : changes) {
    if (is_large_change(Rate(change.after) - change.before, rules_.link) &&
        std::exchange(last, change.src) != change.src)
      ++tors;
  }
  return tors > std::max(kLeastBurst, sources_.size() / kBurstShare);
}

void DemandMeter::take(Time end, const RateChange& change) {
  Source& source = sources_[index(change.src)];
  Rate light = Rate(change.after) - change.before;
  Pair* pair = find(change.src, change.dst);
  if (pair == nullptr && Rate(change.after) > named_from_) pair = &follow(source, change.dst);
  if (pair != nullptr) {
    PairMeter& meter = meters_[pair->meter];
    const Rate rate = std::max<Rate>(meter.rate() + light, change.after);
    light -= rate - meter.rate();
    const bool large = meter.change(end, rate, rules_.of_pair(site_.fabric, change.src, change.dst));
    if (update(source, *pair)) changed_.add(change.src);
    if (large) {
      next_reads_.push_back({meter.sampled_until() + rules_.period, change.src, change.dst, pair->meter});
    } else {
      plan_next_visit(change.src, *pair);
    }
  }
  if (light == Rate()) return;
  news_from_[index(change.src)] = kLongAgo;
  source.count_light(end - rules_.period);
  source.light_now += light;
}

void DemandMeter::visit_until(Time now) {
  for (; !next_reads_.empty() && next_reads_.front().at <= now; next_reads_.pop_front()) {
    const Visit& visit = next_reads_.front();
    if (meters_[visit.meter].sampled_until() >= visit.at) continue;
    if (Pair* pair = find(visit.src, visit.dst)) end_sample(visit.at, visit.src, *pair);
  }
  for (Turn& turn : turns_) {
    if (turn.at <= now) take_turn(now, turn);
  }
  for (; !silent_.empty() && silent_.front().at <= now; silent_.pop_front()) {
    if (silent_.size() > kVisitsAhead) expect(silent_[kVisitsAhead]);
    forget(silent_.front());
  }
}

void DemandMeter::take_turn(Time now, Turn& turn) {
  const Time end = schedule_.read_after(now) - rules_.period;
  turn.at = kNever;
  visiting_.clear();
  visiting_.swap(turn.visits);
  for_each_ahead<kVisitsAhead>(
      visiting_, [&](const Visit& visit) { expect(visit); },
      [&](const Visit& visit) {
        meters_[visit.meter].awaits_turn = false;
        end_sample(end, visit.src, *find(visit.src, visit.dst));
      });
}

void DemandMeter::expect(const Visit& visit) const {
  expect(visit.src);
  prefetch(std::span(&meters_[visit.meter], 1));
}

void DemandMeter::end_sample(Time end, TorId src, Pair& pair) {
  meters_[pair.meter].end_sample(end, rules_.of_pair(site_.fabric, src, pair.dst));
  if (update(sources_[index(src)], pair)) changed_.add(src);
  plan_next_visit(src, pair);
}

bool DemandMeter::update(Source& source, Pair& pair) {
  if (pair.dst != kAllTors && !kept_apart(site_.fabric, tor_of(source), pair.dst)) {
    meters_[pair.meter].needs.count_untimed([&] { return std::ranges::count(source.circuits, pair.dst); },
                                            untimed_);
    if (need_log_ != nullptr) log_need(source, pair);
  }
  const Demand before = pair.demand();
  Demand after = meters_[pair.meter].demand();
  if (after == before && meters_[pair.meter].held_back == ShortRate()) return false;
  const bool is_spread = pair.dst == kAllTors;
  const Rate circuit = is_spread ? rules_.link : site_.fabric.circuit_rate(tor_of(source), pair.dst);
  int wanted = after.circuits_wanted(circuit, threshold_);
  if (!is_spread && !passes_gate(source, pair, after, wanted > 0)) {
    after = {};
    wanted = 0;
  }
  news_from_[&source - sources_.data()] = kLongAgo;
  pair.rate = after.rate;
  pair.share = static_cast<std::uint8_t>(after.share);
  if (is_spread) return false;
  if (const int had = before.circuits_wanted(circuit, threshold_); wanted != had)
    return wanted > had || !gate_.puts_off_fall(&source - sources_.data());
  if (wanted > 0) return false;
  const auto moved = [&](Demand demand) { return Rate(std::abs((demand.mean() - pair.reported).value)); };
  source.unreported += moved(after) - moved(before);
  return source.unreported >= rules_.link;
}

// A pair that has a circuit is never held back, or the planner would take that for idle.
bool DemandMeter::passes_gate(Source& source, const Pair& pair, Demand demand, bool heavy) {
  PairMeter& meter = meters_[pair.meter];
  const auto tor = static_cast<std::uint32_t>(&source - sources_.data());
  const Time now = meter.sampled_until();
  bool held = heavy && meter.held_back != ShortRate();
  if (heavy && meter.heavy_since == kNever) {
    meter.heavy_since = now;
    held = gate_.is_rationed() && std::ranges::count(source.circuits, pair.dst) == 0 &&
           gate_.holds({now, tor, pair.dst}, demand.mean());
  }
  set_held_back(source, meter, held ? demand.mean() : Rate());
  if (heavy || meter.heavy_since == kNever) return !held;
  if (const Time from = gate_.ends(now, tor, std::exchange(meter.heavy_since, kNever)); from != kNever) {
    for (Pair& other : source.pairs) {
      if (other.rate == ShortRate() && meters_[other.meter].heavy_since >= from) name_now(source, other);
    }
  }
  return true;
}

void DemandMeter::set_held_back(const Source& source, PairMeter& meter, Rate mean) {
  if (const Rate was = std::exchange(meter.held_back, mean); was != mean) {
    gate_.add_held(&source - sources_.data(), mean - was);
    news_from_[&source - sources_.data()] = kLongAgo;
  }
}

void DemandMeter::name_now(Source& source, Pair& pair) {
  if (meters_[pair.meter].held_back == ShortRate()) return;
  set_held_back(source, meters_[pair.meter], Rate());
  if (update(source, pair)) changed_.add(tor_of(source));
}

void DemandMeter::name_those_due(Time now) {
  const auto pair_of = [&](PairGate::Waiter waiter) {
    return find(TorId(first_.value + waiter.tor), waiter.dst);
  };
  gate_.advance(
      now,
      [&](PairGate::Waiter waiter) {
        const Pair* pair = pair_of(waiter);
        const bool is_same = pair != nullptr && meters_[pair->meter].heavy_since == waiter.since;
        return is_same ? Rate(meters_[pair->meter].held_back) : Rate();
      },
      [&](PairGate::Waiter waiter) { name_now(sources_[waiter.tor], *pair_of(waiter)); });
}

void DemandMeter::log_need(const Source& source, const Pair& pair) {
  PairMeter& meter = meters_[pair.meter];
  const std::int64_t due = meter.needs.due();
  if (std::exchange(meter.logged_due, static_cast<std::int16_t>(due)) == due) return;
  need_log_->push_back({meter.sampled_until(), tor_of(source), pair.dst,
                        site_.fabric.circuit_rate(tor_of(source), pair.dst) * due});
}

void DemandMeter::plan_next_visit(TorId src, const Pair& pair) {
  PairMeter& meter = meters_[pair.meter];
  if (meter.settled()) {
    if (meter.rate() == Rate())
      silent_.push_back(
          {meter.sampled_until() + DutyCycle::longest_pause(rules_.flight), src, pair.dst, pair.meter});
  } else if (!std::exchange(meter.awaits_turn, true)) {
    Turn& turn = turns_[schedule_.turn_of(src)];
    if (turn.at == kNever) turn.at = schedule_.turn_after(src, meter.sampled_until());
    turn.visits.push_back({turn.at, src, pair.dst, pair.meter});
  }
}

// Unless it has sent since, a new meter would by now behave the same.
void DemandMeter::forget(const Visit& visit) {
  const Pair* pair = find(visit.src, visit.dst);
  if (pair == nullptr) return;
  const PairMeter& meter = meters_[pair->meter];
  if (!meter.settled() || meter.awaits_turn || meter.rate() != Rate() ||
      meter.sampled_until() + DutyCycle::longest_pause(rules_.flight) > visit.at)
    return;
  free_meters_.push_back(pair->meter);
  auto& pairs = sources_[index(visit.src)].pairs;
  pairs.erase(pairs.begin() + (pair - pairs.data()));
}

DemandMeter::Pair& DemandMeter::follow(Source& source, TorId dst) {
  if (free_meters_.empty()) {
    free_meters_.push_back(static_cast<std::uint32_t>(meters_.size()));
    meters_.emplace_back();
  }
  const std::uint32_t meter = free_meters_.back();
  free_meters_.pop_back();
  meters_[meter] = {};
  if (!free_meters_.empty()) prefetch(std::span(&meters_[free_meters_.back()], 1));
  return *source.pairs.insert(first_from(source.pairs, dst, &Pair::dst), {.dst = dst, .meter = meter});
}

void DemandMeter::Source::count_light(Time until) {
  if (until > light_until) light_bytes += light_now * (until - std::exchange(light_until, until));
}

// The planner takes a pair that is left out to be idle, so those with circuits come first, and one that was
// named yields only to a clearly heavier one. Equals are ranked differently at each ToR, or some receivers
// would be named by nobody.
//
// Light pairs are named only so that they can fill the ports. A pair that no cabling joins cannot, so it
// takes none of their places. Other receivers may be drained, dead or full, which a ToR cannot see. So while
// it is congested, it names every pair that would make much better use of one of its ports. If a row cannot
// hold those, they take turns at its last places.
void DemandMeter::name_heaviest(Time now, TorId src, Source& source, bool congested) const {
  std::vector<std::pair<std::tuple<bool, bool, std::uint64_t, std::uint64_t>, Pair*>> ranked;
  for (Pair& pair : source.pairs) {
    const Rate weight = Rate(pair.reported) * (std::exchange(pair.named, false) ? 5 : 4);
    if (pair.dst == kAllTors || Rate(pair.reported) < named_from_) continue;
    const std::uint64_t lot = boost::hash_value(std::pair(src.value, pair.dst.value));
    const bool has_circuit = std::ranges::count(source.circuits, pair.dst) > 0;
    ranked.push_back({{has_circuit, can_be_joined(src, pair.dst), coarse(weight), lot}, &pair});
  }
  std::ranges::sort(ranked, std::greater{}, [](const auto& entry) { return entry.first; });
  const Rate deserves_port = congested ? least_on_a_port(source) * 2 : kMaxDemand;
  const auto deserving = std::ranges::find_if(ranked, [&](const auto& entry) {
    const auto [has_circuit, joined, weight, lot] = entry.first;
    return !has_circuit && !(joined && Rate(entry.second->reported) > deserves_port);
  });
  if (std::cmp_greater(deserving - ranked.begin(), most_named_)) {
    const auto first = ranked.begin() + static_cast<std::ptrdiff_t>(most_named_) - kPlacesTakenInTurn;
    const std::int64_t turn = (now - source.backlog_since) / (kFlightsInTurn * rules_.flight);
    std::rotate(first, first + (turn * kPlacesTakenInTurn % (deserving - first)), deserving);
  }
  std::size_t named = 0;
  std::size_t named_apart = 0;
  for (const auto& [rank, pair] : ranked) {
    const auto [has_circuit, joined, weight, lot] = rank;
    const bool light = !has_circuit && pair->demand().circuits_wanted(
                                           site_.fabric.circuit_rate(src, pair->dst), threshold_) == 0;
    pair->named = named < most_named_ && (!light || Rate(pair->reported) > deserves_port ||
                                          (joined ? named : named_apart) < most_light_);
    named += pair->named ? 1 : 0;
    named_apart += pair->named && !joined ? 1 : 0;
  }
}

// Of the ToR's own traffic, so it is nothing on a port that is free or only relays.
Rate DemandMeter::least_on_a_port(const Source& source) const {
  if (std::ssize(source.circuits) <
      site_.fabric.demand_aware_port_count(site_.fabric.classes.of(tor_of(source))))
    return {};
  Rate least = site_.fabric.circuit_rate(tor_of(source));
  for (const TorId dst : source.circuits) {
    const auto pair = first_from(source.pairs, dst, &Pair::dst);
    if (pair == source.pairs.end() || pair->dst != dst) return {};
    const Rate each = site_.fabric.circuit_rate(tor_of(source), dst);
    least = std::min(least, each);
    const Rate on_others = each * (std::ranges::count(source.circuits, dst) - 1);
    least = std::clamp(Rate(pair->reported) - on_others, Rate(), least);
  }
  return least;
}

bool DemandMeter::can_be_joined(TorId src, TorId dst) const {
  if (site_.cabling.plain()) return !kept_apart(site_.fabric, src, dst);
  return std::ranges::any_of(site_.fabric.spines(SpineKind::kDemandAware),
                             [&](SpineId spine) { return site_.cabling.joins(spine, src, dst); });
}

DemandRow DemandMeter::row(Time now, TorId src, const TorQueues& queues) {
  Source& source = sources_[index(src)];
  if (now - source.light_since >= light_span_) {
    source.count_light(now);
    source.light_mean =
        std::exchange(source.light_bytes, {}) / (now - std::exchange(source.light_since, now));
  }
  source.unreported = {};
  const auto heavy = [&](const Pair& pair) {
    return pair.dst != kAllTors && Rate(pair.reported) >= named_from_;
  };
  std::size_t heavy_pairs = 0;
  for (Pair& pair : source.pairs) {
    pair.reported = pair.share == kAlways ? pair.rate : ShortRate(pair.demand().mean());
    heavy_pairs += heavy(pair) ? 1 : 0;
  }
  const bool crowded = heavy_pairs > most_light_;
  source.backlog_since = queues.backlogged(src) ? std::min(source.backlog_since, now) : kNever;
  // A pair that only waits for its circuit has cleared its queue by then.
  const bool congested = source.backlog_since <= now - 2 * rules_.flight;
  if (crowded) name_heaviest(now, src, source, congested);

  DemandRow row{src, source.light_mean, std::max(queues.free_buffer(src), Bytes())};
  for (Pair& pair : source.pairs) {
    if (!crowded) pair.named = heavy(pair);
    if (pair.named) {
      row.pairs.push_back({pair.dst, pair.rate, pair.share});
    } else {
      row.remainder += pair.reported;
    }
  }
  const Rate held_back = gate_.held_in_row(now, index(src));
  row.remainder = std::clamp(row.remainder + held_back, Rate(), kMaxDemand);
  row.partial = held_back > Rate();
  row.congested = congested;
  const bool has_light = source.light_now + source.light_mean > Rate() || source.light_bytes > Bytes();
  news_from_[index(src)] = has_light ? source.light_since + light_span_ : kNever;
  if (crowded || row.partial || source.backlog_since != kNever) news_from_[index(src)] = now;
  return row;
}

std::vector<RateChange> DemandMeter::counted_rates() const {
  std::vector<RateChange> changes;
  for (TorId src = first_; const Source& source : sources_) {
    const auto add = [&](TorId dst, Rate rate) {
      if (rate > Rate()) changes.push_back({src, dst, {}, std::min(rate, kMaxDemand)});
    };
    add(kNoTor, source.light_now);
    for (const Pair& pair : source.pairs) add(pair.dst, meters_[pair.meter].rate());
    src = src.next();
  }
  for (const HeldRead& held : held_)
    std::ranges::copy(held.changes | std::views::drop(held.taken), std::back_inserter(changes));
  return changes;
}

DemandMeter::Pair* DemandMeter::find(TorId src, TorId dst) {
  auto& pairs = sources_[index(src)].pairs;
  // Counting has no branch to guess and no load that waits for another, which a search has.
  const auto pair =
      pairs.size() > kMostCounted
          ? first_from(pairs, dst, &Pair::dst)
          : pairs.begin() + std::ranges::count_if(pairs, [dst](const Pair& each) { return each.dst < dst; });
  return pair != pairs.end() && pair->dst == dst ? &*pair : nullptr;
}

Time DemandMeter::gained_circuit(TorId src, TorId dst) {
  auto& circuits = sources_[index(src)].circuits;
  circuits.push_back(dst);
  Pair* pair = find(src, dst);
  if (pair == nullptr) return kNever;
  const Time needed_since = meters_[pair->meter].needs.meet(std::ranges::count(circuits, dst));
  name_now(sources_[index(src)], *pair);
  return needed_since;
}

void DemandMeter::lost_circuit(TorId src, TorId dst) {
  auto& circuits = sources_[index(src)].circuits;
  if (const Pair* pair = find(src, dst)) meters_[pair->meter].needs.meet(std::ranges::count(circuits, dst));
  circuits.erase(std::ranges::find(circuits, dst));
}

}  // namespace heliostat
