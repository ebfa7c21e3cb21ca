#include "control/controller/requests/leader_view.h"

namespace heliostat {

Rate LeaderView::load_of(const Circuit& circuit) const {
  const auto one_way = [&](TorId src, TorId dst) {
    const Rate rate = demand.rate(src, dst);
    if (rate == Rate()) return rate;
    std::int64_t others = 0;
    for (const SpineId spine : state.wiring().spines())
      others +=
          spine != circuit.spine && state.wiring().has({spine, src, dst}) && switches.usable(spine) ? 1 : 0;
    // That is its share, or all that the pair's other circuits cannot carry if that is more.
    return std::max(rate / (others + 1), rate - site.fabric.circuit_rate(src, dst) * others);
  };
  const Rate out = one_way(circuit.src, circuit.dst);
  return site.fabric.demand_aware.duplex ? out + one_way(circuit.dst, circuit.src) : out;
}

bool LeaderView::serves_unheard(Time now, SpineId spine) const {
  return switches.down(now, spine) && !switches.stopped(spine) &&
         std::ranges::any_of(site.layout.all_hosts(), [&](HostId host) {
           return !demand.stale(host) && !demand.has_lost(host, spine);
         });
}

FibreCount LeaderView::on_working_fibres(FibreCount count) const {
  for (const SpineId spine : state.wiring().spines()) count.set_failed(switches.failed_fibres(spine));
  return count;
}

}  // namespace heliostat
