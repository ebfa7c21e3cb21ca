#include "runtime/net/transport.h"

#include <map>
#include <random>

#include "protocol/report_stream.h"
#include "protocol/request_kinds.h"
#include "runtime/net/mesh.h"
#include "runtime/net/permissions.h"
#include "runtime/net/routing.h"
#include "runtime/system/clock.h"
#include "runtime/system/log.h"

namespace heliostat {
namespace {

class MeshTransport final : public Transport, private Mesh::Listener {
 public:
  MeshTransport(EventLoop& loop, const Cluster& cluster, NodeId self, std::unique_ptr<TlsContext> tls,
                Connections connections)
      : self_(self),
        site_(cluster.site),
        limits_(cluster.site->id_limits()),
        tls_(std::move(tls)),
        mesh_(loop, cluster, self, connections, *tls_, *this),
        routing_(make_routing(cluster, connections)),
        has_emulator_(cluster.site->layout.hosts, false) {
    encode_message(LinkBeat{}, encoded_beat_);
  }

  void keep_connected(NodeId peer) override { mesh_.keep_connected(peer); }

  Result<> listen(const Address& address) { return mesh_.listen(address); }

  void send(NodeId to, const Message& message) override {
    if (self_.role == Role::kClient && version() < newest_version() && !mesh_.connected(to))
      return hold_until_connected(to, message);
    const auto* reports = std::get_if<Reports>(&message);
    if (reports != nullptr && to.role == Role::kController && !mesh_.connected(to)) unreached_leader_ = to;
    if (reports != nullptr && packs_reports(*site_)) {
      return mesh_.send(to, {.kind = FrameKind::kPackedReports},
                        [&](std::string& out) { packers_[to].pack(*reports, out, mesh_.version_for(to)); });
    }
    if (const auto* echo = std::get_if<Echo>(&message); echo != nullptr && echo->is_answer)
      return route(to, with_connection(to, *echo));
    // A host's state machine knows nothing of gateways.
    const auto* record = std::get_if<Record>(&message);
    if (record == nullptr) return route(to, message);
    std::vector<SpineId> spines = short_of_routes();
    if (handlers.other_short_of_routes) {
      std::ranges::copy(handlers.other_short_of_routes(), std::back_inserter(spines));
      std::ranges::sort(spines);
      spines.erase(std::ranges::unique(spines).begin(), spines.end());
    }
    if (spines.empty()) return route(to, message);
    Record completed = *record;
    completed.unconnected = std::move(spines);
    route(to, std::move(completed));
  }

  void route(NodeId to, const Message& message) {
    const bool for_emulator = to.role == Role::kTor && is_emulated(message) && has_emulator_.at(to.index);
    const NodeId end = for_emulator ? emulator_of(to) : to;
    if (routing_->relay(end, message)) return;
    mesh_.send(end, {.urgent = is_urgent(message)},
               [&](std::string& out) { encode_message(message, out, mesh_.version_for(end)); });
    if (const auto* reply = std::get_if<OperatorReply>(&message)) note_answer(to, *reply);
  }

  void ask_usage(NodeId node) override {
    const auto now = std::bit_cast<std::array<char, sizeof(Time)>>(clock_now());
    mesh_.send(node, {.kind = FrameKind::kUsageRequest}, std::string_view(now.data(), now.size()));
  }

  void ask_restart(NodeId node) override { mesh_.send(node, {.kind = FrameKind::kRestart}); }

  void send_keyring(NodeId to, std::string_view bytes) override {
    mesh_.send(to, {.kind = FrameKind::kKeyring}, bytes);
  }
  [[nodiscard]] std::vector<NodeId> connected_peers() const override { return mesh_.connected_processes(); }

  Time flush(Time now) override {
    if (std::exchange(revoker_answered_, false)) drop_revoked();
    if (const std::optional<NodeId> leader = std::exchange(unreached_leader_, std::nullopt))
      report_loss(*leader);
    const Time routing_due = routing_->tick(now);
    return std::min(routing_due, mesh_.flush(now));
  }

  void write_urgent(Time now) override { mesh_.write_urgent(now); }

