#pragma once

#include "experiment/trace/import/word_file.h"

namespace heliostat {

// The triggers of an htsim connection matrix, by which the end of some flows starts others.
class Triggers {
 public:
  struct Uses {
    std::optional<std::int64_t> started_by;
    std::vector<std::int64_t> fires;
  };

  // Takes the file's present line, "trigger id N oneshot|multishot|barrier [count N]".
  Result<> declare(const WordFile& file);
  // An error names the cause only.
  Result<> add(const TraceRow& row, const Uses& uses);
  // Hands over the flows. Call it once, last.
  Result<> finish(ImportIntake& intake);

 private:
  struct Trigger {
    std::uint64_t line = 0;  // Of its declaration.
    bool multishot = false;
    std::int64_t count = 1;  // Of the ends that it waits for, unless it is a multishot.
    std::vector<StepIndex> fired_by;
    std::vector<StepIndex> starts;
  };

  Result<> link(std::int64_t id, const Trigger& trigger, ImportIntake& intake);

  std::map<std::int64_t, Trigger> triggers_;
  JobGraph::Builder graph_;
  bool any_waits_ = false;
  bool order_assumed_ = false;
};

}  // namespace heliostat
