#include "emulation/data_plane/tor_host.h"

#include "agents/tor/tor_agent.h"
#include "base/overloaded.h"
#include "emulation/data_plane/data_plane.h"
#include "emulation/data_plane/spine_links.h"

namespace heliostat {
namespace {

class EmulatedHost final : public Node {
 public:
  EmulatedHost(const Site& site, HostId host, const Boot& boot)
      : spines_(site.fabric.spine_count()),
        links_(site, host, boot.incarnation, ledger_),
        agent_(site, host, boot, [&](const TorAgentParts& agent) {
          auto plane =
              std::make_unique<DataPlane>(site, host, boot, links_, agent.arrivals, ledger_, agent.events);
          plane_ = plane.get();
          return plane;
        }) {}

  void receive(Time now, NodeId from, Message message, Outbox& out) override {
    agent_.expire_leases(now);
    std::visit(Overloaded{
                   [&](Frames& frames) { take(now, from, frames, out); },
                   [&](IngressRequest& request) { plane_->serve(now, from, std::move(request), out); },
                   [&](RecordRequest& request) { observers_.emplace_back(from, request); },
                   [&](auto& other) { agent_.receive(now, from, std::move(other), out); },
               },
               message);
  }

  void disconnected(Time now, NodeId peer) override {
    agent_.disconnected(now, peer);
    if (is_spine(peer)) links_.disconnected(SpineId(peer.index));
    if (peer.role == Role::kClient) plane_->client_left(peer);
  }

  Time tick(Time now, Outbox& out) override {
    if (links_.sweep(now)) plane_->outages_changed(now);
    const Time agent_due = agent_.tick(now, out);
    const Time links_due = links_.flush(now, out);
    // After the flush, when no bytes are between the queues and the link accounts.
    for (const auto& [observer, request] : std::exchange(observers_, {})) {
      Record record = agent_.record(now, observer, request);
      record.held = plane_->held();
      links_.describe(record);
      plane_->describe(request, *record.host);
      out.send(observer, std::move(record));
    }
    return std::min(agent_due, links_due);
  }

  void measure(Time now, std::vector<Metric>& metrics) const override {
    links_.measure(metrics);
    agent_.measure(now, metrics);
    // The agent knows only of the demand-aware spines.
    std::ranges::find(metrics, "tor_unusable_spines", &Metric::name)->value =
        static_cast<double>(std::ranges::count(links_.outages().spines, true));
    metrics.push_back(Metric::gauge("tor_held_bytes", "Bytes in the buffers of this host's ToRs",
                                    plane_->buffered().value));
  }

 private:
  [[nodiscard]] bool is_spine(NodeId node) const {
    return node.role == Role::kSwitch && node.index < spines_;
  }

  void take(Time now, NodeId from, Frames& frames, Outbox& out) {
    const SpineId spine(from.index);
    if (is_spine(from) && links_.admit(now, spine, frames) && !frames.traffic.empty())
      plane_->arrive(now, spine, std::move(frames.traffic), out);
  }

  std::size_t spines_;
  Ledger ledger_;
  SpineLinks links_;
  DataPlane* plane_ = nullptr;  // The agent's driver.
  TorAgent agent_;
  std::vector<std::pair<NodeId, RecordRequest>> observers_;
};

}  // namespace

std::unique_ptr<Node> make_tor_host(const Site& site, HostId host, const Boot& boot) {
  return std::make_unique<EmulatedHost>(site, host, boot);
}

}  // namespace heliostat
