#include "emulation/data_plane/data_plane.h"

#include "base/overloaded.h"
#include "emulation/data_plane/ingress_handler.h"
#include "emulation/data_plane/load_reporter.h"
#include "emulation/data_plane/probe_handler.h"
#include "emulation/data_plane/receivers.h"
#include "emulation/data_plane/sender.h"
#include "emulation/data_plane/step_merger.h"

namespace heliostat {
namespace {

// Each some 50 microseconds.
constexpr std::int64_t kWorkPerAdvance = 1000;  // In the senders' units.
// Slices grow only when so much waits that a host must be spending all its time between them.
constexpr std::size_t kMostSlicesInBacklog = 128;

}  // namespace

struct DataPlane::Parts {
  Parts(const Site& cluster, HostId host, const Boot& boot, UplinkPorts& uplinks,
        ArrivalListener& flow_arrivals, Ledger& ledger, EventLog& events)
      : site(cluster),
        first(site.layout.first_tor(host)),
        ports(uplinks),
        timeline(site.fabric, ledger),
        grain(site, host),
        paths(site, host),
        dispatcher(site, host, grain, paths, ports, ledger),
        reporter(site, host),
        rates(site, host),
        context{site,
                grain,
                paths,
                dispatcher,
                rates,
                flow_arrivals,
                ledger,
                TransitGuess(site.layout.tors_of(host).size()),
                static_cast<std::uint32_t>(boot.incarnation.value)},
        mergers(site.layout.tors_of(host).size()),
        receivers(site, host, grain.piece(), dispatcher, ledger, timeline, events),
        ingress(site, host, boot.incarnation, ledger, timeline),
        probes(site, host, paths, dispatcher, ports) {
    context.statuses.resize(site.layout.tors_of(host).size());
    for (const TorId tor : site.layout.tors_of(host)) senders.emplace_back(context, tor, senders.size());
  }

  [[nodiscard]] std::size_t index_of(TorId tor) const { return tor.value - first.value; }
  SenderStatus& status(TorId tor) { return context.statuses[index_of(tor)]; }
  Sender& sender(TorId tor) { return senders[index_of(tor)]; }

  // The ports may not be ready to answer while they and we are being constructed.
  void learn_outages(Time now) {
    if (std::exchange(knows_outages, true)) return;
    const std::optional<SpineId> last_model = paths.model_spine();
    paths.set_outages(ports.outages());
    if (paths.model_spine() != last_model) reporter.restate_now();
    receivers.paths_changed(now, paths, ports.awaits_links());
    for (Sender& each : senders) each.paths_changed();
    dispatcher.outages_changed();
    reporter_knows_outages = false;
    review_hold_at = kLongAgo;
    review_hold(now);
  }

  // A link may have fallen silent only because a process at its end, or a gateway, has stalled. A real link
  // would go on carrying traffic then. So if the streams might not fit without it, their steps are held back
  // until it is heard again or closes, and are then settled as if that had been known at once. Meanwhile the
  // link model goes on counting on it.
  void review_hold(Time now) {
    if (now < review_hold_at) return;
    review_hold_at = ports.awaits_links() ? now + site.fabric.data_plane.frame_period : kNever;
    const auto may_overflow = [&](TorId tor) {
      const Paths::Uplinks& left = paths.uplinks(tor);
      // By a relay, a byte takes two links.
      return reporter.stream_rate(tor) * 2 > left.rotor + left.statics + left.packet;
    };
    if (holds) {
      held_until = now;
      // What dates from a stall of this host's own goes at once, or repeated stalls would add up.
      const Time oldest = std::max(ingress.next_end(), ports.last_stall().until);
      held_back = now - std::clamp(oldest, now - longest_wait_for_stall(site.fabric), now);
    }
    holds = ports.awaits_links() &&
            (holds || std::ranges::any_of(site.layout.tors_of(site.layout.host_of(first)), may_overflow));
    if (holds || std::exchange(reporter_knows_outages, true)) return;
    // A stalled host settles its whole pause when it wakes, and needs rates for it.
    reporter.restate(ports.failures_but_stalls().with(site.fabric, ports.outages().drains));
  }

  void take(Time now, const ArrivalBatch& batch) {
    for (const ArrivalStep& step : batch.steps) {
      ++status(step.src).steps_to_take;
      status(step.src).has_had_flows |= step.flows > 0;
      mergers[index_of(step.src)].expect(now, feed_key(batch), batch.trace_start + step.start);
    }
    reporter.note(now, batch);
  }

  // A buffer's peak is that of the latest replay.
  void notice_feed(std::uint64_t feed) {
    if (std::exchange(last_feed, feed) == feed || ingress.feed(feed)) return;
    for (Sender& each : senders) each.restart_peak();
  }

