// The real routings of hosts, gateways and switches, on connections in virtual time.
#pragma once

#include <deque>
#include <map>
#include <random>
#include <set>

#include "protocol/link.h"
#include "runtime/net/routing.h"

namespace heliostat {

// Each step is a millisecond, in which a frame makes one hop. Hosts and switches send as their nodes would at
// rest: agents renew, switches answer, and emulated links beat.
class VirtualGateways {
 public:
  static constexpr Duration kStep = 1ms;

  struct Shape {
    std::uint32_t gateways = 6;
    std::uint32_t hosts = 1;
    Connections connections = Connections::kOnlyControl;
    std::uint64_t seed = 1;
    std::uint32_t demand_aware_spines = 2;
  };

  // What one process has had from one far end.
  struct Received {
    std::uint64_t messages = 0;
    std::uint64_t beats = 0;
    bool in_order = true;
    Time heard_at = kNever;
    Duration longest_silence{};
    std::vector<Duration> urgent_delays;
  };

  class Process final : public RoutingPorts {
   public:
    Process(VirtualGateways& world, NodeId own) : id(own), world_(world) {}

    [[nodiscard]] Time now() const override { return world_.now_; }
    std::uint64_t random() override { return world_.random_(); }
    void log(std::string /*line*/) override {}
    void send(NodeId hop, FrameHeader header, std::string_view head, std::string_view rest) override {
      if (!connected(hop) && id.role == Role::kTor) dialled.insert(hop);
      if (!connected(hop)) return;
      ++frames_out;
      if (header.kind == FrameKind::kRelayed) ++relayed_out;
      if (header.kind == FrameKind::kBeats) ++bundles_out;
      world_.post(id, hop, {Event::kFrame, {}, header, std::string(head).append(rest)});
    }
    [[nodiscard]] ClusterVersion version() const override { return kFirstClusterVersion; }
    [[nodiscard]] bool connected(NodeId hop) const override { return peers.contains(hop); }
    void keep_connected(NodeId hop) override { standing.insert(hop); }
    void hang_up(NodeId hop) override {
      dialled.erase(hop);
      if (peers.erase(hop) > 0) world_.post(id, hop, {Event::kClosed});
    }
    void refuse(Refusal /*cause*/) override { ++refused; }
    void deliver(NodeId far_end, std::string_view encoded) override {
      const Message message = decode_message(encoded, world_.site_.id_limits()).value();
      const auto* uplink = std::get_if<Uplink>(&message);
      const LinkHeader& header = uplink != nullptr ? uplink->header : std::get<Downlink>(message).header;
      Received& from = received[far_end];
      from.in_order &= header.sequence == from.messages++;
      if (is_urgent(message)) from.urgent_delays.push_back(now() - header.host_time);
      hear(from);
      if (uplink != nullptr && !is_urgent(message)) say(far_end, false);
    }
    void deliver_beat(NodeId far_end) override {
      ++received[far_end].beats;
      hear(received[far_end]);
    }
    void disconnected(NodeId far_end) override { told_dead.push_back(far_end); }

    void say(NodeId to, bool urgent) {
      const LinkHeader header{.sender = Incarnation(1), .sequence = sent[to], .host_time = now()};
      const std::vector<PortGrant> grants(urgent ? 1 : 0);
      const Message message = id.role == Role::kTor
                                  ? Message(Uplink{.header = header, .releases = grants})
                                  : Message(Downlink{.header = header, .release_requests = grants});
      if (routing->relay(to, message)) ++sent[to];
    }

    NodeId id;
    std::unique_ptr<Routing> routing;
    Time paused_until;
    Duration lag{};  // Added to all that it sends.
    std::set<NodeId> peers, standing, dialled;
    std::map<NodeId, std::uint64_t> sent;
    std::map<NodeId, Received> received;
    std::vector<NodeId> told_dead;
    std::size_t frames_out = 0, relayed_out = 0, bundles_out = 0, handshakes = 0, refused = 0;

   private:
    void hear(Received& from) const {
      if (from.heard_at != kNever)
        from.longest_silence = std::max(from.longest_silence, now() - from.heard_at);
      from.heard_at = now();
    }

    VirtualGateways& world_;
  };

  explicit VirtualGateways(Shape shape)
      : shape_(shape), site_(fabric(shape), {8, shape.hosts, 1}), random_(shape.seed) {
    for (const SpineId spine : site_.switches()) {
      if (!carries_only_control() || site_.fabric.kind_of(spine) == SpineKind::kDemandAware)
        switches_.push_back(start(node_of(spine)).id);
    }
    for (std::uint32_t index = 0; index < shape.gateways; ++index) start(gateway_numbered(index));
    for (const HostId host : site_.layout.all_hosts()) {
      const bool emulates = shape.connections == Connections::kWithoutControl;
      hosts_.push_back(start(emulates ? emulator_of(node_of(host)) : node_of(host)).id);
    }
    run(1s);
  }

  [[nodiscard]] const ControlSettings& control() const { return site_.fabric.control; }
  [[nodiscard]] const std::vector<NodeId>& hosts() const { return hosts_; }
  [[nodiscard]] const std::vector<NodeId>& switches() const { return switches_; }
  [[nodiscard]] Time now() const { return now_; }
  [[nodiscard]] bool runs(NodeId id) const { return processes_.contains(id); }
  Process& operator[](NodeId id) { return processes_.at(id); }

