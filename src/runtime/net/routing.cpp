#include "runtime/net/routing.h"

#include "runtime/net/gateway_choice.h"
#include "runtime/system/log.h"

namespace heliostat {
namespace {

FrameHeader notice(FrameKind kind, std::uint32_t far_end = 0) {
  return {.kind = kind, .urgent = 0, .far_end = static_cast<std::uint16_t>(far_end)};
}

// A host sends to every switch through one gateway at a time.
class HostRouting : public Routing {
 public:
  HostRouting(const Cluster& cluster, HostId host, Ports ports)
      : fabric_(cluster.site->fabric),
        host_(host),
        ports_(std::move(ports)),
        choice_(host, cluster.count(Role::kGateway)) {
    ports_.mesh.keep_connected(choice_.home());
  }

  NodeId next_hop(NodeId to) override { return to.role == Role::kSwitch ? current_ : to; }

  bool take(NodeId from, const Frame& frame) override {
    const NodeId spine{Role::kSwitch, frame.header.far_end};
    if (from.role != Role::kGateway || spine.index >= fabric_.spine_count()) return false;
    choice_.heard(from);
    if (from != current_) return true;
    if (frame.header.kind == FrameKind::kRelayed) ports_.deliver(spine, frame.payload);
    if (frame.header.kind == FrameKind::kPeerGone) ports_.disconnected(spine);
    return true;
  }

  void lost(NodeId peer) override {
    choice_.lost(peer);
    if (peer == current_) lose_switches();
  }

  Time tick(Time now) override {
    const bool check_due = now >= check_at_;
    if (check_due) {
      choice_.check();
      check_at_ = now + fabric_.control.heartbeat();
    }
    if (choice_.current() != current_) {
      ports_.mesh.hang_up(std::exchange(current_, choice_.current()));
      log_line(node_of(host_).name(), "moved to " + current_.name());
      lose_switches();
    }
    const std::optional<NodeId> before = std::exchange(candidate_, choice_.candidate());
    if (before && before != candidate_ && before != current_) ports_.mesh.hang_up(*before);
    if (candidate_ && (check_due || before != candidate_))
      ports_.mesh.send(*candidate_, {.kind = FrameKind::kHeartbeat});
    return check_at_;
  }

 private:
  void lose_switches() {
    for (const SpineId spine : fabric_.spines()) ports_.disconnected(node_of(spine));
  }

  const Fabric& fabric_;
  HostId host_;
  Ports ports_;
  GatewayChoice choice_;
  NodeId current_ = choice_.current();  // These follow the choice at each tick.
  std::optional<NodeId> candidate_;
  Time check_at_;
};

// A switch answers each host the way that the host last spoke.
class SwitchRouting : public Routing {
 public:
  SwitchRouting(const Layout& layout, Ports ports) : ports_(std::move(ports)) {
    for (const HostId host : layout.all_hosts()) hops_.push_back(node_of(host));
  }

  NodeId next_hop(NodeId to) override { return is_host(to) ? hops_[to.index] : to; }

  void heard_directly(NodeId from) override {
    if (is_host(from)) hops_[from.index] = from;
  }

  bool take(NodeId from, const Frame& frame) override {
    const NodeId host{Role::kTor, frame.header.far_end};
    if (from.role != Role::kGateway || !is_host(host)) return false;
    if (frame.header.kind == FrameKind::kRelayed) {
      hops_[host.index] = from;
      ports_.deliver(host, frame.payload);
    }
    if (frame.header.kind == FrameKind::kPeerGone) forget(host, from);
    return true;
  }

  void lost(NodeId peer) override {
    if (peer.role != Role::kGateway) return;
    for (const HostId host : id_range<HostId>(0, hops_.size())) forget(node_of(host), peer);
  }

 private:
  [[nodiscard]] bool is_host(NodeId id) const { return id.role == Role::kTor && id.index < hops_.size(); }

  void forget(NodeId host, NodeId gateway) {
    if (hops_[host.index] != gateway) return;
    hops_[host.index] = host;
    ports_.disconnected(host);
  }

  Ports ports_;
  std::vector<NodeId> hops_;  // By host.
};

// A gateway copies frames from one connection to another, in order, without decoding them.
class GatewayRouting : public Routing {
 public:
  GatewayRouting(const Site& site, Mesh& mesh) : site_(site), mesh_(mesh) {}

  bool take(NodeId from, const Frame& frame) override {
    const bool upward = from.role == Role::kTor;
    if (upward && frame.header.kind == FrameKind::kHeartbeat) {
      if (reaches_a_switch()) mesh_.send(from, {.kind = FrameKind::kHeartbeat});
      return true;
    }
    if (frame.header.kind != FrameKind::kRelayed || (!upward && from.role != Role::kSwitch)) return false;
    FrameHeader header = frame.header;
    header.far_end = static_cast<std::uint16_t>(from.index);
    mesh_.send({upward ? Role::kSwitch : Role::kTor, frame.header.far_end}, header, frame.payload);
    return true;
  }

  void lost(NodeId peer) override {
    if (peer.role == Role::kSwitch) tell_hosts(notice(FrameKind::kPeerGone, peer.index));
    if (peer.role != Role::kTor) return;
    for (const SpineId spine : site_.fabric.spines())
      mesh_.send(node_of(spine), notice(FrameKind::kPeerGone, peer.index));
  }

  Time tick(Time now) override {
    if (now < next_heartbeat_) return next_heartbeat_;
    if (reaches_a_switch()) tell_hosts(notice(FrameKind::kHeartbeat));
    return next_heartbeat_ = now + site_.fabric.control.heartbeat() * 3 / 4;
  }

 private:
  // A gateway that does not keeps silent, so that its hosts leave it.
  [[nodiscard]] bool reaches_a_switch() const {
    return std::ranges::any_of(site_.fabric.spines(),
                               [&](SpineId spine) { return mesh_.connected(node_of(spine)); });
  }

  // The mesh drops frames for hosts that are not connected here.
  void tell_hosts(FrameHeader header) {
    for (const HostId host : site_.layout.all_hosts()) mesh_.send(node_of(host), header);
  }

  const Site& site_;
  Mesh& mesh_;
  Time next_heartbeat_;
};

}  // namespace

std::unique_ptr<Routing> make_routing(const Cluster& cluster, NodeId self, Routing::Ports ports) {
  if (self.role == Role::kGateway) return std::make_unique<GatewayRouting>(*cluster.site, ports.mesh);
  if (cluster.count(Role::kGateway) == 0) return std::make_unique<Routing>();
  if (self.role == Role::kTor)
    return std::make_unique<HostRouting>(cluster, HostId(self.index), std::move(ports));
  if (self.role == Role::kSwitch)
    return std::make_unique<SwitchRouting>(cluster.site->layout, std::move(ports));
  return std::make_unique<Routing>();
}

}  // namespace heliostat
