#include "agents/tor/circuit_table.h"

#include <algorithm>

#include "base/prefetch.h"

namespace heliostat {

CircuitTable::CircuitTable(const Site& site, HostId host, TorDriver& driver, DemandMeter& meter,
                           EventLog& events)
    : site_(site),
      first_(site.layout.first_tor(host)),
      tors_(site.layout.tors_of(host).size()),
      driver_(driver),
      meter_(meter),
      events_(events),
      dsts_(tors_ * site.fabric.demand_aware.spines, kNoTor),
      grants_(dsts_.size()),
      ports_(dsts_.size()) {}

std::optional<std::uint32_t> CircuitTable::port_of(SpineId spine, TorId src) const {
  const std::size_t first_spine = site_.fabric.first_spine(SpineKind::kDemandAware);
  if (spine.value < first_spine || src < first_ || src.value >= first_.value + tors_) return std::nullopt;
  return (spine.value - first_spine) * tors_ + src.value - first_.value;
}

void CircuitTable::install(Time now, SpineId spine, const Confirmation& confirmation) {
  const std::optional<std::uint32_t> port = port_of(spine, confirmation.src);
  if (!port) return;
  if (dsts_[*port] != kNoTor) remove(now, spine, confirmation.src);
  dsts_[*port] = confirmation.dst;
  grants_[*port] = {confirmation.grant, confirmation.intake};
  const Circuit circuit{spine, confirmation.src, confirmation.dst};
  driver_.expect_receiver(circuit, confirmation.intake);
  const Time up_at = driver_.circuit_up(now, circuit, confirmation.grant);
  unbooked_.push_back(
      {*port, true, {circuit, confirmation.epoch, up_at, kNever, confirmation.times}, up_at - now});
}

void CircuitTable::remove(Time at, SpineId spine, TorId src) {
  const std::optional<std::uint32_t> port = port_of(spine, src);
  if (!port || dsts_[*port] == kNoTor) return;
  const Circuit circuit{spine, src, std::exchange(dsts_[*port], kNoTor)};
  if (!grants_[*port].rests) driver_.circuit_down(at, circuit);
  unbooked_.push_back({*port, false, {.circuit = circuit, .at = at}});
}

void CircuitTable::remove_all(Time at, SpineId spine) {
  for (const TorId src : id_range<TorId>(first_.value, first_.value + tors_)) remove(at, spine, src);
}

void CircuitTable::set_resting(Time from, SpineId spine, PortRest rest) {
  const std::optional<std::uint32_t> port = port_of(spine, rest.src);
  if (!port || dsts_[*port] == kNoTor || std::exchange(grants_[*port].rests, rest.rests) == rest.rests)
    return;
  const Circuit circuit{spine, rest.src, dsts_[*port]};
  if (rest.rests) return driver_.circuit_down(from, circuit);
  driver_.expect_receiver(circuit, grants_[*port].intake);
  driver_.circuit_up(from, circuit, grants_[*port].grant);
}

TorId CircuitTable::dst_of(SpineId spine, TorId src) const {
  const std::optional<std::uint32_t> port = port_of(spine, src);
  return port ? dsts_[*port] : kNoTor;
}

void CircuitTable::keep_books() {
  constexpr std::size_t kAhead = 8;
  for_each_ahead<kAhead>(
      unbooked_,
      [&](const PortChange& change) {
        prefetch(std::span(&ports_[change.port], 1));
        meter_.expect(change.event.circuit.src);
      },
      [&](const PortChange& change) { change.up ? book_up(change) : book_down(change); });
  unbooked_.clear();
}

void CircuitTable::book_up(const PortChange& change) {
  CircuitUp& up = ports_[change.port].emplace(change.event);
  up.needed_at = meter_.gained_circuit(up.circuit.src, up.circuit.dst);
  events_.add(up);
  if (up.needed_at == kNever) return;
  waits_.add(up.at - up.needed_at, site_.fabric.demand_aware.shortest_dark());
  retarget_time_ += up.at - up.needed_at;
  const RetargetStepTimes times = split_retarget(up.at - up.needed_at, up.times, change.install);
  for (const RetargetStep step : all_values<RetargetStep>()) steps_[step].add(times[step]);
}

void CircuitTable::book_down(const PortChange& change) {
  const Circuit& circuit = change.event.circuit;
  const Time up_at = std::exchange(ports_[change.port], std::nullopt).value_or(change.event).at;
  meter_.lost_circuit(circuit.src, circuit.dst);
  events_.add(CircuitDown{circuit, std::max(change.event.at, up_at)});
}

std::vector<CircuitUp> CircuitTable::lit() const {
  std::vector<CircuitUp> lit;
  for (const std::optional<CircuitUp>& port : ports_) {
    if (port) lit.push_back(*port);
  }
  return lit;
}

RetargetHistogram CircuitTable::retargets() const {
  RetargetHistogram all = waits_;
  all.counts.front() += meter_.untimed_needs().lit_already;
  all.never_met = meter_.untimed_needs().never_met;
  return all;
}

RetargetStepTotals CircuitTable::step_totals() const {
  RetargetStepTotals totals{steps_[RetargetStep::kControl].count()};
  for (const RetargetStep step : all_values<RetargetStep>()) totals.sums[step] = steps_[step].sum();
  return totals;
}

void CircuitTable::measure(std::vector<Metric>& metrics) const {
  const RetargetHistogram all = retargets();
  metrics.push_back(Metric::counter("tor_needs_never_met_total",
                                    "Needs of 50 ms or more that ended with no circuit", all.never_met));
  metrics.push_back(Metric::gauge("tor_circuits", "Circuits installed",
                                  std::ranges::count_if(ports_, &std::optional<CircuitUp>::has_value)));
  Metric times{Metric::Kind::kHistogram, "tor_retarget_seconds",
               "Time from a ToR seeing a need until it has the circuit, or 0 if that was lit already",
               in_ms(retarget_time_) / 1000};
  const Duration dark = site_.fabric.demand_aware.shortest_dark();
  metrics.push_back(
      Metric::gauge("tor_retarget_floor_seconds", "The dark time and the time to lock", in_ms(dark) / 1000));
  for (std::size_t i = 0; i < RetargetHistogram::kBounds; ++i)
    times.buckets.emplace_back(std::chrono::duration<double>(RetargetHistogram::bound(i, dark)).count(),
                               all.counts[i]);
  times.buckets.emplace_back(std::numeric_limits<double>::infinity(), all.counts.back());
  metrics.push_back(std::move(times));
  for (const RetargetStep step : all_values<RetargetStep>()) {
    Metric& added = metrics.emplace_back(
        steps_[step].metric("tor_retarget_step_seconds", "Each step's part in the wait for a circuit"));
    added.label = "step";
    added.label_value = name_of(step);
  }
}

}  // namespace heliostat
