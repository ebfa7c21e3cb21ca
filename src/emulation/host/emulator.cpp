#include "emulation/host/emulator.h"

#include <algorithm>
#include <ranges>

#include "base/overloaded.h"
#include "protocol/pair_book.h"

namespace heliostat {

Emulator::Emulator(const Site& site, HostId host, const Boot& boot, HostChannel& channel, AgentAccess& agent,
                   Duration lag, Timing timing)
    : site_(site),
      host_(host),
      channel_(channel),
      agent_(agent),
      lag_(lag),
      links_(site, host, boot.incarnation, ledger_),
      flows_(site, host, *this),
      outlook_(timing == Timing::kReal ? std::make_unique<FlowOutlook>(site, host, flows_) : nullptr),
      plane_(site, host, boot, links_, outlook_ ? static_cast<ArrivalListener&>(*outlook_) : flows_, ledger_,
             events_),
      tap_(site.fabric, boot.incarnation, *this),
      early_(site, host, boot.incarnation, tap_) {}

bool Emulator::handles(const Message& message) {
  return std::holds_alternative<Frames>(message) || std::holds_alternative<LinkBeat>(message) ||
         std::holds_alternative<IngressRequest>(message) || std::holds_alternative<RecordRequest>(message) ||
         std::holds_alternative<ReadCounters>(message);
}

void Emulator::receive(Time now, NodeId from, Message message, Outbox& out) {
  std::visit(Overloaded{
                 [&](Frames& frames) {
                   const SpineId spine(from.index);
                   if (!is_spine(from) || !links_.admit(now, spine, frames) || frames.traffic.empty()) return;
                   for (const CircuitFrame& frame : frames.traffic.circuit_frames) {
                     if (frame.bad_packets > 0)
                       channel_.bad_packets.put({spine, frame.dst, frame.bad_packets, now - frame.span});
                   }
                   plane_.arrive(now, spine, std::move(frames.traffic), out);
                 },
                 [&](LinkBeat& /*beat*/) {
                   if (is_spine(from)) links_.admit_beat(now, SpineId(from.index));
                 },
                 [&](IngressRequest& request) {
                   if (auto* batch = std::get_if<ArrivalBatch>(&request.body))
                     return early_.add(now, from, std::move(*batch), out);
                   // A probe leaves at the horizon, by when its circuit was still up.
                   const bool probes = std::holds_alternative<SendProbe>(request.body);
                   plane_.serve(probes ? std::min(now, follow_agent()) : now, from, std::move(request), out);
                 },
                 [&](RecordRequest& request) { observers_.emplace_back(from, request); },
                 [&](ReadCounters& request) { out.send(from, counted(now, request)); },
                 [](auto&) {},
             },
             message);
}

void Emulator::disconnected(Time /*now*/, NodeId peer) {
  if (is_spine(peer)) links_.disconnected(SpineId(peer.index));
  if (peer.role == Role::kClient) plane_.client_left(peer);
}

Time Emulator::tick(Time now, Outbox& out) {
  missed_ += now - std::min(now, std::exchange(feeders_stay_until_, now + site_.fabric.control.lease));
  follow_orders(now);
  if (links_.sweep(now, plane_.held_from())) plane_.outages_changed(now);
  const Time horizon = std::min(now, follow_agent());
  while (std::optional<EarlyBatches::Due> due = early_.take(horizon)) {
    tap_.note_flows(due->batch);
    if (outlook_ && !due->batch.flows.empty()) outlook_->flows_began(now);
    plane_.serve(due->at, due->client, IngressRequest{std::move(due->batch)}, out);
  }
  tap_.forget_old(now);
  Time next = std::min(plane_.advance(now, horizon), early_.expire(now));
  if (outlook_) {
    // As far as a host that is not behind has settled.
    const DataPlaneSettings& settings = site_.fabric.data_plane;
    const Time until = std::min(horizon - settings.counter_period(), now - (3 * settings.arrival_notice));
    if (outlook_->due() <= now) outlook_->show(now, until, plane_.waiting_flows());
    next = std::min(next, outlook_->due());
  }
  if (const Time due = early_.next_due(); due != kNever) next = std::min(next, std::max(due, now) + lag_);
  next = std::min(next, links_.flush(now, out));
  std::vector<Event> events = events_.drain();
  if (std::ranges::any_of(observers_ | std::views::values, &RecordRequest::events))
    std::ranges::copy(plane_.take_bytes_moved(), std::back_inserter(events));
  channel_.events.put_all(events);
  show_queues(now);
  show_drops(now);
  // After the flush, when no bytes are between the queues and the link accounts.
  for (const auto& [observer, request] : std::exchange(observers_, {})) answer(now, observer, request, out);
  return next;
}

void Emulator::measure(Time now, std::vector<Metric>& metrics) const {
  links_.measure(metrics);
  agent_.call(now, [&](Time then, TorAgent& agent) { agent.measure(then, metrics); });
  // The agent knows only of the demand-aware spines.
  std::ranges::find(metrics, "tor_unusable_spines", &Metric::name)->value =
      static_cast<double>(std::ranges::count(links_.failures().spines, true));
  metrics.push_back(
      Metric::gauge("tor_held_bytes", "Bytes queued in this host's ToRs", plane_.buffered().value));
  metrics.push_back(Metric::gauge("tor_emulator_longest_lag_seconds",
                                  "The most that the emulated queues have been behind",
                                  in_ms(plane_.longest_lag()) / 1000));
}

CounterLog Emulator::counted(Time now, const ReadCounters& request) {
  CounterLog log = tap_.answer(now, request, [&] { return early_.counted_rates(); });
  log.missed = missed_;
  if (!request.wants_waiting || log.more) return log;
  std::vector<CountedChange>& waiting = log.waiting.emplace();
  for (const auto& [src, dst, since, servers, bytes] : plane_.waiting_flows())
    waiting.push_back({since, src, dst, {}, {}, bytes, servers});
  return log;
}

void Emulator::read(Time end, std::span<const RateChange> changes) {
  if (changes.empty()) return;  // The meter keeps its own timers, so the agent may sleep on.
  channel_.reads.put({end, {changes.begin(), changes.end()}});
  agent_.wake_by(end);
}

Time Emulator::follow_agent() {
  const Time horizon = channel_.horizon.load(std::memory_order_acquire);
  Time newest = horizon;
  for (const auto& [at, circuit, grant] : channel_.circuits.take()) {
    grant ? plane_.circuit_up(at, circuit, *grant) : plane_.circuit_down(at, circuit);
    if (outlook_) outlook_->change_circuit(at, circuit, grant.has_value());
    newest = std::max(newest, at);
  }
  return newest;
}

void Emulator::follow_orders(Time now) {
  const OrderProgress before = progress_;
  for (const HostOrders& orders : channel_.orders.take()) {
    links_.follow(now, orders);
    progress_.orders = orders.id;
  }
  progress_.drains_in_use = links_.drains_in_use();
  progress_.hosts_off = links_.hosts_off();
  progress_.lost_spines = links_.lost_spines(now);
  if (progress_ != before) channel_.progress.put(progress_);
}

void Emulator::show_queues(Time now) {
  if (now < show_queues_at_) return;
  show_queues_at_ = now + site_.fabric.data_plane.longest_step() / 2;
  channel_.dropped.store(ledger_.dropped[DropCause::kBufferOverflow], std::memory_order_relaxed);
  channel_.queued.store(plane_.buffered(), std::memory_order_relaxed);
  for (TorId tor = site_.layout.first_tor(host_); HostChannel::Queues & queues : channel_.queues) {
    queues.free_buffer.store(plane_.free_buffer(tor), std::memory_order_relaxed);
    queues.backlogged.store(plane_.backlogged(tor), std::memory_order_relaxed);
    tor = tor.next();
  }
}

// The agent reads these once a second.
void Emulator::show_drops(Time now) {
  if (now < show_drops_at_) return;
  show_drops_at_ = now + 100ms;
  for (TorId tor = site_.layout.first_tor(host_); HostChannel::Queues & queues : channel_.queues) {
    const TorTotals totals = plane_.totals(tor);
    queues.dropped.store(totals.dropped, std::memory_order_relaxed);
    queues.dropped_as_receiver.store(totals.dropped_as_receiver, std::memory_order_relaxed);
    tor = tor.next();
  }
}

void Emulator::answer(Time now, NodeId observer, const RecordRequest& request, Outbox& out) {
  Record record;
  agent_.call(now, [&](Time then, TorAgent& agent) {
    // Left for the next poll, these would be lost if the host died before it.
    for (Event& event : channel_.events.take()) agent.log(std::move(event));
    record = agent.record(then, observer, request);
  });
  record.held = plane_.held();
  links_.describe(record);
  plane_.describe(request, *record.host);
  if (site_.pairs != nullptr) site_.pairs->answer(observer, request, record);
  out.send(observer, std::move(record));
}

bool Emulator::is_spine(NodeId node) const {
  return node.role == Role::kSwitch && node.index < site_.fabric.switch_count();
}

}  // namespace heliostat
