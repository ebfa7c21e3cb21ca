#include "emulation/link_model/source_queues.h"

#include <algorithm>
#include <array>
#include <bit>

#include "base/search.h"
#include "emulation/link_model/rotor_links.h"

namespace heliostat {
namespace {

constexpr std::size_t kServers = 64;  // That are told apart.
constexpr double kLeastBacklog = 8;
constexpr Duration kShortestHeldFlow = 20ms;
constexpr float kAheadOfReceiver = 0.005F;
constexpr double kLongestSteadyUs = 1e9;

// Flows are not dropped, but held back to what would get through.
struct PathSum {
  float sent = 0;
  float streams = 0;
  float lost = 0;
  float spare = std::numeric_limits<float>::max();

  void add(const RelayedRates& rates, bool elastic, float part) {
    const float refused = elastic ? rates.lost : 0;
    sent += (rates.sent - refused) * part;
    streams += elastic ? 0 : rates.sent * part;
    lost += (rates.lost - refused) * part;
    spare = std::min(spare, refused > 0 ? rates.spare * (1 - refused / rates.sent) : rates.spare);
  }
  [[nodiscard]] PathShare share() const {
    const float loss = lost > streams * kRounding ? std::min(lost / streams, 1.0F) : 0;
    return {rounded_up(sent), rounded_up(sent + spare),
            static_cast<std::int32_t>(std::lround(loss * PathShare::kWhole))};
  }
};

struct PairSum {
  bool overflows = false;  // Only then is its spare room known.
  bool beyond_rotors = false;
  bool elastic = false;
  float direct = 0;
  PathSum relayed;
  PathSum statics;
  PathSum packet;
  float over_circuits = 0;

