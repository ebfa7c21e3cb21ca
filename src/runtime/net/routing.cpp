#include "runtime/net/routing.h"

#include <boost/container/flat_map.hpp>
#include <map>
#include <set>

#include "runtime/net/beat_bundles.h"
#include "runtime/net/gateway_choice.h"
#include "runtime/net/gateway_route.h"
#include "runtime/system/log.h"

namespace heliostat {
namespace {

FrameHeader notice(FrameKind kind, std::uint32_t far_end = 0) {
  return {.kind = kind, .urgent = 0, .far_end = static_cast<std::uint16_t>(far_end)};
}

bool is_relayed(const Frame& frame) {
  return frame.header.kind == FrameKind::kRelayed || frame.header.kind == FrameKind::kHandover;
}

// A gateway's heartbeat to a host has a byte for each spine: 0 if it does not hear that, and otherwise one
// more than the beats since it last did. A host asks for one with a heartbeat of its own, whose `far_end` is
// a number that the answer repeats. Those that nobody asked for have 0. All other heartbeats are empty.
constexpr int kUsualSilentBeats = 2;
constexpr int kQuestionNumbers = 0xffff;

// Says when the next heartbeat has come.
class Beat {
 public:
  explicit Beat(Duration period) : period_(period) {}

  bool due(Time now) {
    if (now < next_) return false;
    next_ = now + period_;
    return true;
  }
  [[nodiscard]] Time next() const { return next_; }

 private:
  Duration period_;
  Time next_;
};

// A host sends to each switch through one gateway at a time.
class HostRouting : public Routing {
 public:
  HostRouting(const Cluster& cluster, HostId host, Ports ports)
      : host_(host), ports_(std::move(ports)), checks_(cluster.site->fabric.control.heartbeat()) {
    const GatewayChoice choice(host, cluster.count(Role::kGateway));
    for (const SpineId spine : cluster.site->switches())
      ways_.emplace(node_of(spine), Way{choice, {ports_, node_of(spine), choice.home()}});
    ports_.mesh.keep_connected(home_ = choice.home());
  }

  NodeId next_hop(NodeId to) override {
    const auto way = ways_.find(to);
    return way != ways_.end() ? way->second.route.next_hop() : to;
  }

  [[nodiscard]] std::uint8_t move_number(NodeId to) const override {
    return ways_.at(to).route.move_number();
  }

  bool take(NodeId from, const Frame& frame) override {
    if (from.role != Role::kGateway) return false;
    if (frame.header.kind == FrameKind::kHeartbeat) {
      take_heartbeat(from, frame);
      return news_ = true;
    }
    if (frame.header.kind == FrameKind::kBeats) return take_beats(from, frame);
    const auto found = ways_.find({Role::kSwitch, frame.header.far_end});
    if (found == ways_.end()) return false;
    auto& [spine, way] = *found;
    if (is_relayed(frame)) {
      if (from == way.choice.current()) way.choice.heard(from);
      return way.route.take(from, frame);
    }
    if (way.route.lost(from)) ports_.disconnected(spine);
    return true;
  }

  void lost(NodeId peer) override {
    if (peer.role != Role::kGateway) return;
    for (auto& [spine, way] : ways_) {
      way.choice.lost(peer);
      if (way.route.lost(peer)) ports_.disconnected(spine);
    }
    news_ = true;
  }

  [[nodiscard]] std::vector<SpineId> detours() const override {
    std::vector<SpineId> spines;
    for (const auto& [spine, way] : ways_) {
      if (way.route.handing_over() || way.route.target() != home_) spines.emplace_back(spine.index);
    }
    return spines;
  }

  Time tick(Time now) override {
    const bool check_due = checks_.due(now);
    if (!std::exchange(news_, false) && !check_due) return checks_.next();
    if (check_due) question_ = 1 + (question_ % kQuestionNumbers);
    std::map<NodeId, int> moves;
    std::set<NodeId> candidates;
    for (auto& [spine, way] : ways_) {
      if (check_due) way.choice.check();
      if (check_due) way.route.check();
      if (follow_choice(spine, way)) ++moves[way.choice.current()];
      if (const std::optional<NodeId> candidate = way.choice.candidate()) candidates.insert(*candidate);
    }
    for (const auto& [gateway, count] : moves)
      log_line(node_of(host_).name(), fmt::format("moved to {} for {} switches", gateway.name(), count));
    for (const NodeId gateway : candidates) {
      if (gateway != home_) idle_checks_[gateway] = 0;
      if (check_due || !asked_.contains(gateway))
        ports_.mesh.send(gateway, {.kind = FrameKind::kHeartbeat, .far_end = question_});
    }
    asked_ = std::move(candidates);
    if (check_due) hang_up_on_idle();
    return checks_.next();
  }

