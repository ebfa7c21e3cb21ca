#pragma once

#include <map>
#include <memory>
#include <vector>

#include "emulation/link_model/link_solver.h"
#include "fabric/installed_tors.h"
#include "protocol/frame_batcher.h"
#include "protocol/node.h"

namespace heliostat {

inline std::uint64_t packets_in(const Fabric& fabric, Bytes bytes) {
  return static_cast<std::uint64_t>((bytes + fabric.data_plane.packet - Bytes(1)) / fabric.data_plane.packet);
}

// Takes `part` in `whole` of a frame's bytes out of it, and returns them.
Bytes drop_share(const Site& site, Time now, CircuitFrame& frame, std::int64_t part, std::int64_t whole);

// A switch's links to the ToR hosts, as its crossbar sees them.
class DownlinkPorts {
 public:
  virtual ~DownlinkPorts() = default;

  // What is added here leaves in one message at the end of this tick. If the host has no open link, the
  // link layer counts it as dropped.
  virtual Traffic& traffic_for(HostId host) = 0;
};

// Carries frames through one spine of any kind, and counts those that meet a wrong port or exceed its
// capacity. Those on circuits have passed the GrantAudit. Everything passed to the constructor outlives it.
class Crossbar {
 public:
  // With no `solver`, it runs the link model itself if hosts report to it.
  Crossbar(const Site& site, SpineId spine, DownlinkPorts& ports, Ledger& ledger,
           std::unique_ptr<LinkSolver> solver = nullptr);

  // From now on, the port loses the fault's share of its packets.
  void set_loss(const PortFault& fault) { losses_[fault.tor] = fault.lost; }
  // Sending them on may wait for advance().
  void forward(Time now, HostId from, Traffic traffic);
  Time advance(Time now);
  [[nodiscard]] Bytes held() const;
  // Just after advance(): it holds no frame that came by the time returned.
  [[nodiscard]] Time passed_until(Time now) const;

 private:
  // The evenly spread bytes of one round, by the host that sent them.
  struct Spread {
    Round round;
    Bytes total;
    IdVector<HostId, Bytes> from;
  };

  // Whether the sender owns the port of `src`, and this spine can join it to `dst`.
  [[nodiscard]] bool joins(HostId sender, TorId src, TorId dst) const;
  [[nodiscard]] bool joins_many_pairs() const {
    return kind_ == SpineKind::kRotor || kind_ == SpineKind::kPacket;
  }
  void meet_dark(Bytes bytes);
  void pass(Time now, HostId from, CircuitFrame frame);
  void pass(HostId from, Probe probe);
  void gather(HostId from, const SpreadFrame& frame);
  void deal_spread();
  Time answer_loads(Time now);

  const Site& site_;
  SpineId spine_;
  SpineKind kind_;
  DownlinkPorts& ports_;
  Ledger& ledger_;
  FrameBatcher<HostId> batcher_;
  std::map<TorId, std::int64_t> losses_;
  std::vector<Spread> spreads_;
  InstalledTors installed_{site_.fabric.tors};  // As the last host to send any had them.
  Time deal_at_ = kNever;
  std::unique_ptr<LinkSolver> solver_;
};

}  // namespace heliostat
