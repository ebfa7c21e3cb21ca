// What the traffic without circuits puts on each static link.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <span>

#include "control/planner/demand/loads.h"
#include "control/planner/paths/pair_paths.h"

namespace heliostat::planning {

// A sender fills its rotors first, and sprays the rest over its static uplinks. The heaviest pairs are
// followed along their routes. The others, and evenly spread traffic, are taken to load all links alike.
class StaticLoads {
 public:
  struct Offer {
    TorPair pair;
    Rate rate;
  };
  struct Result {
    [[nodiscard]] Rate on(PairPaths::Link link) const {
      const auto found = routed.find(link);
      return everywhere + (found != routed.end() ? found->second : Rate());
    }

    Rate everywhere;
    boost::unordered_flat_map<PairPaths::Link, Rate> routed;
    std::vector<TorPair> pairs;  // Those that were followed along their routes.
  };

  // The arguments outlive this.
  StaticLoads(const Loads& loads, PairPaths& paths) : loads_(loads), paths_(paths) {}

  // Quickly, by the ledger, with `more` traffic at any one sender: whether a sender overflows its rotors.
  [[nodiscard]] bool any(Rate more) const;
  // The same for one sender. Beside drained ports that depends on its receivers, so any sender counts.
  [[nodiscard]] bool may_overflow(TorId src, Rate more) const;
  // The same for one of a sender's offers, as if the rotors relayed all that any sender offers. Each is left
  // with what its rotors do not take.
  [[nodiscard]] bool may_overflow(TorPair pair, std::span<Offer> of_sender, Rate more) const;
  // `offers` are grouped by sender.
  Result of(std::vector<Offer> offers);
  // In a large fabric, a result may stand in for the next ones while a row may be as old. This adds a pair's
  // traffic to it, as if the rotors took none, and returns whether every link stays within `most`. What
  // loads all links alike counts `spread_times`.
  bool surely_fits(Time now, Offer offer, Rate most, std::int64_t spread_times = 1);
  void keep(Result result, Time until);
  void forget() { kept_until_ = kLongAgo; }

 private:
  [[nodiscard]] Rate rotor_room(TorId src, Rate transit) const;
  [[nodiscard]] Rate mean_transit(std::span<const Offer> offers) const;
  void take_off_rotors(std::span<Offer> of_sender, Rate transit) const;

  const Loads& loads_;
  PairPaths& paths_;
  Result kept_;
  Time kept_until_ = kLongAgo;
  Rate busiest_;  // Of its links.
  Rate added_;
};

}  // namespace heliostat::planning
