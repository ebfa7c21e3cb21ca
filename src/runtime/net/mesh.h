#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstring>

#include "protocol/echo.h"
#include "runtime/net/acceptor.h"
#include "runtime/net/budget_gauge.h"
#include "runtime/net/link_rules.h"
#include "runtime/net/local_socket.h"
#include "runtime/net/queue_gauge.h"

namespace heliostat {

// One process's connections, by peer. Frames to a peer arrive once and in order, except that some may be lost
// when on_lost() is called. Hosts are named as in host_ends.h. Belongs to its loop's thread.
class Mesh {
 public:
  // Bytes that may wait for one peer, beside the largest frame. A peer that is further behind is cut off.
  static constexpr std::size_t kMostBacklog = 16 << 20;
  static constexpr std::size_t kMostClients = 512;  // For each credential.
  static constexpr std::size_t kMostClientsInAll = 4096;

  // May call send(), and nothing else that changes the mesh.
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void on_frame(NodeId from, const Frame& frame) = 0;
    // With a process, and never a client.
    virtual void on_connected(NodeId peer) = 0;
    // Likewise.
    virtual void on_packet_size(NodeId peer, std::size_t bytes) = 0;
    // A peer writes a later version than this process. Any peer may say so.
    virtual void on_later_version(NodeId peer, ClusterVersion version) = 0;
    // The connection broke, or could not be opened for frames that were waiting.
    virtual void on_lost(NodeId peer) = 0;
  };

  // The arguments outlive the mesh.
  Mesh(EventLoop& loop, const Cluster& cluster, NodeId self, Connections connections, const TlsContext& tls,
       Listener& listener);

  Result<> listen(const Address& address);
  // Dials the peer now, and again whenever the connection breaks.
  void keep_connected(NodeId id);
  // Closes the connection, and tells the listener nothing.
  void hang_up(NodeId id);
  // Hangs up on the peers that the TLS context no longer accepts, after what is queued for them.
  void drop_revoked(Time now, const std::function<bool(NodeId)>& spared);
  // Tells the peers that the version of the TLS context has risen. One that cannot follow hangs up.
  void announce_version();
  // While isolated, frames to and from every peer but clients vanish.
  void set_isolated(bool isolated) { isolated_ = isolated; }

  // Queues a frame whose payload `append` adds to a string. It is dropped if the peer cannot be reached.
  void send(NodeId to, FrameHeader header, std::invocable<std::string&> auto&& append) {
    Peer* peer = reachable(to);
    if (peer == nullptr) return;
    const std::size_t start = peer->queued.size();
    peer->queued.append(sizeof header, '\0');
    append(peer->queued);
    finish_frame(*peer, start, header);
  }
  void send(NodeId to, FrameHeader header, std::string_view payload = {}) {
    send(to, header, [&](std::string& out) { out += payload; });
  }
  // Writes what is due, once to each peer, and dials. Returns when to call it again.
  Time flush(Time now);
  // Only the urgent writes of that, in the order of sending. It leaves any failure for flush() to report.
  void write_urgent(Time now);

  [[nodiscard]] bool connected(NodeId id) const;
  // The one that this process writes.
  [[nodiscard]] ClusterVersion version() const { return tls_.version(); }
  // The same, unless the peer has said that it writes a later one.
  [[nodiscard]] ClusterVersion version_for(NodeId id) const;
  // Adds what this end knows to what the other has said.
  [[nodiscard]] ConnectionState complete(NodeId id, ConnectionState state) const;
  [[nodiscard]] std::vector<NodeId> connected_processes() const;
  [[nodiscard]] std::optional<ClientProof> client(NodeId id) const;
  // Whether the peer is a client whose credential allows it.
  [[nodiscard]] bool permits(NodeId id, Permission permission) const;
  // Why the last connection to a peer failed. Empty once there is a new one.
  [[nodiscard]] std::string trouble(NodeId id) const;
  [[nodiscard]] std::optional<Credential> kind_at_replicas() const { return kind_at_replicas_; }
  void refuse(Refusal cause) { ++counters_.refused[cause]; }
  // Costs a system call for each connection.
  NetCounters count();

 private:
  struct Peer {
    NodeId id;
    Pace pace;
    Crowding crowding;
    bool patient = false;  // Its socket is set for a crowded network.
    std::size_t packet_bytes = 1;
    QueueGauge gauge;
    std::int64_t restraint_percent = 0;  // Its own, by its last stamp.
    bool uncounted = false;              // The connection has been used since its packets were counted.
    std::optional<ClientProof> client;
    std::unique_ptr<LocalQuery> query;  // Comes before the connection, on one machine.
    std::unique_ptr<Connection> connection;
    bool established = false;    // The handshake is done, and named this peer.
    ClusterVersion version = 0;  // Of its connection.
    bool standing = false;
    bool dialling = false;
    bool listed = false;  // In `unsettled_`.
    std::string queued;
    bool queued_urgent = false;
    std::optional<Error> write_error;
    std::size_t largest_frame = 0;  // Since the backlog was last empty.
    Time deadline;  // Of the handshake; with no connection, the end of the pause between dials.
    Time down_since = kNever;
    std::string trouble;
    bool trouble_logged = false;
    std::size_t turned_away = 0;  // How many of a client's identities, since it last began with the first.
    std::string first_refusal;
  };

  Peer& peer_of(NodeId id);
  Peer* reachable(NodeId id);
  void finish_frame(Peer& peer, std::size_t start, FrameHeader header);
  void list(Peer& peer);
  void hold_to_budget(Time now);
  Time settle(Peer& peer, Time now);
  Time write(Peer& peer, Time now);
  void dial(Peer& peer, bool may_move_to_local);
  void open(Peer& peer, Result<Descriptor> socket);
  void attach(Peer& peer, std::unique_ptr<Connection> connection);
  Result<> admit(std::unique_ptr<Connection>& connection);
  Result<> make_room_for(const ClientProof& client);
  Result<> serve(Peer& peer);
  Result<> take_frames(Peer& peer);
  bool redial_if_overslept(Peer& peer);
  bool try_next_identity(Peer& peer, std::string& why);
  void agree_on_version(Peer& peer, ClusterVersion version);
  void take_stamp(Peer& peer, std::string_view bytes);
  void set_resend_wait(Peer& peer, bool patient) const;
  void reset(Peer& peer);
  void lose(Peer& peer, std::string why);

  EventLoop& loop_;
  const Cluster& cluster_;
  NodeId self_;
  Connections connections_;
  const TlsContext& tls_;
  Listener& listener_;
  NetCounters counters_;
  BudgetGauge budget_;
  Crowding::Network network_;
  Acceptor acceptor_;
  boost::unordered_flat_map<NodeId, std::unique_ptr<Peer>> peers_;
  std::vector<Peer*> unsettled_;  // Those that flush() has to look at.
  std::vector<Peer*> settling_;
  std::int64_t dials_ = 0;  // Under way.
  std::uint32_t next_client_ = 0;
  bool isolated_ = false;
  std::optional<Credential> kind_at_replicas_;
};

}  // namespace heliostat