 private:
  static constexpr int kMostIdleChecks = 128;

  struct Way {
    GatewayChoice choice;
    GatewayRoute route;
  };

  bool take_beats(NodeId from, const Frame& frame) {
    const auto spines = BeatBundles::read(frame, ways_.rbegin()->first.index + 1);
    if (!spines) return false;
    for (const std::uint16_t index : *spines) {
      const auto way = ways_.find({Role::kSwitch, index});
      if (way == ways_.end()) return false;
      if (from == way->second.choice.current()) way->second.choice.heard(from);
      ports_.deliver_beat(way->first);
    }
    return true;
  }

  void take_heartbeat(NodeId from, const Frame& frame) {
    // Nothing says for how long one that was not asked for has been on its way. Even a prompt answer may
    // cross one check.
    const int checks_since = (question_ + kQuestionNumbers - frame.header.far_end) % kQuestionNumbers;
    const int late =
        frame.header.far_end == 0 ? GatewayChoice::kMostChecksInDoubt : std::max(checks_since - 1, 0);
    const bool hears_some = frame.payload.find_first_not_of('\0') != std::string_view::npos;
    for (auto& [spine, way] : ways_) {
      if (spine.index < frame.payload.size() && frame.payload[spine.index] != 0) {
        way.choice.heard(from, late + std::max(frame.payload[spine.index] - 1 - kUsualSilentBeats, 0));
      } else if (hears_some) {
        way.choice.lacks(from);
      } else {
        way.choice.lacks_all(from);
      }
    }
  }

  // Returns whether a move has begun.
  bool follow_choice(NodeId spine, Way& way) const {
    const NodeId chosen = way.choice.current();
    if (chosen == way.route.target()) return false;
    if (way.choice.forced() || way.route.handing_over()) {
      way.route.move_to(chosen);
      ports_.disconnected(spine);
    } else {
      way.route.hand_over(chosen);
    }
    return true;
  }

  // Not at once, as the last frames of a handover may be under way. And later each time: under overload the
  // same gateways are asked again and again, and a handshake for each question would add to the load.
  void hang_up_on_idle() {
    for (auto entry = idle_checks_.begin(); entry != idle_checks_.end();) {
      auto& [gateway, checks] = *entry;
      const auto uses = [&](const auto& way) { return way.second.route.uses(entry->first); };
      checks = std::ranges::any_of(ways_, uses) ? 0 : checks + 1;
      const bool idle = checks > most_idle_checks_;
      if (idle) {
        ports_.mesh.hang_up(gateway);
        most_idle_checks_ = std::min(4 * most_idle_checks_, kMostIdleChecks);
      }
      entry = idle ? idle_checks_.erase(entry) : std::next(entry);
    }
  }

  HostId host_;
  Ports ports_;
  Beat checks_;
  NodeId home_;
  boost::container::flat_map<NodeId, Way> ways_;  // By switch.
  std::set<NodeId> asked_;                        // The candidates of the last tick.
  std::map<NodeId, int> idle_checks_;             // Of each other gateway that we have called.
  int most_idle_checks_ = GatewayChoice::kChecksPerTrial;
  std::uint16_t question_ = 1;  // It changes at each check.
  bool news_ = false;
};

// A switch answers each host the way that the host last spoke.
class SwitchRouting : public Routing {
 public:
  SwitchRouting(const Site& site, Ports ports)
      : ports_(std::move(ports)), checks_(site.fabric.control.heartbeat()) {
    for (const HostId host : site.layout.all_hosts())
      routes_.emplace_back(ports_, node_of(host), node_of(host));
  }

  NodeId next_hop(NodeId to) override { return is_host(to) ? routes_[to.index].next_hop() : to; }

  void heard_directly(NodeId from) override {
    if (is_host(from)) routes_[from.index].move_to(from);
  }

  bool take(NodeId from, const Frame& frame) override {
    const NodeId host{Role::kTor, frame.header.far_end};
    if (from.role != Role::kGateway || !is_host(host)) return false;
    if (frame.header.kind == FrameKind::kBeats) return take_beats(from, frame);
    if (is_relayed(frame)) return routes_[host.index].take(from, frame);
    if (frame.header.kind == FrameKind::kPeerGone) forget(host, from);
    if (frame.header.kind == FrameKind::kHeartbeat) ports_.mesh.send(from, notice(FrameKind::kHeartbeat));
    return true;
  }

  void lost(NodeId peer) override {
    if (peer.role != Role::kGateway) return;
    for (const HostId host : id_range<HostId>(0, routes_.size())) forget(node_of(host), peer);
  }

