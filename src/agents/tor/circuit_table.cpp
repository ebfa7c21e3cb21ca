#include "agents/tor/circuit_table.h"

#include <algorithm>

namespace heliostat {

CircuitTable::CircuitTable(const Site& site, HostId host, TorDriver& driver, DemandMeter& meter,
                           EventLog& events)
    : site_(site),
      host_(host),
      driver_(driver),
      meter_(meter),
      events_(events),
      ports_(site.layout.tors_of(host).size() * site.fabric.demand_aware.spines) {}

std::optional<CircuitUp>* CircuitTable::installed(SpineId spine, TorId src) {
  const Fabric& fabric = site_.fabric;
  if (fabric.kind_of(spine) != SpineKind::kDemandAware || site_.layout.host_of(src) != host_) return nullptr;
  const std::size_t tor = src.value - site_.layout.first_tor(host_).value;
  return &ports_[tor * fabric.demand_aware.spines + spine.value -
                 fabric.first_spine(SpineKind::kDemandAware)];
}

void CircuitTable::install(Time now, SpineId spine, const Confirmation& confirmation) {
  std::optional<CircuitUp>* port = installed(spine, confirmation.src);
  if (port == nullptr) return;
  remove(now, spine, confirmation.src);
  const Circuit circuit{spine, confirmation.src, confirmation.dst};
  const Time up_at = driver_.circuit_up(now, circuit, confirmation.grant);

  const Time needed_at = meter_.gained_circuit(circuit.src, circuit.dst);
  *port = {circuit, confirmation.epoch, up_at, needed_at, confirmation.times};
  events_.add(**port);
  if (needed_at == kNever) return;
  retargets_.add(up_at - needed_at, site_.fabric.demand_aware.shortest_dark());
  retarget_time_ += up_at - needed_at;
}

void CircuitTable::remove(Time at, SpineId spine, TorId src) {
  std::optional<CircuitUp>* port = installed(spine, src);
  if (port == nullptr || !*port) return;
  const Circuit circuit = (*port)->circuit;
  const Time up_at = std::exchange(*port, std::nullopt)->at;
  meter_.lost_circuit(circuit.src, circuit.dst);
  driver_.circuit_down(at, circuit);
  events_.add(CircuitDown{circuit, std::max(at, up_at)});
}

void CircuitTable::remove_all(Time at, SpineId spine) {
  for (const TorId src : site_.layout.tors_of(host_)) remove(at, spine, src);
}

std::vector<CircuitUp> CircuitTable::lit() const {
  std::vector<CircuitUp> lit;
  for (const std::optional<CircuitUp>& port : ports_) {
    if (port) lit.push_back(*port);
  }
  return lit;
}

void CircuitTable::measure(std::vector<Metric>& metrics) const {
  metrics.push_back(Metric::gauge("tor_circuits", "Circuits installed",
                                  std::ranges::count_if(ports_, &std::optional<CircuitUp>::has_value)));
  Metric times{Metric::Kind::kHistogram, "tor_retarget_seconds",
               "Time from a ToR seeing a need until it has the circuit", in_ms(retarget_time_) / 1000};
  const Duration dark = site_.fabric.demand_aware.shortest_dark();
  metrics.push_back(
      Metric::gauge("tor_retarget_floor_seconds", "The dark time and the time to lock", in_ms(dark) / 1000));
  for (std::size_t i = 0; const Duration excess : RetargetHistogram::kExcess)
    times.buckets.emplace_back(std::chrono::duration<double>(dark + excess).count(), retargets_.counts[i++]);
  times.buckets.emplace_back(std::numeric_limits<double>::infinity(), retargets_.counts.back());
  metrics.push_back(std::move(times));
}

}  // namespace heliostat