  // For how long a ToR waits for a feed that said more would follow. What comes later finds its circuits gone
  // by.
  [[nodiscard]] Duration patience() const {
    return longest_wait_for_stall(site.fabric) + site.fabric.data_plane.longest_step();
  }

  // Returns a measure of the work.
  std::size_t take(Time now, const IngressHandler::Step& step) {
    struct {
      Time now;
      Sender& sender;
      std::size_t work = 0;
    } taking{now, sender(step.src)};
    StepMerger& merger = mergers[index_of(step.src)];
    merger.add(now, patience(), step.feed, step.arrivals, [&taking](const Sender::Arrivals& arrivals) {
      taking.work += taking.sender.take(taking.now, arrivals);
    });
    --status(step.src).steps_to_take;
    if (!merger.empty()) status(step.src).waiting_since = now;
    return taking.work;
  }

  [[nodiscard]] std::vector<WaitingFlow> waiting_flows() const {
    std::vector<WaitingFlow> flows;
    for (std::size_t index = 0; index < senders.size(); ++index) {
      senders[index].list_flows(flows);
      mergers[index].list_flows(TorId(first.value + index), flows);
    }
    ingress.list_flows(flows);
    return flows;
  }

  // With no grant, the circuit goes down.
  void change_circuit(Time at, const Circuit& circuit, std::optional<GrantId> grant) {
    in_use = true;
    const TorId dst = grant ? circuit.dst : kNoTor;
    sender(circuit.src).change_circuit(at, circuit.spine, dst, grant.value_or(GrantId()));
    reporter.change_circuit(at, circuit.src, circuit.spine, dst);
    dispatcher.relay_ports().change_circuit(at, circuit.src, circuit.spine, dst, grant.value_or(GrantId()));
    if (!status(circuit.src).has_had_flows) return;
    const auto port =
        static_cast<std::uint8_t>(circuit.spine.value - site.fabric.first_spine(SpineKind::kDemandAware));
    dispatcher.send(CircuitNote{circuit.src, circuit.dst, at, port, grant.has_value()});
  }

  Time report_load(Time now, Time horizon, bool busy) {
    if (reporter.next_report(now, busy) <= now) {
      if (reporter.restates()) reporter.restate_flows(waiting_flows());
      LoadReport report = reporter.report(now, horizon, busy);
      if (const auto spine = paths.model_spine())
        ports.traffic_for(*spine).load_reports.push_back(std::move(report));
    }
    return reporter.next_report(now, busy);
  }

  void hear(Time now, LoadAnswer& answer) {
    for (const TorRates& news : answer.rates) dispatcher.relay_ports().hear(now, news);
    receivers.hear(now, answer.rates);
    if (!rates.hear(now, answer)) reporter.restate_now();
    reporter.refused(answer.refused);
    at_relays.add(answer.queued_for_a_ms, 1ms);
    for (const RelayLoss& loss : answer.losses) receivers.lose(now, loss);
  }

  // With no working path but circuits there is no model, and nothing for it to tell.
  [[nodiscard]] Time known_until(Time now) const {
    if (holds) return now - longest_wait_for_stall(site.fabric);
    return std::min(released_until(now), paths.model_spine() ? rates.known_until(now) : kNever);
  }

  // A spine may have stopped unnoticed as a hold ends, and would take all the held steps with it. So they go
  // at twice their own pace, and the rest are held again once it is noticed.
  [[nodiscard]] Time released_until(Time now) const {
    return now < held_until + held_back ? now - (held_until + held_back - now) : kNever;
  }
  [[nodiscard]] Time when_released(Time end) const {
    const Time caught_up = held_until + held_back;
    return end < caught_up ? caught_up - ((caught_up - end) / 2) : caught_up;
  }

  // When the next step can be settled.
  Time next_step(Time now) {
    const Time end = ingress.next_end();
    if (end == kNever) return kNever;
    if (end <= known_until(now)) return now;
    if (holds) return end + longest_wait_for_stall(site.fabric);
    return std::max(when_released(end), paths.model_spine() ? rates.when_known(end) : kLongAgo);
  }

