#pragma once

#include <array>
#include <span>
#include <vector>

#include "emulation/link_model/relay_queues.h"
#include "emulation/link_model/static_routes.h"
#include "fabric/fabric.h"

namespace heliostat {

// The rates on the static links of a fabric. An uplink takes transit first, and drops what it has too much
// of. What is left serves the ToR's own queues in turn, each on its shortest route by way of that uplink.
class StaticSolver {
 public:
  // The topology outlives the solver.
  StaticSolver(const Fabric& fabric, const Topology& topology);

  void set_outages(const Outages& outages, const InstalledTors& installed) {
    routes_.set_outages(outages, installed);
  }

  // Fills in what the demands behind these ToRs' `excesses` get. Returns a measure of the work.
  std::size_t solve(std::span<const TorId> tors, const Excesses& excesses, Duration span);
  // Solving again would give a better answer.
  [[nodiscard]] bool unfinished() const { return routes_.unfinished(); }
  RelayQueues& queues() { return relay_queues_; }

  // On all of each ToR's uplinks.
  [[nodiscard]] const IdVector<TorId, float>& transit() const { return tor_transit_; }
  // The links that have refused flows, each as its ToR times the number of spines, plus its spine.
  [[nodiscard]] const std::vector<StaticRoutes::Link>& full_of_flows() const { return full_of_flows_; }
  // In bits, the transit that waits at each ToR.
  [[nodiscard]] const IdVector<TorId, float>& queued() const { return tor_queued_; }

 private:
  // What the last round of the search gave a queue. The demands lie too far apart to visit in every round.
  struct Found {
    std::span<const StaticRoutes::Hop> hops;
    bool elastic = false;
    RelayedRates rates;
  };
  // What waits at each relay of one route, in a hop's time at these rates.
  struct Pipe {
    PairRates* demand = nullptr;
    std::span<const StaticRoutes::Hop> links;
    std::span<float> waiting;
    float entering = 0;
  };

  void start_from_last_solution();
  void share_links(std::span<const float> waiting);
  [[nodiscard]] std::span<const float> turns_of(std::size_t queue) const;
  // Sets `sent_` for the source's queues.
  void fill_uplinks(std::size_t source, bool follows_routes);
  // Sets `found_`. Unless `queues_fill`, relays keep nothing of what they cannot pass on.
  void send_all(bool queues_fill = false);
  void tell_demands();
  // Returns whether it found rates that are steady.
  bool search_transit();
  // Returns whether any flow has.
  bool yield_turns();
  // Leaves in `rates`, which are by uplink, what gets through.
  void send_routed(std::size_t queue, std::span<float> rates, bool queues_fill);
  void send_unrouted(std::size_t queue, float rate);
  // Returns whether a queue takes in what its link cannot pass on.
  bool fill_queues(Duration span);
  void note_spare_room(const StaticRoutes::Source& source);
  // Returns false if that would take too long.
  bool average_over_time();
  void scale_to_fullest_link();
  void move_one_hop(Pipe& pipe, float weight);
  void sum_up();

  StaticRoutes routes_;
  std::size_t spines_;
  float link_;
  RelayQueues relay_queues_;  // By link of the fabric.
  std::vector<float> last_transit_;
  std::vector<StaticRoutes::Link> with_queues_;
  std::vector<StaticRoutes::Link> full_of_flows_;
  IdVector<TorId, float> tor_transit_;
  IdVector<TorId, float> tor_queued_;

  // The links in use, and one that stands for all others.
  std::size_t links_ = 0;
  // For each of those that of streams, and then for each that of elastic demands.
  std::vector<float> transit_;   // The guess.
  std::vector<float> arriving_;  // What follows from it.
  std::vector<float> errors_;
  std::vector<float> passing_;  // The share that the link takes.
  std::vector<float> kept_;     // The share of what waits that fits in its queue.
  // For each kind of demand, of those that load all links alike.
  std::array<float, 2> on_each_link_{};
  std::array<float, 2> mean_passing_{};

  std::vector<Excess> queues_;
  std::vector<Found> found_;        // For each of those.
  std::vector<float> turns_taken_;  // By queue, then uplink, the share. Empty while no flow has yielded.
  std::vector<float> sent_;         // By queue of one source, then uplink.
  std::vector<float> free_;
  UplinkTurns turns_;
  std::size_t work_ = 0;
};

}  // namespace heliostat
