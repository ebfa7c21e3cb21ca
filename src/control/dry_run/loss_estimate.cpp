#include "control/dry_run/loss_estimate.h"

#include <numeric>

namespace heliostat {
namespace {

// A long schedule's bytes may not fit an integer.
double bytes_in(Rate rate, Duration span) {
  return static_cast<double>((Rate(1) * 1s).value) * static_cast<double>(rate.value) * in_ms(span) / 1000;
}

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

LossEstimate::LossEstimate(const CommittedState& state, const DemandTable& demand,
                           const IdealSwitches& switches)
    : state_(state),
      fabric_(state.fabric()),
      demand_(demand),
      switches_(switches),
      packet_paths_(fabric_),
      pair_paths_(fabric_),
      buffered_bytes_(fabric_.tors) {
  renew();
  losing_at_start_ = losing();
  for (const TorId tor : filling_.ids())
    buffered_bytes_[tor] = filling_[tor] > Rate() ? static_cast<double>(fabric_.buffer.value) : 0;
}

std::int64_t LossEstimate::renew() {
  if (drains_ != state_.facts().drains) pair_paths_.set_drained(drains_ = state_.facts().drains);
  spare_out_ = spare_in_ = filling_ = too_much_for_ = lost_at_ = ByTor(fabric_.tors);
  list_overflows();
  const std::int64_t work =
      std::ssize(overflows_) + (std::ssize(filling_) * (8 + std::ssize(state_.wiring().spines())));
  Rate rotor_room;
  for (const SpineKind kind : {SpineKind::kRotor, SpineKind::kStatic, SpineKind::kPacket}) {
    if (fabric_.spine_count(kind) > 0) carry(kind);
    if (kind == SpineKind::kRotor) rotor_room -= std::reduce(filling_.begin(), filling_.end());
  }
  ByTor unsent(fabric_.tors);
  for (const Overflow& overflow : overflows_) unsent[overflow.src] += overflow.rate;
  for (const TorId tor : unsent.ids()) {
    if (unsent[tor] > Rate()) filling_[tor] = unsent[tor];
  }
  if (fabric_.relays_over_circuits()) relay_over_circuits(rotor_room / 2);
  return work + pair_paths_.take_work();
}

// Such a route takes two rotor hops besides. Routes of two circuits are left out, which errs towards loss.
void LossEstimate::relay_over_circuits(Rate most) {
  for (const TorId tor : filling_.ids()) {
    for (const auto& [excess, spare] :
         {std::pair(&filling_[tor], spare_out_[tor]), std::pair(&too_much_for_[tor], spare_in_[tor])}) {
      const Rate relayed = above_zero(std::min({*excess, spare, most}));
      *excess -= relayed;
      most -= relayed;
    }
  }
}

void LossEstimate::list_overflows() {
  overflows_.clear();
  IdVector<TorId, std::int64_t> circuits(fabric_.tors);
  std::vector<TorId> peers;
  for (const TorId src : circuits.ids()) {
    for (const TorId dst : peers) circuits[dst] = 0;
    peers.clear();
    for (const SpineId spine : state_.wiring().spines()) {
      const TorId dst = switches_.reached_by(spine, src);
      if (dst == kNoTor) continue;
      ++circuits[peers.emplace_back(dst)];
      spare_out_[src] += fabric_.link;
      spare_in_[dst] += fabric_.link;
    }
    const RowView row = demand_.row(src);
    if (row.remainder > Rate()) overflows_.push_back({src, kAllTors, row.remainder});
    for (const PairDemand& pair : row.pairs) {
      const Rate beyond = pair.demand().beyond(fabric_.link, circuits[pair.dst]);
      spare_out_[src] -= pair.demand().mean() - beyond;
      spare_in_[pair.dst] -= pair.demand().mean() - beyond;
      if (beyond > Rate()) overflows_.push_back({src, pair.dst, beyond});
    }
  }
}

Rate LossEstimate::room_at(SpineKind kind, TorId tor) const {
  if (kind == SpineKind::kPacket) return packet_paths_.network;
  return kind == SpineKind::kRotor ? pair_paths_.rotors_at(tor) : pair_paths_.statics_at(tor);
}

// A pair's own routes may hold less than its ToRs' links. Searching for them is dear, and any one holds a
// link.
Rate LossEstimate::most_of(SpineKind kind, const Overflow& overflow) {
  const auto [src, dst, rate] = overflow;
  if (dst == kAllTors || kind == SpineKind::kPacket || rate == Rate()) return rate;
  if (kind == SpineKind::kStatic)
    return rate <= fabric_.link ? rate : std::min(rate, pair_paths_.static_rate(src, dst));
  return std::min(rate, room_at(kind, src) * pair_paths_.relays(src, dst).usable_percent / 100);
}

void LossEstimate::carry(SpineKind kind) {
  const auto tors = static_cast<std::int64_t>(fabric_.tors);
  ByTor room(fabric_.tors);
  for (const TorId tor : room.ids()) room[tor] = room_at(kind, tor);
  ByTor wanted(fabric_.tors);
  ByTor received(fabric_.tors);
  std::vector<Overflow> carried;
  Rate spread;
  for (Overflow& overflow : overflows_) {
    // Evenly spread traffic takes one rotor hop, and goes ahead of what needs two.
    if (kind == SpineKind::kRotor && overflow.dst == kAllTors) {
      const Rate sent = std::min(overflow.rate, room[overflow.src]);
      overflow.rate -= sent;
      room[overflow.src] -= sent;
      spread += sent;
    }
    wanted[overflow.src] += most_of(kind, overflow);
  }
  const EnumArray<SpineKind, std::int64_t> hops_percent{{packet_paths_.static_hops_percent, 200, 100, 100}};
  const Rate transit = transit_for(wanted, room, hops_percent[kind]);
  Rate all_sent;
  for (const TorId tor : room.ids()) {
    room[tor] = above_zero(room[tor] - transit);
    all_sent += std::min(room[tor], wanted[tor]);
    filling_[tor] -= above_zero(room[tor] - wanted[tor]);
  }
  const Rate core = kind == SpineKind::kPacket ? packet_paths_.core_share * tors : all_sent;
  const auto scaled = [](Rate rate, Rate there_is, Rate asked) {
    return asked <= there_is ? rate : Rate(mul_div(rate.value, there_is.value, asked.value));
  };
  for (Overflow& overflow : overflows_) {
    const Rate sent =
        scaled(scaled(most_of(kind, overflow), room[overflow.src], wanted[overflow.src]), core, all_sent);
    overflow.rate -= sent;
    (overflow.dst == kAllTors ? spread : received[overflow.dst]) += sent;
    if (overflow.dst != kAllTors && sent > Rate()) carried.push_back({overflow.src, overflow.dst, sent});
  }
  ByTor lost_on_way(fabric_.tors);
  if (kind == SpineKind::kRotor) lost_on_way = lost_at_relays(carried, spread / tors);
  if (kind == SpineKind::kStatic) lost_on_way = lost_on_static_links(std::move(carried), spread);
  for (const TorId tor : room.ids()) {
    const Rate excess = above_zero(received[tor] + spread / tors - room_at(kind, tor));
    too_much_for_[tor] += excess;
    lost_at_[tor] += above_zero(lost_on_way[tor] - excess);
  }
  std::erase_if(overflows_, [](const Overflow& overflow) { return overflow.rate == Rate(); });
}

// A sender fills its slots evenly, whatever room each relay has onward. In a large fabric that evens out.
LossEstimate::ByTor LossEstimate::lost_at_relays(std::vector<Overflow>& carried, Rate spread_to_each) const {
  constexpr std::size_t kMostTorsFollowed = 256;
  ByTor lost(fabric_.tors);
  if (fabric_.tors > kMostTorsFollowed) return lost;
  std::ranges::sort(carried, {}, &Overflow::dst);
  ByTor onward(fabric_.tors);
  for (auto pair = carried.begin(); pair != carried.end(); ++pair) {
    const auto slots_to = [&](TorId relay) {
      const bool leads_on = relay == pair->dst || pair_paths_.onward_slots(relay, pair->dst) > 0;
      return relay != pair->src && leads_on ? pair_paths_.slots(pair->src, relay) : 0;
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
      const Rate room = pair_paths_.rotor_link() * pair_paths_.slots(relay, pair->dst) / pair_paths_.turns();
      lost[pair->dst] += above_zero(load + spread_to_each / std::ssize(onward) - room);
    }
  }
  return lost;
}

// The heaviest pairs are followed along their routes, and the rest load all links alike.
LossEstimate::ByTor LossEstimate::lost_on_static_links(std::vector<Overflow> carried, Rate spread) {
  constexpr std::size_t kMostPairsFollowed = 512;
  std::ranges::stable_sort(carried, std::greater(), &Overflow::rate);
  for (; carried.size() > kMostPairsFollowed; carried.pop_back()) spread += carried.back().rate;
  std::map<planning::PairPaths::Link, Rate> loads;
  const Rate everywhere = carried.empty() ? Rate() : pair_paths_.on_each_static_link(spread);
  for (const auto& [src, dst, rate] : carried) {
    const planning::PairPaths::Routes& routes = pair_paths_.static_routes(src, dst);
    for (const auto link : routes.links)
      loads.try_emplace(link, everywhere).first->second += rate / routes.count;
  }
  ByTor lost(fabric_.tors);
  for (const auto& [src, dst, rate] : carried) {
    const planning::PairPaths::Routes& routes = pair_paths_.static_routes(src, dst);
    Rate worst;
    for (const auto link : routes.links) {
      const Rate own = rate * std::ranges::count(routes.links, link) / routes.count;
      if (loads[link] > fabric_.link)
        worst =
            std::max(worst, Rate(mul_div(own.value, (loads[link] - fabric_.link).value, loads[link].value)));
    }
    lost[dst] += worst;
  }
  return lost;
}

Rate LossEstimate::losing() const {
  Rate lost;
  for (const TorId tor : filling_.ids())
    lost += lost_at_[tor] + too_much_for_[tor] + above_zero(filling_[tor]);
  return lost;
}

void LossEstimate::pass(Duration span) {
  const auto buffer = static_cast<double>(fabric_.buffer.value);
  double absorbed = 0;
  for (const TorId tor : filling_.ids()) {
    const double after = std::clamp(buffered_bytes_[tor] + bytes_in(filling_[tor], span), 0.0, buffer);
    absorbed += std::max(after - std::exchange(buffered_bytes_[tor], after), 0.0);
  }
  dropped_bytes_ += std::max(bytes_in(dropping(), span) - absorbed, 0.0);
}

Bytes LossEstimate::dropped() const {
  constexpr double kMostBytes = 0x1p62;
  return Bytes(static_cast<std::int64_t>(std::min(dropped_bytes_, kMostBytes)));
}

Rate LossEstimate::dropping() const { return above_zero(losing() - losing_at_start_); }

}  // namespace heliostat
