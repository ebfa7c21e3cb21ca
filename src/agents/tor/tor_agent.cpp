#include "agents/tor/tor_agent.h"

#include "agents/tor/circuit_table.h"
#include "agents/tor/counter_watch.h"
#include "agents/tor/reporter.h"
#include "agents/tor/spine_sessions.h"
#include "base/overloaded.h"
#include "protocol/recent_ledger.h"

namespace heliostat {
namespace {

class TorAgent final : public Node, private LeaseListener {
 public:
  TorAgent(const Site& site, HostId host, const Boot& boot, const MakeTorDriver& make_driver)
      : layout_(site.layout),
        host_(host),
        spines_(site.fabric.spine_count()),
        boot_(boot.incarnation),
        sessions_(site, host, boot.incarnation, *this, ledger_),
        meter_(site, host),
        counters_(site, host, meter_),
        driver_(make_driver({counters_, sessions_, ledger_, events_})),
        in_band_(driver_->in_band()),
        circuits_(site, host, *driver_, meter_, events_),
        reporter_(site, host, boot, meter_, *driver_) {}

  void receive(Time now, NodeId from, Message message, Outbox& out) override {
    sessions_.expire(now);
    std::visit(Overloaded{
                   [&](Downlink& downlink) { take(now, SpineId(from.index), downlink, out); },
                   [&](IngressRequest& request) {
                     if (in_band_ != nullptr) in_band_->serve(now, from, std::move(request), out);
                   },
                   [&](ReportsHeard& heard) { reporter_.heard_by(now, from.index, heard); },
                   [&](RecordRequest& request) { observers_.emplace_back(from, request); },
                   [](auto&) {},
               },
               message);
  }

  void disconnected(Time now, NodeId peer) override {
    sessions_.expire(now);
    if (peer.role == Role::kSwitch && peer.index < spines_) sessions_.disconnected(now, SpineId(peer.index));
    if (peer.role == Role::kCollector) reporter_.disconnected(now, peer.index);
    if (peer.role == Role::kClient && in_band_ != nullptr) in_band_->client_left(peer);
  }

  Time tick(Time now, Outbox& out) override {
    recent_.note(now, ledger_);
    if (due_ <= now - kShortestStall) events_.add(HostStalled{now, now - due_});
    sessions_.expire(now);
    if (sessions_.sweep(now, out) && in_band_ != nullptr) in_band_->outages_changed(now);
    const Time driver_due = driver_->advance(now, out);
    std::erase_if(unreleased_, [&](const auto& port) { return release(port.first, port.second); });
    const Time reports_due = reporter_.advance(now, out);
    const Time sessions_due = sessions_.flush(now, out);
    // After the flush, when no bytes are between the queues and the link accounts.
    for (const auto& [observer, request] : std::exchange(observers_, {})) answer(now, observer, request, out);
    return due_ = std::max(now, std::min({driver_due, reports_due, sessions_due}));
  }

  void measure(Time /*now*/, std::vector<Metric>& metrics) const override {
    sessions_.accounts().measure(metrics);
    circuits_.measure(metrics);
    metrics.push_back(
        Metric::gauge("tor_held_bytes", "Bytes queued in this host's ToRs", driver_->held().value));
    metrics.push_back(Metric::gauge("tor_unusable_spines", "Spines that this host cannot use",
                                    sessions_.unusable_spines().size()));
  }

  [[nodiscard]] std::optional<Error> failure() const override { return driver_->failure(); }

 private:
  void lease_extended(SpineId spine, Time end) override { driver_->extend_lease(spine, end); }

  void lease_ended(Time at, SpineId spine) override {
    circuits_.remove_all(at, spine);
    std::erase_if(unreleased_, [&](const auto& port) { return port.first == spine; });
  }

  [[nodiscard]] bool draining(SpineId spine) const override {
    return std::ranges::any_of(layout_.tors_of(host_),
                               [&](TorId src) { return driver_->draining(spine, src); });
  }

  // Returns false if it is too early.
  bool release(SpineId spine, PortEpoch port) {
    if (driver_->draining(spine, port.src)) return false;
    sessions_.pending(spine).releases.push_back(port);
    return true;
  }

  void take(Time now, SpineId spine, Downlink& downlink, Outbox& out) {
    if (spine.value >= spines_ || !sessions_.admit(now, spine, downlink)) return;
    for (const Confirmation& confirmation : downlink.confirmations)
      circuits_.install(now, spine, confirmation);
    for (const PortEpoch& request : downlink.release_requests) {
      circuits_.remove(now, spine, request.src);
      if (!release(spine, request)) unreleased_.emplace_back(spine, request);
    }
    if (!downlink.traffic.empty() && in_band_ != nullptr)
      in_band_->arrive(now, spine, std::move(downlink.traffic), out);
  }

  void answer(Time now, NodeId observer, const RecordRequest& request, Outbox& out) {
    Record reply = record(now, request);
    if (request.events && request.feed != 0) events_.keep_for(observer, now, reply.first_event);
    out.send(observer, std::move(reply));
  }

  [[nodiscard]] Record record(Time now, const RecordRequest& request) const {
    Record record{.incarnation = boot_,
                  .as_of = now,
                  .ready = sessions_.whole() && reporter_.connected(),
                  .held = driver_->held(),
                  .host = HostRecord{.unusable_spines = sessions_.unusable_spines(),
                                     .retargets = circuits_.retargets()}};
    sessions_.accounts().describe(record);
    record.recent = recent_.growth(ledger_);
    if (in_band_ != nullptr) in_band_->describe(request, *record.host);
    if (request.details) record.host->lit = circuits_.lit();
    events_.fill(request, record);
    return record;
  }

  const Layout& layout_;
  HostId host_;
  std::size_t spines_;
  Incarnation boot_;
  Ledger ledger_;
  RecentLedger recent_;
  EventLog events_;
  SpineSessions sessions_;
  DemandMeter meter_;
  CounterWatch counters_;
  std::unique_ptr<TorDriver> driver_;
  InBandTraffic* in_band_;
  CircuitTable circuits_;
  Reporter reporter_;
  std::vector<std::pair<NodeId, RecordRequest>> observers_;
  std::vector<std::pair<SpineId, PortEpoch>> unreleased_;  // Asked for, and still draining.
  Time due_ = kNever;                                      // Of the next tick.
};

}  // namespace

std::unique_ptr<Node> make_tor_agent(const Site& site, HostId host, const Boot& boot,
                                     const MakeTorDriver& make_driver) {
  return std::make_unique<TorAgent>(site, host, boot, make_driver);
}

}  // namespace heliostat
