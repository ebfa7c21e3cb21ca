#pragma once

#include <deque>

#include "emulation/data_plane/sender.h"
#include "emulation/link_model/link_model.h"
#include "protocol/load_news.h"

namespace heliostat {

// Tells the link model, and those of the other hosts, what this host's ToRs have beyond their circuits. A
// step may be settled once the model knows its time.
class LoadExchange {
 public:
  // The site outlives this.
  LoadExchange(const Site& site, HostId host)
      : site_(site), model_(site, host), news_(site), edges_(site.fabric.tors) {}

  LinkModel& model() { return model_; }

  void note_edges(const ArrivalBatch& batch);
  // Steps are settled in the order of these calls.
  void announce(TorId src, const Sender::Arrivals& arrivals, const CircuitPorts& ports);
  // For a ToR that has queues and no steps.
  void circuits_changed(TorId src, Time at, const CircuitPorts& ports);

  // Calls `tell(steps)` when the other hosts are due news, and returns when to ask again.
  Time advance(Time now, auto&& tell) {
    if (site_.layout.hosts > 1) news_.add(fresh_);
    model_.hear(now, std::exchange(fresh_, {}), true);
    model_.advance(now);
    return news_.advance(now, tell);
  }

  // Whether the next step may be settled. If so, it counts as settled from then on.
  bool release_step();
  // When that will be so, or kNever if no step waits.
  [[nodiscard]] Time next_release(Time now) const;

 private:
  struct Edge {
    Time at;
    TorId dst;
    Rate change;
  };

  // Sets `rates_` to what they were at the start of a step that has these edges.
  void find_first_rates(const Sender::Arrivals& arrivals, std::span<const Edge> edges);
  void change_rate(TorId dst, Rate change);
  void add_part(TorId src, const Sender::Arrivals& arrivals, Time start, Time end, const CircuitPorts& ports);

  const Site& site_;
  LinkModel model_;
  LoadNews news_;
  IdVector<TorId, std::vector<Edge>> edges_;
  std::vector<std::pair<TorId, Rate>> rates_;  // In order of destination.
  std::vector<LoadStep> fresh_;
  std::deque<Time> step_ends_;
};

}  // namespace heliostat
