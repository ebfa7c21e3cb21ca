// How messages between hosts and switches find their way when a cluster has gateways.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "runtime/net/mesh.h"

namespace heliostat {

// This base sends everything directly. Hosts, switches and gateways each override their part.
class Routing {
 public:
  // What the transport offers a routing.
  struct Ports {
    Mesh& mesh;
    std::function<void(NodeId from, std::string_view encoded)> deliver;
    std::function<void(NodeId peer)> disconnected;
    std::function<void(NodeId from)> deliver_beat;
  };

  virtual ~Routing() = default;

  virtual NodeId next_hop(NodeId to) { return to; }
  // For the header of a frame that is relayed to `to`.
  [[nodiscard]] virtual std::uint8_t move_number(NodeId /*to*/) const { return 0; }
  // Sees every message that arrives directly.
  virtual void heard_directly(NodeId /*from*/) {}
  // Handles a relayed frame, a notice or a heartbeat. Returns false if the sender had no right to send it.
  virtual bool take(NodeId /*from*/, const Frame& /*frame*/) { return false; }
  virtual void lost(NodeId /*peer*/) {}
  // The switches that a host does not reach by its home gateway alone.
  [[nodiscard]] virtual std::vector<SpineId> detours() const { return {}; }
  // Returns when to call it again.
  virtual Time tick(Time /*now*/) { return kNever; }
};

std::unique_ptr<Routing> make_routing(const Cluster& cluster, NodeId self, Routing::Ports ports);

}  // namespace heliostat
