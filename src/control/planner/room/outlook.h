// The best guess of what the whole fabric would drop at the traffic's peaks.
#pragma once

#include <functional>
#include <map>
#include <memory>

#include "control/planner/board/circuit_faults.h"
#include "control/planner/paths/shortfall.h"
#include "control/planner/room/peak_rows.h"

namespace heliostat::planning {

// Room keeps margins, so that its yes can be trusted. This keeps none, and so errs both ways: it says what is
// worth a trial.
class Outlook {
 public:
  using CountsOn = std::function<bool(CrossConnect)>;

  // The arguments outlive this.
  Outlook(const Board& board, PeakRows& peaks, const CircuitFaults& faults, const Topology& topology)
      : board_(board), peaks_(peaks), faults_(faults), topology_(topology) {}

  // What works if these parts are closed, beside the present faults. It holds for the calls that follow.
  const WorkingFabric& suppose(const DrainSet& closed);
  // The same once all those faults have ended.
  void suppose_mended(const DrainSet& closed);
  // With those of the working circuits that `counts_on` accepts.
  Rate shortfall(const CountsOn& counts_on, Shortfall::Margins margins = {});

  // Whether the peaks fit if the circuit goes, with all that are drained and all that were lately asked
  // about. An estimate serves many questions, so the answer is no until the next one has left the circuit
  // out.
  bool fits_without(CrossConnect circuit);
  // Whether they do not fit even as things are, and so say nothing of a change. They may be those of flows,
  // which only slow down, or of pairs that take turns.
  bool peaks_mislead(Rate by_more_than = {});
  // The same for a change that no trial can judge, such as the restart of a rotor switch. So the peaks must
  // have misled for a whole span, and not only in a pause in which the policy had taken their circuits.
  bool allows_untried();

  std::int64_t take_work() { return std::exchange(work_, 0); }

 private:
  struct Paths {
    Paths(const Fabric& fabric, const Topology& topology) : working(fabric), pairs(topology, working) {}

    WorkingFabric working;
    PairPaths pairs;
  };
  struct Asked {
    Time at;  // Last.
    bool left_out = false;
  };

  void renew();

  const Board& board_;
  PeakRows& peaks_;
  const CircuitFaults& faults_;
  const Topology& topology_;
  std::unique_ptr<Paths> paths_;  // Most planners never need them.
  std::map<CrossConnect, Asked> asked_;
  Time estimated_at_ = kLongAgo;
  Time renew_at_ = kLongAgo;
  bool fits_without_ = false;
  Rate misled_by_;
  Time misled_since_ = kNever;
  std::int64_t work_ = 0;
};

}  // namespace heliostat::planning
