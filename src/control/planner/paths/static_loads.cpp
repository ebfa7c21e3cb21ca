#include "control/planner/paths/static_loads.h"

#include <algorithm>

namespace heliostat::planning {
namespace {

constexpr std::size_t kMostPairsRouted = 512;
// Relays are not loaded evenly, so a sender turns to static spines a little before the mean says.
constexpr std::int64_t kRotorsUsedPercent = 90;
// A pair under this part of its sender's rotors is not worth a look at its relays.
constexpr std::int64_t kLightPairParts = 16;

}  // namespace

Rate StaticLoads::rotor_room(TorId src, Rate transit) const {
  const Rate room = paths_.rotors_at(src) - loads_.senders[src].remainder - transit;
  return std::max(room, Rate()) * kRotorsUsedPercent / 100;
}

bool StaticLoads::any(Rate more) const {
  const Rate transit = (loads_.total_unplanned + more) / std::ssize(loads_.senders);
  if (paths_.rotors_join_all() && !paths_.has_drained_ports()) {
    // The same test with no division, since a large schedule asks once for each change.
    Rate most;
    for (const TorId src : loads_.senders.ids())
      most = std::max(most, loads_.unplanned[sender(src)] * 100 +
                                Rate(loads_.senders[src].remainder) * kRotorsUsedPercent);
    if (most + more * 100 <= (paths_.fewest_rotors() - transit) * kRotorsUsedPercent) return false;
  }
  return std::ranges::any_of(loads_.senders.ids(), [&](TorId src) {
    return loads_.unplanned[sender(src)] + more >
           rotor_room(src, transit) / (paths_.rotors_join_all() ? 1 : kLightPairParts);
  });
}

bool StaticLoads::may_overflow(TorId src, Rate more) const {
  if (!paths_.rotors_join_all() || paths_.has_drained_ports()) return any(more);
  const Rate transit = (loads_.total_unplanned + more) / std::ssize(loads_.senders);
  return loads_.unplanned[sender(src)] + more > paths_.to_tors_in_service(rotor_room(src, transit));
}

bool StaticLoads::may_overflow(TorPair pair, std::span<Offer> of_sender, Rate more) const {
  take_off_rotors(of_sender, (loads_.total_unplanned + more) / std::ssize(loads_.senders));
  return std::ranges::find(of_sender, pair, &Offer::pair)->rate > Rate();
}

void StaticLoads::keep(Result result, Time until) {
  kept_ = std::move(result);
  kept_until_ = until;
  busiest_ = added_ = Rate();
  for (const Rate load : kept_.routed | std::views::values) busiest_ = std::max(busiest_, load);
}

// What the rotors do take becomes transit at every ToR, and may push as much of its own onto static links.
bool StaticLoads::surely_fits(Time now, Offer offer, Rate most, std::int64_t spread_times) {
  if (now >= kept_until_) return false;
  const PairPaths::Routes& routes = paths_.static_routes(offer.pair.src, offer.pair.dst);
  for (const PairPaths::Link link : routes.links)
    busiest_ = std::max(busiest_, kept_.routed[link] += offer.rate / routes.count);
  added_ += offer.rate;
  const Rate pushed = paths_.on_each_static_link(added_) +
                      added_ / std::ssize(loads_.senders) / std::max<std::int64_t>(routes.count, 1);
  return (kept_.everywhere + pushed) * spread_times + busiest_ <= most;
}

// Each ToR relays as much as the mean ToR sends to relays, which in turn depends on the room that this
// leaves.
Rate StaticLoads::mean_transit(std::span<const Offer> offers) const {
  IdVector<TorId, Rate> sent(loads_.senders.size());
  Rate high;
  for (const auto& [pair, rate] : offers) high = std::max(high, sent[pair.src] += rate);
  Rate low;
  for (int round = 0; round < 12; ++round) {
    const Rate transit = (low + high) / 2;
    Rate relayed;
    for (const TorId src : sent.ids()) relayed += std::min(sent[src], rotor_room(src, transit));
    (relayed / std::ssize(sent) > transit ? low : high) = transit;
  }
  return high;
}

// A sender's queues take turns, so the light ones go whole. A pair can use only the slots that lead on to its
// receiver.
void StaticLoads::take_off_rotors(std::span<Offer> of_sender, Rate transit) const {
  std::ranges::sort(of_sender, {}, [](const Offer& offer) { return std::pair{offer.rate, offer.pair}; });
  const Rate whole = rotor_room(of_sender.front().pair.src, transit);
  Rate room = whole;
  std::int64_t queues = std::ssize(of_sender);
  for (auto& [pair, rate] : of_sender) {
    std::int64_t usable_percent = paths_.rotor_ports_percent(pair.dst);
    if (whole > Rate() && rate > whole / kLightPairParts)
      usable_percent = std::min(usable_percent, paths_.relays(pair.src, pair.dst).usable_percent);
    const Rate taken = std::min({rate, room / queues--, whole * usable_percent / 100});
    room -= taken;
    rate -= taken;
  }
}

StaticLoads::Result StaticLoads::of(std::vector<Offer> offers) {
  const Rate transit = mean_transit(offers);
  for (auto from = offers.begin(); from != offers.end();) {
    const auto to =
        std::find_if(from, offers.end(), [&](const Offer& each) { return each.pair.src != from->pair.src; });
    take_off_rotors({std::exchange(from, to), to}, transit);
  }
  std::erase_if(offers, [](const Offer& offer) { return offer.rate == Rate(); });
  std::ranges::sort(offers, std::greater(),
                    [](const Offer& offer) { return std::pair{offer.rate, offer.pair}; });

  Result loads;
  Rate spread;
  for (const TorId src : loads_.senders.ids())
    spread += std::max(Rate(loads_.senders[src].remainder) - paths_.rotors_at(src), Rate());
  for (const Offer& light : offers | std::views::drop(kMostPairsRouted)) spread += light.rate;
  loads.everywhere = paths_.on_each_static_link(spread);
  for (const auto& [pair, rate] : offers | std::views::take(kMostPairsRouted)) {
    const PairPaths::Routes& routes = paths_.static_routes(pair.src, pair.dst);
    loads.pairs.push_back(pair);
    for (const PairPaths::Link link : routes.links) loads.routed[link] += rate / routes.count;
  }
  return loads;
}

}  // namespace heliostat::planning
