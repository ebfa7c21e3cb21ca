#include "emulation/link_model/mean_rotors.h"

#include <algorithm>

namespace heliostat {
namespace {

constexpr float kTorTolerance = 0.002F;  // Of a ToR's rotors.
constexpr float kNothing = 0.01F;        // What rounding may leave of a sum.
constexpr std::size_t kWorkForTor = 24;
constexpr std::size_t kWorkForPair = 32;

float narrow(double sum) { return std::max(static_cast<float>(sum), 0.0F); }

}  // namespace

MeanRotors::MeanRotors(const Fabric& fabric, const Topology& topology)
    : RotorSolver(fabric, fabric.tors),
      fabric_(fabric),
      topology_(topology),
      // Bytes wait half a cycle for their slot.
      buffer_allows_(2 * in_bits(fabric.buffer) /
                     in_us(fabric.rotors.slot * static_cast<std::int64_t>(topology.rotor_slots()))),
      classes_(fabric, topology, {}),
      sending_(fabric.tors, {.pair_room = classes_.rotors() / static_cast<float>(fabric.tors - 1)}),
      receiving_(fabric.tors),
      loaded_(fabric.tors),
      last_weight_(fabric.tors, 1),
      last_displaced_(fabric.tors),
      place_(fabric.tors) {}

void MeanRotors::set_outages(const Outages& outages) {
  outages_ = outages;
  classes_ = LinkClasses(fabric_, topology_, outages);
}

void MeanRotors::note_offer(TorId src, const PairRates& demand, float from, float to) {
  loaded_.add(src);
  if (demand.dst != kAllTors) loaded_.add(demand.dst);
  if (demand.elastic) {
    peaks_.from = std::numeric_limits<float>::max();
    return;
  }
  count(src, demand.dst, from, -1);
  count(src, demand.dst, to, 1);
  const Sending& sums = sending_[src];
  peaks_.own = std::max(peaks_.own, narrow(sums.spread + sums.direct));
  peaks_.from = std::max(peaks_.from, narrow(sums.relayed));
  if (demand.dst != kAllTors) peaks_.to = std::max(peaks_.to, streams_to(demand.dst));
}

void MeanRotors::count(TorId src, TorId dst, float rate, float sign) {
  if (rate == 0) return;
  Sending& sums = sending_[src];
  if (dst == kAllTors) {
    sums.spread += sign * rate;
    return;
  }
  const float direct = std::min(rate, sums.pair_room);
  sums.direct += sign * direct;
  sums.relayed += sign * (rate - direct);
  all_relayed_ += sign * (rate - direct);
  receiving_[dst].direct += sign * direct;
  add_relayed(receiving_[dst], src, dst, rate - direct, sign);
}

void MeanRotors::add_relayed(Receiving& sums, TorId src, TorId dst, float rate, float sign) const {
  sums.relayed += sign * rate;
  sums.squares += sign * static_cast<double>(rate) * rate;
  sums.on_wide += sign * rate * classes_.wide_both_ways(src, dst);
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

// While relays carry a fifth of what is left on the narrowest links, none has 1.4 times its share.
bool MeanRotors::far_from_full() const {
  const float room = std::min(classes_.narrowest(), buffer_allows_) - peaks_.own;
  return narrow(all_relayed_) / static_cast<float>(fabric_.tors) < room / 5 &&
         std::max(peaks_.from, peaks_.to * classes_.unevenness()) < room * 0.7F;
}

std::size_t MeanRotors::solve(Demands& demands, Duration span, WorkList<TorId>& detailed, Excesses& left) {
  work_ = fabric_.tors;
  gather(demands, detailed);
  FixedPoint search;
  do {
    work_ += classes_.share_links(loads_);
    send_all(demands, detailed, left);
    for (std::size_t place = 0; place < tors_.size(); ++place)
      outcome_[place] = narrow(sent_to_[place].relayed + sent_to_[place].direct) + flows_to_[place];
    work_ += classes_.add_displaced(outcome_, loads_.weight) + (tors_.size() * kWorkForTor);
    for (std::size_t place = 0; place < tors_.size(); ++place)
      outcome_[place] = std::min(outcome_[place] - narrow(sent_to_[place].direct), classes_.flooded());
  } while (search.improve(loads_.relayed_to, outcome_, errors_, kTorTolerance * classes_.rotors(), work_));
  find_losses(span);
  sum_up();
  return work_;
}

void MeanRotors::gather(const Demands& demands, const WorkList<TorId>& detailed) {
  for (const TorId tor : tors_ | std::views::drop(1)) place_[tor] = 0;
  for (const TorId src : detailed.ids()) {
    loaded_.add(src);
    for (const PairRates& demand : demands[src]) {
      if (demand.elastic && demand.dst != kAllTors) loaded_.add(demand.dst);
    }
  }
  tors_.assign(1, kNoTor);
  tors_.insert(tors_.end(), loaded_.ids().begin(), loaded_.ids().end());
  loads_.reset(tors_.size());
  for (auto* each : {&flows_to_, &outcome_, &errors_}) each->resize(tors_.size());
  sent_to_.resize(tors_.size());
  float idle = classes_.working_tors();
  for (std::uint32_t place = 1; place < tors_.size(); ++place) {
    const TorId tor = tors_[place];
    place_[tor] = place;
    idle -= loads_.count[place] = outages_.down(tor) ? 0 : 1;
    loads_.spread[place] = narrow(sending_[tor].spread);
    loads_.own[place] = loads_.spread[place] + narrow(sending_[tor].direct);
    loads_.sent[place] = std::min(narrow(sending_[tor].relayed), classes_.rotors());
    loads_.relayed_to[place] =
        std::clamp(narrow(receiving_[tor].relayed) + last_displaced_[tor], 0.0F, classes_.flooded());
    loads_.weight[place] = last_weight_[tor];
  }
  loads_.count[0] = idle;
}

void MeanRotors::send_all(Demands& demands, WorkList<TorId>& detailed, Excesses& left) {
  const auto others = static_cast<float>(fabric_.tors - 1);
  for (std::size_t place = 1; place < tors_.size(); ++place) {
    const TorId tor = tors_[place];
    const Sending& sums = sending_[tor];
    // Named pairs have what transit and spread traffic leave of their own links.
    const float room =
        std::max(classes_.rotors() - loads_.transit[place] - narrow(sums.spread), 0.0F) / others;
    const float moved = std::abs(room - sums.pair_room);
    if (moved * static_cast<float>(demands[tor].size()) > kTorTolerance * classes_.rotors() &&
        moved * others > 8 * kTorTolerance * classes_.rotors())
      set_pair_room(tor, room, demands[tor]);
    loads_.sent[place] = narrow(sums.relayed) + std::max(loads_.own[place] - loads_.direct[place], 0.0F);
    const float used = loads_.transit[place] + loads_.direct[place] + loads_.sent[place];
    if (used > buffer_allows_ || loads_.sent[place] > loads_.pool[place] * classes_.linked_share())
      detailed.add(tor);
    loads_.own[place] = narrow(sums.spread + sums.direct);
    loads_.spread[place] = narrow(sums.spread);
    loads_.served[place] = 1;
  }
  for (std::size_t place = 1; place < tors_.size(); ++place) sent_to_[place] = receiving_[tors_[place]];
  sent_to_[0] = {};
  std::ranges::fill(flows_to_, 0.0F);
  for (const TorId src : detailed.ids()) send_each(src, demands[src], left[src]);
}

// What its own links have no room for is many short queues, which take their turns before the long ones.
void MeanRotors::send_each(TorId src, std::span<PairRates> demands, std::vector<Excess>& left) {
  const std::size_t place = place_[src];
  const float pair_room = sending_[src].pair_room;
  const auto own_links = [&](const PairRates& demand) {
    return demand.dst == kAllTors ? demand.wanted : std::min(demand.wanted, pair_room);
  };
  float own = 0;
  for (const PairRates& demand : demands) own += own_links(demand);
  const float allowed = std::max(buffer_allows_ - loads_.transit[place], 0.0F);
  const float room = std::min(loads_.direct[place] + loads_.pool[place], allowed);
  const float of_flows = std::max(own - loads_.own[place], 0.0F);
  const float direct = std::min({own, loads_.direct[place] + of_flows, room});
  const float detoured = std::min(own, room) - direct;
  const float pool = room - direct - detoured;
  const auto beyond = [&](const PairRates& demand) { return demand.wanted - own_links(demand); };
  const float level = std::min(water_level(demands, beyond, pool), pool * classes_.linked_share());
  const float statics = in_mbps(fabric_.link * static_cast<std::int64_t>(fabric_.statics.spines));
  float spare = pool;
  left.clear();
  for (PairRates& demand : demands) {
    const float part = own > 0 ? own_links(demand) / own : 0;
    const float relayed = std::min(beyond(demand), level);
    spare -= relayed;
    demand.direct = direct * part;
    demand.relayed = {.sent = (detoured * part) + relayed};
    demand.statics = {.spare = statics};
    demand.has_path = classes_.rotors() > 0;
    if (const float rest = demand.wanted - demand.sent(); rest > demand.wanted * kRounding / 16)
      left.emplace_back(&demand, demand.dst, rest);
    if (demand.dst == kAllTors) continue;
    if (demand.elastic) {
      flows_to_[place_[demand.dst]] += relayed;
    } else if (relayed < beyond(demand)) {
      add_relayed(sent_to_[place_[demand.dst]], src, demand.dst, beyond(demand), -1);
      add_relayed(sent_to_[place_[demand.dst]], src, demand.dst, relayed, 1);
    }
  }
  for (PairRates& demand : demands) demand.relayed.spare = std::max(spare, 0.0F);
  loads_.own[place] = own;
  loads_.sent[place] = detoured + pool - spare;
  loads_.served[place] = own > direct ? detoured / (own - direct) : 1;
  work_ += demands.size() * kWorkForPair;
}

void MeanRotors::find_losses(Duration span) {
  queues_.forget_loads();
  unshared_losses_.clear();
  const auto others = static_cast<float>(fabric_.tors - 1);
  const auto find = [&](TorId dst, std::size_t place) {
    const Receiving& sums = sent_to_[place];
    const float relayed = narrow(sums.relayed);
    float all = outcome_[place] + narrow(sums.direct) - flows_to_[place];
    if (outcome_[place] == classes_.flooded())
      all = classes_.with_displaced(relayed + narrow(sums.direct), loads_.weight[place]);
    if (all < classes_.never_full() && !queues_.holds_any(dst.value)) return;
    const LinkClasses::Overload over = classes_.overload({.all = all,
                                                          .named = relayed,
                                                          .squares = narrow(sums.squares),
                                                          .on_wide = narrow(sums.on_wide),
                                                          .weight = loads_.weight[place]});
    const float lost = over.share > 0
                           ? queues_.set_load(dst.value, over.load, over.capacity, span, over.share * others)
                           : queues_.set_load(dst.value, all, std::max(all, classes_.rotors()), span, others);
    if (lost > 0 && !outages_.down(dst)) unshared_losses_.emplace_back(dst, lost);
    work_ += classes_.size() * 16;
  };
  for (std::size_t place = 1; place < tors_.size(); ++place) find(tors_[place], place);
  if (outcome_[0] < classes_.never_full()) return;
  for (const TorId dst : place_.ids()) {
    if (place_[dst] == 0) find(dst, 0);
  }
}

void MeanRotors::sum_up() {
  std::ranges::fill(tor_transit_, loads_.transit[0]);
  std::ranges::fill(tor_spare_, loads_.pool[0]);
  peaks_ = {};
  loaded_.drain([](TorId) {});
  for (std::size_t place = 1; place < tors_.size(); ++place) {
    const TorId tor = tors_[place];
    tor_transit_[tor] = loads_.transit[place];
    tor_spare_[tor] = std::max(loads_.pool[place] - loads_.sent[place], 0.0F);
    last_weight_[tor] = loads_.weight[place];
    last_displaced_[tor] = outcome_[place] - narrow(receiving_[tor].relayed);
    const float from = std::max(narrow(sending_[tor].relayed), loads_.sent[place]);
    const float to = streams_to(tor) + flows_to_[place];
    peaks_ = {std::max(peaks_.own, loads_.own[place]), std::max(peaks_.from, from), std::max(peaks_.to, to)};
    if (loads_.own[place] + from + to > kNothing || queues_.holds_any(tor.value)) {
      loaded_.add(tor);
    } else {
      last_displaced_[tor] = 0;
    }
  }
}

}  // namespace heliostat
