// Counts a flow once, though several exporters on its path recorded it.
//
// Their records need not match: each exporter has its own clock, cuts a long flow at its own instants, and
// may sample other packets. So the exporter that saw the most bytes speaks for the flow over the whole time
// that it saw it, and the others count only outside that time, as after a change of path. One exporter may
// also record a flow twice, as it enters and as it leaves.
#pragma once

#include "experiment/trace/import/intake.h"

namespace heliostat {

inline constexpr std::uint64_t kUnknownObserver = 0;

struct Sighting {
  std::uint64_t flow = 0;      // A hash of addresses, protocol and ports. Odd if the record has ports.
  std::uint64_t observer = 0;  // An odd hash of the exporter, or kUnknownObserver.
  TraceRow row;
};

struct ByFlowThenTime {
  bool operator()(const Sighting& a, const Sighting& b) const {
    return a.flow != b.flow ? a.flow < b.flow : InTimeOrder()(a.row, b.row);
  }
};

// Keeps or skips each sighting in the intake.
class DuplicateFilter {
 public:
  explicit DuplicateFilter(Intake& intake) : intake_(intake) {}

  // Sightings come in the order of ByFlowThenTime.
  Result<> add(const Sighting& sighting);
  Result<> flush();

 private:
  void infer_observers();
  Result<> keep_best_observers();

  Intake& intake_;
  std::vector<Sighting> episode_;  // Of one flow, with no long silence between them.
  Duration episode_end_{};
};

}  // namespace heliostat
