#pragma once

#include "emulation/data_plane/frame_outlet.h"
#include "emulation/data_plane/grain.h"
#include "emulation/data_plane/paths.h"
#include "emulation/data_plane/relay_ports.h"
#include "experiment/fast/changes.h"
#include "experiment/fast/last_hops.h"

namespace heliostat::fast {

// What one host has sent to another, and that one has yet to take.
struct Delivery {
  LastHops frames;
  std::vector<InflowChange> inflow;  // In order of time.
};

// Takes what one host's ToRs send straight to its receivers' hosts, as the frames of its last hop. The link
// model has already told what the hops between would lose.
class Outlet final : public FrameOutlet {
 public:
  // The references outlive this.
  Outlet(const Site& site, HostId host, const Grain& grain, Paths& paths);

  void hear(Time now, const TorRates& rates) { relays_.hear(now, rates); }
  void send(TorId src, Path path, Cargo cargo) override;
  void send(SpineId spine, const CircuitFrame& frame) override;
  void send(FlowNote note) override;
  void send(const CircuitNote& note) { frames_for(note.dst).by_spines.circuit_notes.push_back(note); }
  // The rate of a steady pair changes on some of its paths.
  void send(const InflowChange& change);
  // Call it when the paths have changed. It spreads the steady ToRs' rates anew.
  void paths_changed(Time at) { send(InflowChange{at, kAllTors}); }
  // Call it when the ToRs have done for now.
  void flush();

  // Whether anything has been sent since the last hand-over.
  [[nodiscard]] bool has_news() const { return has_news_; }
  // Trades that for these deliveries, which must be empty, and returns whether there was any.
  bool hand_over(IdVector<HostId, Delivery>& deliveries) {
    deliveries_.swap(deliveries);
    return std::exchange(has_news_, false);
  }
  Delivery& delivery_to(HostId host) { return deliveries_[host]; }

 private:
  void relay(const RotorFrame& frame) override;
  void relay(StaticFrame frame) override;
  void relay(TorId here, Cargo cargo) override;

  LastHops& frames_for(TorId dst);
  // Of an amount that one of our ToRs spreads over the other installed ones, the part for that host's.
  [[nodiscard]] std::int64_t share_of(HostId host, std::int64_t amount) const;

  const Site& site_;
  HostId host_;
  const Grain& grain_;
  Paths& paths_;
  RelayPorts relays_{site_, host_};  // Only for their routes.
  IdVector<HostId, Delivery> deliveries_;
  LastHops spread_;                                                           // Since the last flush.
  EnumArray<Path, BitRate> spread_rates_;                                     // Of the steady ToRs.
  IdVector<HostId, EnumArray<Path, BitRate>> spread_to_{site_.layout.hosts};  // Each host's part of those.
  bool has_news_ = false;
};

}  // namespace heliostat::fast
