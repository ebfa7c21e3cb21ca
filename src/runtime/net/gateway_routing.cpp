#include <set>

#include "runtime/net/routing.h"

namespace heliostat {
namespace {

// A gateway copies frames from one connection to another, in order, without decoding them. It tells its hosts
// which switches it hears, as a connection can outlast its link by seconds.
class GatewayRouting : public Routing {
 public:
  GatewayRouting(const Site& site, Mesh& mesh)
      : site_(site),
        mesh_(mesh),
        heartbeats_(site.fabric.control.heartbeat() * 3 / 4),
        bundling_(site.fabric.control.heartbeat() / 2),
        hears_(site.fabric.switch_count(), 0),
        silent_beats_(site.fabric.switch_count(), kSilentBeats) {}

  bool take(NodeId from, const Frame& frame) override {
    const bool upward = from.role == Role::kTor;
    if (!upward && from.role != Role::kSwitch) return false;
    if (!upward) set_silence(from.index, 0);
    if (frame.header.kind == FrameKind::kHeartbeat) {
      if (upward) mesh_.send(from, {.kind = FrameKind::kHeartbeat, .far_end = frame.header.far_end}, hears_);
      return true;
    }
    if (frame.header.kind == FrameKind::kBeats) return take_beats(from, frame);
    if (frame.header.kind != FrameKind::kRelayed) return false;
    FrameHeader header = frame.header;
    header.far_end = static_cast<std::uint16_t>(from.index);
    mesh_.send({upward ? Role::kSwitch : Role::kTor, frame.header.far_end}, header, frame.payload);
    return true;
  }

  void connected(NodeId peer) override {
    if (peer.role == Role::kTor) hosts_.insert(peer);
    if (peer.role == Role::kSwitch) switches_.insert(peer);
  }

  void lost(NodeId peer) override {
    if (switches_.erase(peer) > 0) {
      set_silence(peer.index, kSilentBeats);
      for (const NodeId host : hosts_) mesh_.send(host, notice(FrameKind::kPeerGone, peer.index));
    }
    if (hosts_.erase(peer) == 0) return;
    for (const NodeId spine : switches_) mesh_.send(spine, notice(FrameKind::kPeerGone, peer.index));
  }

  Time tick(Time now) override {
    if (bundling_.due(now)) bundles_.send(mesh_);
    if (heartbeats_.due(now)) send_heartbeats();
    return std::min(heartbeats_.next(), bundling_.next());
  }

 private:
  static constexpr int kSilentBeats = 6;  // About `quiet_after`.

  static FrameHeader notice(FrameKind kind, std::uint32_t far_end = 0) {
    return {.kind = kind, .urgent = 0, .far_end = static_cast<std::uint16_t>(far_end)};
  }

  bool take_beats(NodeId from, const Frame& frame) {
    const bool upward = from.role == Role::kTor;
    return BeatBundles::read(frame, [&](std::uint16_t index) {
      const NodeId to{upward ? Role::kSwitch : Role::kTor, index};
      if ((upward ? switches_ : hosts_).contains(to)) bundles_.add(to, from.index);
      return true;
    });
  }

  void send_heartbeats() {
    for (const SpineId spine : site_.switches()) {
      const int silence = silent_beats_[spine.value];
      if (silence > 0 && switches_.contains(node_of(spine)))
        mesh_.send(node_of(spine), notice(FrameKind::kHeartbeat));
      set_silence(spine.value, std::min(silence + 1, kSilentBeats));
    }
    for (const NodeId host : hosts_) mesh_.send(host, notice(FrameKind::kHeartbeat), hears_);
  }

  void set_silence(std::size_t spine, int beats) {
    silent_beats_.at(spine) = beats;
    hears_[spine] = static_cast<char>(beats < kSilentBeats ? 1 + beats : 0);
  }

  const Site& site_;
  Mesh& mesh_;
  Period heartbeats_;
  Period bundling_;
  BeatBundles bundles_;
  std::set<NodeId> hosts_;  // These two hold the peers that are connected.
  std::set<NodeId> switches_;
  std::string hears_;  // These two are by spine.
  std::vector<int> silent_beats_;
};

}  // namespace

std::unique_ptr<Routing> make_gateway_routing(const Site& site, Mesh& mesh) {
  return std::make_unique<GatewayRouting>(site, mesh);
}

}  // namespace heliostat
