#pragma once

#include <optional>
#include <vector>

#include "emulation/data_plane/pair_flows.h"
#include "fabric/installed_tors.h"
#include "protocol/ingress.h"
#include "protocol/node.h"

namespace heliostat {

// Tells the link model each change in what this host's pairs have beyond their circuits, or leave of
// them. It goes by the feeds' edges, since steps come later and give only means.
class LoadReporter {
 public:
  // The site outlives this.
  LoadReporter(const Site& site, HostId host);

  // Of a batch that has been accepted.
  void note(Time now, const ArrivalBatch& batch);
  void change_circuit(Time at, TorId src, SpineId spine, TorId dst);
  // The next report starts from silence. An idle host sends it at once if it has circuits, as they may relay.
  void restate(const Outages& outages);
  // For a model that may know nothing of this host, or only what is no longer true. Even an idle host
  // reports.
  void restate_now() { restates_ = owes_report_ = true; }
  void refused(std::uint64_t report);
  [[nodiscard]] bool restates() const { return restates_; }
  // Just before such a report, with all flows that the host has accepted and not yet sent.
  void restate_flows(std::span<const WaitingFlow> flows);

  // Of all the ToR's streams, as of the last report.
  [[nodiscard]] Rate stream_rate(TorId src) const;

  // When the next report is due. A `busy` host has queues, and needs answers.
  Time next_report(Time now, bool busy);
  // Circuits may yet change from `horizon` on.
  LoadReport report(Time now, Time horizon, bool busy);

 private:
  struct Feed {
    std::uint64_t feed = 0;
    std::uint64_t feeder = 0;
    Time heard_at;
    std::int64_t pairs = 0;  // That have a rate.
  };
  struct FeedRate {
    TorId dst;
    std::uint16_t feed = 0;
    ShortRate rate;
  };
  struct Event {
    enum class Kind : std::uint8_t { kEdge, kFlow, kCircuit, kSilence };

    Time at;
    Kind kind = Kind::kEdge;
    TorId src;
    TorId dst;
    std::uint16_t index = 0;  // Of the feed or the port.
    ShortRate rate;
    Bytes flow;
    ServerEnds servers;
  };

  std::uint16_t feed_index(Time now, const ArrivalBatch& batch);
  [[nodiscard]] Time told_until(Time now, Time horizon);
  void apply(const Event& event, std::vector<LoadChange>& changes);
  void move_port(const Event& move, std::vector<LoadChange>& changes);
  void change_rate(const Event& edge, std::vector<LoadChange>& changes);
  void follow_servers(Time at, TorId src, std::vector<LoadChange>& changes);
  void start_again(LoadReport& report);
  [[nodiscard]] std::span<TorId> ports_of(TorId src);
  [[nodiscard]] std::uint16_t circuits(TorId src, TorId dst);
  [[nodiscard]] LoadChange load_of(Time at, TorId src, TorId dst);

  const Site& site_;
  TorId first_;
  Duration period_;
  Outages outages_;
  InstalledTors installed_{site_.fabric.tors};
  bool servers_keep_up_ = site_.fabric.servers_keep_up();  // Finding that out visits every class of racks.
  std::vector<Feed> feeds_;
  std::vector<std::vector<FeedRate>> rates_;  // For each ToR, in order of destination.
  std::vector<Rate> levels_;                  // The most that each ToR's servers bring for one destination.
  std::vector<TorId> ports_;                  // By ToR, then demand-aware spine.
  PortSet quiet_ports_;
  Time last_circuit_at_ = kLongAgo;
  std::vector<Event> events_;  // Not yet reported.

  std::uint64_t sequence_ = 0;
  std::uint64_t restated_in_ = 0;
  bool restates_ = true;
  bool owes_report_ = false;
  bool continues_ = false;
  Time until_ = kLongAgo;
  Time due_ = kNever;
};

}  // namespace heliostat
