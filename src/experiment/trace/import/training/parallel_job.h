// A training job whose ranks form a pipeline of equal stages, in each of which all run one program.
#pragma once

#include "experiment/trace/import/intake.h"

namespace heliostat {

// Parts a stage's ranks into groups of `size`, whose ranks lie `stride` apart. The product divides the stage.
struct RankGroups {
  std::int64_t size = 1;
  std::int64_t stride = 1;
  bool across_stages = false;  // The groups at the same place in all stages are one.
  std::int64_t root = 0;       // The place in each group of the rank at which a collective begins or ends.

  friend auto operator<=>(const RankGroups&, const RankGroups&) = default;
};

struct RankAction {
  enum class Kind : std::uint8_t {
    kCompute,
    kCollective,
    kOverlappedCollective,  // The program goes on. Those of a stage run one after another.
    kSend,                  // To the rank at the same place in another stage. The program goes on.
    kReceive,
  };

  Kind kind = Kind::kCompute;
  Duration time{};
  Collective collective = Collective::kAllReduce;
  RankGroups groups;
  Bytes bytes;
  int stages_ahead = 0;  // Of the peer: 1 or -1.
  std::uint64_t line = 0;
};

inline constexpr std::size_t kMaxRankActions = 1 << 24;  // Of all stages together.

// One for each stage.
using StagePrograms = std::vector<std::vector<RankAction>>;

// Gives the intake a job for `setup`, unless that is empty, and then one for each iteration. Each begins when
// the last has ended.
Result<> add_parallel_job(ImportIntake& intake, std::vector<TorId> tors_of_ranks, const StagePrograms& setup,
                          const StagePrograms& iteration);

// The CSV form of AICB's workloads.
bool begins_aicb_calls(std::string_view line);
Result<> read_aicb_calls(ImportIntake& intake, LineReader lines);

}  // namespace heliostat
