#include "switch/switch_node.h"

#include "base/overloaded.h"
#include "switch/agent.h"
#include "switch/crossbar.h"
#include "switch/host_sessions.h"

namespace heliostat {
namespace {

// What only a demand-aware spine has.
struct Steering {
  Steering(const Site& site, SpineId spine, const Boot& boot, HostSessions& sessions)
      : optics(site.fabric), mover(site, spine, optics, sessions), agent(site, spine, boot, mover) {}

  Optics optics;
  Mover mover;
  Agent agent;
};

class SwitchNode final : public Node {
 public:
  SwitchNode(const Site& site, SpineId spine, const Boot& boot)
      : layout_(site.layout),
        boot_(boot.incarnation),
        sessions_(site, boot.incarnation, ledger_),
        steering_(site.fabric.kind_of(spine) == SpineKind::kDemandAware
                      ? std::make_unique<Steering>(site, spine, boot, sessions_)
                      : nullptr),
        crossbar_(site, spine, steering_ ? &steering_->optics : nullptr, sessions_, ledger_) {
    if (steering_) sessions_.lease_circuits(steering_->mover);
  }

  void receive(Time now, NodeId from, Message message, Outbox& out) override {
    std::visit(Overloaded{
                   [&](Uplink& uplink) { take(now, HostId(from.index), uplink, out); },
                   [&](SwitchCommand& command) {
                     if (steering_) steering_->agent.obey(now, from, std::move(command), out);
                   },
                   [&](SwitchPrepare& prepare) {
                     if (steering_) steering_->agent.prepare(now, from, prepare);
                   },
                   [&](ReadOptics&) {
                     if (steering_) optics_readers_.push_back(from);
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
    sessions_.sweep(now);
    const Time moves_due = steering_ ? steering_->agent.advance(now, out) : kNever;
    for (const HostId host : sessions_.pending_hosts()) crossbar_.ride_along(now, host);
    const Time frames_due = crossbar_.advance(now);
    const Time sweep_due = sessions_.flush(now, out);
    // After the flush, when no bytes are between the crossbar and the link accounts.
    for (const auto& [observer, request] : std::exchange(observers_, {}))
      out.send(observer, record(now, request));
    for (const NodeId reader : std::exchange(optics_readers_, {})) {
      OpticsView view{steering_->agent.applied()};
      steering_->mover.read_optics(now, view);
      out.send(reader, std::move(view));
    }
    return std::min({moves_due, frames_due, sweep_due});
  }

  void measure(Time /*now*/, std::vector<Metric>& metrics) const override {
    sessions_.accounts().measure(metrics);
    metrics.push_back(Metric::gauge("switch_quiet_hosts", "ToR hosts that this spine cannot reach",
                                    sessions_.quiet_hosts()));
    if (steering_) steering_->agent.measure(metrics);
  }

 private:
  void take(Time now, HostId host, Uplink& uplink, Outbox& out) {
    if (host.value >= layout_.hosts || !sessions_.admit(now, host, uplink, out)) return;
    if (!uplink.traffic.empty()) crossbar_.forward(now, host, std::move(uplink.traffic));
    for (const PortEpoch& release : uplink.releases) {
      if (steering_ && layout_.host_of(release.src) == host) steering_->mover.released(release);
    }
  }

  [[nodiscard]] Record record(Time now, const RecordRequest& request) const {
    Record record{.incarnation = boot_,
                  .as_of = now,
                  .ready = !steering_ || steering_->agent.serving(now),
                  .applied = steering_ ? steering_->agent.applied() : Epoch(),
                  .held = crossbar_.held()};
    sessions_.accounts().describe(record);
    if (steering_ && request.known) steering_->agent.events().fill(request, record);
    return record;
  }

  const Layout& layout_;
  Incarnation boot_;
  Ledger ledger_;
  HostSessions sessions_;
  std::unique_ptr<Steering> steering_;
  Crossbar crossbar_;
  std::vector<std::pair<NodeId, RecordRequest>> observers_;
  std::vector<NodeId> optics_readers_;
};

}  // namespace

std::unique_ptr<Node> make_switch(const Site& site, SpineId spine, const Boot& boot) {
  return std::make_unique<SwitchNode>(site, spine, boot);
}

}  // namespace heliostat
