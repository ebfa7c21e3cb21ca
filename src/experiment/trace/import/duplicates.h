// Counts a flow once, though several exporters on its path recorded it.
//
// Their records need not match: each exporter has its own clock, cuts a long flow at its own instants, and
// may sample other packets. So the exporter that saw the most bytes speaks for the flow over the whole time
// that it saw it, and the others count only outside that time, as after a change of path. One that never saw
// the flow together with it also counts in its pauses. overlaps.h has the rule for one exporter's records.
//
// That rule needs each observer to have seen the whole flow. One exporter's interfaces may instead each carry
// a part of it, and records without ports may be of different connections. There the user must say which it
// is.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "experiment/trace/import/intake.h"
#include "experiment/trace/import/named_views.h"
#include "experiment/trace/import/overlaps.h"

namespace heliostat {

struct ByFlowThenTime {
  bool operator()(const Sighting& a, const Sighting& b) const {
    return a.flow != b.flow ? a.flow < b.flow : InTimeOrder()(a.row, b.row);
  }
};

// Keeps or skips each sighting in the intake.
class DuplicateFilter {
 public:
  explicit DuplicateFilter(ImportIntake& intake) : intake_(intake) {}

  // Sightings come in the order of ByFlowThenTime.
  Result<> add(const Sighting& sighting);
  Result<> finish();
  // Whether it passed over one observer's samples for another's.
  [[nodiscard]] bool skipped_samples() const { return skipped_samples_; }

 private:
  // One with no duration and no exporter can be known for a copy only by its likeness to another. True if it
  // was skipped as one.
  Result<bool> repeats_instant(const Sighting& sighting);
  Result<> flush();
  // Keeps or skips each of several records. False if that has to wait.
  Result<bool> settle_episode();
  [[nodiscard]] Result<> check_counters() const;
  [[nodiscard]] Result<> stop_at(const RecordInDoubt& doubt) const;
  // Takes out of each observer's records what it had counted before. False if that has to wait.
  Result<bool> resolve_overlaps();
  // Stops if sharing out the unnamed records another way would give other traffic.
  Result<> check_other_reading();
  // Where observers may each have seen a part of the traffic, makes them one if the user says so, or stops.
  Result<> join_parts(bool by_crossing);
  // The same for different exporters, but the stop waits for the end of the file.
  void join_sprayed_parts();
  // Stops if so many bytes would change the file's total, and otherwise warns.
  Result<> weigh(RecordInDoubt::Kind kind, const BytesInDoubt& doubt);
  Result<> keep(const Sighting& sighting);
  [[nodiscard]] Counters counters() const;
  Result<> keep_best_observers();

  ImportIntake& intake_;
  std::vector<Sighting> episode_;  // Of one flow, with no long silence between them.
  Duration episode_end_{};
  std::vector<Sighting> observed_;  // The episode, by observer.
  // Episodes that wait until every exporter has shown what it counts.
  ExternalSorter<Sighting, ByFlowThenTime> postponed_{std::size_t{1} << 17};
  ShiftedViews shifted_;
  BytesInDoubt sprayed_;
  Bytes kept_;  // Of the episodes.
  bool skipped_samples_ = false;
  bool exporters_known_ = false;
  boost::unordered_flat_map<std::uint64_t, Overlaps> overlaps_;  // By exporter.
  std::uint64_t flow_of_instants_ = 0;
  std::map<Bytes, Duration> instants_;  // When that flow last had each count of bytes.
};

}  // namespace heliostat
