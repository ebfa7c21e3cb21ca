#include "emulation/switch/switch_node.h"

#include "agents/switch/agent.h"
#include "agents/switch/host_sessions.h"
#include "base/overloaded.h"
#include "emulation/switch/crossbar.h"
#include "emulation/switch/optics.h"
#include "emulation/switch/reported_light.h"
#include "protocol/recent_ledger.h"

namespace heliostat {
namespace {

class SwitchNode final : public Node, DownlinkPorts {
 public:
  // `device` is null unless the spine is demand-aware.
  template <class Device>
  SwitchNode(const Site& site, SpineId spine, const Boot& boot, const std::shared_ptr<Device>& device)
      : layout_(site.layout),
        boot_(boot.incarnation),
        driver_(device),
        sessions_(site, boot.incarnation, ledger_),
        agent_(device ? std::make_unique<Agent>(site, spine, boot, *device, sessions_) : nullptr),
        crossbar_(site, spine, device.get(), *this, ledger_) {}

  void receive(Time now, NodeId from, Message message, Outbox& out) override {
    std::visit(Overloaded{
                   [&](Uplink& uplink) { take(now, HostId(from.index), uplink, out); },
                   [&](SwitchCommand& command) {
                     if (agent_) agent_->obey(now, from, std::move(command), out);
                   },
                   [&](SwitchPrepare& prepare) {
                     if (agent_) agent_->prepare(now, from, prepare);
                   },
                   [&](ReadOptics&) {
                     if (agent_) optics_readers_.push_back(from);
                   },
                   [&](RecordRequest& request) { observers_.emplace_back(from, request); },
                   [](auto&) {},
               },
               message);
  }

  void disconnected(Time /*now*/, NodeId peer) override {
    if (peer.role == Role::kTor && peer.index < layout_.hosts) sessions_.disconnected(HostId(peer.index));
  }

  Time tick(Time now, Outbox& out) override {
    recent_.note(now, ledger_);
    sessions_.sweep(now);
    const Time moves_due = agent_ ? agent_->advance(now, out) : kNever;
    for (const HostId host : sessions_.pending_hosts()) crossbar_.ride_along(now, host);
    const Time frames_due = crossbar_.advance(now);
    const Time sweep_due = sessions_.flush(now, out);
    // After the flush, when no bytes are between the crossbar and the link accounts.
    for (const auto& [observer, request] : std::exchange(observers_, {}))
      out.send(observer, record(now, request));
    for (const NodeId reader : std::exchange(optics_readers_, {})) {
      OpticsView view{agent_->applied()};
      agent_->mover().read_optics(now, view);
      out.send(reader, std::move(view));
    }
    return std::min({moves_due, frames_due, sweep_due});
  }

  void measure(Time now, std::vector<Metric>& metrics) const override {
    sessions_.accounts().measure(metrics);
    metrics.push_back(Metric::gauge("switch_quiet_hosts", "ToR hosts that this spine cannot reach",
                                    sessions_.quiet_hosts()));
    if (agent_) agent_->measure(now, metrics);
  }

 private:
  Traffic& traffic_for(HostId host) override { return sessions_.pending(host).traffic; }

  void take(Time now, HostId host, Uplink& uplink, Outbox& out) {
    if (host.value >= layout_.hosts || !sessions_.admit(now, host, uplink, out)) return;
    if (!uplink.traffic.empty()) crossbar_.forward(now, host, std::move(uplink.traffic));
    for (const PortEpoch& release : uplink.releases) {
      if (agent_ && layout_.host_of(release.src) == host) agent_->mover().released(release);
    }
  }

  [[nodiscard]] Record record(Time now, const RecordRequest& request) const {
    Record record{.incarnation = boot_,
                  .as_of = now,
                  .ready = !agent_ || agent_->serving(now),
                  .applied = agent_ ? agent_->applied() : Epoch(),
                  .held = crossbar_.held()};
    sessions_.accounts().describe(record);
    record.recent = recent_.growth(ledger_);
    if (agent_ && request.known) agent_->events().fill(request, record);
    return record;
  }

  const Layout& layout_;
  Incarnation boot_;
  std::shared_ptr<SwitchDriver> driver_;
  Ledger ledger_;
  RecentLedger recent_;
  HostSessions sessions_;
  std::unique_ptr<Agent> agent_;
  Crossbar crossbar_;
  std::vector<std::pair<NodeId, RecordRequest>> observers_;
  std::vector<NodeId> optics_readers_;
};

}  // namespace

std::unique_ptr<Node> make_switch(const Site& site, SpineId spine, const Boot& boot) {
  if (site.fabric.kind_of(spine) != SpineKind::kDemandAware)
    return std::make_unique<SwitchNode>(site, spine, boot, std::shared_ptr<Optics>());
  return make_switch(site, spine, boot, std::make_shared<Optics>(site.fabric, spine.value));
}

std::unique_ptr<Node> make_switch(const Site& site, SpineId spine, const Boot& boot,
                                  const std::shared_ptr<Optics>& optics) {
  optics->attach(boot.now);
  return std::make_unique<SwitchNode>(site, spine, boot, optics);
}

std::unique_ptr<Node> make_driven_switch(const Site& site, SpineId spine, const Boot& boot,
                                         std::unique_ptr<SwitchDriver> driver) {
  return std::make_unique<SwitchNode>(site, spine, boot,
                                      std::make_shared<ReportedLight>(site.fabric, std::move(driver)));
}

}  // namespace heliostat