  void serve_bulk(BulkShare share) override {
    bulk_.serve(share, [this](const BulkQueue::Sender& from, std::string_view bytes) {
      bytes.empty() ? handlers.disconnected(process_of(from.id)) : decode(from, bytes);
    });
  }
  [[nodiscard]] bool has_bulk() const override { return !bulk_.empty(); }

  void set_keyring(const Keyring& keyring) override {
    tls_->set_keyring(keyring);
    drop_revoked();
  }
  void raise_version(ClusterVersion later) override {
    if (later <= version()) return;
    tls_->set_version(later);
    mesh_.announce_version();
  }
  [[nodiscard]] ClusterVersion version() const override { return tls_->version(); }
  void set_isolated(bool isolated) override {
    mesh_.set_isolated(isolated);
    if (isolated || !handlers.connected) return;
    for (const NodeId peer : connected_peers()) handlers.connected(peer, true);
  }
  [[nodiscard]] std::string trouble(NodeId peer) const override { return mesh_.trouble(peer); }
  [[nodiscard]] std::optional<Credential> kind_at_replicas() const override {
    return mesh_.kind_at_replicas();
  }
  [[nodiscard]] std::vector<SpineId> short_of_routes() const override { return routing_->short_of_routes(); }
  ProcessUsage usage() override {
    NetCounters counters = mesh_.count();
    if (handlers.other_counters) counters += handlers.other_counters();
    return own_usage(started_at_, counters);
  }

 private:
  class Ports final : public RoutingPorts {
   public:
    explicit Ports(MeshTransport& transport) : transport_(transport) {}

    [[nodiscard]] Time now() const override { return clock_now(); }
    std::uint64_t random() override {
      std::random_device entropy;
      return std::uniform_int_distribution<std::uint64_t>()(entropy);
    }
    void log(std::string line) override { log_line(transport_.self_.name(), line); }
    void send(NodeId hop, FrameHeader header, std::string_view head, std::string_view rest) override {
      transport_.mesh_.send(hop, header, [&](std::string& out) { out.append(head).append(rest); });
    }
    [[nodiscard]] ClusterVersion version() const override { return transport_.mesh_.version(); }
    [[nodiscard]] bool connected(NodeId hop) const override { return transport_.mesh_.connected(hop); }
    void keep_connected(NodeId hop) override { transport_.mesh_.keep_connected(hop); }
    void hang_up(NodeId hop) override { transport_.mesh_.hang_up(hop); }
    void refuse(Refusal cause) override { transport_.mesh_.refuse(cause); }
    void deliver(NodeId far_end, std::string_view encoded) override { transport_.deliver(far_end, encoded); }
    void deliver_beat(NodeId far_end) override { transport_.deliver(far_end, transport_.encoded_beat_); }
    void disconnected(NodeId far_end) override { transport_.report_loss(far_end); }

   private:
    MeshTransport& transport_;
  };

  static bool is_emulated(const Message& message) {
    return std::holds_alternative<Frames>(message) || std::holds_alternative<LinkBeat>(message);
  }

  // Only the handshake tells a client which version to write. The frame says nothing new, but makes the mesh
  // dial, and report a failure.
  void hold_until_connected(NodeId to, const Message& message) {
    held_[to].push_back(message);
    mesh_.send(to, {.kind = FrameKind::kVersion, .far_end = version()});
  }

  std::unique_ptr<Routing> make_routing(const Cluster& cluster, Connections connections) {
    if (self_.role == Role::kGateway) return make_gateway_routing(*site_, ports_);
    if (cluster.count(Role::kGateway) == 0) return std::make_unique<Routing>();
    if (self_.role == Role::kTor)
      return make_host_routing(*site_, HostId(self_.index), connections, gateways_for(cluster, connections),
                               ports_);
    if (self_.role == Role::kSwitch) {
      return make_switch_routing(*site_, gateways_for(cluster, Connections::kOnlyControl),
                                 gateways_for(cluster, Connections::kWithoutControl), ports_);
    }
    return std::make_unique<Routing>();
  }

