#pragma once

#include "emulation/link_model/relay_queues.h"
#include "emulation/link_model/static_routes.h"

namespace heliostat {

// The rates on every static link of a fabric. An uplink takes transit first, and drops what it has too much
// of. What is left serves the ToR's own queues in turn, each on its shortest route by way of that uplink.
class StaticSolver {
 public:
  // The topology outlives the solver.
  StaticSolver(const Fabric& fabric, const Topology& topology);

  void set_outages(const Outages& outages) { routes_.set_outages(outages); }

  // Fills in what the demands behind `excesses` get. Returns a measure of the work.
  std::size_t solve(const Excesses& excesses, Duration span);
  RelayQueues& queues() { return relay_queues_; }

  // On all of a ToR's uplinks.
  [[nodiscard]] float transit(TorId tor) const;

 private:
  // What waits at each relay of one route, in a hop's time at these rates.
  struct Pipe {
    PairRates* demand = nullptr;
    std::span<const StaticRoutes::Link> links;
    std::vector<float> waiting;
    float entering = 0;
  };

  void share_links(std::span<const float> waiting);
  // Calls `sent(excess, uplink, rate)`.
  void fill_uplinks(TorId src, std::span<Excess> queues, auto&& sent);
  void send_all(const Excesses& excesses);
  // Returns whether a queue takes in what its link cannot pass on.
  bool fill_queues(Duration span);
  void note_spare_room(TorId src, std::span<const Excess> queues);
  void average_over_time(const Excesses& excesses);
  void move_one_hop(Pipe& pipe, float weight);

  StaticRoutes routes_;
  std::size_t spines_;
  std::size_t links_;
  float link_;

  // For each link that of streams, and then for each link that of elastic demands.
  std::vector<float> transit_;   // The guess.
  std::vector<float> arriving_;  // What follows from it.
  std::vector<float> errors_;
  std::vector<float> passing_;  // The share that the link takes.
  std::vector<float> kept_;     // The share of what waits that fits in its queue.
  RelayQueues relay_queues_;

  std::vector<Excess> queues_;
  std::vector<float> free_;
  UplinkTurns turns_;
  std::size_t work_ = 0;
};

}  // namespace heliostat