  Time tick(Time now) override {
    if (checks_.due(now)) std::ranges::for_each(routes_, &GatewayRoute::check);
    return checks_.next();
  }

 private:
  [[nodiscard]] bool is_host(NodeId id) const { return id.role == Role::kTor && id.index < routes_.size(); }

  bool take_beats(NodeId gateway, const Frame& frame) {
    const auto hosts = BeatBundles::read(frame, routes_.size());
    if (!hosts) return false;
    for (const std::uint16_t index : *hosts) {
      const NodeId host{Role::kTor, index};
      if (routes_[index].next_hop() == host) routes_[index].move_to(gateway);
      ports_.deliver_beat(host);
    }
    return true;
  }

  void forget(NodeId host, NodeId gateway) {
    GatewayRoute& route = routes_[host.index];
    if (!route.lost(gateway)) return;
    if (route.uses(gateway)) route.move_to(host);
    ports_.disconnected(host);
  }

  Ports ports_;
  Beat checks_;
  std::vector<GatewayRoute> routes_;  // By host.
};

// A gateway copies frames from one connection to another, in order, without decoding them. It tells its hosts
// which switches it hears, as a connection can outlast its link by seconds.
class GatewayRouting : public Routing {
 public:
  GatewayRouting(const Site& site, Mesh& mesh)
      : site_(site),
        mesh_(mesh),
        beats_(site.fabric.control.heartbeat() * 3 / 4),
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
    if (!is_relayed(frame)) return false;
    FrameHeader header = frame.header;
    header.far_end = static_cast<std::uint16_t>(from.index);
    mesh_.send({upward ? Role::kSwitch : Role::kTor, frame.header.far_end}, header, frame.payload);
    return true;
  }

  void lost(NodeId peer) override {
    if (peer.role == Role::kSwitch) {
      set_silence(peer.index, kSilentBeats);
      tell_hosts(notice(FrameKind::kPeerGone, peer.index));
    }
    if (peer.role != Role::kTor) return;
    for (const SpineId spine : site_.switches())
      mesh_.send(node_of(spine), notice(FrameKind::kPeerGone, peer.index));
  }

  Time tick(Time now) override {
    if (bundling_.due(now)) bundles_.send(mesh_);
    if (beats_.due(now)) beat();
    return std::min(beats_.next(), bundling_.next());
  }

 private:
  static constexpr int kSilentBeats = 6;  // About `quiet_after`.

  bool take_beats(NodeId from, const Frame& frame) {
    const bool upward = from.role == Role::kTor;
    const auto receivers = BeatBundles::read(frame, upward ? hears_.size() : site_.layout.hosts);
    if (!receivers) return false;
    for (const std::uint16_t index : *receivers)
      bundles_.add({upward ? Role::kSwitch : Role::kTor, index}, from.index);
    return true;
  }

  void beat() {
    for (const SpineId spine : site_.switches()) {
      const int silence = silent_beats_[spine.value];
      if (silence > 0 && mesh_.connected(node_of(spine)))
        mesh_.send(node_of(spine), notice(FrameKind::kHeartbeat));
      set_silence(spine.value, std::min(silence + 1, kSilentBeats));
    }
    tell_hosts(notice(FrameKind::kHeartbeat), hears_);
  }

  void set_silence(std::size_t spine, int beats) {
    silent_beats_.at(spine) = beats;
    hears_[spine] = static_cast<char>(beats < kSilentBeats ? 1 + beats : 0);
  }

  // The mesh drops frames for hosts that are not connected here.
  void tell_hosts(FrameHeader header, std::string_view payload = {}) {
    for (const HostId host : site_.layout.all_hosts()) mesh_.send(node_of(host), header, payload);
  }

  const Site& site_;
  Mesh& mesh_;
  Beat beats_;
  Beat bundling_;
  BeatBundles bundles_;
  std::string hears_;  // These two are by spine.
  std::vector<int> silent_beats_;
};

}  // namespace

std::unique_ptr<Routing> make_routing(const Cluster& cluster, NodeId self, Routing::Ports ports) {
  if (self.role == Role::kGateway) return std::make_unique<GatewayRouting>(*cluster.site, ports.mesh);
  if (cluster.count(Role::kGateway) == 0) return std::make_unique<Routing>();
  if (self.role == Role::kTor)
    return std::make_unique<HostRouting>(cluster, HostId(self.index), std::move(ports));
  if (self.role == Role::kSwitch) return std::make_unique<SwitchRouting>(*cluster.site, std::move(ports));
  return std::make_unique<Routing>();
}

}  // namespace heliostat
