#include "runtime/net/mesh.h"

#include <map>

#include "runtime/net/permissions.h"
#include "runtime/system/clock.h"
#include "runtime/system/log.h"
#include "runtime/system/process.h"

namespace heliostat {
namespace {

// Under the kernel's own 1 s wait for an answer, so that a healed partition is found sooner. But on a full
// network no such dial would be answered in time, and the dials alone would keep it full. It is crowded if
// other connections say so, and may be if many peers stay out of reach.
Duration connect_patience(Duration down_for, std::int64_t dials, bool is_crowded) {
  constexpr Duration kLeast = 500ms;
  constexpr Duration kMost = 4s;
  if (is_crowded) return kMost;
  return std::clamp(down_for, kLeast, std::clamp(kLeast * (dials / 4), kLeast, kMost));
}

// The payload of FrameKind::kStamp.
struct PaceStamp {
  QueueGauge::Stamp times;
  std::int64_t restraint_percent = 0;
};

template <class T>
std::string_view bytes_of(const T& value) {
  static_assert(std::has_unique_object_representations_v<T>);
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

}  // namespace

Mesh::Mesh(EventLoop& loop, const Cluster& cluster, NodeId self, Connections connections,
           const TlsContext& tls, Listener& listener)
    : loop_(loop),
      cluster_(cluster),
      self_(self),
      connections_(connections),
      tls_(tls),
      listener_(listener),
      // No pace would make room for emulated traffic.
      budget_(steers(self.role) || cluster.site->real_tors ? cluster.packet_budget : 0),
      acceptor_(loop, tls, counters_, [this](auto& connection) { return admit(connection); }) {}

Result<> Mesh::listen(const Address& address) {
  HELIO_TRY(acceptor_.listen(address));
  if (cluster_.local_sockets) acceptor_.listen_locally();
  return {};
}

Mesh::Peer& Mesh::peer_of(NodeId id) {
  std::unique_ptr<Peer>& peer = peers_[id];
  if (!peer) {
    peer = std::make_unique<Peer>(
        id, pace_between(cluster_, self_.role, id.role),
        Crowding(network_, crowding_limits(cluster_, self_.role, id.role), dials(self_, id)));
  }
  return *peer;
}

void Mesh::keep_connected(NodeId id) {
  Peer& peer = peer_of(id);
  peer.standing = true;
  list(peer);
}

void Mesh::hang_up(NodeId id) { reset(peer_of(id)); }

void Mesh::drop_revoked(Time now, const std::function<bool(NodeId)>& spared) {
  std::vector<Peer*> revoked;
  for (const auto& [id, peer] : peers_) {
    const bool accepted =
        peer->client ? tls_.accepts(*peer->client) : !tls_.keyring().has_revoked(process_of(id));
    if (peer->established && !accepted && !spared(id)) revoked.push_back(peer.get());
  }
  for (Peer* peer : revoked) {
    write(*peer, now);
    lose(*peer, std::string(kRevoked));
  }
}

void Mesh::announce_version() {
  for (const auto& [id, peer] : peers_) {
    if (peer->established) agree_on_version(*peer, peer->version);
  }
}

// Even an isolated process tells its peers, as no later frame would. It may have learnt during a handshake.
void Mesh::agree_on_version(Peer& peer, ClusterVersion version) {
  peer.version = std::max(version, tls_.version());
  if (version > tls_.version()) listener_.on_later_version(peer.id, version);
  if (version == peer.version) return;
  peer.queued += bytes_of(FrameHeader{.kind = FrameKind::kVersion, .far_end = peer.version});
  list(peer);
}

ClusterVersion Mesh::version_for(NodeId id) const {
  if (version() == newest_version()) return version();
  const auto found = peers_.find(id);
  return found == peers_.end() ? version() : std::max(version(), found->second->version);
}

bool Mesh::connected(NodeId id) const {
  const auto found = peers_.find(id);
  return found != peers_.end() && found->second->established;
}

ConnectionState Mesh::complete(NodeId id, ConnectionState state) const {
  const auto found = peers_.find(id);
  if (found == peers_.end() || !found->second->established) return state;
  const TcpState own = tcp_state(found->second->connection->socket());
  return {state.packets + own.packets, state.resent + own.resent,
          std::max(state.write_cycle, found->second->crowding.cycle(clock_now()))};
}

std::vector<NodeId> Mesh::connected_processes() const {
  std::vector<NodeId> ids;
  for (const auto& [id, peer] : peers_) {
    if (peer->established && !peer->client && !is_emulator(id)) ids.push_back(id);
  }
  return ids;
}

std::optional<ClientProof> Mesh::client(NodeId id) const {
  const auto found = peers_.find(id);
  return found == peers_.end() ? std::nullopt : found->second->client;
}

bool Mesh::permits(NodeId id, Permission permission) const {
  const std::optional<ClientProof> proof = client(id);
  return proof && tls_.accepts(*proof) && allows(proof->holder.kind, permission);
}

std::string Mesh::trouble(NodeId id) const {
  const auto found = peers_.find(id);
  return found != peers_.end() ? found->second->trouble : "";
}

NetCounters Mesh::count() {
  counters_.unreached = 0;
  for (const auto& [id, peer] : peers_) {
    if (peer->connection) peer->connection->count_packets();
    if (peer->standing && !peer->established) ++counters_.unreached;
  }
  return counters_;
}

Mesh::Peer* Mesh::reachable(NodeId id) {
  if (isolated_ && id.role != Role::kClient) return nullptr;
  if (const auto found = peers_.find(id); found != peers_.end() && found->second->established)
    return found->second.get();
  return dials(self_, id) && cluster_.find(id) != nullptr ? &peer_of(id) : nullptr;
}

void Mesh::finish_frame(Peer& peer, std::size_t start, FrameHeader header) {
  const std::size_t payload_bytes = peer.queued.size() - start - sizeof header;
  if (payload_bytes > kMaxMessageBytes) {
    refuse(Refusal::kOversized);
    return peer.queued.resize(start);
  }
  header.payload_bytes = static_cast<std::uint32_t>(payload_bytes);
  std::memcpy(peer.queued.data() + start, &header, sizeof header);
  peer.queued_urgent |= header.urgent != 0;
  peer.largest_frame = std::max(peer.largest_frame, payload_bytes);
  ++counters_.frames_out;
  list(peer);
}

void Mesh::list(Peer& peer) {
  if (!std::exchange(peer.listed, true)) unsettled_.push_back(&peer);
}

Time Mesh::flush(Time now) {
  Time next = acceptor_.end_turn(now);
  if (budget_.due(now)) hold_to_budget(now);
  const std::uint64_t frames_before = counters_.frames_out;
  settling_.clear();
  settling_.swap(unsettled_);
  // Each write takes microseconds, so those that something waits on go first. Replicas lead them, since the
  // slowest moves wait for a commit.
  const auto others = std::ranges::partition(settling_, &Peer::queued_urgent);
  std::ranges::partition(settling_.begin(), others.begin(),
                         [](const Peer* peer) { return peer->id.role == Role::kController; });
  for (Peer* peer : settling_) {
    peer->listed = false;
    const Time due = settle(*peer, now);
    if (due != kNever) list(*peer);
    next = std::min(next, due);
  }
  return counters_.frames_out == frames_before ? next : now;  // The listener may have answered a loss.
}

void Mesh::hold_to_budget(Time now) {
  for (const auto& [id, peer] : peers_) {
    if (std::exchange(peer->uncounted, false) && peer->connection) peer->connection->count_packets();
  }
  budget_.count(now, counters_.packets);
}

void Mesh::write_urgent(Time now) {
  for (Peer* peer : unsettled_) {
    if (peer->established && peer->queued_urgent) write(*peer, now);
  }
}

Time Mesh::settle(Peer& peer, Time now) {
  const std::size_t unsent = peer.connection ? peer.connection->unsent_bytes() : 0;
  if (unsent + peer.queued.size() > kMostBacklog + peer.largest_frame) {
    ++counters_.overflowed;
    lose(peer, "it fell too far behind");
    return now;
  }
  if (peer.established) {
    const Time due = write(peer, now);
    if (!peer.write_error) return due;
    std::string why = peer.write_error->message;
    // A replica hangs up right after it answers a client that has revoked itself, and that cannot ask again.
    if (self_.role == Role::kClient) {
      std::ignore = peer.connection->exchange();
      std::ignore = take_frames(peer);
    }
    lose(peer, std::move(why));
    return now;
  }
  if (peer.client) {
    peers_.erase(NodeId(peer.id));
    return kNever;
  }
  const bool opening = peer.connection || peer.query;
  if (peer.dialling || (!opening && !peer.standing && peer.queued.empty())) return kNever;
  if (now < peer.deadline) return peer.deadline;
  // The peer may only be frozen, and a replica takes word of a loss for its death.
  if (opening && self_.role == Role::kController) recycle(peer.queued);
  opening ? lose(peer, "it did not finish the handshake") : dial(peer, cluster_.local_sockets);
  return peer.dialling ? kNever : now;
}

Time Mesh::write(Peer& peer, Time now) {
  if (peer.queued.empty() || peer.write_error) return kNever;
  peer.pace.restrain(std::max(budget_.restraint_percent(), peer.restraint_percent));
  const Time due = std::max(peer.pace.due(peer.queued_urgent), peer.crowding.due(now));
  if (now < due) return due;
  if (const auto times = peer.pace.adapts() ? peer.gauge.stamp(now) : std::nullopt) {
    peer.queued += bytes_of(FrameHeader{sizeof(PaceStamp), FrameKind::kStamp});
    peer.queued += bytes_of(PaceStamp{*times, budget_.restraint_percent()});
  }
  peer.uncounted = true;
  if (Result<> sent = peer.connection->send(peer.queued); !sent) {
    peer.write_error = std::move(sent.error());
    return now;
  }
  peer.pace.wrote(now, static_cast<std::int64_t>(1 + (peer.queued.size() / peer.packet_bytes)));
  peer.crowding.wrote(now);
  if (peer.crowding.wants_look_unanswered(now))
    peer.crowding.note_unanswered(now, tcp_state(peer.connection->socket()));
  if (peer.patient != peer.crowding.active(now)) set_resend_wait(peer, !peer.patient);
  recycle(peer.queued);
  peer.queued_urgent = false;
  if (peer.connection->unsent_bytes() == 0) peer.largest_frame = 0;
  return kNever;
}

void Mesh::dial(Peer& peer, bool may_move_to_local) {
  peer.dialling = true;
  ++dials_;
  const auto on_done = [this, &peer, may_move_to_local](Result<Descriptor> socket) {
    peer.dialling = false;
    --dials_;
    if (!socket || !may_move_to_local || !is_within_machine(*socket)) return open(peer, std::move(socket));
    peer.query = std::make_unique<LocalQuery>(loop_, *std::move(socket),
                                              std::bind_front(&Mesh::open, this, std::ref(peer)));
    peer.deadline = clock_now() + Acceptor::kHandshakePatience;
    list(peer);
  };
  const Duration down_for = peer.down_since == kNever ? 0s : clock_now() - peer.down_since;
  const Duration patience = connect_patience(down_for, dials_, clock_now() < network_.calm_at);
  loop_.connect(cluster_.present_address(peer.id), patience, on_done);
}

void Mesh::open(Peer& peer, Result<Descriptor> socket) {
  // Some versions know no such query. Only a handshake tells them from a peer that has gone.
  if (std::exchange(peer.query, nullptr) && !socket) return dial(peer, false);
  if (!socket) return lose(peer, std::move(socket.error().message));
  const TlsContext* identity = tls_.towards(peer.id.role, peer.turned_away);
  if (identity == nullptr) return lose(peer, "no credential can be loaded");
  auto connection = std::make_unique<Connection>(loop_, *std::move(socket), *identity, true, counters_);
  // The other switches hear only from emulators, so they take that connection for the host's own.
  const bool agent_dials_too =
      peer.id.role != Role::kSwitch ||
      cluster_.site->fabric.kind_of(SpineId(peer.id.index)) == SpineKind::kDemandAware;
  if (connections_ == Connections::kWithoutControl && agent_dials_too) connection->introduce_as_emulator();
  attach(peer, std::move(connection));
}

Result<> Mesh::admit(std::unique_ptr<Connection>& connection) {
  auto [id, proof, for_emulator, agreed] = *connection->peer();
  if (proof) {
    const Credential kind = proof->holder.kind;
    if (!has_business_at(self_.role, kind)) return failed("a {} has no business here", name_of(kind));
    HELIO_TRY(make_room_for(*proof));
    id.index = next_client_++;
  } else if (cluster_.find(id) == nullptr || !dials(id, self_)) {
    return failed("{} has no business here", id.name());
  } else if (for_emulator) {
    id = emulator_of(id);
  }
  Peer& peer = peer_of(id);
  if (peer.established) lose(peer, "it connected again");
  peer.client = proof;
  peer.established = true;
  peer.trouble.clear();
  proof ? send(id, {.kind = FrameKind::kWelcome, .far_end = std::to_underlying(proof->holder.kind)})
        : listener_.on_connected(id);
  if (proof) --counters_.frames_out;  // It is no message.
  agree_on_version(peer, agreed);
  if (!proof) connection->share_memory(loop_);
  attach(peer, std::move(connection));
  return {};
}

// When all places are taken, the credential that has most gives one up.
Result<> Mesh::make_room_for(const ClientProof& client) {
  const auto group_of = [](const ClientProof& proof) {
    return Revocation{proof.holder, "", proof.replica}.subject();
  };
  std::map<Revocation::Subject, std::vector<Peer*>> groups;
  std::size_t all = 0;
  for (const auto& [id, peer] : peers_) {
    if (!peer->client || !peer->established) continue;
    groups[group_of(*peer->client)].push_back(peer.get());
    ++all;
  }
  const std::size_t own = groups[group_of(client)].size();
  if (own >= share_of_descriptors(8, kMostClients)) return failed("too many clients");
  if (all < share_of_descriptors(2, kMostClientsInAll)) return {};
  const std::vector<Peer*>& largest =
      std::ranges::max_element(groups, {}, [](const auto& group) { return group.second.size(); })->second;
  if (largest.size() <= own + 1) return failed("too many clients");
  lose(**std::ranges::min_element(largest, {}, &Peer::id), "too many clients");
  return {};
}

void Mesh::attach(Peer& peer, std::unique_ptr<Connection> connection) {
  const auto on_ready = [this, &peer] {
    if (Result<> served = serve(peer); !served) lose(peer, std::move(served.error().message));
  };
  peer.connection = std::move(connection);
  peer.connection->on_ready(on_ready);
  peer.packet_bytes = bytes_per_packet(peer.connection->socket());
  if (!peer.client) listener_.on_packet_size(peer.id, peer.packet_bytes);
  peer.crowding.opened(clock_now(), tcp_state(peer.connection->socket()));
  set_resend_wait(peer, peer.crowding.active(clock_now()));
  if (self_.role == Role::kClient || peer.id.role == Role::kClient) probe_seldom(peer.connection->socket());
  peer.deadline = clock_now() + Acceptor::kHandshakePatience;
  list(peer);
  on_ready();  // The dialler speaks first, and frames may have come in with the end of the handshake.
}

void Mesh::set_resend_wait(Peer& peer, bool patient) const {
  peer.patient = patient;
  if (patient) return resend_patiently(peer.connection->socket());
  const bool small_packets = has_small_packets(peer.connection->socket());
  peer.connection->resend_after(resend_floor(cluster_.site->fabric, self_.role, peer.id.role, small_packets)
                                    .value_or(kUsualResendWait));
}

Result<> Mesh::serve(Peer& peer) {
  Connection& connection = *peer.connection;
  peer.uncounted = true;
  HELIO_TRY(connection.exchange());
  if (!peer.established) {
    if (!connection.peer()) return {};
    if (connection.peer()->id != peer.id)
      return failed("{} answered in its place", connection.peer()->id.name());
    if (self_.role == Role::kClient) {
      const std::optional<Frame> welcome = HELIO_TRY(connection.next_frame());
      if (!welcome) return {};
      --counters_.frames_in;
      if (peer.id.role == Role::kController && welcome->header.far_end < kEnumCount<Credential>)
        kind_at_replicas_ = static_cast<Credential>(welcome->header.far_end);
    } else {
      connection.share_memory(loop_);
    }
    peer.established = true;
    peer.down_since = kNever;
    peer.trouble.clear();
    peer.turned_away = 0;
    agree_on_version(peer, connection.peer()->version);
    listener_.on_connected(peer.id);
  }
  return take_frames(peer);
}

Result<> Mesh::take_frames(Peer& peer) {
  Connection& connection = *peer.connection;
  while (const std::optional<Frame> frame = HELIO_TRY(connection.next_frame())) {
    if (frame->header.kind == FrameKind::kStamp) {
      take_stamp(peer, frame->payload);
    } else if (frame->header.kind == FrameKind::kVersion) {
      if (frame->header.far_end > newest_version()) return failed("{}", kOtherProtocol);
      agree_on_version(peer, std::max(peer.version, static_cast<ClusterVersion>(frame->header.far_end)));
    } else if (!isolated_ || peer.id.role == Role::kClient) {
      listener_.on_frame(peer.id, *frame);
    }
  }
  return {};
}

void Mesh::take_stamp(Peer& peer, std::string_view bytes) {
  std::array<char, sizeof(PaceStamp)> raw{};
  if (bytes.size() != raw.size()) return refuse(Refusal::kMalformed);
  --counters_.frames_in;  // It is no message.
  bytes.copy(raw.data(), raw.size());
  const auto stamp = std::bit_cast<PaceStamp>(raw);
  const Time now = clock_now();
  const std::optional<Duration> trip = peer.gauge.take(now, stamp.times);
  peer.crowding.heard(now, stamp.times.echo);
  if (trip && peer.crowding.wants_look(now, *trip))
    peer.crowding.note_trip(now, *trip, tcp_state(peer.connection->socket()));
  peer.restraint_percent = std::clamp<std::int64_t>(stamp.restraint_percent, 0, 100);
  peer.pace.yield_to(peer.gauge.queueing());
  peer.pace.await_trips_of(peer.gauge.trip());
}

void Mesh::reset(Peer& peer) {
  const Time now = clock_now();
  if (peer.established) ++counters_.broken;
  peer.query.reset();
  peer.connection.reset();
  peer.established = peer.queued_urgent = false;
  peer.write_error.reset();
  recycle(peer.queued);
  peer.largest_frame = 0;
  peer.restraint_percent = 0;
  peer.version = 0;
  peer.down_since = std::min(peer.down_since, now);
  peer.deadline = now + pause_between_dials(cluster_, self_.role, now - peer.down_since);
  list(peer);
}

// Nothing is written to a peer before its welcome, so what is queued can wait for the next connection. If
// no identity is left, `why` becomes the reason for which the first was turned away.
bool Mesh::try_next_identity(Peer& peer, std::string& why) {
  const bool judged = peer.connection && (peer.connection->peer() || why == kRevoked);
  if (self_.role != Role::kClient || peer.established || !judged) return false;
  if (peer.turned_away++ == 0) peer.first_refusal = why;
  why = peer.first_refusal;
  if (tls_.towards(peer.id.role, peer.turned_away) == nullptr) return false;
  peer.connection.reset();
  peer.deadline = kLongAgo;
  list(peer);
  return true;
}

// A client that was held up past the end of a handshake's time cannot blame the peer for that handshake.
bool Mesh::redial_if_overslept(Peer& peer) {
  constexpr Duration kLate = 50ms;
  const bool opening = !peer.established && (peer.connection || peer.query);
  if (self_.role != Role::kClient || !opening || clock_now() - kLate < peer.deadline) return false;
  peer.query.reset();
  peer.connection.reset();
  list(peer);
  return true;
}

void Mesh::lose(Peer& peer, std::string why) {
  if (redial_if_overslept(peer) || try_next_identity(peer, why)) return;
  peer.turned_away = 0;
  const bool frames_lost = peer.established || !peer.queued.empty();
  // Processes start in any order, so a first dial that fails is not news.
  const bool news = peer.established || (!peer.trouble_logged && clock_now() - 1s > peer.down_since);
  if (news && self_.role != Role::kClient && peer.id.role != Role::kClient) {
    log_line(self_.name(), fmt::format("no connection to {}: {}", process_of(peer.id).name(), why));
    peer.trouble_logged = !peer.established;
  }
  peer.trouble = std::move(why);
  reset(peer);
  if (frames_lost) listener_.on_lost(peer.id);
}

}  // namespace heliostat
