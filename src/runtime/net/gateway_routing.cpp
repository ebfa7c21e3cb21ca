#include <boost/container/flat_map.hpp>

#include "runtime/net/beat_bundles.h"
#include "runtime/net/hearing.h"
#include "runtime/net/routing.h"

namespace heliostat {
namespace {

// A gateway copies frames from one connection to another, in order, without decoding them. It tells its hosts
// which switches it hears, and tells each side of deaths on the other.
class GatewayRouting : public Routing {
 public:
  GatewayRouting(const Site& site, RoutingPorts& ports)
      : site_(site),
        ports_(ports),
        heartbeats_(Hearing::beat(site.fabric.control)),
        bundling_(site.fabric.control.heartbeat() / 2) {}

  bool take(NodeId from, const Frame& frame) override {
    const bool upward = from.role == Role::kTor;
    if (!upward && from.role != Role::kSwitch) return false;
    if (!upward) set_silence(SpineId(from.index), 0);
    const NodeId far_end{upward ? Role::kSwitch : Role::kTor, frame.header.far_end};
    if (frame.header.kind == FrameKind::kHeartbeat) {
      if (upward)
        ports_.send(from, {.kind = FrameKind::kHeartbeat, .far_end = kAnswer}, hearing_.bytes(), {});
      return true;
    }
    if (frame.header.kind == FrameKind::kWitness) {
      if (ports_.connected(far_end)) notify(from, FrameKind::kWitness, far_end.index);
      return true;
    }
    if (upward) hosts_[from] = true;
    if (frame.header.kind == FrameKind::kBeats) return take_beats(from, far_end.role, frame);
    if (frame.header.kind != FrameKind::kRelayed) return false;
    FrameHeader header = frame.header;
    header.far_end = static_cast<std::uint16_t>(from.index);
    ports_.send(far_end, header, frame.payload, {});
    return true;
  }

  void connected(NodeId peer) override {
    if (peer.role == Role::kTor) hosts_[peer] = false;
    if (peer.role == Role::kSwitch) set_silence(SpineId(peer.index), 0);
  }

  void lost(NodeId peer) override {
    if (peer.role == Role::kSwitch && hearing_.is_connected(SpineId(peer.index))) {
      hearing_.disconnect(SpineId(peer.index));
      for (const auto& [host, uses] : hosts_) notify(host, FrameKind::kPeerGone, peer.index);
    }
    if (hosts_.erase(peer) == 0) return;
    for (const SpineId spine : site_.switches()) {
      if (hearing_.is_connected(spine)) notify(node_of(spine), FrameKind::kPeerGone, peer.index);
    }
  }

  Time tick(Time now) override {
    if (bundling_.due(now)) bundles_.send(ports_);
    if (heartbeats_.due(now)) send_heartbeats();
    return std::min(heartbeats_.next(), bundling_.next());
  }

 private:
  void notify(NodeId to, FrameKind kind, std::uint32_t far_end = 0, std::string_view payload = {}) {
    ports_.send(to, {.kind = kind, .urgent = 0, .far_end = static_cast<std::uint16_t>(far_end)}, payload, {});
  }

  bool take_beats(NodeId from, Role receivers, const Frame& frame) {
    return BeatBundles::read(frame, [&](std::uint16_t index) {
      if (ports_.connected({receivers, index})) bundles_.add({receivers, index}, from.index);
      return true;
    });
  }

  void send_heartbeats() {
    for (const SpineId spine : site_.switches()) {
      if (!hearing_.is_connected(spine)) continue;
      if (hearing_.silent_beats(spine) > 0) notify(node_of(spine), FrameKind::kHeartbeat);
      set_silence(spine, hearing_.silent_beats(spine) + 1);
    }
    if (!std::exchange(has_news_, false)) return;
    for (auto& [host, uses] : hosts_) {
      if (std::exchange(uses, false)) notify(host, FrameKind::kHeartbeat, 0, hearing_.bytes());
    }
  }

  void set_silence(SpineId spine, int beats) {
    const bool heard = hearing_.hears(spine);
    hearing_.set_silence(spine, beats);
    has_news_ |= heard != hearing_.hears(spine);
  }

  const Site& site_;
  RoutingPorts& ports_;
  Period heartbeats_;
  Period bundling_;
  BeatBundles bundles_;
  // Those that are connected, and whether each has sent anything by this gateway since it was last told news.
  // The others keep it as a spare, and can wait until they ask.
  boost::container::flat_map<NodeId, bool> hosts_;
  Hearing hearing_;
  bool has_news_ = false;
};

}  // namespace

std::unique_ptr<Routing> make_gateway_routing(const Site& site, RoutingPorts& ports) {
  return std::make_unique<GatewayRouting>(site, ports);
}

}  // namespace heliostat
