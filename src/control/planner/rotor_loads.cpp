#include "control/planner/rotor_loads.h"

#include <algorithm>
#include <numeric>

namespace heliostat::planning {
namespace {

constexpr std::size_t kMostSendersFollowed = 32;
// Other pairs' transit takes some of a sender's slots, which leaves the rest fuller than the mean.
constexpr std::int64_t kMostMarginPercent = 5;

}  // namespace

RotorLoads::RotorLoads(const PairPaths& paths, TorPair pair, std::vector<StaticLoads::Offer> offers,
                       Rate spread, Rate all_pairs)
    : paths_(paths),
      pair_(pair),
      onward_(paths.tors()),
      loads_(paths.tors()),
      used_(paths.tors(), false),
      all_pairs_(all_pairs),
      even_(spread) {
  for (const TorId relay : onward_.ids()) onward_[relay] = paths.onward_slots(relay, pair.dst);
  std::ranges::sort(offers, std::greater(), [&](const StaticLoads::Offer& offer) {
    return std::tuple{offer.pair == pair, offer.rate, offer.pair};
  });
  for (const StaticLoads::Offer& light : offers | std::views::drop(kMostSendersFollowed)) even_ += light.rate;
  even_ = even_ / std::max<std::int64_t>(std::reduce(onward_.begin(), onward_.end()), 1);
  offers.resize(std::min(offers.size(), kMostSendersFollowed));
  for (const StaticLoads::Offer& heavy : offers) follow(heavy, Rate());
  // With drained ports, the relays to other receivers may fill first. Nothing judges those, so the slack
  // stays.
  if (!overfull() || paths.has_drained_ports()) return;
  // A sender's own slots to the receiver take others' transit first, which is no more than was just found.
  const IdVector<TorId, Rate> transit = std::exchange(loads_, IdVector<TorId, Rate>(paths.tors()));
  for (const StaticLoads::Offer& heavy : offers) {
    const Rate taken = transit[heavy.pair.src] / std::max<std::int64_t>(onward_[heavy.pair.src], 1);
    follow(heavy, std::max(paths.slot_rate() - even_ - taken, Rate()));
  }
}

// Plays two cycles from an empty queue, and counts the second. Amounts are what they add to the mean rate.
// Each of the pair's own slots takes up to `direct`, and relieves only its own turn.
void RotorLoads::follow(StaticLoads::Offer offer, Rate direct) {
  const std::int64_t turns = paths_.turns();
  const Rate others = std::max(all_pairs_ - offer.rate, Rate());
  const std::int64_t margin_percent = std::min(
      100 * others.value / std::max<std::int64_t>(paths_.fewest_rotors().value, 1), kMostMarginPercent);
  Rate backlog;
  std::vector<TorId> relays;
  for (std::int64_t turn = 0; turn < 2 * turns; ++turn) {
    paths_.rotor_peers(offer.pair.src, static_cast<std::size_t>(turn % turns), relays);
    slots_followed_ += std::ssize(relays);
    backlog += offer.rate * 100 / (100 - margin_percent) / turns;
    backlog -= std::min(backlog, direct * std::ranges::count(relays, offer.pair.dst));
    std::erase_if(relays, [&](TorId relay) { return onward_[relay] == 0; });
    if (relays.empty()) continue;
    const Rate each = std::min(backlog / std::ssize(relays), paths_.slot_rate());
    backlog -= each * std::ssize(relays);
    if (turn < turns) continue;
    for (const TorId relay : relays) {
      loads_[relay] += each;
      if (offer.pair == pair_) used_[relay] = true;
    }
  }
}

bool RotorLoads::overfull() const {
  return std::ranges::any_of(used_.ids(), [&](TorId relay) {
    return used_[relay] && loads_[relay] > (paths_.slot_rate() - even_) * onward_[relay];
  });
}

}  // namespace heliostat::planning