  void add(const PairRates& demand, float part) {
    direct += demand.direct * part;
    over_circuits += demand.over_circuits * part;
    const bool fits_own_slots = !demand.held_back && demand.direct >= demand.wanted * (1 - kRounding);
    if (part == 0 || !demand.has_path || fits_own_slots) return;
    overflows = true;
    beyond_rotors |=
        demand.statics.sent + demand.packet.sent > 0 || demand.sent() < demand.wanted * (1 - kRounding);
    elastic |= demand.elastic;
    relayed.add(demand.relayed, demand.elastic, part);
    statics.add(demand.statics, demand.elastic, part);
    packet.add({.sent = demand.packet.sent, .spare = demand.packet.spare}, demand.elastic, part);
  }
  void finish(TorId dst, bool all, std::vector<PairShare>& shares) const {
    if (over_circuits == 0 && !(overflows && (all || elastic || beyond_rotors))) return;
    shares.push_back({dst, elastic, rounded_up(direct), relayed.share(), statics.share(), packet.share(),
                      rounded_up(over_circuits)});
  }
};

}  // namespace

SourceQueues::Effect SourceQueues::take(const LoadChange& change, Time start, Duration span,
                                        RotorSolver& rotors) {
  if (change.flow > Bytes()) return take_flow(change, start) ? Effect::kToReview : Effect::kNone;
  const float before = change.at > start ? in_us(change.at - start) / in_us(span) : 0;
  if (change.dst == kNoTor) {
    circuits_.clear();
    if (folded_ && pairs_.empty()) return Effect::kNone;
    unfold();
    for (Queue& queue : queues_) {
      queue.late -= std::exchange(queue.rate, 0) * before;
      queue.backlog = 0;
    }
    return Effect::kToReview;
  }
  set_circuits(change);
  if (change.same_rate) return crowded_ ? Effect::kToReview : Effect::kNone;
  const float rate = in_mbps(change.rate);
  if (folded_) return set_rate(change.dst, rate, before, rotors) ? Effect::kAveraged : Effect::kChanged;
  Queue& queue = queue_for(change.dst, false);
  queue.late += (rate - std::exchange(queue.rate, rate)) * before;
  return Effect::kToReview;
}

void SourceQueues::set_circuits(const LoadChange& change) {
  auto lit = std::ranges::find(circuits_, change.dst, &Circuits::dst);
  if (change.circuits > 0) {
    (lit == circuits_.end() ? circuits_.emplace_back() : *lit) = {change.dst, change.circuits, change.spare};
  } else if (lit != circuits_.end()) {
    circuits_.erase(lit);
  }
}

float SourceQueues::backlog_on_circuits(TorId dst) const {
  float rate = 0;
  for (const PairRates& demand : std::ranges::equal_range(demands_, dst, {}, &PairRates::dst)) {
    const Queue& queue = queues_[&demand - demands_.data()];
    if (queue.backlog > 0) rate += queue.on_circuits;
  }
  return rate;
}

// Flows that were heard of too late to matter are left out.
bool SourceQueues::take_flow(const LoadChange& flow, Time start) {
  const Rate uplinks = fabric_.all_links(tor_);
  const double sent = static_cast<double>(in_mbps(std::min<Rate>(flow.rate, uplinks))) *
                      in_us(std::max(start - flow.at, 0ns));
  if (sent >= in_bits(flow.flow)) return false;
  unfold();
  Queue& queue = queue_for(flow.dst, true);
  if (queue.backlog == 0) {
    queue.whole_rack = false;
    queue.servers = 0;
  }
  if (flow.server) {
    queue.servers |= std::uint64_t{1} << (*flow.server % kServers);
    queue.server_link = in_mbps(flow.rate);
  } else {
    queue.whole_rack = true;
    queue.speed = in_mbps(flow.rate);
  }
  queue.backlog += in_bits(flow.flow) - sent;
  return crowded_ = true;
}

bool SourceQueues::set_rate(TorId dst, float rate, float before, RotorSolver& rotors) {
  auto pair = first_from(pairs_, dst, &FoldedPair::dst);
  if (pair == pairs_.end() || pair->dst != dst) pair = pairs_.insert(pair, {dst});
  const float late = (pair->rate - pair->offered) + ((rate - pair->rate) * before);
  const float offered = std::max(rate - late, 0.0F);
  rotors.offer_changed(tor_, dst, false, pair->offered, offered);
  *pair = {dst, rate, offered};
  if (rate == 0 && offered == 0) pairs_.erase(pair);
  return offered != rate;
}

SourceQueues::Effect SourceQueues::end_averaging(RotorSolver& rotors) {
  if (!folded_) return Effect::kToReview;
  auto kept = pairs_.begin();
  for (const FoldedPair pair : pairs_) {
    if (pair.offered != pair.rate) rotors.offer_changed(tor_, pair.dst, false, pair.offered, pair.rate);
    if (pair.rate > 0) *kept++ = {pair.dst, pair.rate, pair.rate};
  }
  pairs_.erase(kept, pairs_.end());
  return Effect::kChanged;
}

void SourceQueues::unfold() {
  if (!std::exchange(folded_, false)) return;
  for (const FoldedPair& pair : pairs_) {
    Queue& queue = queue_for(pair.dst, false);
    queue.rate = pair.rate;
    demands_.back().wanted = queue.arriving = queue.offered = queue.solved_for = queue.got = pair.offered;
    queue.late = pair.rate - pair.offered;
  }
  pairs_.clear();
}

void SourceQueues::fold() {
  if (folded_ || crowded_ || averaged_) return;
  for (std::size_t index = 0; index < queues_.size(); ++index)
    pairs_.push_back({demands_[index].dst, queues_[index].rate, queues_[index].offered});
  queues_.clear();
  demands_.clear();
  folded_ = true;
}

// A queue that got less than it offered gets the same for any offer above that. But circuits are dealt in a
// few rounds, so a stream that a solution left a little short may get more once it has a backlog.
bool SourceQueues::review(Duration span, RotorSolver& rotors, bool lends_circuits) {
  averaged_ = false;
  for (std::size_t index = 0; index < queues_.size(); ++index) {
    Queue& queue = queues_[index];
    averaged_ |= queue.late != 0;
    queue.arriving = std::max(queue.rate - std::exchange(queue.late, 0), 0.0F);
    if (queue.arriving > 0 && demands_[index].dst != kAllTors) demands_[index].spread = 0;
  }
  spread_parted_ &= crowded_ || spread_overflows_;
  if (spread_parted_) part_spread(rotors.installed());
  if (crowded_) share_servers();
  bool changed = false;
  bool any_empty = false;
  for (std::size_t index = 0; index < queues_.size(); ++index) {
    Queue& queue = queues_[index];
    const float on_circuits = std::exchange(queue.on_circuits, 0);
    const float offered = queue.backlog == 0 ? queue.arriving : find_offer(index, span);
    any_empty |= queue.empty();
    // What a flow sends on its circuits is taken from what its servers can bring for the other paths.
    const bool shares_servers = demands_[index].elastic && !fabric_.servers_keep_up();
    changed |= (lends_circuits || shares_servers) && queue.on_circuits != on_circuits;
    if (offered == queue.offered) continue;
    rotors.offer_changed(tor_, demands_[index].dst, demands_[index].elastic,
                         std::exchange(queue.offered, offered), offered);
    demands_[index].wanted = offered;
    const bool held_back = queue.got < queue.solved_for && queue.got <= offered && offered > 0;
    changed |= lends_circuits && !demands_[index].elastic && offered > queue.solved_for * 4;
    changed |= !held_back && std::abs(offered - queue.solved_for) > queue.solved_for * kRounding;
  }
  if (any_empty) drop_empty_queues();
  return changed;
}

// A server's link is shared by the destinations that it has flows for.
void SourceQueues::share_servers() {
  const auto named = [](const Queue& queue) { return queue.servers != 0 && queue.backlog > 0; };
  if (std::ranges::none_of(queues_, named)) return;
  std::array<float, kServers> destinations{};
  for (const Queue& queue : queues_ | std::views::filter(named)) {
    for (std::uint64_t rest = queue.servers; rest != 0; rest &= rest - 1)
      ++destinations[std::countr_zero(rest)];
  }
  for (Queue& queue : queues_ | std::views::filter(named)) {
    if (queue.whole_rack) continue;
    queue.speed = 0;
    for (std::uint64_t rest = queue.servers; rest != 0; rest &= rest - 1)
      queue.speed += queue.server_link / destinations[std::countr_zero(rest)];
  }
}

float SourceQueues::find_offer(std::size_t index, Duration span) {
  Queue& queue = queues_[index];
  const float drain = std::min(static_cast<float>(queue.backlog / in_us(span)), queue.speed);
  // Streams that arrive here have filled the pair's circuits.
  const bool has_streams = index > 0 && demands_[index - 1].dst == demands_[index].dst;
  const bool full = queue.arriving > 0 || (has_streams && !queues_[index - 1].empty());
  const auto lit = std::ranges::find(circuits_, demands_[index].dst, &Circuits::dst);
  if (full || lit == circuits_.end()) return queue.arriving + drain;
  // Flows get what lesser streams leave of them, which is reported only where circuits relay.
  const bool after_streams = demands_[index].elastic && fabric_.relays_over_circuits();
  const float room =
      after_streams ? spare_on(*lit) : in_mbps(fabric_.circuit_rate(tor_, lit->dst) * lit->count);
  queue.on_circuits = std::min(drain, room);
  return queue.arriving + drain - queue.on_circuits;
}

void SourceQueues::drop_empty_queues() {
  std::size_t kept = 0;
  for (std::size_t index = 0; index < queues_.size(); ++index) {
    const Queue& queue = queues_[index];
    if (queue.empty()) continue;
    demands_[kept] = demands_[index];
    queues_[kept++] = queue;
  }
  demands_.resize(kept);
  queues_.resize(kept);
}

// Streams on circuits count only where circuits relay, since only there is their rate reported.
float SourceQueues::room_for_flows() const {
  float room = in_mbps(fabric_.servers);
  for (const Queue& queue : queues_) room -= queue.arriving;
  if (!fabric_.relays_over_circuits()) return std::max(room, 0.0F);
  for (const Circuits& lit : circuits_)
    room -= in_mbps(fabric_.circuit_rate(tor_, lit.dst) * lit.count) - spare_on(lit);
  return std::max(room, 0.0F);
}

// What they send on their own circuits does not count yet. An equal share that counted it would leave the
// servers' links idle wherever some flows have too few paths to use theirs.
bool SourceQueues::offer_flows() {
  if (std::ranges::none_of(demands_, &PairRates::elastic)) return false;
  for (std::size_t index = 0; index < queues_.size(); ++index) {
    demands_[index].wanted = queues_[index].offered;
    demands_[index].on_own_circuits = queues_[index].on_circuits;
  }
  const auto of_flows = [](const PairRates& demand) { return demand.elastic ? demand.wanted : 0; };
  const float level = water_level(demands_, of_flows, room_for_flows());
  for (PairRates& demand : demands_) {
    if (demand.elastic) demand.wanted = std::min(demand.wanted, level);
  }
  return true;
}

bool SourceQueues::fit_flows_to_servers() {
  const float level = water_level(demands_, &PairRates::pulled, room_for_flows());
  bool any = false;
  for (PairRates& demand : demands_) {
    if (demand.pulled() <= level * (1 + kRounding)) continue;
    any |= demand.wanted > 0;
    demand.wanted = std::max(level - demand.on_own_circuits, 0.0F);
    demand.beyond_receiver = 0;
  }
  return any;
}

// A short flow would be gone before the next solution could let it speed up, so it is left to its receiver.
// The others stay a little ahead of theirs, which then never waits for them.
void SourceQueues::hold_back_flows(const IdVector<TorId, float>& unused) {
  for (std::size_t index = 0; index < queues_.size(); ++index) {
    PairRates& demand = demands_[index];
    const float rate = demand.sent() + demand.over_circuits + queues_[index].on_circuits;
    demand.held_back = demand.held_back && queues_[index].backlog > rate * in_us(kShortestHeldFlow);
    if (!demand.held_back) continue;
    const float more = std::max(unused[demand.dst], 0.0F) + (rate * kAheadOfReceiver);
    for (RelayedRates* path : {&demand.relayed, &demand.statics, &demand.packet})
      path->spare = std::min(path->spare, more);
  }
}

// Circuits relieve only the receivers that demands name. So spread traffic that rotor relays would lose is
// parted in the next stretch, though it has no backlog here. Whatever parted it, it stays so while circuits
// take some of it: as one queue it would be dealt other relays, and traffic that fitted might no longer.
void SourceQueues::note_losses_ahead() {
  if (fabric_.tors > RotorLinks::kMostTorsWithAllPairs) return;
  spread_overflows_ = std::ranges::any_of(demands_, [&](const PairRates& demand) {
    const bool loses = demand.relayed.lost > demand.relayed.sent * kRounding;
    return demand.spread > 0 && !demand.elastic && (loses || (spread_parted_ && demand.over_circuits > 0));
  });
  if (spread_overflows_ && !std::exchange(spread_parted_, true)) crowded_ = averaged_ = true;
}

bool SourceQueues::solved(bool exactly) {
  bool on_rotors = true;
  for (std::size_t index = 0; index < queues_.size(); ++index) {
    Queue& queue = queues_[index];
    const PairRates& demand = demands_[index];
    queue.solved_for = queue.offered;
    queue.late = 0;
    const float sent = demand.sent() + demand.over_circuits - (demand.elastic ? demand.statics.lost : 0);
    queue.got = demand.has_path ? sent : queue.offered;
    if (queue.got >= queue.offered * (1 - kRounding)) queue.got = queue.offered;
    crowded_ |= queue.got < queue.offered;
    spread_parted_ |= exactly && fabric_.tors <= RotorLinks::kMostTorsWithAllPairs &&
                      demand.dst == kAllTors && !demand.elastic && queue.got < queue.offered;
    on_rotors &=
        queue.got == queue.offered && demand.statics.sent + demand.packet.sent + demand.over_circuits == 0;
  }
  return on_rotors;
}

void SourceQueues::shares(bool all, std::vector<PairShare>& shares) const {
  shares.clear();
  PairSum spread;
  PairSum pair;
  for (std::size_t index = 0; index < queues_.size(); ++index) {
    const PairRates& demand = demands_[index];
    spread.add(demand, demand.spread);
    pair.add(demand, 1 - demand.spread);
    if (index + 1 == queues_.size() || demands_[index + 1].dst != demand.dst)
      std::exchange(pair, {}).finish(demand.dst, all, shares);
  }
  spread.finish(kAllTors, all, shares);
}

Time SourceQueues::plan_service(Time start, bool in_full) {
  Time until = averaged_ ? start : kNever;
  if (!std::exchange(crowded_, false)) return until;
  for (Queue& queue : queues_) {
    const bool met = in_full || queue.got == queue.solved_for;
    const float on_circuits = queue.backlog > 0 ? queue.on_circuits : 0;
    queue.growth = queue.arriving - on_circuits - (met ? queue.offered : queue.got);
    crowded_ |= queue.backlog > 0 || queue.growth > 0;
    if (queue.growth >= 0) continue;
    const double left_us = std::min(queue.backlog / -queue.growth, kLongestSteadyUs);
    until = std::min(until, start + Duration(static_cast<std::int64_t>(left_us * 1000)));
  }
  return until;
}

// What does not fit in the buffer is cut from the longest queues of streams.
bool SourceQueues::pass(Duration span, float transit_queued) {
  if (!crowded_) return averaged_;
  for (Queue& queue : queues_) {
    const double change = static_cast<double>(queue.growth) * in_us(span);
    queue.backlog += change;
    if (queue.backlog < kLeastBacklog - change * kRounding && change <= 0) queue.backlog = 0;
  }
  const auto places = std::views::iota(std::size_t{0}, queues_.size());
  const auto buffered = [&](std::size_t index) {
    return demands_[index].elastic ? 0 : static_cast<float>(queues_[index].backlog);
  };
  const float level = water_level(places, buffered, in_bits(fabric_.buffer) - transit_queued);
  for (const std::size_t index : places) {
    if (buffered(index) > level) queues_[index].backlog = level;
  }
  return true;
}

SourceQueues::Queue& SourceQueues::queue_for(TorId dst, bool elastic) {
  const auto key = [](const PairRates& demand) { return (2 * demand.dst.value) + int{demand.elastic}; };
  const auto found = first_from(demands_, key({dst, elastic}), key);
  const auto place = queues_.begin() + (found - demands_.begin());
  if (found != demands_.end() && found->dst == dst && found->elastic == elastic) return *place;
  demands_.insert(found, {.dst = dst, .elastic = elastic, .spread = dst == kAllTors ? 1.0F : 0});
  const Rate uplinks = fabric_.all_links(tor_);
  return *queues_.insert(place, {.speed = elastic ? 0 : in_mbps(uplinks)});
}

// Some destinations get all their part, and others little, so their backlogs differ.
void SourceQueues::part_spread(const InstalledTors& installed) {
  Queue& all = queue_for(kAllTors, false);
  const auto others = static_cast<float>(installed.others(tor_));
  const float arriving = std::exchange(all.arriving, 0) / others;
  const double backlog = std::exchange(all.backlog, 0) / others;
  if (arriving == 0 && backlog == 0) return;
  for (const TorId dst : installed.ids()) {
    if (dst == tor_) continue;
    Queue& queue = queue_for(dst, false);
    queue.arriving += arriving;
    queue.backlog += backlog;
    demands_[&queue - queues_.data()].spread = queue.arriving > 0 ? arriving / queue.arriving : 1;
  }
}

}  // namespace heliostat
