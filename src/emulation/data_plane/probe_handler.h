#pragma once

#include <deque>
#include <optional>

#include "emulation/data_plane/dispatcher.h"
#include "emulation/data_plane/paths.h"
#include "emulation/data_plane/uplink_ports.h"

namespace heliostat {

// Launches and relays a host's probes, and hands those that arrive to the client that awaits them.
class ProbeHandler {
 public:
  ProbeHandler(const Site& site, HostId host, Paths& paths, Dispatcher& dispatcher, UplinkPorts& ports)
      : site_(site), host_(host), paths_(paths), dispatcher_(dispatcher), ports_(ports) {}

  void await(NodeId client, std::uint64_t id);
  void client_left(NodeId client);
  // `circuit` is a port on which the pair has a circuit installed. Returns whether there was a path.
  bool launch(Time now, SendProbe request, std::optional<GrantedPort> circuit);
  void arrive(Probe probe, Outbox& out);

 private:
  struct Awaited {
    NodeId client;
    std::uint64_t id = 0;
    friend bool operator==(const Awaited&, const Awaited&) = default;
  };

  TorId draw_waypoint(Paths& paths, const SendProbe& request) const;
  std::vector<ProbeHop> static_route(Paths& paths, const SendProbe& request) const;
  static std::vector<ProbeHop> rotor_route(Paths& paths, const SendProbe& request);

  const Site& site_;
  HostId host_;
  Paths& paths_;
  Dispatcher& dispatcher_;
  UplinkPorts& ports_;
  std::deque<Awaited> awaited_;
};

}  // namespace heliostat
