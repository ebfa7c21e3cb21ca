#pragma once

#include <vector>

#include "emulation/switch/light.h"
#include "protocol/node.h"
#include "protocol/relay_load_news.h"
#include "protocol/traffic_stage.h"

namespace heliostat {

// A switch's links to the ToR hosts, as its crossbar sees them.
class DownlinkPorts {
 public:
  virtual ~DownlinkPorts() = default;

  // What is added here leaves in one message at the end of this tick. If the host has no open session, the
  // link layer counts it as dropped.
  virtual Traffic& traffic_for(HostId host) = 0;
};

// Carries frames through one spine of any kind, and counts those that meet a dark or wrong port or exceed
// its capacity. Everything passed to the constructor outlives it.
class Crossbar {
 public:
  // `light` is null unless the spine is demand-aware.
  Crossbar(const Site& site, SpineId spine, const Light* light, DownlinkPorts& ports, Ledger& ledger);

  // Judges the frames against the light as it stands now; sending them on may wait for advance().
  void forward(Time now, HostId from, Traffic traffic);
  // The host is about to get a message anyway, so its frames go with that.
  void ride_along(Time now, HostId host) { stage_.ride_along(now, host, ports_); }
  Time advance(Time now);
  [[nodiscard]] Bytes held() const;

 private:
  // The evenly spread bytes of one round, by the host that sent them.
  struct Spread {
    Round round;
    Bytes total;
    IdVector<HostId, Bytes> from;
  };

  // Whether the sender owns the port of `src`, and this spine has joined it to `dst` ever since `since`.
  [[nodiscard]] bool joins(HostId sender, TorId src, TorId dst, Time since) const;
  void meet_dark(Bytes bytes);
  void pass(Time now, HostId from, CircuitFrame frame);
  void pass(Time now, HostId from, Probe probe);
  void gather(HostId from, const SpreadFrame& frame);
  void deal_spread();
  void note_relay_load(HostId from, RelayLoad load);
  Time tell_relay_load(Time now);

  const Site& site_;
  SpineId spine_;
  SpineKind kind_;
  const Light* light_;
  DownlinkPorts& ports_;
  Ledger& ledger_;
  TrafficStage<HostId> stage_;
  std::vector<Spread> spreads_;
  Time deal_at_ = kNever;
  IdVector<HostId, RelayLoad> relay_loads_;
  Rate all_on_rotors_;  // The sums of those over all ToRs.
  Rate all_on_statics_;
  RelayLoadNews relay_news_;
};

}  // namespace heliostat