  void on_frame(NodeId from, const Frame& frame) override {
    if (frame.header.kind != FrameKind::kRelayed && frame.header.version != kFrameVersion)
      return mesh_.refuse(Refusal::kMalformed);
    switch (frame.header.kind) {
      case FrameKind::kMessage:
        routing_->heard_directly(from);
        return deliver(from, frame.payload);
      case FrameKind::kPackedReports:
        if (self_.role == Role::kTor && steers(from.role)) return void(packers_.erase(from));
        return from.role == Role::kTor && steers(self_.role) ? unpack(process_of(from), frame.payload)
                                                             : mesh_.refuse(Refusal::kForbidden);
      case FrameKind::kRelayed:
      case FrameKind::kPeerGone:
      case FrameKind::kHeartbeat:
      case FrameKind::kBeats:
      case FrameKind::kWitness:
        if (!routing_->take(from, frame)) mesh_.refuse(Refusal::kForbidden);
        return;
      case FrameKind::kUsageRequest:
        return mesh_.permits(from, Permission::kView) ? answer_usage(from, frame.payload)
                                                      : mesh_.refuse(Refusal::kForbidden);
      case FrameKind::kUsage:
        return handlers.usage ? take_usage(from, frame.payload) : mesh_.refuse(Refusal::kForbidden);
      case FrameKind::kKeyring:
        return from.role != Role::kClient && handlers.keyring
                   ? handlers.keyring(process_of(from), frame.payload)
                   : mesh_.refuse(Refusal::kForbidden);
      case FrameKind::kStamp:  // The mesh keeps those.
      case FrameKind::kVersion:
      case FrameKind::kWelcome:
        break;
      case FrameKind::kRestart:
        return mesh_.permits(from, Permission::kOperate) && handlers.restart
                   ? handlers.restart()
                   : mesh_.refuse(Refusal::kForbidden);
    }
    mesh_.refuse(Refusal::kMalformed);
  }

  void on_connected(NodeId peer) override {
    routing_->connected(peer);
    if (const auto held = held_.extract(peer)) {
      for (const Message& message : held.mapped()) send(peer, message);
    }
    if (handlers.connected && !is_emulator(peer)) handlers.connected(peer, false);
  }

  void on_packet_size(NodeId peer, std::size_t bytes) override {
    if (handlers.sized_packets && !is_emulator(peer)) handlers.sized_packets(peer, bytes);
  }

  void on_later_version(NodeId peer, ClusterVersion later) override {
    if (handlers.later_version) handlers.later_version(process_of(peer), later);
  }

  void on_lost(NodeId peer) override {
    held_.erase(peer);
    revoking_.erase(peer);
    packers_.erase(peer);
    unpackers_.erase(peer);
    routing_->lost(peer);
    // Only clients talk to a gateway itself. Other nodes hear of the peers beyond it.
    if (peer.role != Role::kGateway || self_.role == Role::kClient) report_loss(peer);
  }

  // The news follows the peer's last messages. No bytes stand for it.
  void report_loss(NodeId peer) {
    bulk_.has_any_from(peer) ? bulk_.add(clock_now(), {peer}, {}) : handlers.disconnected(process_of(peer));
  }

  void deliver(NodeId id, std::string_view bytes) {
    const BulkQueue::Sender from{id, id.role == Role::kClient ? mesh_.client(id) : std::nullopt};
    is_bulk_encoded(bytes) ? bulk_.add(clock_now(), from, bytes) : decode(from, bytes);
  }

  void decode(const BulkQueue::Sender& from, std::string_view bytes) {
    Result<Message> message = decode_message(bytes, limits_);
    if (!message) return mesh_.refuse(Refusal::kMalformed);
    if (!may_send(from.id.role, *message)) return mesh_.refuse(Refusal::kForbidden);
    if (from.id.role == Role::kClient && !(from.client && admit(from.id, *from.client, *message)))
      return mesh_.refuse(Refusal::kForbidden);
    if (auto* echo = std::get_if<Echo>(&*message); echo != nullptr && echo->is_answer)
      *echo = with_connection(from.id, *echo);
    const NodeId sender = process_of(from.id);
    if (sender.role == Role::kTor && is_emulated(*message))
      has_emulator_.at(sender.index) = is_emulator(from.id);
    handlers.message(sender, *std::move(message));
  }

  [[nodiscard]] Echo with_connection(NodeId peer, Echo answer) const {
    answer.connection = mesh_.complete(peer, answer.connection.value_or(ConnectionState()));
    return answer;
  }

