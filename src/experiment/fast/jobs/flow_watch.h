#pragma once

#include <boost/container/flat_set.hpp>

#include "experiment/fast/cluster.h"

namespace heliostat::fast {

inline std::uint64_t row_line(const FlowLeft& flow) { return line_in_file(flow.line); }

// Left alone, the engine finds a flow's end some 20 ms after it. This brings single ToRs right up to the end
// of the last window instead, and shows what is left of their flows. Use it only between windows.
class FlowWatch {
 public:
  // The references outlive this.
  FlowWatch(const Site& site, Cluster& cluster)
      : site_(site),
        cluster_(cluster),
        sources_(site.fabric.tors),
        unsent_(site.fabric.tors),
        unreceived_(site.fabric.tors) {}

  // It must hear of every flow that has begun, since all of a receiver's flows share its links.
  void expect(TorId src, TorId dst) { (dst == kAllTors ? sources_to_all_ : sources_[dst]).insert(src); }

  // Both lists are in order of the lines in the file, and valid until the next call. Asking again costs
  // nothing.
  std::span<const FlowLeft> unsent_at(TorId src);
  std::span<const FlowLeft> unreceived_at(TorId dst, std::vector<FlowFinished>& finished);

 private:
  using Sources = boost::container::flat_set<TorId>;
  struct Listing {
    Time at = kLongAgo;
    std::vector<FlowLeft> flows;
  };

  Sender& caught_up(TorId src) { return cluster_.host(site_.layout.host_of(src)).senders().catch_up(src); }
  void hear_from(Sources& sources, TorId dst);

  const Site& site_;
  Cluster& cluster_;
  IdVector<TorId, Sources> sources_;  // That may have more to tell this ToR.
  Sources sources_to_all_;
  IdVector<TorId, Listing> unsent_;
  IdVector<TorId, Listing> unreceived_;
};

}  // namespace heliostat::fast
