#include <boost/container/flat_map.hpp>
#include <map>
#include <set>

#include "runtime/net/gateway_choice.h"
#include "runtime/net/gateway_route.h"
#include "runtime/system/log.h"

namespace heliostat {
namespace {

// A host sends to each switch through one gateway at a time, and loses nothing when it moves to another.
class HostRouting : public Routing {
 public:
  HostRouting(const Cluster& cluster, HostId host, Connections connections, Ports ports)
      : host_(host), ports_(std::move(ports)), checks_(cluster.site->fabric.control.heartbeat()) {
    const Fabric& fabric = cluster.site->fabric;
    const GatewayChoice choice(host, gateways_for(cluster, connections));
    for (const SpineId spine : cluster.site->switches()) {
      if (connections == Connections::kOnlyControl && fabric.kind_of(spine) != SpineKind::kDemandAware)
        continue;
      ways_.emplace(node_of(spine), Way{choice, {ports_, fabric.control, node_of(spine), choice.home()}});
    }
    ports_.mesh.keep_connected(home_ = choice.home());
  }

  bool relay(NodeId to, const Message& message) override {
    const auto way = ways_.find(to);
    if (way == ways_.end()) return false;
    way->second.route.send(message);
    return true;
  }

  bool take(NodeId from, const Frame& frame) override {
    if (from.role != Role::kGateway) return false;
    if (frame.header.kind == FrameKind::kHeartbeat) {
      take_heartbeat(from, frame);
      return news_ = true;
    }
    if (frame.header.kind == FrameKind::kBeats) return take_beats(from, frame);
    const auto found = ways_.find({Role::kSwitch, frame.header.far_end});
    if (found == ways_.end()) return frame.header.kind == FrameKind::kPeerGone;
    Way& way = found->second;
    if (frame.header.kind == FrameKind::kRelayed) {
      if (from == way.choice.current()) way.choice.heard(from);
      way.route.take(from, frame, false);
    } else if (from == way.route.gateway()) {
      way.route.lose_far_end();
    } else {
      way.route.doubt_far_end();
    }
    return true;
  }

  void lost(NodeId peer) override {
    if (peer.role != Role::kGateway) return;
    for (auto& [spine, way] : ways_) {
      way.choice.lost(peer);
      if (way.route.gateway() == peer) way.route.doubt_far_end();
    }
    news_ = true;
  }

  [[nodiscard]] std::vector<SpineId> detours() const override {
    std::vector<SpineId> spines;
    for (const auto& [spine, way] : ways_) {
      if (way.route.gateway() != home_) spines.emplace_back(spine.index);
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
      if (way.choice.current() != way.route.gateway()) {
        way.route.move_to(way.choice.current());
        ++moves[way.choice.current()];
      }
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
  static constexpr int kUsualSilentBeats = 2;
  static constexpr int kQuestionNumbers = 0xffff;

  struct Way {
    GatewayChoice choice;
    GatewayRoute route;
  };

  bool take_beats(NodeId from, const Frame& frame) {
    return BeatBundles::read(frame, [&](std::uint16_t index) {
      const auto way = ways_.find({Role::kSwitch, index});
      if (way == ways_.end()) return false;
      if (from == way->second.choice.current()) way->second.choice.heard(from);
      way->second.route.hear_far_end(from);
      ports_.deliver_beat(way->first);
      return true;
    });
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

  // Not at once, as the switches must first learn that it has been left. And later each time: under overload
  // the same gateways are asked again and again, and a handshake for each question would add to the load.
  void hang_up_on_idle() {
    for (auto entry = idle_checks_.begin(); entry != idle_checks_.end();) {
      auto& [gateway, checks] = *entry;
      const auto uses = [&](const auto& way) { return way.second.route.gateway() == entry->first; };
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
  Period checks_;
  NodeId home_;
  boost::container::flat_map<NodeId, Way> ways_;  // By switch.
  std::set<NodeId> asked_;                        // The candidates of the last tick.
  std::map<NodeId, int> idle_checks_;             // Of each other gateway that we have called.
  int most_idle_checks_ = GatewayChoice::kChecksPerTrial;
  std::uint16_t question_ = 1;  // It changes at each check.
  bool news_ = false;
};

}  // namespace

std::unique_ptr<Routing> make_host_routing(const Cluster& cluster, HostId host, Connections connections,
                                           Routing::Ports ports) {
  return std::make_unique<HostRouting>(cluster, host, connections, std::move(ports));
}

}  // namespace heliostat
