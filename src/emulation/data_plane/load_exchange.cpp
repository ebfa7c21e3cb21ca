#include "emulation/data_plane/load_exchange.h"

#include "fabric/server_link.h"

namespace heliostat {

void LoadExchange::announce(TorId src, const Sender::Arrivals& arrivals, const CircuitPorts& ports) {
  step_ends_.push_back(arrivals.end);
  for (Time start = arrivals.start; start < arrivals.end;) {
    const Time end = std::min(arrivals.end, ports.change_after(start));
    add_part(src, arrivals, std::exchange(start, end), end, ports);
  }
}

void LoadExchange::circuits_changed(TorId src, Time at, const CircuitPorts& ports) {
  fresh_.push_back({.src = src, .start = at, .end = at, .circuits = ports.dsts_at(at)});
}

bool LoadExchange::release_step() {
  if (step_ends_.empty() || step_ends_.front() > model_.known_until()) return false;
  step_ends_.pop_front();
  return true;
}

Time LoadExchange::next_release(Time now) const {
  if (step_ends_.empty()) return kNever;
  return step_ends_.front() <= model_.known_until() ? now : model_.when_known(now, step_ends_.front());
}

void LoadExchange::add_part(TorId src, const Sender::Arrivals& arrivals, Time start, Time end,
                            const CircuitPorts& ports) {
  const Fabric& fabric = site_.fabric;
  LoadStep& step = fresh_.emplace_back(src, arrivals.continues && !arrivals.runs.empty(), start, end,
                                       ports.dsts_at(start));
  const Duration span = arrivals.end - arrivals.start;
  for (const ArrivalRun& run : arrivals.runs) {
    const Rate rate = std::min(run.bytes, kMostLoad * span) / span -
                      fabric.link * std::ranges::count(step.circuits, run.dst);
    if (rate > Rate()) step.runs.push_back({run.dst, rate});
  }
  for (const ArrivalFlow& flow : arrivals.flows) {
    if (const Time at = arrivals.start + flow.delay; at >= start && at < end)
      step.flows.push_back({flow.dst, flow.bytes, server_link(fabric, flow.servers), at - start});
  }
}

}  // namespace heliostat