  void unpack(NodeId host, std::string_view bytes) {
    auto reports = unpackers_.try_emplace(host, *site_, HostId(host.index)).first->second.unpack(bytes);
    if (!reports) return mesh_.refuse(Refusal::kMalformed);
    if (!*reports) return mesh_.send(host, {.kind = FrameKind::kPackedReports});
    handlers.message(host, **std::move(reports));
  }

  // Also writes into a request who has made it.
  bool admit(NodeId id, const ClientProof& client, Message& message) {
    if (!tls_->accepts(client)) return false;
    auto* request = std::get_if<OperatorRequest>(&message);
    if (request == nullptr) return allows(client.holder.kind, permission_for(message));
    if (!client.replica) request->by = client.holder;
    if (auto* force = std::get_if<ForceResume>(&request->body); force != nullptr && client.replica)
      force->resume.key = ReplicaId(client.replica->index);
    const Result<> verdict = judge(tls_->keyring(), client, *request);
    if (!verdict) send(id, turned_away(*request, verdict.error(), clock_now()));
    if (verdict && asks_for<Restore, ChangeCredential>(*request)) revoking_[id] = request->id;
    return verdict.has_value();
  }

  void note_answer(NodeId client, const OperatorReply& reply) {
    const auto open = revoking_.find(client);
    if (open == revoking_.end() || open->second != reply.id || reply.outcome == Outcome::kCommitted) return;
    revoking_.erase(open);
    revoker_answered_ = true;
  }

  void drop_revoked() {
    mesh_.drop_revoked(clock_now(), [this](NodeId client) { return revoking_.contains(client); });
  }

  void answer_usage(NodeId client, std::string_view asked_at) {
    if (asked_at.size() != sizeof(Time)) return mesh_.refuse(Refusal::kMalformed);
    ProcessUsage answer = usage();
    std::memcpy(&answer.asked_at, asked_at.data(), sizeof(Time));
    mesh_.send(client, {.kind = FrameKind::kUsage}, encode_usage(answer, mesh_.version_for(client)));
  }

  void take_usage(NodeId from, std::string_view bytes) {
    const Result<ProcessUsage> answer = decode_usage(bytes);
    answer ? handlers.usage(from, *answer) : mesh_.refuse(Refusal::kMalformed);
  }

  Time started_at_ = clock_now();
  NodeId self_;
  std::shared_ptr<const Site> site_;
  IdLimits limits_;
  std::unique_ptr<TlsContext> tls_;
  BulkQueue bulk_;
  Mesh mesh_;
  Ports ports_{*this};
  std::unique_ptr<Routing> routing_;
  // By host: whether its frames come over connections of their own. A spine only answers, so it knows.
  std::vector<bool> has_emulator_;
  std::string encoded_beat_;
  // Its reports can go by a collector, so a host need not wait for a dial that a firewall may never answer.
  std::optional<NodeId> unreached_leader_;
  std::map<NodeId, std::vector<Message>> held_;
  std::map<NodeId, ReportPacker> packers_;
  std::map<NodeId, ReportUnpacker> unpackers_;
  // Clients whose restore or change of credentials is open. It may revoke the credential that asked for it,
  // and they still need the answer.
  std::map<NodeId, RequestId> revoking_;
  bool revoker_answered_ = false;
};

}  // namespace

Result<std::unique_ptr<Transport>> Transport::create(EventLoop& loop, const Cluster& cluster, NodeId self,
                                                     Permission needed, Connections connections) {
  const Member* member = cluster.find(self);
  if (member == nullptr && self.role != Role::kClient)
    return bad_input("{}: has no {}", (cluster.folder / Cluster::kFileName).string(), self.name());
  auto tls = HELIO_TRY(TlsContext::create(cluster, self, needed));
  auto transport = std::make_unique<MeshTransport>(loop, cluster, self, std::move(tls), connections);
  if (connections != Connections::kWithoutControl) {
    for (const NodeId peer : standing_peers(cluster, self)) transport->keep_connected(peer);
  }
  if (member != nullptr && connections != Connections::kOnlyControl)
    HELIO_TRY(transport->listen(cluster.listen_address(*member)));
  return transport;
}

}  // namespace heliostat
