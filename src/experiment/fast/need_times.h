#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "agents/tor/demand_meter.h"
#include "experiment/fast/changes.h"

namespace heliostat::fast {

// Tells when a ToR saw the need that a circuit meets. A real agent asks its meter, but here that may have run
// far ahead of the circuits.
class NeedTimes {
 public:
  explicit NeedTimes(const Fabric& fabric) : fabric_(fabric) {}

  // Takes one window's changes, the circuits' in order of time, and adds the events that an agent would log.
  void follow(std::span<const DemandMeter::NeedChange> needs, std::span<const CircuitChange> circuits,
              std::vector<Event>& events) {
    for (const CircuitChange& change : circuits) {
      for (; !needs.empty() && needs.front().at <= change.at; needs = needs.subspan(1)) take(needs.front());
      if (change.of_grant) events.push_back(take(change));
    }
    for (const DemandMeter::NeedChange& need : needs) take(need);
  }

 private:
  struct Pair {
    PairNeeds needs;
    std::int16_t circuits = 0;
  };

  void update(TorId src, TorId dst, auto&& change) {
    const auto entry = pairs_.try_emplace(std::uint32_t{src.value} << 16U | dst.value).first;
    change(entry->second);
    if (entry->second.circuits == 0 && entry->second.needs.due() == 0) pairs_.erase(entry);
  }

  void take(const DemandMeter::NeedChange& need) {
    update(need.src, need.dst, [&](Pair& pair) {
      pair.needs.set_rate(need.at, need.rate, fabric_.circuit_rate(need.src, need.dst));
      pair.needs.meet(pair.circuits);
    });
  }

  Event take(const CircuitChange& change) {
    Time needed_at;
    update(change.circuit.src, change.circuit.dst,
           [&](Pair& pair) { needed_at = pair.needs.meet(change.up ? ++pair.circuits : pair.circuits--); });
    if (!change.up) return CircuitDown{change.circuit, change.at};
    return CircuitUp{change.circuit, change.epoch, change.at, needed_at, change.times};
  }

  const Fabric& fabric_;
  boost::unordered_flat_map<std::uint32_t, Pair> pairs_;  // That have a circuit, or are due one.
};

}  // namespace heliostat::fast
