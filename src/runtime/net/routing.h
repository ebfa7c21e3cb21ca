// How messages between hosts and switches find their way when a cluster has gateways.
//
// A gateway's heartbeat to a host has a byte for each spine: 0 if it does not hear that, and otherwise one
// more than the heartbeats since it last did. A host asks for one with a heartbeat of its own, whose
// `far_end` is a number that the answer repeats. Those that nobody asked for have 0. All other heartbeats are
// empty.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "runtime/net/beat_bundles.h"
#include "runtime/net/mesh.h"

namespace heliostat {

// This base sends everything directly. Hosts, switches and gateways each override their part. Hosts are named
// as in host_ends.h.
class Routing {
 public:
  // What the transport offers a routing.
  struct Ports {
    Mesh& mesh;
    BeatBundles& beats;  // The transport sends them at each flush.
    std::function<void(NodeId from, std::string_view encoded)> deliver;
    std::function<void(NodeId peer)> disconnected;
    std::function<void(NodeId from)> deliver_beat;
  };

  virtual ~Routing() = default;

  // Returns false if the message is to go directly.
  virtual bool relay(NodeId /*to*/, const Message& /*message*/) { return false; }
  // Sees every message that arrives directly.
  virtual void heard_directly(NodeId /*from*/) {}
  // Handles a relayed frame, a notice or a heartbeat. Returns false if the sender had no right to send it.
  virtual bool take(NodeId /*from*/, const Frame& /*frame*/) { return false; }
  virtual void connected(NodeId /*peer*/) {}
  virtual void lost(NodeId /*peer*/) {}
  // The switches that a host does not reach by its home gateway.
  [[nodiscard]] virtual std::vector<SpineId> detours() const { return {}; }
  // Returns when to call it again.
  virtual Time tick(Time /*now*/) { return kNever; }

 protected:
  // Says when the next period has begun.
  class Period {
   public:
    explicit Period(Duration length) : length_(length) {}

    bool due(Time now) {
      if (now < next_) return false;
      next_ = now + length_;
      return true;
    }
    [[nodiscard]] Time next() const { return next_; }

   private:
    Duration length_;
    Time next_;
  };
};

// The cluster has gateways, and outlives the routing.
std::unique_ptr<Routing> make_host_routing(const Cluster& cluster, HostId host, Connections connections,
                                           Routing::Ports ports);
std::unique_ptr<Routing> make_switch_routing(const Site& site, Routing::Ports ports);
std::unique_ptr<Routing> make_gateway_routing(const Site& site, Mesh& mesh);

}  // namespace heliostat
