// Synthetic traffic. The same workload gives the same rows on every platform, in memory that does not grow
// with its length.
#pragma once

#include <filesystem>
#include <optional>

#include "base/enum_names.h"
#include "formats/trace_row.h"

namespace heliostat {

enum class Shape : std::uint8_t {
  kDrift,       // Hot spots come and go one at a time.
  kShift,       // They all move at the same instants.
  kSqueeze,     // Few ports are free, and the rotors are busy.
  kOverload,    // Popular ToRs want more circuits than they have ports.
  kNoisy,       // Drift, with rates that wander every few milliseconds.
  kRamps,       // Drift, with rates that climb and fall gradually.
  kBursts,      // Drift, among bursts that end before a circuit could be lit.
  kUniform,     // No pair deserves a circuit.
  kFlows,       // Flows without a duration, of heavy-tailed sizes.
  kIncast,      // Many ToRs send a flow to one at the same moment.
  kTraining,    // Jobs that repeat their phases.
  kAllToAll,    // Steady traffic between all the ToRs of each group.
  kCollective,  // The same as one flow a pair, with no duration.
  kWarm,        // Many steady pairs of under half a link, beside background that fills the rotors.
  kFlap,        // Two sets of pairs send in turn.
  kFanIn,       // Many small streams toward one ToR.
  kFanOut,      // The same from one ToR.
};
constexpr auto enum_names(Shape) {
  return std::to_array<std::string_view>({"drift", "shift", "squeeze", "overload", "noisy", "ramps", "bursts",
                                          "uniform", "flows", "incast", "training", "alltoall", "collective",
                                          "warm", "flap", "fanin", "fanout"});
}

// The ways in which real training jobs are untidy.
enum class Roughness : std::uint8_t {
  kStragglers,  // Lengths vary, and now and then one ToR holds up its job.
  kRestarts,    // A job stops, and begins again or is replaced.
  kShortGaps,   // Half of the gaps between phases are under the default dark time.
  kLookalikes,  // One-off traffic among a job's ToRs, in the shape of a phase.
  kChanges,     // A job has other phases after 2 to 4 rounds.
};
constexpr auto enum_names(Roughness) {
  return std::to_array<std::string_view>({"stragglers", "restarts", "short-gaps", "lookalikes", "changes"});
}

struct Workload {
  Shape shape = Shape::kDrift;
  std::size_t tors = 4096;  // At least 2.
  Duration length = 2s;     // Whole microseconds.
  std::uint64_t seed = 1;
  Rate link = gbps(100);
  double load = 1;  // Multiplies the number of hot spots, bursts and flows, and the rate of the rest.
  std::filesystem::path weights;  // A CSV of src, dst and weight to draw pairs from. Empty for a Zipf law.
  // For kAllToAll and the shapes after it, in place of their own amounts.
  std::optional<std::size_t> width;  // The size of a group, or the peers of a ToR.
  std::optional<double> pair_links;
  std::optional<Duration> period;  // Of kFlap.
  // For kTraining, whose `width` is the size of a job.
  EnumArray<Roughness, bool> rough;
  double bad_notices = 0;  // The share that name the wrong receiver, come late, or give a false time.
};

// What a scheduler says at some time about a row to come.
struct TraceNotice {
  Duration at{};
  TraceRow row;
};
using NoticeSink = std::function<Result<>(const TraceNotice&)>;

// Hands over the rows in time order, with the line that each would have in a file, and likewise the notices
// of kTraining.
Result<> generate_trace(const Workload& workload, const RowSink& sink, const NoticeSink& notices = {});

}  // namespace heliostat
