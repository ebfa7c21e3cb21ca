#include "experiment/fast/host.h"

#include "experiment/results/record/byte_totals.h"

namespace heliostat::fast {

Host::Host(const Site& site, HostId id, const Trace& trace)
    : site_(site),
      id_(id),
      outlook_(site, id, trace),
      senders_(site, id, flow_reads_, sent_),
      receivers_(site, id, senders_.paths(), senders_.grain().piece(), senders_.outlet(), received_),
      agent_(site, id, senders_, flow_reads_),
      needs_(site.fabric),
      loads_(site, id) {}

Result<> Host::meter(Window& window) {
  Window::OfHost& own = window.hosts[id_];
  HELIO_TRY(outlook_.take(window.end, own.traffic));
  agent_.expect(own.traffic);
  agent_.run_until(window.end, own.reports, own.needs);
  return {};
}

void Host::follow(Window& window) {
  Window::OfHost& own = window.hosts[id_];
  agent_.follow(window.ration);
  bool restates = false;
  for (const Orders& orders : window.orders) {
    agent_.follow(orders);
    restates |= std::exchange(drains_, orders.drains) != orders.drains;
  }
  // So does a real host. The link model then gives up its own picture of the flows for the senders'.
  if (restates) {
    loads_.restate(Outages().with(site_.fabric, drains_));
    loads_.restate_flows(senders_.waiting_flows());
  }
  if (own.circuits.size() > 1) std::ranges::stable_sort(own.circuits, {}, &CircuitChange::at);
  needs_.follow(own.needs, own.circuits, own.record.events);
  own.needs.clear();
  if (own.circuits.empty() && own.traffic.empty() && !restates) return;
  batch_.clear();
  for (const TrafficChange& change : own.traffic) {
    const Duration at = change.at - kTraceStart;
    if (change.is_flow()) {
      batch_.steps.push_back({.src = change.src, .start = at, .flows = 1});
      batch_.flows.push_back({change.line, change.dst, change.flow, change.servers});
    } else if (const Rate rate = to_rate(change.rate); rate != Rate()) {
      batch_.edges.push_back({change.src, change.dst, at, rate});
    }
  }
  batch_.trace_start = kTraceStart;
  loads_.note(window.end, batch_);
  const auto expect = [&](const CircuitChange& change) { agent_.expect(change.circuit.src); };
  for_each_ahead<4>(std::span(own.circuits), expect, [&](const CircuitChange& change) {
    const auto [spine, src, dst] = change.circuit;
    if (change.of_traffic) loads_.change_circuit(change.at, src, spine, change.up ? dst : kNoTor);
    if (change.of_grant) agent_.follow(change);
  });
  std::erase_if(own.circuits, [](const CircuitChange& change) { return !change.of_traffic; });
  // A real host keeps back the last read, of which it may have more to hear.
  LoadReport report = loads_.report(window.end, window.end + site_.fabric.data_plane.counter_period(), false);
  own.loads = std::move(report.changes);
  if (restates) own.restated_from = report.from;
}

void Host::send(Window& window) {
  Window::OfHost& own = window.hosts[id_];
  senders_.expect(own.traffic, own.circuits);
  senders_.hear(window.end, own.answer);
  for (const Orders& orders : window.orders) {
    senders_.run_until(std::min(orders.at, window.sent_until));
    senders_.set_outages(Outages().with(site_.fabric, orders.drains));
    receivers_.paths_changed(orders.at, senders_.paths());
  }
  senders_.run_until(window.sent_until);
  // A real host settles a flow's first read only together with its second, so that a flow which has ended by
  // then is never reported.
  const Time first_read = senders_.newest_flows_read_at();
  flow_reads_.held_from =
      first_read + site_.fabric.data_plane.counter_period() > window.sent_until ? first_read : kNever;
  agent_.hear_of_queues(window.end, window.all_hosts_busy, senders_.unsteady(), senders_.reallotted());
  senders_.reallotted().clear();
  senders_.unsteady().clear();
}

void Host::hand_over(Window& window) {
  Window::OfHost& own = window.hosts[id_];
  own.sent_any = senders_.outlet().hand_over(own.sent);
  own.stepped_until = senders_.stepped_until();
}

void Host::receive(Window& window) {
  Time stepped_until = kLongAgo;
  for (Window::OfHost& from : window.hosts) {
    if (from.sent_any) receivers_.collect(from.sent[id_]);
    stepped_until = std::max(stepped_until, from.stepped_until);
  }
  receivers_.run_until(window.end, window.sent_until, stepped_until);
}

Overflow Host::overflow() const {
  Overflow all{sent_.dropped[DropCause::kBufferOverflow]};
  all.dropped += received_.dropped[DropCause::kBufferOverflow] - ByteCounter();
  for (const TorId tor : site_.layout.tors_of(id_))
    all.queued += site_.fabric.buffer - senders_.free_buffer(tor);
  return all;
}

void Host::record_sent(Window& window, bool is_last) {
  Record& record = window.hosts[id_].record;
  senders_.take_events(record.events);
  record.ledger = sent_;
  senders_.describe(is_last || window.ends_warm_up, record.host.emplace());
}

void Host::record_received(Window& window, bool is_last) {
  Record& record = window.hosts[id_].record;
  receivers_.take_events(record.events);
  ByteTotals totals;
  for (const Ledger& ledger : {record.ledger, received_}) totals.add_growth({}, ledger);
  record.ledger = totals.as_ledger();
  record.incarnation = kBoot;
  record.as_of = window.end;
  if (!is_last && !window.ends_warm_up) return;
  Queueing queueing = senders_.queueing();
  HostRecord& tors = record.host.value();
  receivers_.add_totals(tors, queueing);
  if (!is_last) return;
  tors.queueing_mib_us = queueing.mib_us();
  ByteCounter held;
  senders_.count_held(held);
  receivers_.count_held(held);
  record.held = held - ByteCounter();
}

}  // namespace heliostat::fast
