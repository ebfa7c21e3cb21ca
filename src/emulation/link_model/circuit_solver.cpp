#include "emulation/link_model/circuit_solver.h"

namespace heliostat {
namespace {

// What is moved beyond what is lacking, as a share of what stays. Links that are left exactly full would
// drop a little at each rounding.
constexpr float kMarginOfRound = 0.005F;
// Of a ToR's rotors, the share up to which it is sent what circuits relay. Uneven slots fill before that.
constexpr float kFullestDownlinks = 0.9F;
constexpr float kStaticHops = 3;
constexpr float kLeastSpare = 0.02F;  // Rotors with a smaller share to spare count as full.

// A stream that loses bytes on static spines must leave them, as it would take back any room that it made.
float lacking(const PairRates& demand) {
  if (!demand.has_path) return 0;
  const bool lossy = demand.statics.lost > demand.statics.sent * kRounding;
  const float refused = demand.elastic ? demand.statics.lost : lossy ? demand.statics.sent : 0;
  const float lack = std::max(demand.wanted - demand.sent(), 0.0F) + refused + demand.beyond_receiver;
  return lack > (demand.wanted + demand.over_circuits) * kRounding ? lack : 0;
}

bool loses_on_rotors(const PairRates& demand) {
  return demand.dst != kAllTors && demand.relayed.lost > demand.relayed.sent * kRounding;
}

}  // namespace

CircuitSolver::CircuitSolver(const Fabric& fabric, const IdVector<TorId, SourceQueues>& sources,
                             Demands& demands, Detailed& detailed, RotorSolver& rotors,
                             const IdVector<TorId, float>& static_transit)
    : fabric_(fabric),
      sources_(sources),
      demands_(demands),
      detailed_(detailed),
      rotors_(rotors),
      static_transit_(static_transit),
      room_(fabric),
      sums_(fabric.tors),
      backlogs_in_(fabric.tors),
      parts_(fabric.tors),
      involved_(fabric.tors) {
  set_outages({});
}

void CircuitSolver::set_outages(const Outages& outages) {
  outages_ = outages;
  const auto works = [&](SpineId spine) { return !outages.down(spine); };
  const auto rotors =
      static_cast<std::int64_t>(std::ranges::count_if(fabric_.spines(SpineKind::kRotor), works));
  rotor_links_ = in_mbps(fabric_.rotor_link() * rotors);
  IdVector<TorId, bool> relays(fabric_.tors);
  for (const TorId tor : relays.ids()) relays[tor] = may_relay(outages, tor);
  room_.set_relays(std::move(relays));
  room_.set_installed(rotors_.installed());
}

void CircuitSolver::forget() {
  involved_.drain([&](TorId tor) {
    parts_[tor] = {};
    for (PairRates& demand : demands_[tor]) demand.over_circuits = 0;
  });
}

bool CircuitSolver::needed() const {
  const auto is_short = [](const PairRates& demand) {
    return lacking(demand) > 0 || loses_on_rotors(demand) || demand.packet.lost > 0;
  };
  return !rotors_.unshared_losses().empty() || std::ranges::any_of(detailed_.ids(), [&](TorId src) {
    return std::ranges::any_of(demands_[src], is_short);
  });
}

bool CircuitSolver::gather() {
  room_.clear();
  std::ranges::fill(backlogs_in_, 0.0F);
  for (const TorId src : sources_.ids()) {
    sources_[src].for_each_circuit([&](TorId dst, float spare, float taken) {
      backlogs_in_[dst] += std::min(taken, spare);
      if (!outages_.down(src) && !outages_.down(dst)) room_.add(src, dst, spare - taken);
    });
  }
  return room_.index();
}

// Streams come before flows, which can wait.
bool CircuitSolver::divert(int round) {
  const float margin = kMarginOfRound * static_cast<float>(1 << (2 * round));
  const std::size_t edits = edits_.size();
  const std::size_t applied = room_.ways().size();
  const std::size_t solved = detailed_.ids().size();
  find_rotor_room();
  relieve_receivers(margin);
  relieve_sources(false, margin);
  relieve_neighbours();
  relieve_sources(true, 0);
  for (const TorId src : std::exchange(unfolded_, {})) detailed_.add(src);
  for (Way& way : std::span(room_.ways()).subspan(applied)) apply(way);
  return edits_.size() > edits || detailed_.ids().size() > solved;
}

// A way with rotors becomes transit at every ToR, which a full one sends in place of its own traffic. If most
// are full, such ways therefore carry less than they push out.
bool CircuitSolver::most_are_full() const {
  const auto is_short = [](const PairRates& demand) { return lacking(demand) > demand.beyond_receiver; };
  const auto full = std::ranges::count_if(detailed_.ids(), [&](TorId tor) {
    return rotors_.spare()[tor] <= rotor_links_ * kLeastSpare && std::ranges::any_of(demands_[tor], is_short);
  });
  return std::cmp_greater(2 * full, fabric_.tors);
}

// What a relay sends on takes the rotors of another relay too, so only half of the spare room is lent. Static
// links are loaded unevenly, so they are lent only until transit takes half of them.
void CircuitSolver::find_rotor_room() {
  // With half of the rotors out, two ToRs may have no relay between them, which sums for each do not show.
  const float all_rotors = in_mbps(fabric_.rotor_link() * static_cast<std::int64_t>(fabric_.rotors.spines));
  if (most_are_full() || (!rotors_.exact() && 2 * rotor_links_ <= all_rotors)) {
    for (const TorId tor : sums_.ids()) room_.set_rotor_room(tor, 0, 0);
    return;
  }
  std::ranges::fill(sums_, rotors_.spread_to_each());
  for (const TorId src : detailed_.ids()) {
    for (const PairRates& demand : demands_[src]) {
      if (demand.dst == kAllTors) continue;
      sums_[demand.dst] += demand.direct + demand.relayed.sent - (demand.elastic ? 0 : demand.wanted);
    }
  }
  for (const TorId tor : sums_.ids()) {
    float idle = static_uplinks(fabric_) - static_transit_[tor];
    for (const PairRates& demand : demands_[tor]) idle -= demand.statics.sent;
    const float for_transit = ((static_uplinks(fabric_) / 2) - static_transit_[tor]) / kStaticHops;
    const float on_statics = std::max(std::min(for_transit, idle), 0.0F);
    room_.set_rotor_room(tor, on_statics + (std::min(rotors_.spare()[tor], rotor_links_) / 2),
                         (rotor_links_ * kFullestDownlinks) - rotors_.streams_to(tor) - sums_[tor]);
  }
}

// Any stream to a receiver that is sent too much makes room for the others by going another way.
void CircuitSolver::relieve_receivers(float margin) {
  std::ranges::fill(sums_, 0.0F);
  for (const auto& [dst, rate] : rotors_.unshared_losses()) sums_[dst] += rate;
  for (const TorId src : detailed_.ids()) {
    for (const PairRates& demand : demands_[src]) {
      if (loses_on_rotors(demand)) sums_[demand.dst] += demand.relayed.lost;
      if (demand.packet.lost > 0) sums_[demand.dst] += demand.packet.lost;
    }
  }
  if (std::ranges::max(sums_) == 0) return;
  for (const TorId dst : sums_.ids()) {
    if (sums_[dst] > 0) sums_[dst] += 2 * margin * (rotor_links_ + in_mbps(fabric_.packet_speed(dst)));
  }
  const auto crowded = [&](TorId dst) { return dst != kAllTors && sums_[dst] > 0 && room_.leads_to(dst); };
  asks_.clear();
  for (const TorId src : sources_.ids()) {
    if (!sources_[src].sends_to_any(crowded)) continue;
    unfolded_.push_back(src);
    detailed_.unfold(src);
    for (std::uint32_t queue = 0; queue < demands_[src].size(); ++queue) {
      const PairRates& demand = demands_[src][queue];
      if (!demand.elastic && crowded(demand.dst))
        asks_.push_back({src, demand.dst, queue, demand.wanted, &sums_[demand.dst], true});
    }
  }
  room_.place(CircuitRoom::Kind::kTwoCircuits, asks_);
  room_.place(CircuitRoom::Kind::kWithRotors, asks_);
}

void CircuitSolver::relieve_sources(bool elastic, float margin) {
  asks_.clear();
  for (const TorId src : detailed_.ids()) {
    for (std::uint32_t queue = 0; queue < sources_[src].queue_count(); ++queue) {
      const PairRates& demand = demands_[src][queue];
      const float lack = demand.elastic == elastic ? lacking(demand) : 0;
      if (lack == 0) continue;
      asks_.push_back({src, demand.dst, queue,
                       std::min(lack + (margin * demand.sent()), demand.wanted + demand.beyond_receiver)});
    }
  }
  const auto spread =
      std::ranges::stable_partition(asks_, [](const Ask& ask) { return ask.dst != kAllTors; });
  room_.place(CircuitRoom::Kind::kTwoCircuits, std::span(asks_.begin(), spread.begin()));
  place_spread(spread);
  // A way over rotors can overfill a relay, which a backlog that is leaving anyway is not worth.
  for (Ask& ask : elastic ? std::span<Ask>() : asks_) {
    const PairRates& demand = demands_[ask.src][ask.queue];
    if (demand.over_circuits + demand.statics.lost == 0 &&
        sources_[ask.src].arriving(ask.queue) < demand.sent())
      ask.wanted = 0;
  }
  // The second call turns to circuits at the ends whose rotors the first has filled.
  for (int call = 0; call < 2; ++call) room_.place(CircuitRoom::Kind::kWithRotors, asks_);
}

// Two circuits reach only some ToRs. What those have beyond their own rotor slots is gained in full. Moving
// more only frees their slots for the others, whose bytes then take two each, and so gains half.
void CircuitSolver::place_spread(std::span<Ask> asks) {
  for (const float cost : {1.0F, 2.0F}) {
    std::vector<Ask> parts(asks.begin(), asks.end());
    for (Ask& part : parts) {
      const PairRates& demand = demands_[part.src][part.queue];
      const float offered = demand.elastic ? demand.wanted + demand.over_circuits
                                           : std::max(sources_[part.src].arriving(part.queue), demand.sent());
      const float most = room_.reach(part.src) * (offered - (demand.direct / cost));
      part.wanted = std::min(part.wanted, most - demand.over_circuits - std::exchange(part.got, 0));
      part.cost = cost;
    }
    room_.place(CircuitRoom::Kind::kTwoCircuits, parts);
    for (std::size_t index = 0; index < asks.size(); ++index) {
      asks[index].got += parts[index].got;
      asks[index].wanted -= parts[index].got;
    }
  }
}

// A stream that has found no way gets the uplinks that its source's other streams leave by going another.
void CircuitSolver::relieve_neighbours() {
  std::ranges::fill(sums_, 0.0F);
  for (const Ask& ask : asks_) sums_[ask.src] += ask.wanted > ask.got * kRounding ? ask.wanted : 0;
  asks_.clear();
  for (const TorId src : detailed_.ids()) {
    for (std::uint32_t queue = 0; sums_[src] > 0 && queue < sources_[src].queue_count(); ++queue) {
      const PairRates& demand = demands_[src][queue];
      if (demand.elastic) continue;
      const float movable = demand.dst == kAllTors
                                ? (room_.reach(src) * sources_[src].arriving(queue)) - demand.over_circuits
                                : demand.sent() - demand.direct;
      if (movable > 0) asks_.push_back({src, demand.dst, queue, movable, &sums_[src]});
    }
  }
  room_.place(CircuitRoom::Kind::kTwoCircuits, asks_);
}

// A queue may have asked for its source's sake and for its receiver's, and got more than it has.
void CircuitSolver::apply(Way& way) {
  PairRates& demand = demands_[way.src][way.queue];
  const float more = std::min(way.rate, demand.beyond_receiver);
  const float moved = std::min(way.rate - more, demand.wanted);
  way.rate = more + moved;
  demand.beyond_receiver -= more;
  demand.over_circuits += way.rate;
  involved_.add(way.src);
  if (moved > 0) edit(way.src, way.queue, -moved);
  if (Leg* leg = leg_of(way)) {
    leg->rate += way.rate;
    edit(leg->src, leg->queue, way.rate);
  }
}

CircuitSolver::Leg* CircuitSolver::leg_of(const Way& way) {
  const TorId src = way.route.first;
  const TorId dst = way.route.dst == kAllTors ? kAllTors : way.route.last;
  if (!way.has_rotors()) return nullptr;
  const auto [place, is_new] =
      leg_places_.try_emplace(std::uint32_t{src.value} << 16U | dst.value, legs_.size());
  if (!is_new) return &legs_[place->second];
  detailed_.add(src);
  std::vector<PairRates>& demands = demands_[src];
  const auto own =
      std::ranges::find_if(demands, [&](const PairRates& each) { return each.dst == dst && !each.elastic; });
  Leg& leg = legs_.emplace_back(src, own - demands.begin(), own == demands.end());
  if (leg.added) demands.push_back({.dst = dst});
  return &leg;
}

void CircuitSolver::edit(TorId src, std::uint32_t queue, float change) {
  const Edit& before = edits_.emplace_back(src, queue, demands_[src][queue].wanted);
  set_wanted({src, queue, std::max(before.wanted + change, 0.0F)});
}

void CircuitSolver::set_wanted(const Edit& to) {
  PairRates& demand = demands_[to.src][to.queue];
  rotors_.offer_changed(to.src, demand.dst, demand.elastic, std::exchange(demand.wanted, to.wanted),
                        to.wanted);
}

std::size_t CircuitSolver::finish() {
  constexpr std::size_t kWorkForEdit = 48;
  const std::size_t edits = edits_.size();
  for (Leg& leg : legs_) take_out(leg);
  for (Way& way : room_.ways()) {
    if (const Leg* leg = leg_of(way); leg != nullptr && leg->carried < 1) {
      float& rate = demands_[way.src][way.queue].over_circuits;
      rate = std::max(rate - (way.rate * (1 - leg->carried)), 0.0F);
      way.rate *= leg->carried;
    }
    if (way.route.last == way.route.receiver) continue;
    parts_[way.route.receiver].last_hops += way.rate + std::exchange(backlogs_in_[way.route.receiver], 0);
    involved_.add(way.route.receiver);
  }
  list_routes();
  for (; !edits_.empty(); edits_.pop_back()) set_wanted(edits_.back());
  for (const Leg& leg : std::exchange(legs_, {})) {
    if (leg.added) demands_[leg.src].pop_back();
  }
  leg_places_.clear();
  return room_.take_work() + (edits * kWorkForEdit);
}

// A sender keeps its spread traffic in one queue, even where the model has parted it by destination.
void CircuitSolver::list_routes() {
  std::vector<Way> ways;
  for (Way way : room_.ways()) {
    const float of_spread = way.rate * demands_[way.src][way.queue].spread;
    way.rate -= of_spread;
    if (way.rate > 0) ways.push_back(way);
    way.route.dst = kAllTors;
    way.rate = of_spread;
    if (way.rate > 0) ways.push_back(way);
  }
  const auto pair_of = [](const Way& way) { return std::pair(way.src, way.route.dst); };
  std::ranges::stable_sort(ways, {}, pair_of);
  for (auto first = ways.begin(), end = first; first != ways.end(); first = end) {
    end = std::find_if(first, ways.end(), [&](const Way& way) { return pair_of(way) != pair_of(*first); });
    room_.sample({first, end}, parts_[first->src].routes);
  }
}

// Its ToR sends it as transit, before its own stream: by rotor, and over static spines what the rotors have
// not taken. What neither has stays at its source.
void CircuitSolver::take_out(Leg& leg) {
  PairRates& demand = demands_[leg.src][leg.queue];
  float left = leg.rate;
  // Returns the share of the path that stays the ToR's own.
  const auto take = [&](float sent, float lost, float& transit) {
    const float share = sent - lost > left ? left / (sent - lost) : 1;
    transit += sent * share;
    left -= std::clamp(sent - lost, 0.0F, left);
    return 1 - share;
  };
  Part& part = parts_[leg.src];
  const float of_rotors = take(demand.direct + demand.relayed.sent, demand.relayed.lost, part.on_rotors);
  for (float* rate : {&demand.direct, &demand.relayed.sent, &demand.relayed.lost}) *rate *= of_rotors;
  const float of_statics = left > 0 ? take(demand.statics.sent, demand.statics.lost, part.on_statics) : 1;
  for (float* rate : {&demand.statics.sent, &demand.statics.lost}) *rate *= of_statics;
  if (left > leg.rate * kRounding) leg.carried = 1 - (left / leg.rate);
  involved_.add(leg.src);
}

}  // namespace heliostat
