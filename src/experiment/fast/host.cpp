#include "experiment/fast/host.h"

namespace heliostat::fast {

Host::Host(const Site& site, HostId id, const Trace& trace)
    : site_(site),
      rows_(trace, site.layout.first_tor(id), site.layout.end_tor(id)),
      senders_(site, id, flow_reads_, ledger_),
      receivers_(site, id, senders_.paths(), senders_.grain().piece(), senders_.outlet(), ledger_),
      agent_(site, id, senders_, flow_reads_),
      loads_(site, id) {}

Result<> Host::play(Time end) {
  HELIO_TRY(rows_.play(end, traffic_));
  agent_.expect(traffic_);
  senders_.expect(traffic_);
  agent_.run_until(end, reports_);
  return {};
}

std::vector<LoadChange> Host::follow(Time end, std::vector<CircuitChange>& circuits) {
  if (!circuits.empty()) std::ranges::stable_sort(circuits, {}, &CircuitChange::at);
  const auto later = std::ranges::lower_bound(circuits, end, {}, &CircuitChange::at);
  if (later == circuits.begin() && traffic_.empty()) return {};
  batch_.clear();
  for (const TrafficChange& change : traffic_) {
    const Duration at = change.at - kTraceStart;
    if (change.is_flow()) {
      batch_.steps.push_back({.src = change.src, .start = at, .flows = 1});
      batch_.flows.push_back({change.line, change.dst, change.flow, change.servers});
    } else if (const Rate rate = to_rate(change.rate); rate != Rate()) {
      batch_.edges.push_back({change.src, change.dst, at, rate});
    }
  }
  traffic_.clear();
  batch_.trace_start = kTraceStart;
  loads_.note(end, batch_);
  const auto expect = [&](const CircuitChange& change) { agent_.expect(change.circuit.src); };
  for_each_ahead<4>(std::span(circuits.begin(), later), expect, [&](const CircuitChange& change) {
    const auto [spine, src, dst] = change.circuit;
    loads_.change_circuit(change.at, src, spine, change.up ? dst : kNoTor);
    senders_.expect(change);
    events_.push_back(agent_.follow(change));
  });
  circuits.erase(circuits.begin(), later);
  // A real host keeps back the last read, of which it may have more to hear.
  return loads_.report(end, end + site_.fabric.data_plane.counter_period(), false).changes;
}

void Host::send(Time end, LoadAnswer answer) {
  receivers_.hear(end, answer);
  senders_.hear(end, answer);
  senders_.run_until(answer.until);
  agent_.hear_of_queues(end, senders_.unsteady());
  senders_.unsteady().clear();
}

Record Host::record(Time now, bool is_last) {
  senders_.take_events(events_);
  receivers_.take_events(events_);
  Record record{.incarnation = kBoot,
                .as_of = now,
                .ledger = ledger_,
                .host = HostRecord(),
                .events = std::exchange(events_, {})};
  Queueing queueing;
  senders_.describe(is_last, *record.host, queueing);
  if (!is_last) return record;
  receivers_.add_totals(*record.host, queueing);
  record.host->queueing_mib_us = queueing.mib_us();
  ByteCounter held;
  senders_.count_held(held);
  receivers_.count_held(held);
  record.held = held - ByteCounter();
  return record;
}

}  // namespace heliostat::fast
