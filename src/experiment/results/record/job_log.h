#pragma once

#include "experiment/results/result_files.h"
#include "formats/trace.h"

namespace heliostat {

// Finds how long each job of a trace took: from the start of its first row to the end of its last.
class JobLog {
 public:
  explicit JobLog(const Trace& trace) : jobs_(trace.jobs()) {}

  // `end` is Duration::max() for a flow that never finished.
  void add_flow(std::uint32_t job, Duration end) {
    if (job != kNoJob) jobs_[job].last_until(end);
  }

  // The "jobs" part of the summary.
  [[nodiscard]] Json summary() const;
  // Writes jobs.csv.
  [[nodiscard]] Result<> write(const std::filesystem::path& path) const;

 private:
  std::vector<Job> jobs_;
};

Result<> write_played_trace(const Trace& trace, const std::filesystem::path& path);

}  // namespace heliostat