  Process& start(NodeId id) {
    Process& process = processes_.try_emplace(id, *this, id).first->second;
    const GatewayRange range{0, shape_.gateways};
    if (id.role == Role::kTor) {
      process.routing =
          make_host_routing(site_, HostId(process_of(id).index), shape_.connections, range, process);
    } else if (id.role == Role::kSwitch) {
      const bool divided = shape_.connections == Connections::kWithoutControl;
      process.routing =
          make_switch_routing(site_, divided ? GatewayRange{kOtherHalf, 1} : range, range, process);
      process.peers.insert(gateway_numbered(kOtherHalf));
    } else {
      process.routing = make_gateway_routing(site_, process);
      process.standing.insert(switches_.begin(), switches_.end());
    }
    return process;
  }
  // What it has written still arrives, and then its connections close.
  void kill(NodeId id) {
    for (const NodeId peer : processes_.at(id).peers) post(id, peer, {Event::kClosed});
    processes_.erase(id);
    std::erase_if(links_, [&](const auto& link) { return link.first.first == id; });
  }
  void pause(NodeId id, Duration span) { processes_.at(id).paused_until = now_ + span; }
  // Frames between the two wait, and a connection that is open stays so.
  void cut(NodeId one, NodeId other) { cuts_.insert(std::minmax(one, other)); }
  void heal() { cuts_.clear(); }

  void run(Duration span, const std::function<void()>& each_step = {}) {
    for (const Time end = now_ + span; now_ < end; now_ += kStep) {
      if (each_step) each_step();
      for (auto& [id, process] : processes_) {
        if (now_ >= process.paused_until) step(process);
      }
    }
  }

 private:
  // A gateway for control, which never fails, beside those for frames.
  static constexpr std::size_t kOtherHalf = 1000;

  struct Event {
    enum Kind : std::uint8_t { kOpened, kFrame, kClosed };
    Kind kind = kFrame;
    Time due;
    FrameHeader header;
    std::string payload;
  };

  static Fabric fabric(Shape shape) {
    Fabric made;
    made.tors = 8;
    made.statics.spines = made.rotors.spines = 1;
    made.demand_aware.spines = shape.demand_aware_spines;
    return made;
  }
  [[nodiscard]] bool carries_only_control() const { return shape_.connections == Connections::kOnlyControl; }
  [[nodiscard]] bool is_cut(NodeId one, NodeId other) const {
    return cuts_.contains(std::minmax(one, other));
  }

  void post(NodeId from, NodeId to, Event event) {
    if (!runs(to)) return;
    event.due = now_ + kStep + processes_.at(from).lag;
    links_[{to, from}].push_back(std::move(event));
  }

  void step(Process& process) {
    for (auto link = links_.lower_bound({process.id, NodeId{Role{}, 0}});
         link != links_.end() && link->first.first == process.id; ++link) {
      const NodeId from = link->first.second;
      for (auto& events = link->second;
           !events.empty() && events.front().due <= now_ && !is_cut(from, process.id); events.pop_front())
        take(process, from, events.front());
    }
    for (const NodeId peer : process.standing) dial(process, peer);
    for (const NodeId peer : std::set(process.dialled)) dial(process, peer);
    talk(process);
    process.routing->tick(now_);
  }

  static void take(Process& process, NodeId from, const Event& event) {
    if (event.kind == Event::kOpened && process.peers.insert(from).second) process.routing->connected(from);
    if (event.kind == Event::kClosed && process.peers.erase(from) > 0) process.routing->lost(from);
    if (event.kind == Event::kFrame && process.connected(from) &&
        !process.routing->take(from, {event.header, event.payload}))
      ++process.refused;
  }

  void dial(Process& process, NodeId peer) {
    if (process.connected(peer) || is_cut(process.id, peer)) return;
    if (!runs(peer)) {
      if (process.dialled.erase(peer) > 0) process.routing->lost(peer);
      return;
    }
    if (now_ < processes_.at(peer).paused_until) return;
    process.dialled.erase(peer);
    ++process.handshakes;
    post(process.id, peer, {Event::kOpened});
    take(process, peer, {Event::kOpened});
  }

  void talk(Process& process) {
    const Duration period =
        carries_only_control() ? renewal_period(control().lease, control()) : control().heartbeat();
    if (process.id.role == Role::kGateway || now_ < talk_at_[process.id]) return;
    talk_at_[process.id] = next_multiple(now_, period);
    const bool is_host = process.id.role == Role::kTor;
    for (const NodeId peer : is_host ? switches_ : hosts_) {
      if (!carries_only_control()) process.routing->relay(peer, LinkBeat{});
      if (is_host && (carries_only_control() || !process.sent.contains(peer))) process.say(peer, false);
    }
  }

  Shape shape_;
  Site site_;
  std::mt19937_64 random_;
  Time now_{1h};
  std::map<NodeId, Process> processes_;
  std::vector<NodeId> hosts_, switches_;
  std::map<std::pair<NodeId, NodeId>, std::deque<Event>> links_;  // By receiver, and then sender.
  std::set<std::pair<NodeId, NodeId>> cuts_;
  std::map<NodeId, Time> talk_at_;
};

}  // namespace heliostat
