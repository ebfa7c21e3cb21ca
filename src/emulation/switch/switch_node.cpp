#include "emulation/switch/switch_node.h"

#include "agents/switch/agent.h"
#include "base/check.h"
#include "emulation/switch/cabled_light.h"
#include "emulation/switch/crossbar.h"
#include "emulation/switch/grant_audit.h"
#include "emulation/switch/host_links.h"
#include "emulation/switch/optics.h"
#include "emulation/switch/reported_light.h"
#include "protocol/pair_book.h"

namespace heliostat {
namespace {

// A demand-aware spine's devices: as its agent drives them, and as the audit sees them.
struct SpineDevices {
  void add(const auto& device) {
    drivers.push_back(device);
    lights.push_back(device.get());
  }
  void add_emulated(Time now, const std::shared_ptr<Optics>& optics) {
    optics->attach(now);
    add(optics);
  }

  SwitchDrivers drivers;
  std::vector<Light*> lights;
};

// Carries emulated frames. On a demand-aware spine it also holds the agent, and audits its grants.
class SwitchNode final : public Node {
 public:
  // There are no devices unless the spine is demand-aware.
  SwitchNode(const Site& site, SpineId spine, const Boot& boot, SpineDevices devices,
             std::unique_ptr<LinkSolver> solver = nullptr)
      : site_(site),
        spine_(spine),
        lights_(std::move(devices.lights)),
        boot_(boot.incarnation),
        links_(site, boot.incarnation, ledger_),
        crossbar_(site, spine, links_, ledger_, std::move(solver)) {
    if (lights_.empty()) return;
    agent_.emplace(site, spine, boot, std::move(devices.drivers));
    if (!site.cabling.plain()) cabled_light_.emplace(site.cabling, site.fabric.tors, spine, lights_);
    audit_.emplace(site, boot.incarnation, cabled_light_ ? *cabled_light_ : *lights_.front(), ledger_);
  }

  void receive(Time now, NodeId from, Message message, Outbox& out) override {
    if (auto* frames = std::get_if<Frames>(&message)) {
      if (is_host(from)) take(now, HostId(from.index), *frames);
    } else if (std::holds_alternative<LinkBeat>(message)) {
      if (is_host(from)) links_.admit_beat(now, HostId(from.index));
    } else if (const auto* request = std::get_if<RecordRequest>(&message)) {
      observers_.emplace_back(from, *request);
    } else if (const auto* fault = std::get_if<DeviceFault>(&message)) {
      inject(*fault);
    } else if (const auto* port_fault = std::get_if<PortFault>(&message)) {
      inject(*port_fault);
    } else if (life_ != Life::kServing) {
      if (const auto* uplink = std::get_if<Uplink>(&message)) end_session(from, *uplink, out);
    } else if (agent_) {
      if (const auto* uplink = std::get_if<Uplink>(&message); uplink != nullptr && is_host(from))
        heard_.push_back({now, HostId(from.index), *uplink});
      agent_->receive(now, from, std::move(message), out);
    }
  }

  void disconnected(Time now, NodeId peer) override {
    if (is_host(peer)) links_.disconnected(HostId(peer.index));
    if (agent_) agent_->disconnected(now, peer);
  }

  void keyring_changed(const HeldKeyring& held) override {
    if (agent_) agent_->keyring_changed(held);
  }
  void kept(Time now, KeptPart part, std::string_view bytes) override {
    if (agent_) agent_->kept(now, part, bytes);
  }

  void prepare_to_restart() override { life_ = std::max(life_, Life::kAskedToLeave); }
  [[nodiscard]] bool ready_to_stop() const override {
    return life_ == Life::kServing ||
           (life_ == Life::kLeaving && links_.has_left() && crossbar_.held() == Bytes());
  }

  Time tick(Time now, Outbox& out) override {
    if (life_ == Life::kAskedToLeave) {
      life_ = Life::kLeaving;
      links_.leave(now, spine_);
    }
    const Time agent_due = agent_ && life_ == Life::kServing ? tick_agent(now, out) : kNever;
    const Time frames_due = crossbar_.advance(now);
    links_.pass_on(crossbar_.passed_until(now));
    const Time links_due = links_.flush(now, out);
    // After the flush, when no bytes are between the crossbar and the link accounts.
    for (const auto& [observer, request] : std::exchange(observers_, {})) {
      Record answer = record(now, request);
      if (site_.pairs != nullptr) site_.pairs->answer(observer, request, answer);
      out.send(observer, std::move(answer));
    }
    return std::min({agent_due, frames_due, links_due});
  }

  void measure(Time now, std::vector<Metric>& metrics) const override {
    links_.accounts().measure(metrics);
    if (agent_) return agent_->measure(now, metrics);
    metrics.push_back(SwitchAgent::quiet_hosts_metric(links_.quiet_hosts()));
  }

 private:
  // Emulated frames pass through the process, so before a restart it outlives its agent, until they stop.
  enum class Life : std::uint8_t { kServing, kAskedToLeave, kLeaving };

  // For the audit, which no host should wait for.
  template <class Link>
  struct Copy {
    Time at;
    HostId host;
    Link message;
  };

  [[nodiscard]] bool is_host(NodeId node) const {
    return node.role == Role::kTor && node.index < site_.layout.hosts;
  }

