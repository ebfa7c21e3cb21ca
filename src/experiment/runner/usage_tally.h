#pragma once

#include <map>

#include "experiment/results/summary.h"
#include "runtime/net/usage.h"

namespace heliostat {

// Turns repeated samples of each process into its cost.
class UsageTally {
 public:
  explicit UsageTally(const Fabric& fabric) : fabric_(fabric) {}

  // Rates come from samples asked for from `start` on, and at least half a `period` apart.
  void count_from(Time start, Duration period);
  // `now` is when the answer came.
  void add(NodeId node, const ProcessUsage& sample, Time now);
  // The "cost" and "round_trip_us" members of summary.json.
  [[nodiscard]] Json summarise() const;

 private:
  struct Process {
    std::optional<ProcessUsage> last;
    double seconds = 0;  // Covered by samples, as are the next four.
    double cpu_seconds = 0;
    double messages_out = 0;
    double writes = 0;
    double bytes_out = 0;
    double peak_packets_in = 0;  // A second.
    double peak_packets_out = 0;
    Bytes peak_memory;
    std::uint64_t peak_connections = 0;
    std::uint64_t broken = 0;
    Duration round_trip = Duration::max();  // The shortest.
  };

  static void add_interval(Process& process, const ProcessUsage& before, const ProcessUsage& after);
  static Json summarise_group(const std::vector<const Process*>& group);
  [[nodiscard]] Duration median_round_trip() const;
  [[nodiscard]] std::string group_of(NodeId node) const;

  const Fabric& fabric_;
  Time start_ = kNever;
  Duration period_{};
  std::map<NodeId, Process> processes_;
};

}  // namespace heliostat