  const Site& site;
  TorId first;
  UplinkPorts& ports;
  bool in_use = false;  // It has been given traffic or a circuit.
  bool knows_outages = false;
  bool reporter_knows_outages = false;
  bool holds = false;
  Time held_until = kLongAgo;
  Duration held_back{};  // The span of the steps that waited then.
  Time review_hold_at = kNever;
  std::uint64_t last_feed = 0;
  ByteTimeline timeline;
  Grain grain;
  Paths paths;
  Dispatcher dispatcher;
  LoadReporter reporter;
  LinkRates rates;
  SenderContext context;
  std::vector<Sender> senders;
  std::vector<StepMerger> mergers;
  Receivers receivers;
  IngressHandler ingress;
  ProbeHandler probes;
  Queueing at_relays;  // Of any host, as far as the link model has told this one.
};

DataPlane::DataPlane(const Site& site, HostId host, const Boot& boot, UplinkPorts& ports,
                     ArrivalListener& flow_arrivals, Ledger& ledger, EventLog& events)
    : parts_(std::make_unique<Parts>(site, host, boot, ports, flow_arrivals, ledger, events)) {}

DataPlane::~DataPlane() = default;

void DataPlane::serve(Time now, NodeId client, IngressRequest request, Outbox& out) {
  const auto reply = [&](auto body) { out.send(client, IngressReply{std::move(body)}); };
  std::visit(Overloaded{
                 [&](IngressHello& hello) { reply(parts_->ingress.greet(now, hello)); },
                 [&](ArrivalBatch& batch) {
                   const bool wants_answer = batch.wants_answer;
                   parts_->in_use = true;
                   parts_->notice_feed(batch.feed);
                   const ArrivalAck ack = parts_->ingress.accept(
                       now, std::move(batch), [&](const ArrivalBatch& taken) { parts_->take(now, taken); });
                   if (wants_answer || !ack.known) reply(ack);
                 },
                 [&](AwaitProbe& await) {
                   parts_->probes.await(client, await.id);
                   reply(ProbeAwaited{await.id});
                 },
                 [&](SendProbe& probe) {
                   const ProbeRefused refusal{probe.id};
                   if (!send_probe(now, std::move(probe))) reply(refusal);
                 },
             },
             request.body);
}

void DataPlane::client_left(NodeId client) { parts_->probes.client_left(client); }

void DataPlane::arrive(Time now, SpineId spine, Traffic traffic, Outbox& out) {
  parts_->in_use = true;
  parts_->learn_outages(now);
  parts_->receivers.arrive(now, parts_->site.fabric.kind_of(spine), parts_->ports.clock(spine), traffic);
  for (LoadAnswer& answer : traffic.load_answers) {
    if (spine != parts_->paths.model_spine()) continue;
    parts_->hear(now, answer);
    if (std::exchange(coasting_, false)) sweep_at_ = std::min(sweep_at_, now);
  }
  for (Probe& probe : traffic.probes) parts_->probes.arrive(std::move(probe), out);
}

void DataPlane::circuit_up(Time at, const Circuit& circuit, GrantId grant) {
  parts_->change_circuit(at, circuit, grant);
}

void DataPlane::circuit_down(Time at, const Circuit& circuit) {
  parts_->change_circuit(at, circuit, std::nullopt);
}

void DataPlane::outages_changed(Time /*now*/) { parts_->knows_outages = false; }

Time DataPlane::advance(Time now, Time horizon) {
  // Routing around outages costs milliseconds, and they change thousands of times while a cluster starts.
  if (!parts_->in_use) return kNever;
  parts_->learn_outages(now);
  parts_->review_hold(now);
  parts_->dispatcher.relay_ports().set_horizon(horizon);
  const std::size_t share_of_backlog = parts_->ingress.waiting() / kMostSlicesInBacklog;
  const std::int64_t budget =
      settle(now, std::max(kWorkPerAdvance, static_cast<std::int64_t>(share_of_backlog)));
  const Time step_due = parts_->next_step(now);
  const bool caught_up = budget > 0 && step_due > now && (sweep_at_ > now || sweep(now, horizon, budget));
  const Time report_due = parts_->report_load(now, horizon, step_due != kNever || sweep_at_ != kNever);
  const Time next = std::min({step_due, report_due, parts_->dispatcher.advance(now),
                              parts_->receivers.advance(now, parts_->ports.last_stall())});
  return caught_up ? std::min(next, sweep_at_) : now;
}

Time DataPlane::held_from() {
  const Time end = parts_->ingress.next_end();
  return parts_->holds || end <= parts_->held_until ? end : kNever;
}

bool DataPlane::backlogged(TorId tor) const { return parts_->status(tor).backlogged; }

Bytes DataPlane::free_buffer(TorId tor) const {
  return parts_->site.fabric.buffer - parts_->status(tor).buffered;
}

Duration DataPlane::longest_lag() const { return parts_->grain.longest_lag(); }

Bytes DataPlane::buffered() const {
  Bytes total;
  for (const SenderStatus& status : parts_->context.statuses) total += status.buffered;
  return total;
}

Bytes DataPlane::held() const {
  ByteCounter held;
  parts_->ingress.count_held(held);
  const std::vector<Sender>& senders = parts_->senders;
  for (std::size_t index = 0; index < senders.size(); ++index) {
    if (index + 1 < senders.size()) senders[index + 1].prefetch();
    senders[index].count_held(held);
    parts_->mergers[index].count_held(held);
  }
  parts_->dispatcher.count_held(held);
  parts_->receivers.count_held(held);
  return held - ByteCounter();
}

std::vector<BytesMoved> DataPlane::take_bytes_moved() { return parts_->timeline.take(); }

std::int64_t DataPlane::booking_work() const { return parts_->receivers.work() + parts_->timeline.work(); }

std::optional<FeedRecord> DataPlane::feed(std::uint64_t id) const { return parts_->ingress.feed(id); }

void DataPlane::describe(const RecordRequest& request, HostRecord& record) const {
  record.feed = feed(request.feed);
  describe(request.details, record);
  // A process that is killed takes its tallies with it, so they are handed over about once a second.
  if (request.details && request.next_pair_note) std::ranges::for_each(parts_->senders, &Sender::book_pairs);
}

TorTotals DataPlane::totals(TorId tor) const {
  TorTotals totals = parts_->sender(tor).totals();
  totals.dropped += parts_->receivers.dropped(tor) - ByteCounter();
  totals.dropped_as_receiver = parts_->receivers.dropped(tor);
  totals.accepted += parts_->ingress.dropped(tor);
  totals.dropped += parts_->ingress.dropped(tor);
  return totals;
}

void DataPlane::describe(bool details, HostRecord& record) const {
  record.buffered = buffered();
  record.guessed = parts_->context.guessed;
  record.fullest_buffer = Bytes();
  Queueing queueing = parts_->at_relays;
  queueing.add(parts_->receivers.queueing());
  record.tors.clear();
  TorId tor = parts_->first;
  for (const Sender& sender : parts_->senders) {
    record.fullest_buffer = std::max(record.fullest_buffer, parts_->status(tor).buffered);
    queueing.add(sender.queueing());
    if (details) {
      sender.book_backlogged_pairs();
      record.tors.push_back(totals(tor));
    }
    tor = tor.next();
  }
  record.queueing_mib_us = queueing.mib_us();
}

bool DataPlane::send_probe(Time now, SendProbe request) {
  if (parts_->index_of(request.src) >= parts_->senders.size()) return false;
  parts_->in_use = true;
  parts_->learn_outages(now);
  const std::optional<GrantedPort> circuit = parts_->sender(request.src).ports().newest_to(request.dst);
  return parts_->probes.launch(now, std::move(request), circuit);
}

// A ToR's state has left the cache since its last step, and fetching it takes longer than the step.
std::int64_t DataPlane::settle(Time now, std::int64_t budget) {
  const Time known = std::min(parts_->known_until(now), kNever - 1ns);
  // A host is not behind for the time that it has waited for the link model. It is for the time by which
  // a batch came late, as feeders that are held up are short of the same processors.
  const Duration report_period = load_report_period(parts_->site);
  const Time reached_by = known == kNever - 1ns ? now - report_period : parts_->rates.known_before(now);
  TorId fetched = kNoTor;
  while (budget > 0 && parts_->ingress.next_end() <= known) {
    const IngressHandler::Step step = parts_->ingress.next();
    if (step.src != fetched) parts_->sender(step.src).prefetch();
    if (!step.upcoming.empty()) parts_->sender(fetched = step.upcoming.front().src).prefetch();
    parts_->grain.keep_pace(std::max(reached_by, step.came - report_period), step.due);
    budget -= static_cast<std::int64_t>(parts_->take(now, step));
    sweep_at_ = std::min(sweep_at_, now + parts_->site.fabric.data_plane.longest_step());
  }
  return budget;
}

bool DataPlane::sweep(Time now, Time horizon, std::int64_t budget) {
  const Fabric& fabric = parts_->site.fabric;
  // Stay behind what a feed may yet tell us.
  const Time until =
      std::min({horizon, now - 3 * fabric.data_plane.arrival_notice, parts_->known_until(now)});
  const Duration patience = parts_->patience();
  std::vector<Sender>& senders = parts_->senders;
  for (; swept_ < senders.size(); ++swept_) {
    if (budget <= 0) return false;
    const SenderStatus& status = parts_->context.statuses[swept_];
    if (status.fed() && (status.steps_to_take > 0 || now - status.waiting_since <= patience)) continue;
    if (StepMerger& merger = parts_->mergers[swept_]; !merger.empty())
      merger.flush([&](const Sender::Arrivals& arrivals) { senders[swept_].take(now, arrivals); });
    budget -= static_cast<std::int64_t>(senders[swept_].coast(until));
    coasting_ |= !senders[swept_].idle();
  }
  swept_ = 0;
  const bool idle =
      std::ranges::all_of(senders, &Sender::idle) && std::ranges::all_of(parts_->mergers, &StepMerger::empty);
  sweep_at_ = idle ? kNever : now + fabric.data_plane.longest_step();
  return true;
}

std::vector<WaitingFlow> DataPlane::waiting_flows() const { return parts_->waiting_flows(); }

}  // namespace heliostat
