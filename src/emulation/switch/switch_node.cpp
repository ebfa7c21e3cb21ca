#include "emulation/switch/switch_node.h"

#include "agents/switch/agent.h"
#include "emulation/switch/crossbar.h"
#include "emulation/switch/grant_audit.h"
#include "emulation/switch/host_links.h"
#include "emulation/switch/optics.h"
#include "emulation/switch/reported_light.h"

namespace heliostat {
namespace {

// Carries emulated frames. On a demand-aware spine it also holds the agent, and audits its grants.
class SwitchNode final : public Node {
 public:
  // `device` is null unless the spine is demand-aware.
  template <class Device>
  SwitchNode(const Site& site, SpineId spine, const Boot& boot, const std::shared_ptr<Device>& device,
             std::unique_ptr<LinkSolver> solver = nullptr)
      : layout_(site.layout),
        boot_(boot.incarnation),
        links_(site, boot.incarnation, ledger_),
        crossbar_(site, spine, links_, ledger_, std::move(solver)) {
    if (!device) return;
    agent_.emplace(site, spine, boot, device);
    audit_.emplace(site, boot.incarnation, *device, ledger_);
  }

  void receive(Time now, NodeId from, Message message, Outbox& out) override {
    if (auto* frames = std::get_if<Frames>(&message)) {
      if (is_host(from)) take(now, HostId(from.index), *frames);
    } else if (const auto* request = std::get_if<RecordRequest>(&message)) {
      observers_.emplace_back(from, *request);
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

  void kept(Time now, KeptPart part, std::string_view bytes) override {
    if (agent_) agent_->kept(now, part, bytes);
  }

  Time tick(Time now, Outbox& out) override {
    const Time agent_due = agent_ ? tick_agent(now, out) : kNever;
    links_.wake(now, crossbar_);
    const Time frames_due = crossbar_.advance(now);
    links_.pass_on(crossbar_.passed_until(now));
    const Time links_due = links_.flush(now, out);
    // After the flush, when no bytes are between the crossbar and the link accounts.
    for (const auto& [observer, request] : std::exchange(observers_, {}))
      out.send(observer, record(now, request));
    return std::min({agent_due, frames_due, links_due});
  }

  void measure(Time now, std::vector<Metric>& metrics) const override {
    links_.accounts().measure(metrics);
    if (agent_) return agent_->measure(now, metrics);
    metrics.push_back(SwitchAgent::quiet_hosts_metric(links_.quiet_hosts()));
  }

 private:
  // For the audit, which no host should wait for.
  template <class Link>
  struct Copy {
    Time at;
    HostId host;
    Link message;
  };

  [[nodiscard]] bool is_host(NodeId node) const {
    return node.role == Role::kTor && node.index < layout_.hosts;
  }

  void take(Time now, HostId host, Frames& frames) {
    links_.wake(now, crossbar_);
    if (!links_.admit(now, host, frames) || frames.traffic.empty()) return;
    if (audit_) {
      update_audit(now);
      audit_->screen(now, host, frames);
    }
    crossbar_.forward(host, std::move(frames.traffic));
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

  const Layout& layout_;
  Incarnation boot_;
  Ledger ledger_;
  HostLinks links_;
  Crossbar crossbar_;
  std::optional<SwitchAgent> agent_;
  std::optional<GrantAudit> audit_;
  std::vector<Copy<Uplink>> heard_;
  std::vector<Copy<Downlink>> told_;
  std::vector<std::pair<NodeId, RecordRequest>> observers_;
};

}  // namespace

std::unique_ptr<Node> make_switch(const Site& site, SpineId spine, const Boot& boot) {
  if (site.fabric.kind_of(spine) != SpineKind::kDemandAware)
    return make_switch(site, spine, boot, std::unique_ptr<LinkSolver>());
  return make_switch(site, spine, boot, std::make_shared<Optics>(site.fabric, spine.value));
}

std::unique_ptr<Node> make_switch(const Site& site, SpineId spine, const Boot& boot,
                                  const std::shared_ptr<Optics>& optics) {
  optics->attach(boot.now);
  return std::make_unique<SwitchNode>(site, spine, boot, optics);
}

std::unique_ptr<Node> make_switch(const Site& site, SpineId spine, const Boot& boot,
                                  std::unique_ptr<LinkSolver> solver) {
  return std::make_unique<SwitchNode>(site, spine, boot, std::shared_ptr<Optics>(), std::move(solver));
}

std::unique_ptr<Node> make_driven_switch(const Site& site, SpineId spine, const Boot& boot,
                                         std::unique_ptr<SwitchDriver> driver) {
  if (site.layout.first_switch > 0)
    return std::make_unique<SwitchAgent>(site, spine, boot, std::move(driver));
  return std::make_unique<SwitchNode>(site, spine, boot,
                                      std::make_shared<ReportedLight>(site.fabric, std::move(driver)));
}

}  // namespace heliostat
