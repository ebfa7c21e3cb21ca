#include "control/planner/paths/shortfall.h"

#include <boost/unordered/unordered_flat_map.hpp>

namespace heliostat::planning {
namespace {

Rate above_zero(Rate rate) { return std::max(rate, Rate()); }

// What each ToR forwards for others. That leaves it less to send, and so the others less to forward.
Rate transit_for(const IdVector<TorId, Rate>& wanted, const IdVector<TorId, Rate>& room,
                 std::int64_t hops_percent) {
  Rate low;
  for (Rate high = hops_percent > 100 ? std::ranges::max(room) : Rate(); high - low > Rate(1);) {
    const Rate transit = (low + high) / 2;
    Rate sent;
    for (const TorId tor : wanted.ids()) sent += std::min(wanted[tor], above_zero(room[tor] - transit));
    (sent / std::ssize(wanted) * (hops_percent - 100) / 100 >= transit ? low : high) = transit;
  }
  return low;
}

}  // namespace

Shortfall::Shortfall(const Fabric& fabric, PairPaths& paths, Margins margins)
    : fabric_(fabric),
      paths_(paths),
      whole_(paths.working()),
      margins_(margins),
      spare_(fabric.tors),
      named_(fabric.tors) {
  unused_ = rotors_out_ = rotors_in_ = unsent_ = filling_ = too_much_for_ = lost_on_way_ = ByTor(fabric.tors);
}

void Shortfall::add_pair(TorPair pair, Demand demand) {
  const Rate circuit = fabric_.circuit_rate(pair.src, pair.dst);
  const Rate beyond = demand.beyond(circuit, unused_[pair.dst] / circuit);
  unused_[pair.dst] -= demand.mean() - beyond;
  add_overflow(pair, beyond);
}

void Shortfall::add_overflow(TorPair pair, Rate rate) {
  if (rate > Rate()) overflows_.push_back({pair, rate * margins_.traffic_percent / 100});
}

// A drained ToR relays for nobody.
void Shortfall::add_spare(TorId src, std::span<const TorId> peers) {
  for (const TorId dst : peers) {
    const Rate room = std::exchange(unused_[dst], Rate()) * margins_.spare_percent / 100;
    if (!paths_.is_drained(src) && !paths_.is_drained(dst)) spare_.add({src, dst}, room);
  }
  work_ += std::ssize(peers);
}

void Shortfall::place() {
  for (const SpineKind kind : {SpineKind::kRotor, SpineKind::kStatic, SpineKind::kPacket}) {
    if (fabric_.spine_count(kind) > 0) carry(kind);
  }
  for (const Overflow& overflow : overflows_) unsent_[overflow.pair.src] += overflow.unsent;
  if (fabric_.relays_over_circuits() &&
      std::max(std::ranges::max(unsent_), std::ranges::max(too_much_for_)) > Rate()) {
    spare_.index();
    relay_over_two_circuits();
    relay_spread();
    relay_with_rotors();
  }
  for (const TorId tor : unsent_.ids()) {
    if (unsent_[tor] > Rate()) filling_[tor] = unsent_[tor];
    total_ += unsent_[tor] + lost_toward(tor);
  }
}

// A pair also takes two circuits for the sake of others, which then get its share of a full sender's or
// receiver's links.
void Shortfall::relay_over_two_circuits() {
  const auto named = [](const Overflow& overflow) { return overflow.pair.dst != kAllTors; };
  for (auto& [pair, unsent, sent, direct] : overflows_ | std::views::filter(named)) {
    const Rate for_receiver = spare_.take_two_hops(pair, std::min(sent, too_much_for_[pair.dst]));
    too_much_for_[pair.dst] -= for_receiver;
    sent -= for_receiver;
    const Rate own = spare_.take_two_hops(pair, unsent);
    unsent -= own;
    unsent_[pair.src] -= own;
  }
  for (const Overflow& overflow : overflows_ | std::views::filter(named))
    unsent_[overflow.pair.src] -= spare_.take_two_hops(overflow.pair, movable(overflow));
}

// If the sender has room left, it is its pairs' own routes that are full, and moving another is no help.
Rate Shortfall::movable(const Overflow& overflow) const {
  const bool full = filling_[overflow.pair.src] + fabric_.link / 100 > Rate();
  return std::min(unsent_[overflow.pair.src], overflow.unsent + (full ? overflow.sent : Rate()));
}

// Two circuits reach only some ToRs. It goes in parts, or the first senders' second hops would leave the last
// ones no room for their first.
void Shortfall::relay_spread() {
  constexpr std::int64_t kParts = 4;
  ByTor wanted(fabric_.tors);
  for (const Overflow& overflow : overflows_) {
    const auto [src, dst] = overflow.pair;
    if (dst != kAllTors || movable(overflow) == Rate()) continue;
    wanted[src] =
        std::min(movable(overflow), (overflow.sent + overflow.unsent) * spare_.reach_percent(src) / 100);
  }
  for (std::int64_t parts = kParts; parts > 0; --parts) {
    for (const TorId src : wanted.ids()) {
      const Rate taken = spare_.take_two_hops_to_all(src, wanted[src] / parts);
      wanted[src] -= taken;
      unsent_[src] -= taken;
    }
  }
}

void Shortfall::relay_with_rotors() {
  for (const auto& [pair, unsent, sent, direct] : overflows_) {
    const Rate taken =
        spare_.take_one_hop(sender(pair.src), std::min(unsent, unsent_[pair.src]), rotors_out_);
    unsent_[pair.src] -= taken;
    relays_on_rotors_ = relays_on_rotors_ || taken > Rate();
    if (pair.dst == kAllTors) continue;
    too_much_for_[pair.dst] += above_zero(taken - above_zero(rotors_in_[pair.dst]));
    rotors_in_[pair.dst] -= taken;
  }
  for (const TorId dst : too_much_for_.ids())
    too_much_for_[dst] -= spare_.take_one_hop(receiver(dst), too_much_for_[dst], rotors_in_);
}

Rate Shortfall::room_at(SpineKind kind, TorId tor) const { return paths_.working().rate(kind, tor); }

// A pair's own routes may hold less than its ToRs' links. Searching for them is dear, and any one holds a
// link.
Rate Shortfall::most_of(SpineKind kind, const Overflow& overflow) {
  const auto [src, dst] = overflow.pair;
  const Rate rate = overflow.unsent;
  if (dst == kAllTors || kind == SpineKind::kPacket || rate == Rate()) return rate;
  if (kind == SpineKind::kStatic)
    return rate <= fabric_.link ? rate : std::min(rate, paths_.static_rate(src, dst));
  return std::min(rate, room_at(kind, src) * paths_.relays(src, dst).usable_percent / 100);
}

// What takes one rotor hop goes ahead of what needs two. A row's remainder may be for only those ToRs that it
// does not name, and then has only their slots.
void Shortfall::take_own_slots(ByTor& room, ByTor& received, Rate& spread) {
  const auto peers = static_cast<std::int64_t>(fabric_.tors) - 1;
  for (auto& [pair, unsent, sent, direct] : overflows_) {
    const Rate rotors = paths_.rotors_at(pair.src) * margins_.even_percent / 100;
    direct = std::min({unsent, room[pair.src],
                       pair.dst == kAllTors
                           ? rotors * (peers - named_[pair.src]) / peers
                           : paths_.rotor_link() * paths_.slots(pair.src, pair.dst) / paths_.turns()});
    unsent -= direct;
    room[pair.src] -= pair.dst == kAllTors ? direct * 100 / margins_.even_percent : direct;
    (pair.dst == kAllTors ? spread : received[pair.dst]) += direct;
  }
}

void Shortfall::carry(SpineKind kind) {
  const auto tors = static_cast<std::int64_t>(fabric_.tors);
  ByTor room(fabric_.tors);
  for (const TorId tor : room.ids()) room[tor] = room_at(kind, tor);
  ByTor wanted(fabric_.tors);
  ByTor received(fabric_.tors);
  std::vector<Carried> carried;
  Rate spread;
  if (kind == SpineKind::kRotor) take_own_slots(room, received, spread);
  for (const Overflow& overflow : overflows_) wanted[overflow.pair.src] += most_of(kind, overflow);
  const EnumArray<SpineKind, std::int64_t> hops_percent{{whole_.static_hops_percent, 200, 100, 100}};
  const Rate transit = transit_for(wanted, room, hops_percent[kind]);
  // The other ToRs keep no margin, so their transit may leave nothing of this share.
  const std::int64_t usable_percent = kind == SpineKind::kStatic ? margins_.static_percent : 100;
  Rate all_sent;
  for (const TorId tor : room.ids()) {
    room[tor] = above_zero(room[tor] * usable_percent / 100 - transit);
    all_sent += std::min(room[tor], wanted[tor]);
    filling_[tor] -= above_zero(room[tor] - wanted[tor]);
  }
  const Rate core = kind == SpineKind::kPacket ? whole_.core_share * tors : all_sent;
  const auto scaled = [](Rate rate, Rate there_is, Rate asked) {
    return asked <= there_is ? rate : Rate(mul_div(rate.value, there_is.value, asked.value));
  };
  for (Overflow& overflow : overflows_) {
    const Rate sent = scaled(
        scaled(most_of(kind, overflow), room[overflow.pair.src], wanted[overflow.pair.src]), core, all_sent);
    overflow.unsent -= sent;
    overflow.sent += sent;
    (overflow.pair.dst == kAllTors ? spread : received[overflow.pair.dst]) += sent;
    if (overflow.pair.dst != kAllTors && sent > Rate())
      carried.push_back({overflow.pair.src, overflow.pair.dst,
                         sent + (kind == SpineKind::kRotor ? overflow.direct : Rate())});
  }
  ByTor lost_on_way(fabric_.tors);
  if (kind == SpineKind::kRotor) lost_on_way = lost_at_relays(carried, spread / tors);
  if (kind == SpineKind::kStatic) lost_on_way = lost_on_static_links(std::move(carried), spread);
  for (const TorId tor : room.ids()) {
    const Rate excess = received[tor] + spread / tors - room_at(kind, tor) * usable_percent / 100;
    too_much_for_[tor] += above_zero(excess);
    lost_on_way_[tor] += above_zero(lost_on_way[tor] - above_zero(excess));
    if (kind != SpineKind::kRotor) continue;
    // What a ToR sends on takes another relay's rotors too, and uneven slots fill before the sum does.
    rotors_out_[tor] = (room[tor] - wanted[tor]) / 2;
    rotors_in_[tor] = Rate() - excess - room_at(kind, tor) / 10;
  }
  work_ += std::ssize(overflows_) + (3 * tors);
}

// Every pair then has the same number of slots, or one more. That bounds the load on a receiver's relays.
void Shortfall::keep_crowded(std::vector<Carried>& carried, Rate spread_to_each) const {
  const auto tors = static_cast<std::int64_t>(fabric_.tors);
  const std::int64_t slots = paths_.turns() * static_cast<std::int64_t>(fabric_.rotors.spines);
  const std::int64_t usual = slots / (tors - 1);
  const std::int64_t with_more = (slots % (tors - 1)) + 1;
  ByTor received(fabric_.tors);
  ByTor heaviest(fabric_.tors);
  for (const auto& [src, dst, rate] : carried) {
    received[dst] += rate;
    heaviest[dst] = std::max(heaviest[dst], rate);
  }
  const Rate room = paths_.rotor_link() * usual / paths_.turns() - spread_to_each / tors;
  std::erase_if(carried, [&](const Carried& pair) {
    const Rate all = received[pair.dst];
    return (all * usual + std::min(all, heaviest[pair.dst] * with_more)) / slots < room;
  });
}

// A sender fills its slots evenly, whatever room each relay has onward. In a large fabric that evens out.
Shortfall::ByTor Shortfall::lost_at_relays(std::vector<Carried>& carried, Rate spread_to_each) {
  constexpr std::size_t kMostTorsFollowed = 256;
  ByTor lost(fabric_.tors);
  if (fabric_.tors > kMostTorsFollowed) return lost;
  if (paths_.rotors_join_all() && paths_.all_tors_alike()) keep_crowded(carried, spread_to_each);
  work_ += std::ssize(carried) * std::ssize(lost);
  std::ranges::sort(carried, {}, &Carried::dst);
  ByTor onward(fabric_.tors);
  for (auto pair = carried.begin(); pair != carried.end(); ++pair) {
    const auto slots_to = [&](TorId relay) {
      const bool leads_on = relay == pair->dst || paths_.onward_slots(relay, pair->dst) > 0;
      return relay != pair->src && leads_on ? paths_.slots(pair->src, relay) : 0;
    };
    std::int64_t slots = 0;
    for (const TorId relay : onward.ids()) slots += slots_to(relay);
    for (const TorId relay : onward.ids())
      onward[relay == pair->dst ? pair->src : relay] +=
          pair->rate * slots_to(relay) / std::max<std::int64_t>(slots, 1);
    if (pair + 1 != carried.end() && pair[1].dst == pair->dst) continue;
    for (const TorId relay : onward.ids()) {
      const Rate load = std::exchange(onward[relay], Rate());
      if (load == Rate()) continue;
      const Rate room = paths_.rotor_link() * paths_.slots(relay, pair->dst) / paths_.turns();
      lost[pair->dst] += above_zero(load + spread_to_each / std::ssize(onward) - room);
    }
  }
  return lost;
}

// The heaviest pairs are followed along their routes, and the rest load all links alike.
Shortfall::ByTor Shortfall::lost_on_static_links(std::vector<Carried> carried, Rate spread) {
  constexpr std::size_t kMostPairsFollowed = 512;
  std::ranges::stable_sort(carried, std::greater(), &Carried::rate);
  for (; carried.size() > kMostPairsFollowed; carried.pop_back()) spread += carried.back().rate;
  boost::unordered_flat_map<PairPaths::Link, Rate> loads;
  const Rate everywhere = carried.empty() ? Rate() : paths_.on_each_static_link(spread);
  for (const auto& [src, dst, rate] : carried) {
    const PairPaths::Routes& routes = paths_.static_routes(src, dst);
    for (const auto link : routes.links)
      loads.try_emplace(link, everywhere).first->second += rate / routes.count;
  }
  ByTor lost(fabric_.tors);
  for (const auto& [src, dst, rate] : carried) {
    const PairPaths::Routes& routes = paths_.static_routes(src, dst);
    Rate worst;
    for (const auto link : routes.links) {
      const Rate load = loads[link];
      if (load <= fabric_.link) continue;
      const Rate own = rate * std::ssize(std::ranges::equal_range(routes.links, link)) / routes.count;
      worst = std::max(worst, Rate(mul_div(own.value, (load - fabric_.link).value, load.value)));
    }
    lost[dst] += worst;
  }
  return lost;
}

}  // namespace heliostat::planning
