#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <deque>
#include <span>

#include "experiment/results/idle_cuts.h"
#include "experiment/results/result_files.h"
#include "experiment/results/score/scorer.h"
#include "protocol/record.h"

namespace heliostat {

// Pairs the hosts' events into the rows of circuits.csv. All times are by the clock of the host named.
class CircuitLog {
 public:
  // `cuts` outlives the log.
  CircuitLog(const std::filesystem::path& path, const Layout& layout, const IdleCuts& cuts,
             bool rehearsed = false);

  // Rows count from here. Until it is set, and before it, circuits that end are passed over.
  void set_origin(HostId host, Time trace_start) { hosts_[host].origin = trace_start; }

  // From the leader that proposed it, before or after its circuits' own events.
  void add(const StageCommitted& stage);
  void up(HostId host, const CircuitUp& event);
  void down(HostId host, const CircuitDown& event);
  // Takes on those of the circuits now lit whose events were never seen.
  void adopt(HostId host, std::span<const CircuitUp> lit);
  // Nothing is known of the host's circuits after `at`, or after its last event if that is later.
  void end_all(HostId host, Time at);

  [[nodiscard]] std::int64_t lit_count() const;
  // Make the circuits that were lit at the start, or later by an epoch before `first`. There is more than one
  // stage only if those shared a port. Call it once.
  std::vector<Stage> inherited(Epoch first);
  // Writes the file and scores its rows, in one pass. They are sorted, so that the same circuits give the
  // same file in whatever order their events came. Call it once, last.
  Result<Score> commit_and_score(const Fabric& fabric, const Trace& trace, const ScoreOptions& options);

 private:
  using Port = std::pair<SpineId, TorId>;
  using Ports = boost::unordered_flat_map<Port, CircuitUp>;
  struct Host {
    Time origin = kNever;
    Time last_event_at = kLongAgo;
    Time ended_at = kLongAgo;  // By end_all(). A circuit that is adopted later starts no sooner.
    Ports open;
  };

  static Port port_of(const Circuit& circuit) { return {circuit.spine, circuit.src}; }
  void note_early(Time origin, CircuitUp event);
  void add_row(Time origin, const CircuitUp& event, Time down_at);
  // Passes on the rows whose stages are known, or that ended before `give_up_before_us`.
  void sort_rows(std::int64_t give_up_before_us);

  const IdleCuts& cuts_;
  bool rehearsed_;  // Times before the trace are then an accident of the set-up.
  IdVector<HostId, Host> hosts_;
  std::optional<std::vector<CircuitUp>> early_{std::in_place};  // In order on each port. Until inherited().
  boost::unordered_flat_set<std::pair<Epoch, Port>> unneeded_;
  Epoch newest_stage_;
  std::deque<CircuitRow> unsorted_;
  ResultFile file_;
  CircuitSorter rows_;
};

}  // namespace heliostat
