#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "experiment/results/idle_cuts.h"
#include "experiment/results/results_folder.h"
#include "experiment/trace/faults_file.h"
#include "fabric/fabric.h"
#include "fabric/layout.h"
#include "fabric/schedule.h"
#include "formats/notice_file.h"
#include "formats/trace.h"
#include "protocol/node.h"

namespace heliostat {

// The inputs of one run, rehearsal or replay, all checked.
struct Experiment {
  Fabric fabric;
  Layout layout;
  Trace trace;
  NoticeFile notices;
  std::optional<Schedule> schedule;
  std::vector<Fault> faults;
  std::filesystem::path out;              // If empty, no files are written.
  std::shared_ptr<ResultsFolder> folder;  // The claim on `out`, if there is one.
  // The cluster was up beforehand, so what its nodes had counted by the first poll is left out.
  bool standing_cluster = false;
  // In order. On a standing cluster, some of the first may have been replaced.
  std::vector<NodeId> controllers;
  // An agreed instant for the trace to begin. The runner then does not wait past it for slow nodes.
  std::optional<Time> start;
  IdleCuts cuts;  // A rehearsal sets them for itself.

  [[nodiscard]] Duration played_length() const { return cuts.played(trace.length()); }
  [[nodiscard]] std::filesystem::path result(std::string_view name) const {
    return out.empty() ? out : out / name;
  }
};

}  // namespace heliostat
