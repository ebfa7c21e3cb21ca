#pragma once

#include "emulation/data_plane/frame_outlet.h"
#include "emulation/data_plane/grain.h"
#include "emulation/data_plane/paths.h"
#include "emulation/data_plane/relay_ports.h"
#include "emulation/data_plane/uplink_ports.h"
#include "protocol/frame_batcher.h"

namespace heliostat {

// Turns the bytes that a host's ToRs have sent into frames on real paths, and holds the frames until their
// spine's next message. Bytes for which no path works are dropped here, once no stalled process may yet
// give them one.
class Dispatcher final : public FrameOutlet {
 public:
  Dispatcher(const Site& site, HostId host, const Grain& grain, Paths& paths, UplinkPorts& ports,
             Ledger& ledger);

  // Falls back on a later kind of path if need be.
  void send(TorId src, Path path, Cargo cargo) override;
  void send(SpineId spine, const CircuitFrame& frame) override {
    batcher_[spine].circuit_frames.push_back(frame);
  }
  void send(FlowNote note) override;
  void send(CircuitNote note);
  void relay(const RotorFrame& frame) override;
  void relay(StaticFrame frame) override;
  void relay(TorId here, Cargo cargo) override;
  RelayPorts& relay_ports() { return relay_ports_; }
  // The paths that there would be if the spines that this host does not hear worked for the others.
  Paths& hoped_paths();

  // Call it after the paths have been told.
  void outages_changed();

  Time advance(Time now);
  void count_held(ByteCounter& held) const;

 private:
  struct Waiting {
    TorId at;
    Cargo cargo;
  };

  void send_over_circuits(TorId src, const Cargo& cargo);
  void send_on_route(TorId src, const CircuitRoute& route, Cargo cargo);
  // What the circuits to `next` do not take goes straight to its receiver by other paths.
  void cross_circuit(TorId here, TorId next, Cargo cargo);
  void send_piece(TorId src, Path path, const Cargo& cargo);
  void send_static(TorId from, const StaticRoute& route, const Cargo& cargo, bool rerouted);
  bool send_by_packets(TorId from, const Cargo& cargo);
  bool send_through_drained(TorId from, const Cargo& cargo, bool at_source);
  bool send_through_unheard(TorId src, const Cargo& cargo);
  bool send_by(Paths& paths, TorId from, const Cargo& cargo, bool at_source);
  bool send_to_stalled(TorId from, const Cargo& cargo, bool at_source);
  void wait_or_drop(TorId at, const Cargo& cargo);
  void drop(const Cargo& cargo);

  const Site& site_;
  HostId host_;
  const Grain& grain_;
  Paths& paths_;
  std::optional<Paths> drained_paths_;  // These three are made when first needed.
  std::optional<Paths> paths_with_stalled_;
  std::optional<Paths> hoped_paths_;
  Outages hoped_for_;
  bool knows_stalled_ = false;
  std::vector<Waiting> waiting_;  // For the links that are awaited.
  UplinkPorts& ports_;
  Ledger& ledger_;
  Time advanced_at_;
  RelayPorts relay_ports_;
  FrameBatcher<SpineId> batcher_;
  // Each takes all spread traffic of its kind until the next advance().
  EnumArray<SpineKind, std::optional<SpineId>> spread_spines_;
};

}  // namespace heliostat
