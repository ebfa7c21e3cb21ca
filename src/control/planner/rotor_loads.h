// What the traffic without circuits puts on the rotor links from each relay to one receiver.
#pragma once

#include "control/planner/static_loads.h"

namespace heliostat::planning {

// A sender's bytes take the next slots that lead on to the receiver, whatever others send there. So one with
// few such slots loads its relays more, and a relay drops what its own link cannot take.
class RotorLoads {
 public:
  // `offers` are all pairs with the receiver of `pair`, and `spread` is what else comes to it. `all_pairs`
  // is what pairs anywhere send without circuits.
  RotorLoads(const PairPaths& paths, TorPair pair, std::vector<StaticLoads::Offer> offers, Rate spread,
             Rate all_pairs);

  // Whether a relay that the pair uses is overfull.
  [[nodiscard]] bool overfull() const;
  [[nodiscard]] std::int64_t slots_followed() const { return slots_followed_; }

 private:
  void follow(StaticLoads::Offer offer, Rate direct);

  const PairPaths& paths_;
  TorPair pair_;
  IdVector<TorId, std::int64_t> onward_;  // These three are by relay.
  IdVector<TorId, Rate> loads_;
  IdVector<TorId, bool> used_;
  Rate all_pairs_;
  Rate even_;  // On each slot to the receiver, of traffic that is not followed.
  std::int64_t slots_followed_ = 0;
};

}  // namespace heliostat::planning
