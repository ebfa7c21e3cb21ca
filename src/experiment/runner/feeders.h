#pragma once

#include <list>
#include <mutex>

#include "emulation/feeders/feeder.h"
#include "runtime/clients/client_thread.h"

namespace heliostat {

// Feeds a trace to some of a cluster's ToR hosts. A few share a thread.
class Feeders {
 public:
  // The cluster and the trace outlive the feeders.
  static Result<Feeders> create(const Cluster& cluster, const Trace& trace, const std::vector<HostId>& hosts);

  void start(Time trace_start);
  // Returns once all have finished, and their hosts have answered or stayed silent for some seconds more.
  // The feeders go on asking until they are destroyed.
  void wait() const;
  // In the order of `hosts`.
  [[nodiscard]] std::vector<FeederTotals> totals() const;

 private:
  struct Team {
    Team(std::span<const HostId> fed, std::unique_ptr<Runtime> runtime)
        : hosts(fed.begin(), fed.end()), totals(fed.size()), thread(std::move(runtime)) {}

    std::vector<HostId> hosts;
    mutable std::mutex mutex;
    std::vector<FeederTotals> totals;
    ClientThread thread;
  };

  Feeders(const Cluster& cluster, const Trace& trace) : cluster_(cluster), trace_(trace) {}
  static void feed(const Cluster& cluster, const Trace& trace, Time trace_start, Team& team,
                   Runtime& runtime);

  const Cluster& cluster_;
  const Trace& trace_;
  std::list<Team> teams_;
};

// The ToR hosts among `nodes`.
std::vector<HostId> hosts_among(const std::vector<NodeId>& nodes);

}  // namespace heliostat
