// An exhaustive search, for judging whether a job had to swap ports. It shares no code with the leader's.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "protocol/node.h"

namespace heliostat {

struct LitOrderCase {
  std::set<Circuit> own;     // All three have both halves of each duplex link.
  std::set<Circuit> others;  // One of `own` that is here too cannot move.
  std::set<Circuit> leaving;
  std::function<bool(const Circuit&)> is_open;
};

inline bool fit_together(const Site& site, const std::set<Circuit>& circuits) {
  std::set<std::tuple<SpineId, bool, TorId>> ports;
  std::map<BundleId, std::size_t> fibres;
  return std::ranges::all_of(circuits, [&](const Circuit& each) {
    const auto [spine, src, dst] = each;
    return ports.insert({spine, false, src}).second && ports.insert({spine, true, dst}).second &&
           (site.cabling.plain() ||
            (site.cabling.joins(spine, src, dst) &&
             ++fibres[site.cabling.bundle(each)] <= site.cabling.capacity(site.cabling.bundle(each))));
  });
}

// Whether some order of moves clears the leaving circuits, if each new circuit is lit before its old one
// goes, and none moves twice.
inline bool has_lit_order(const Site& site, const LitOrderCase& given) {
  const auto halves = [&](const Circuit& link) {
    std::set<Circuit> both{link};
    if (site.fabric.demand_aware.duplex) both.insert({link.spine, link.dst, link.src});
    return both;
  };
  using State = std::pair<std::set<Circuit>, std::set<Circuit>>;  // Those yet to move, and all fixed ones.
  State first{{}, given.others};
  std::ranges::set_difference(given.own, given.others, std::inserter(first.first, first.first.end()));
  std::set<State> seen{first};
  for (std::vector<State> open{first}; !open.empty();) {
    const auto [unmoved, fixed] = std::move(open.back());
    open.pop_back();
    if (std::ranges::none_of(given.leaving, [&](const Circuit& old) { return unmoved.contains(old); }))
      return true;
    for (const Circuit& old : unmoved) {
      for (const SpineId spine : site.fabric.spines(SpineKind::kDemandAware)) {
        const Circuit fresh{spine, old.src, old.dst};
        if (!given.is_open(fresh) || unmoved.contains(fresh) || fixed.contains(fresh)) continue;
        State next{unmoved, fixed};
        next.second.merge(halves(fresh));
        std::set<Circuit> meanwhile = next.second;
        meanwhile.insert(unmoved.begin(), unmoved.end());
        for (const Circuit& half : halves(old)) next.first.erase(half);
        if (fit_together(site, meanwhile) && seen.insert(next).second) open.push_back(std::move(next));
      }
    }
  }
  return false;
}

}  // namespace heliostat