  // Null unless it is one of this spine's, and is emulated here.
  [[nodiscard]] Optics* emulated(DeviceId device) const {
    if (site_.cabling.spine_of(device) != spine_) return nullptr;
    const std::span<const DeviceId> all = site_.cabling.devices(spine_);
    return dynamic_cast<Optics*>(lights_[std::ranges::find(all, device) - all.begin()]);
  }

  void inject(const PortFault& fault) {
    if (!agent_ || !site_.cabling.has_port(spine_, fault.tor)) return;
    crossbar_.set_loss(fault);
    const SpineCabling::End entry = SpineCabling(site_.cabling, site_.fabric.tors, spine_).entry(fault.tor);
    if (Optics* optics = emulated(site_.cabling.entry(spine_, fault.tor).device))
      optics->set_failed({entry.port, false}, fault.failed);
  }

  void inject(const DeviceFault& fault) {
    Optics* optics = emulated(fault.device);
    if (optics == nullptr) return;
    fault.loses_power ? optics->reboot() : optics->set_reachable(false);
    optics->set_reachable(fault.answers);
  }

  // The host takes its circuits down, as it would if the process had ended.
  void end_session(NodeId host, const Uplink& uplink, Outbox& out) const {
    out.send(host, Downlink{.header = {boot_, uplink.header.sender, uplink.header.session}, .closed = true});
  }

  void take(Time now, HostId host, Frames& frames) {
    if (!links_.admit(now, host, frames) || frames.traffic.empty()) return;
    if (audit_) {
      update_audit(now);
      audit_->screen(now, host, frames);
    }
    crossbar_.forward(now, host, std::move(frames.traffic));
  }

  Time tick_agent(Time now, Outbox& out) {
    const std::size_t before = out.messages.size();
    agent_->tell_hosts(now, out);
    for (const Envelope& sent : out.messages | std::views::drop(before)) {
      if (const auto* downlink = std::get_if<Downlink>(&sent.message))
        told_.push_back({now, HostId(sent.peer.index), *downlink});
    }
    out.flush();
    update_audit(now);
    return agent_->finish_tick(now, out);
  }

  void update_audit(Time now) {
    for (const auto& [at, host, uplink] : heard_) audit_->heard(at, host, uplink);
    audit_->watch_light(now);
    for (const auto& [at, host, downlink] : told_) audit_->told(at, host, downlink);
    heard_.clear();
    told_.clear();
  }

  [[nodiscard]] Record record(Time now, const RecordRequest& request) const {
    Record record =
        agent_ ? agent_->record(now, request) : Record{.incarnation = boot_, .as_of = now, .ready = true};
    record.held = crossbar_.held();
    links_.accounts().describe(record);
    return record;
  }

  const Site& site_;
  SpineId spine_;
  std::vector<Light*> lights_;  // The agent keeps them alive.
  Incarnation boot_;
  Life life_ = Life::kServing;
  Ledger ledger_;
  HostLinks links_;
  Crossbar crossbar_;
  std::optional<SwitchAgent> agent_;
  std::optional<CabledLight> cabled_light_;
  std::optional<GrantAudit> audit_;
  std::vector<Copy<Uplink>> heard_;
  std::vector<Copy<Downlink>> told_;
  std::vector<std::pair<NodeId, RecordRequest>> observers_;
};

}  // namespace

std::unique_ptr<Node> make_switch(const Site& site, SpineId spine, const Boot& boot) {
  if (site.fabric.kind_of(spine) != SpineKind::kDemandAware)
    return make_switch(site, spine, boot, std::unique_ptr<LinkSolver>());
  return make_switch(site, spine, boot, make_optics(site, spine, spine.value));
}

std::unique_ptr<Node> make_switch(const Site& site, SpineId spine, const Boot& boot,
                                  const SpineOptics& optics) {
  SpineDevices devices;
  for (const std::shared_ptr<Optics>& each : optics) devices.add_emulated(boot.now, each);
  return std::make_unique<SwitchNode>(site, spine, boot, std::move(devices));
}

std::unique_ptr<Node> make_switch(const Site& site, SpineId spine, const Boot& boot,
                                  std::unique_ptr<LinkSolver> solver) {
  return std::make_unique<SwitchNode>(site, spine, boot, SpineDevices(), std::move(solver));
}

std::unique_ptr<Node> make_driven_switch(const Site& site, SpineId spine, const Boot& boot,
                                         std::vector<std::unique_ptr<SwitchDriver>> drivers,
                                         std::unique_ptr<LinkSolver> solver) {
  if (!site.layout.emulated()) {
    HELIO_CHECK(std::ranges::none_of(drivers, std::logical_not()));
    SwitchDrivers shared(std::move_iterator(drivers.begin()), std::move_iterator(drivers.end()));
    return std::make_unique<SwitchAgent>(site, spine, boot, std::move(shared));
  }
  const SpineOptics optics = make_optics(site, spine, spine.value);
  HELIO_CHECK(drivers.size() == optics.size());
  SpineDevices devices;
  for (std::size_t place = 0; place < drivers.size(); ++place) {
    if (drivers[place]) {
      devices.add(std::make_shared<ReportedLight>(site.fabric.demand_aware.lock, optics[place]->ports(),
                                                  std::move(drivers[place])));
    } else {
      devices.add_emulated(boot.now, optics[place]);
    }
  }
  return std::make_unique<SwitchNode>(site, spine, boot, std::move(devices), std::move(solver));
}

}  // namespace heliostat
