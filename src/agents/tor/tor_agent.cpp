#include "agents/tor/tor_agent.h"

#include "base/overloaded.h"

namespace heliostat {

TorAgent::TorAgent(const Site& site, HostId host, const Boot& boot, const MakeTorDriver& make_driver)
    : site_(site),
      host_(host),
      boot_(boot.incarnation),
      sessions_(site, host, boot.incarnation, *this),
      meter_(site, host),
      steps_(site, host, tap_),
      driver_(make_driver({tap_, steps_, events_})),
      circuits_(site, host, *driver_, meter_, events_),
      orders_(site, boot),
      drains_(site, host, circuits_, *driver_, orders_),
      reporter_(site, host, boot, meter_, *driver_, drains_, sessions_),
      drops_(boot.now, site.layout.first_tor(host), site.layout.tors_of(host).size()) {
  read_intakes();
  if (orders_.orders().id != RequestId()) follow_orders(boot.now);
}

void TorAgent::follow_orders(Time now) {
  reporter_.follow(orders_.orders());
  drains_.follow(now);
}

void TorAgent::kept(Time /*now*/, KeptPart part, std::string_view bytes) {
  if (part == KeptPart::kDrains) orders_.kept(bytes);
}

void TorAgent::read_intakes() {
  for (const SpineId spine : site_.fabric.spines(SpineKind::kDemandAware))
    sessions_.set_intake(spine, driver_->intake(spine));
}

void TorAgent::receive(Time now, NodeId from, Message message, Outbox& out) {
  sessions_.expire(now);
  std::visit(Overloaded{
                 [&](Downlink& downlink) {
                   if (is_demand_aware_switch(from)) take(now, SpineId(from.index), downlink);
                 },
                 [&](ReportsHeard& heard) {
                   reporter_.heard_by(now, from.index, heard);
                   if (orders_.take(now, heard, out)) follow_orders(now);
                 },
                 [&](RecordRequest& request) { observers_.emplace_back(from, request); },
                 [&](ReadCounters& request) { recorders_[from] = request; },
                 [](auto&) {},
             },
             message);
}

void TorAgent::disconnected(Time now, NodeId peer) {
  sessions_.expire(now);
  if (is_demand_aware_switch(peer)) sessions_.disconnected(now, SpineId(peer.index));
  reporter_.disconnected(now, peer);
}

Time TorAgent::tick(Time now, Outbox& out) {
  if (due_ <= now - kShortestStall) events_.add(HostStalled{now, now - due_});
  sessions_.expire(now);
  sessions_.sweep(now, out);
  sessions_.flush(now, out);  // The releases that did not have to drain.
  out.flush();
  if (orders_.expire(now)) follow_orders(now);
  circuits_.keep_books();
  const Time driver_due = driver_->advance(now, out);
  if (std::vector<SpineId> lost = driver_->lost_spines(); lost != lost_spines_) {
    lost_spines_ = std::move(lost);
    events_.add(SpinesLost{now, lost_spines_});
  }
  read_intakes();
  for (const BadPackets& bad : driver_->take_bad_packets()) {
    if (const std::optional<Time> since = bad_packets_.add(now, bad))
      sessions_.pending(bad.spine).lossy.push_back({bad.tor, sessions_.switch_time(bad.spine, *since)});
  }
  std::erase_if(unreleased_, [&](const auto& port) { return release(port.first, port.second); });
  const Time sessions_due = sessions_.flush(now, out);
  steps_.expire(now);
  const Time meter_due = meter_.advance(now);
  const Time reports_due = reporter_.advance(now, out);
  drops_.note(now, *driver_);
  answer_recorders(now, out);
  for (const auto& [observer, request] : std::exchange(observers_, {}))
    out.send(observer, record(now, observer, request));
  return due_ =
             std::max(now, std::min({driver_due, meter_due, reports_due, sessions_due, orders_.lapses_at()}));
}

// An answer vouches for the rates up to now, so it waits for counters that are late. A recording counts the
// host as unheard from its last answer if no other comes, or if the next does not follow on.
void TorAgent::answer_recorders(Time now, Outbox& out) {
  const CounterCover cover = driver_->counter_cover(now);
  if (std::exchange(counter_gaps_, cover.gaps) != cover.gaps) tap_.break_off();
  if (driver_->unmetered()) recorders_.clear();
  if (!cover.late) {
    for (const auto& [recorder, request] : std::exchange(recorders_, {}))
      out.send(recorder, tap_.answer(now, request, [&] { return meter_.counted_rates(); }));
  }
  tap_.forget_old(now);
}

void TorAgent::measure(Time now, std::vector<Metric>& metrics) const {
  circuits_.measure(metrics);
  drops_.measure(now, metrics);
  metrics.push_back(Metric::gauge("tor_unusable_spines", "Spines that this host cannot use",
                                  sessions_.unusable_spines(now).size()));
}

void TorAgent::lease_ended(Time at, SpineId spine) {
  drains_.remove_all(at, spine);
  std::erase_if(unreleased_, [&](const auto& port) { return port.first == spine; });
}

bool TorAgent::draining(SpineId spine) const {
  return std::ranges::any_of(site_.layout.tors_of(host_),
                             [&](TorId src) { return driver_->draining(spine, src); });
}

bool TorAgent::is_demand_aware_switch(NodeId node) const {
  return node.role == Role::kSwitch && node.index >= site_.fabric.first_spine(SpineKind::kDemandAware) &&
         node.index < site_.fabric.spine_count();
}

void TorAgent::take(Time now, SpineId spine, const Downlink& downlink) {
  if (!sessions_.admit(now, spine, downlink)) return;
  const bool led_again = drains_.note_leaderless(spine, downlink.leaderless);
  for (const Confirmation& confirmation : downlink.confirmations) drains_.install(now, spine, confirmation);
  for (const PortRest rest : downlink.rests) circuits_.set_resting(now, spine, rest);
  for (const PortGrant& request : downlink.release_requests) {
    drains_.remove(now, spine, request.src);
    if (!release(spine, request)) unreleased_.emplace_back(spine, request);
  }
  if (led_again) drains_.install_withheld(now);
}

bool TorAgent::release(SpineId spine, PortGrant port) {
  if (driver_->draining(spine, port.src)) return false;
  sessions_.pending(spine).releases.push_back(port);
  return true;
}

Record TorAgent::record(Time now, NodeId observer, const RecordRequest& request) {
  Record record{.incarnation = boot_,
                .as_of = now,
                .host = HostRecord{.unusable_spines = sessions_.unusable_spines(now),
                                   .retargets = circuits_.retargets(),
                                   .steps = circuits_.step_totals()}};
  const auto drained = [&](SpineId spine) { return orders_.orders().drains.has({.spine = spine}); };
  record.ready = std::ranges::all_of(record.host->unusable_spines, drained) && reporter_.connected();
  record.faults = driver_->faults();
  record.host->uplink_faults = driver_->uplink_faults();
  if (orders_.long_unkept(now)) record.faults.emplace_back("cannot write the drains to its data folder");
  if (!orders_.known())
    record.faults.emplace_back(
        "cannot read the drains in its data folder, and uses no circuit until a leader repeats them");
  record.limits = driver_->limits();
  if (const std::optional<Duration> ago = request.drops_ago)
    record.host->drops = drops_.between(now - *ago - kDropWindow, now - *ago);
  if (request.details && request.circuits) record.host->lit = circuits_.lit();
  events_.fill(request, record);
  if (request.events && request.feed != 0) events_.keep_for(observer, now, record.first_event);
  return record;
}

}  // namespace heliostat
