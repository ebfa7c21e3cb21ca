#pragma once

#include <functional>
#include <memory>

#include "runtime/cluster/access.h"
#include "runtime/cluster/cluster.h"
#include "runtime/net/bulk_queue.h"
#include "runtime/net/host_ends.h"
#include "runtime/net/usage.h"
#include "runtime/system/event_loop.h"

namespace heliostat {

// Carries one node's messages: encodes and routes them, and lets in only those that decode and that their
// sender may send. Belongs to its loop's thread.
class Transport {
 public:
  // Called from the loop, flush() or serve_bulk(). All but the first two may be empty.
  struct Handlers {
    std::function<void(NodeId from, Message message)> message;
    std::function<void(NodeId peer)> disconnected;
    std::function<void()> restart;
    std::function<void(NodeId from, const ProcessUsage& usage)> usage;
    // These two are of the process's other transport.
    std::function<NetCounters()> other_counters;
    std::function<std::vector<SpineId>()> other_short_of_routes;
    // A process can now be reached. Frames may have been lost with no word of it, if it had been isolated.
    std::function<void(NodeId peer, bool was_isolated)> connected;
    std::function<void(NodeId from, std::string_view bytes)> keyring;
    std::function<void(NodeId peer, std::size_t bytes)>
        sized_packets;  // Of each new connection to a process.
    // A peer says that the cluster has been finalized. It may not call the transport.
    std::function<void(NodeId from, ClusterVersion version)> later_version;
  };

  // Listens, unless `self` is a client, which takes a credential with the permission. The loop and the
  // cluster outlive the transport.
  static Result<std::unique_ptr<Transport>> create(EventLoop& loop, const Cluster& cluster, NodeId self,
                                                   Permission needed = Permission::kOperate,
                                                   Connections connections = Connections::kAll);
  virtual ~Transport() = default;

  // Dials the peer now, and again whenever the connection breaks.
  virtual void keep_connected(NodeId peer) = 0;
  virtual void send(NodeId to, const Message& message) = 0;
  // For clients. The answer goes to `handlers.usage`.
  virtual void ask_usage(NodeId node) = 0;
  virtual void ask_restart(NodeId node) = 0;
  virtual void send_keyring(NodeId to, std::string_view bytes) = 0;
  // The processes, and no clients.
  [[nodiscard]] virtual std::vector<NodeId> connected_peers() const = 0;
  // Writes what is due. Returns when to call it again.
  virtual Time flush(Time now) = 0;
  // Writes what is urgent and due, in the order of sending, and calls no handler.
  virtual void write_urgent(Time now) = 0;
  // Bulk messages reach the handler only from here, a few at a time.
  virtual void serve_bulk(BulkShare share) = 0;
  [[nodiscard]] virtual bool has_bulk() const = 0;

  // Clients that it lacks, and processes that it has revoked, are refused from now on, on open connections
  // too.
  virtual void set_keyring(const Keyring& keyring) = 0;
  // From now on it writes this version, and has nothing to do with programs that lack it. It never goes back.
  virtual void raise_version(ClusterVersion version) = 0;
  [[nodiscard]] virtual ClusterVersion version() const = 0;
  // While isolated, messages to and from every peer but clients vanish.
  virtual void set_isolated(bool isolated) = 0;
  // Why a peer cannot be reached, if that is known.
  [[nodiscard]] virtual std::string trouble(NodeId peer) const = 0;
  // For a client: what kind of credential a replica has taken it for, once one has let it in.
  [[nodiscard]] virtual std::optional<Credential> kind_at_replicas() const = 0;
  virtual ProcessUsage usage() = 0;
  // The switches to which a host has fewer routes than it should, through the fault of a gateway.
  [[nodiscard]] virtual std::vector<SpineId> short_of_routes() const = 0;

  Handlers handlers;
};

}  // namespace heliostat
