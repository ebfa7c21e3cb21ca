#include "emulation/link_model/mean_rotors.h"

#include <algorithm>

namespace heliostat {
namespace {

constexpr float kTorTolerance = 0.002F;  // Of a ToR's rotors.
constexpr float kNothing = 0.01F;        // What rounding may leave of a sum.
constexpr std::size_t kWorkForTor = 12;
constexpr std::size_t kWorkForPair = 32;
constexpr std::uint32_t kIdleRelays = 0;  // Places.
constexpr std::uint32_t kIdleDrained = 1;
constexpr std::uint32_t kFirstLoaded = 2;

float narrow(double sum) { return std::max(static_cast<float>(sum), 0.0F); }

}  // namespace

MeanRotors::MeanRotors(const Fabric& fabric, const Topology& topology)
    : RotorSolver(fabric, fabric.tors),
      fabric_(fabric),
      topology_(topology),
      working_(topology, {}),
      // Bytes wait half a cycle for their slot.
      buffer_allows_(2 * in_bits(fabric.buffer) /
                     in_us(fabric.rotors.slot * static_cast<std::int64_t>(topology.rotor_slots()))),
      classes_(fabric, topology, working_, installed_),
      wide_links_(topology, classes_.uneven()),
      sending_(fabric.tors, {.pair_room = classes_.pair_room(0, 0)}),
      receiving_(fabric.tors),
      solved_to_(fabric.tors),
      loaded_(fabric.tors),
      last_weight_(fabric.tors, 1),
      last_displaced_(fabric.tors),
      place_(fabric.tors) {}

void MeanRotors::set_outages(const Outages& outages) {
  working_ = WorkingRotors(topology_, outages);
  installed_ = InstalledTors(fabric_, outages.drains);
  classes_ = LinkClasses(fabric_, topology_, working_, installed_);
  wide_links_.set_outages(outages);
  must_recount_ = true;
  tors_.clear();
  for (const TorId tor : place_.ids()) place_[tor] = working_.relays(tor) ? kIdleRelays : kIdleDrained;
}

float MeanRotors::against_usual(float share) const {
  return classes_.linked_share() > 0 ? share / classes_.linked_share() : 1;
}

void MeanRotors::note_offer(TorId src, TorId dst, bool elastic, float from, float to) {
  loaded_[src] = 1;
  if (dst != kAllTors) loaded_[dst] = 1;
  if (elastic) {
    peaks_.from = std::numeric_limits<float>::max();
    return;
  }
  count(src, dst, from, -1);
  count(src, dst, to, 1);
  if (dst != kAllTors) wide_links_.set_offer(src, dst, to);
  spread_moved_ |= dst == kAllTors;
  if (dst != kAllTors) most_moved_to_ = std::max(most_moved_to_, std::abs(streams_to(dst) - solved_to_[dst]));
  if (to < from) return;
  const Sending& sums = sending_[src];
  most_pairs_ = std::max(most_pairs_, sums.pairs);
  peaks_.own = std::max(peaks_.own, narrow(sums.spread + sums.direct));
  peaks_.from = std::max(peaks_.from, narrow(sums.relayed));
  if (dst != kAllTors) peaks_.to = std::max(peaks_.to, streams_to(dst));
}

void MeanRotors::count(TorId src, TorId dst, float rate, float sign) {
  if (rate == 0) return;
  Sending& sums = sending_[src];
  if (dst == kAllTors) {
    sums.spread += sign * rate;
    return;
  }
  sums.pairs += sign;
  if (working_.down(dst)) return;
  const float direct = std::min(rate, own_link(src, dst));
  sums.direct += sign * direct;
  sums.full_links += rate > direct ? sign : 0;
  sums.relayed += sign * (rate - direct);
  all_relayed_ += sign * (rate - direct);
  receiving_[dst].direct += sign * direct;
  receiving_[dst].relayed += sign * (rate - direct);
}

void MeanRotors::set_pair_room(TorId src, float room, std::span<const PairRates> demands) {
  for (const float sign : {-1.0F, 1.0F}) {
    if (sign > 0) sending_[src].pair_room = room;
    for (const PairRates& demand : demands) {
      if (!demand.elastic) count(src, demand.dst, demand.wanted, sign);
    }
  }
  work_ += demands.size() * kWorkForPair;
}

void MeanRotors::recount(const Demands& demands, Detailed& detailed) {
  std::ranges::fill(sending_, Sending{.pair_room = classes_.pair_room(0, 0)});
  std::ranges::fill(receiving_, Receiving());
  all_relayed_ = 0;
  for (const TorId src : loaded_.ids()) {
    if (loaded_[src] == 0) continue;
    detailed.add(src);
    for (const PairRates& demand : demands[src]) {
      if (!demand.elastic) count(src, demand.dst, demand.wanted, 1);
    }
  }
}

// While relays carry a fifth of what is left on the narrowest links, none has much more than its share. That
// bounds the ToRs that have changed. The others feel only the rise of the mean.
bool MeanRotors::far_from_full() const {
  // Losses must end with the load that causes them.
  if (!unshared_losses_.empty()) return false;
  const float relays = working_.least_between() * working_.relay_count() / static_cast<float>(fabric_.tors);
  const float room = std::min(classes_.narrowest() * relays, buffer_allows_) - peaks_.own;
  const float mean = narrow(all_relayed_) / static_cast<float>(fabric_.tors);
  if (mean >= room / 5) return false;
  const float weight = 1 + (2 * mean / room);
  return peaks_.from + (weight * mean) < room && peaks_.to * weight * classes_.unevenness() < room &&
         (4 * (mean - solved_.mean)) + (peaks_.own - solved_.own) < solved_.least_spare;
}

// A ToR's transit is the mean times its weight as a relay, and that follows the room on the links into it.
// Hosts are told only of changes that are several times this tolerance, or that end their transit.
bool MeanRotors::has_drifted() const {
  if (spread_moved_ || solved_.any_queued || solved_.any_relayed != (all_relayed_ > kNothing)) return true;
  const float mean = narrow(all_relayed_) / static_cast<float>(fabric_.tors);
  const float tolerance = std::min(in_mbps(fabric_.link) / 16, solved_.least_spare / 32);
  return std::abs(mean - solved_.mean) + (2 * mean * most_moved_to_ / classes_.rotors()) > tolerance;
}

std::size_t MeanRotors::solve(Demands& demands, Duration span, Detailed& detailed, Excesses& left) {
  work_ = fabric_.tors;
  if (std::exchange(must_recount_, false)) recount(demands, detailed);
  gather(demands, detailed);
  find_groups(demands, detailed);
  FixedPoint search;
  do {
    work_ += classes_.share_links(loads_) + (tors_.size() * kWorkForTor);
    if (follow_pair_rooms(demands, detailed)) work_ += classes_.share_links(loads_);
    send_all(demands, detailed, left);
    outcome_ = offered_to_;
    for (const std::size_t place : corrected_) {
      outcome_[place] =
          std::max(offered_to_[place] - static_cast<float>(withheld_[place]), 0.0F) + flows_to_[place];
    }
    work_ += classes_.add_displaced(outcome_, loads_);
    const float flooded = classes_.flooded();
    for (std::size_t place = 0; place < tors_.size(); ++place)
      outcome_[place] = std::min(std::max(outcome_[place] - loads_.direct_to[place], 0.0F), flooded);
  } while (search.improve(loads_.relayed_to, outcome_, errors_, kTorTolerance * classes_.rotors(), work_));
  find_losses(span);
  sum_up();
  return work_;
}

void MeanRotors::gather(const Demands& demands, const Detailed& detailed) {
  for (const TorId src : detailed.ids()) {
    loaded_[src] = 1;
    for (const PairRates& demand : demands[src]) {
      if (demand.elastic && demand.dst != kAllTors) loaded_[demand.dst] = 1;
    }
  }
  // A ToR with a drained port relays less than the others, so it needs a place of its own. So does a drained
  // one beside absent ones, which get no spread traffic.
  for (const Drain& part : working_.outages().drains.parts) {
    if (part.tor && (part.spine || (!installed_.all() && installed_.has(*part.tor)))) loaded_[*part.tor] = 1;
  }
  for (const TorId tor : tors_ | std::views::drop(kFirstLoaded))
    place_[tor] = working_.relays(tor) ? kIdleRelays : kIdleDrained;
  tors_.assign(kFirstLoaded, kNoTor);
  for (auto tor = std::ranges::find(loaded_, 1); tor != loaded_.end();
       tor = std::find(tor + 1, loaded_.end(), 1))
    tors_.emplace_back(tor - loaded_.begin());
  loads_.reset(tors_.size());
  for (auto* each : {&wants_relayed_, &offered_to_, &flows_to_, &errors_}) each->resize(tors_.size());
  withheld_.resize(tors_.size());
  loads_.count[kIdleRelays] = working_.relay_count();
  loads_.count[kIdleDrained] = working_.drained_count();
  loads_.installed[kIdleDrained] = installed_.all() ? 1 : 0;
  loads_.relays[kIdleDrained] = loads_.weight[kIdleDrained] = 0;
  for (std::uint32_t place = kFirstLoaded; place < tors_.size(); ++place) {
    const TorId tor = tors_[place];
    loads_.count[place] = working_.down(tor) ? 0 : 1;
    loads_.count[std::exchange(place_[tor], place)] -= loads_.count[place];
    loads_.relays[place] = working_.relays(tor) ? 1 : 0;
    loads_.installed[place] = installed_.has(tor) ? 1 : 0;
    loads_.to_relays[place] = against_usual(working_.share_from(tor)) * working_.width_from(tor);
    read_sums(place);
    loads_.sent[place] = std::min(wants_relayed_[place], classes_.rotors());
    loads_.relayed_to[place] = std::clamp(offered_to_[place] - loads_.direct_to[place] + last_displaced_[tor],
                                          0.0F, classes_.flooded());
    loads_.weight[place] = last_weight_[tor] * loads_.relays[place];
  }
  work_ += tors_.size() * kWorkForTor;
}

// Groups matter only if some receiver could be too much for the relays that they leave.
void MeanRotors::find_groups(const Demands& demands, Detailed& detailed) {
  const float most_to = std::ranges::max(offered_to_) * static_cast<float>(fabric_.tors);
  std::vector<TorId> members;
  float of_others = 0;
  for (std::size_t place = kFirstLoaded; place < tors_.size(); ++place) {
    const float full = sending_[tors_[place]].full_links;
    if (groups_.is_member(full) && classes_.narrowest() > 0 &&
        2 * most_to > classes_.narrowest() * (working_.relay_count() - full)) {
      detailed.add(members.emplace_back(tors_[place]));
    } else {
      of_others += loads_.sent[place];
    }
  }
  work_ += groups_.take(members, demands, working_, classes_);
  for (std::size_t place = kFirstLoaded; !members.empty() && place < tors_.size(); ++place)
    loads_.open[place] = groups_.open_share(tors_[place], of_others);
}

void MeanRotors::read_sums(std::size_t place) {
  const Sending& from = sending_[tors_[place]];
  const Receiving& to = receiving_[tors_[place]];
  loads_.spread[place] = narrow(from.spread);
  loads_.own[place] = narrow(from.spread + from.direct);
  wants_relayed_[place] = narrow(from.relayed);
  offered_to_[place] = narrow(to.relayed + to.direct);
  loads_.direct_to[place] = narrow(to.direct);
}

// Named pairs have what transit and spread traffic leave of their own links. That matters only to a ToR with
// very many of them.
bool MeanRotors::follow_pair_rooms(const Demands& demands, Detailed& detailed) {
  const auto others = static_cast<float>(fabric_.tors - 1);
  const float tolerance = kTorTolerance * classes_.rotors();
  if (most_pairs_ * classes_.rotors() / others <= 2 * tolerance) return false;
  bool any = false;
  for (std::size_t place = kFirstLoaded; place < tors_.size(); ++place) {
    const TorId tor = tors_[place];
    const float room = classes_.pair_room(loads_.transit[place], loads_.spread[place]);
    const float moved = std::abs(room - sending_[tor].pair_room);
    if (moved * sending_[tor].pairs <= 2 * tolerance || moved * others <= 8 * tolerance) continue;
    detailed.add(tor);
    set_pair_room(tor, room, demands[tor]);
    any = true;
  }
  for (std::size_t place = kFirstLoaded; any && place < tors_.size(); ++place) read_sums(place);
  return any;
}

void MeanRotors::send_all(Demands& demands, Detailed& detailed, Excesses& left) {
  for (std::size_t place = 0; place < tors_.size(); ++place)
    loads_.sent[place] = wants_relayed_[place] + std::max(loads_.own[place] - loads_.direct[place], 0.0F);
  for (std::size_t place = kFirstLoaded; place < tors_.size(); ++place) {
    const float used = loads_.transit[place] + loads_.direct[place] + loads_.sent[place];
    const float sure = loads_.pool[place] * working_.least_leading_on(tors_[place]);
    if (used > buffer_allows_ || loads_.sent[place] > sure) detailed.add(tors_[place]);
  }
  forget_corrections();
  for (const TorId src : detailed.ids()) send_each(src, demands[src], left[src]);
}

void MeanRotors::forget_corrections() {
  for (const std::size_t place : corrected_) {
    withheld_[place] = 0;
    flows_to_[place] = 0;
  }
  corrected_.clear();
  wide_links_.forget_limits();
}

// What its own links have no room for is many short queues, which take their turns before the long ones.
void MeanRotors::send_each(TorId src, std::span<PairRates> demands, std::vector<Excess>& left) {
  const std::size_t place = place_[src];
  const auto wanted = [&](const PairRates& demand) { return working_.down(demand.dst) ? 0 : demand.wanted; };
  const auto own_links = [&](const PairRates& demand) {
    return demand.dst == kAllTors ? demand.wanted : std::min(wanted(demand), own_link(src, demand.dst));
  };
  float own = 0;
  for (const PairRates& demand : demands) own += own_links(demand);
  const float allowed = std::max(buffer_allows_ - loads_.transit[place], 0.0F);
  const float room = std::min(loads_.direct[place] + loads_.pool[place], allowed);
  const float of_flows = std::max(own - loads_.own[place], 0.0F);
  const float direct = std::min({own, loads_.direct[place] + of_flows, room});
  const float detoured = std::min(own, room) - direct;
  const float pool = room - direct - detoured;
  const auto beyond = [&](const PairRates& demand) { return wanted(demand) - own_links(demand); };
  leading_on_.clear();
  for (const PairRates& demand : demands)
    leading_on_.push_back(demand.dst == kAllTors ? 1 : working_.share_for(src, demand));
  const auto leading_on = [&](const PairRates& demand) { return leading_on_[&demand - demands.data()]; };
  const auto asked = [&](const PairRates& demand) {
    return std::min(beyond(demand), pool * leading_on(demand));
  };
  const float usable = pool * working_.share_leading_on(src, demands);
  const float level = water_level(demands, asked, usable);
  const float statics = static_uplinks(fabric_);
  float spare = pool;
  left.clear();
  for (PairRates& demand : demands) {
    const float part = own > 0 ? own_links(demand) / own : 0;
    const float relayed = std::min(asked(demand), level);
    spare -= relayed;
    demand.direct = direct * part;
    demand.relayed = {.sent = (detoured * part) + relayed};
    demand.statics = {.spare = statics};
    demand.has_path = classes_.rotors() > 0 && !working_.down(demand.dst) &&
                      (leading_on(demand) > 0 || working_.joins(src, demand.dst));
    if (const float rest = wanted(demand) - demand.sent(); rest > demand.wanted * kRounding / 16)
      left.emplace_back(&demand, demand.dst, rest);
    if (demand.dst == kAllTors || (!demand.elastic && relayed == beyond(demand))) continue;
    corrected_.push_back(place_[demand.dst]);
    if (demand.elastic) {
      flows_to_[place_[demand.dst]] += relayed;
    } else {
      withheld_[place_[demand.dst]] += beyond(demand) - relayed;
      wide_links_.limit(src, demand.dst, own_links(demand) + relayed);
    }
  }
  for (PairRates& demand : demands) {
    const float own_ways =
        std::min(spare - (pool - usable), (pool * leading_on(demand)) - std::min(asked(demand), level));
    demand.relayed.spare = std::max(demand.dst == kAllTors ? spare : own_ways, 0.0F);
  }
  loads_.sent[place] = detoured + pool - spare;
  loads_.served[place] = own > direct ? detoured / (own - direct) : 1;
  work_ += demands.size() * (kWorkForPair + working_.work_for_demand());
}

void MeanRotors::find_losses(Duration span) {
  queues_.forget_loads();
  unshared_losses_.clear();
  const auto others = static_cast<float>(fabric_.tors - 1);
  const auto find = [&](TorId dst, std::size_t place) {
    float all = outcome_[place] + loads_.direct_to[place] - flows_to_[place];
    inflow_.from_relays = against_usual(working_.share_into(dst));
    const std::optional<LinkClasses::Overload> by_group = groups_.overload(dst, all, classes_);
    if (!by_group && all * classes_.crowding(inflow_.from_relays) < classes_.always_carried() &&
        !queues_.holds_any(dst.value))
      return;
    const float relayed = narrow(receiving_[dst].relayed - withheld_[place]);
    const bool gets_spread = loads_.installed[place] > 0;
    if (outcome_[place] == classes_.flooded() && gets_spread)
      all = classes_.with_displaced(relayed + loads_.direct_to[place], loads_.weight[place]);
    inflow_.weight = loads_.weight[place];
    work_ += wide_links_.find_loads(dst, all, classes_, inflow_);
    const LinkClasses::Overload over = by_group ? *by_group : classes_.overload(inflow_);
    float lost = std::ranges::any_of(over, [](const auto& group) { return group.links > 0; })
                     ? queues_.set_overload(dst.value, over, span)
                     : queues_.set_load(dst.value, all, std::max(all, classes_.rotors()), span, others);
    if (gets_spread) lost += classes_.lost_on_statics(all, loads_.weight[place]);
    if (lost > 0 && !working_.down(dst)) unshared_losses_.emplace_back(dst, lost);
    work_ += classes_.size() * 16;
  };
  for (std::size_t place = kFirstLoaded; place < tors_.size(); ++place) find(tors_[place], place);
  if (outcome_[kIdleRelays] < classes_.always_carried()) return;
  for (const TorId dst : place_.ids()) {
    if (place_[dst] < kFirstLoaded && installed_.has(dst)) find(dst, place_[dst]);
  }
}

void MeanRotors::sum_up() {
  std::ranges::fill(tor_transit_, loads_.transit[kIdleRelays]);
  std::ranges::fill(tor_spare_, loads_.pool[kIdleRelays]);
  for (const Drain& part : working_.outages().drains.parts) {
    if (!part.spine) tor_transit_[*part.tor] = 0;
  }
  peaks_ = {};
  float least_spare = loads_.pool[kIdleRelays];
  float most_to = 0;
  float queued = 0;
  for (std::size_t place = kFirstLoaded; place < tors_.size(); ++place) {
    const TorId tor = tors_[place];
    tor_transit_[tor] = loads_.transit[place];
    tor_spare_[tor] = std::max(loads_.pool[place] - loads_.sent[place], 0.0F);
    last_weight_[tor] = loads_.weight[place];
    solved_to_[tor] = streams_to(tor);
    const float from = std::max(wants_relayed_[place], loads_.sent[place]);
    const float to = offered_to_[place] + flows_to_[place];
    peaks_.own = std::max(peaks_.own, loads_.own[place]);
    least_spare = std::min(least_spare, tor_spare_[tor]);
    most_to = std::max(most_to, to);
    queued += queues_.queued(tor.value);
    const bool loaded =
        loads_.own[place] + from + to > kNothing || sending_[tor].pairs > 0 || queues_.holds_any(tor.value);
    loaded_[tor] = loaded ? 1 : 0;
    last_displaced_[tor] = loaded ? outcome_[place] - (offered_to_[place] - loads_.direct_to[place]) : 0;
  }
  std::ranges::fill(tor_queued_, queued / static_cast<float>(fabric_.tors));
  solved_ = {narrow(all_relayed_) / static_cast<float>(fabric_.tors), peaks_.own,
             std::min(least_spare, classes_.always_carried() - most_to), all_relayed_ > kNothing, queued > 0};
  most_moved_to_ = 0;
  spread_moved_ = false;
  forget_corrections();
}

}  // namespace heliostat
