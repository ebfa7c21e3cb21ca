#include "control/planner/rotor_loads.h"

#include <algorithm>
#include <numeric>

namespace heliostat::planning {
namespace {

constexpr std::size_t kMostSendersFollowed = 32;
// Transit takes some of a sender's slots, which leaves the rest fuller than the mean.
constexpr std::int64_t kEvennessPercent = 95;

}  // namespace

RotorLoads::RotorLoads(const PairPaths& paths, TorPair pair, std::vector<StaticLoads::Offer> offers,
                       Rate spread)
    : paths_(paths),
      pair_(pair),
      onward_(paths.tors()),
      loads_(paths.tors()),
      used_(paths.tors(), false),
      even_(spread) {
  for (const TorId relay : onward_.ids()) onward_[relay] = paths.onward_slots(relay, pair.dst);
  std::ranges::sort(offers, std::greater(), [&](const StaticLoads::Offer& offer) {
    return std::tuple{offer.pair == pair, offer.rate, offer.pair};
  });
  for (const StaticLoads::Offer& light : offers | std::views::drop(kMostSendersFollowed)) even_ += light.rate;
  even_ = even_ / std::max<std::int64_t>(std::reduce(onward_.begin(), onward_.end()), 1);
  for (const StaticLoads::Offer& heavy : offers | std::views::take(kMostSendersFollowed)) follow(heavy);
}

// Plays two cycles from an empty queue, and counts the second. Amounts are what they add to the mean rate.
// The pair's own slots count for nothing: they take others' transit first, and relieve only their own turn.
void RotorLoads::follow(StaticLoads::Offer offer) {
  const std::int64_t turns = paths_.turns();
  Rate backlog;
  std::vector<TorId> relays;
  for (std::int64_t turn = 0; turn < 2 * turns; ++turn) {
    paths_.rotor_peers(offer.pair.src, static_cast<std::size_t>(turn % turns), relays);
    slots_followed_ += std::ssize(relays);
    std::erase_if(relays, [&](TorId relay) { return onward_[relay] == 0; });
    backlog += offer.rate * 100 / kEvennessPercent / turns;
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
