// How messages between hosts and switches find their way when a cluster has gateways.
//
// A gateway's heartbeat to a host is a Hearing. A host asks for one with an empty heartbeat, and the answer
// has kAnswer as its `far_end`. A gateway sends one unasked only when it begins or ceases to hear a switch.
// Heartbeats between a gateway and a switch are empty.
#pragma once

#include <memory>
#include <vector>

#include "protocol/node.h"
#include "runtime/net/gateway_range.h"
#include "runtime/net/host_ends.h"
#include "runtime/net/ports.h"

namespace heliostat {

inline constexpr std::uint16_t kAnswer = 1;

// This base sends everything directly. Hosts, switches and gateways each override their part. Hosts are named
// as in host_ends.h.
class Routing {
 public:
  virtual ~Routing() = default;

  // Returns false if the message is to go directly.
  virtual bool relay(NodeId /*to*/, const Message& /*message*/) { return false; }
  // Sees every message that arrives directly.
  virtual void heard_directly(NodeId /*from*/) {}
  // Handles a relayed frame, a notice or a heartbeat. Returns false if the sender had no right to send it.
  virtual bool take(NodeId /*from*/, const Frame& /*frame*/) { return false; }
  virtual void connected(NodeId /*peer*/) {}
  virtual void lost(NodeId /*peer*/) {}
  // The switches to which a host has fewer routes than it should, through the fault of a gateway.
  [[nodiscard]] virtual std::vector<SpineId> short_of_routes() const { return {}; }
  // Call it after each batch of the calls above. Returns when to call it again.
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

// The site and the ports outlive each routing.
std::unique_ptr<Routing> make_host_routing(const Site& site, HostId host, Connections connections,
                                           GatewayRange gateways, RoutingPorts& ports);
// The ranges are those that hosts' agents and emulators come by.
std::unique_ptr<Routing> make_switch_routing(const Site& site, GatewayRange for_agents,
                                             GatewayRange for_emulators, RoutingPorts& ports);
std::unique_ptr<Routing> make_gateway_routing(const Site& site, RoutingPorts& ports);

}  // namespace heliostat
