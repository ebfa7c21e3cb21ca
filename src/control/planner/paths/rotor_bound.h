// A cautious estimate of the fullest rotor link into every receiver, from one pass over all pairs.
#pragma once

#include "control/planner/paths/static_loads.h"

namespace heliostat::planning {

// A sender fills its slots in proportion to their room. So a relay gets more than its even share for two
// reasons: some senders have a spare slot to it, and it receives less than other ToRs, which leaves more room
// on the links to it. This takes both to meet at one relay. The second grows with the whole fabric's transit,
// so a circuit that goes can overfill the relays of any receiver. See journal/room-at-every-size.md.
class RotorBound {
 public:
  // The arguments outlive this.
  RotorBound(const Fabric& fabric, const Loads& loads, const PairPaths& paths)
      : fabric_(fabric), loads_(loads), paths_(paths) {}

  // It needs generated rotors, of which drains have left every pair some relays.
  [[nodiscard]] bool applies() const;
  // A survey allows for a little more traffic than it was given. It serves until that has been used up, or
  // the rows have had time to change. `offers` are of all pairs, in order of sender.
  [[nodiscard]] bool needs_survey(Time now) const { return now >= survey_at_ || allowance_ < Rate(); }
  void survey(Time now, std::span<const StaticLoads::Offer> offers);
  void use_up(Rate more) { allowance_ -= more; }
  void forget() { survey_at_ = kLongAgo; }

  // Whether the relays of the pair's receiver have room, if it gets so much of named pairs. What the survey
  // did not see of that is taken to be this pair's.
  [[nodiscard]] bool fits(TorPair pair, Rate received) const;
  // Whether the fabric's transit overfills the relays of some receiver that would have room without it.
  [[nodiscard]] bool transit_overfills() const { return transit_overfills_; }
  std::int64_t take_work() { return std::exchange(work_, 0); }

 private:
  // Amounts on links are sums over a cycle's turns, so a slot holds the rate of a rotor link.
  struct Links {
    std::int64_t slots = 0;    // That every pair has.
    std::int64_t wide = 0;     // So many ToRs just after a sender have one more from it.
    std::int64_t peers = 0;    // The other ToRs that are in service.
    std::int64_t missing = 0;  // Of any one ToR's links, for lack of rotor ports.
  };
  struct Sender {
    Rate room;    // For first hops, as a rate.
    Rate narrow;  // The most of that on any one link without a spare slot,
    Rate wide;    // and what such a slot adds.

    [[nodiscard]] Rate on(Rate link, Rate sent) const {
      return sent >= room ? link : Rate(mul_div(link.value, sent.value, room.value));
    }
  };
  struct Receiver {
    Rate received;
    Rate heaviest;  // Pair.
    Rate narrow;    // On its fullest link, by way of the slots that every pair has,
    Rate wide;      // and by way of spare slots.
  };
  using Senders = IdVector<TorId, Sender>;
  using ByTor = IdVector<TorId, Rate>;

  [[nodiscard]] Links count_links() const;
  [[nodiscard]] Rate on_each_link(Rate rate) const;
  [[nodiscard]] IdVector<TorId, std::int64_t> relay_weights(const ByTor& sent, const ByTor& transit) const;
  [[nodiscard]] Senders find_senders(const ByTor& sent, const ByTor& transit, Rate more) const;
  [[nodiscard]] Receiver add_up(std::span<const StaticLoads::Offer> offers, const Senders& senders) const;
  [[nodiscard]] bool fits(const Receiver& receiver, std::int64_t percent) const;

  const Fabric& fabric_;
  const Loads& loads_;
  const PairPaths& paths_;
  Links links_;
  Rate spread_;  // On each link, in the mean.
  Senders senders_;
  IdVector<TorId, Receiver> receivers_;
  bool transit_overfills_ = false;
  Rate allowance_;
  Time survey_at_ = kLongAgo;
  std::int64_t work_ = 0;
};

}  // namespace heliostat::planning
