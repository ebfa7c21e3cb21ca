#pragma once

#include <map>
#include <string>
#include <vector>

#include "formats/trace_row.h"

namespace heliostat {

inline constexpr std::size_t kMaxTraceJobs = 1 << 24;
inline constexpr std::size_t kMaxNameBytes = 256;  // Of a job, and of a row's id.

// The rows of a trace that name one job. Its times leave out how long its last flows take, which only a run
// shows.
struct Job {
  std::string name;
  Duration start = Duration::max();
  Duration end{};                                // Duration::max() if some row never started.
  Duration alone{};                              // How long it would take if flows took no time.
  Duration first_fixed_start = Duration::max();  // Of its rows that are in no graph.
  Duration rows_end{};                           // The latest start plus duration of its rows.

  void cover(Duration from, Duration until) {
    start = std::min(start, from);
    rows_end = std::max(rows_end, until);
    last_until(until);
  }
  void last_until(Duration until) { end = std::max(end, until); }
};

// Numbers jobs in the order in which they are first named.
class JobList {
 public:
  // An empty name is kNoJob.
  Result<std::uint32_t> number_of(std::string_view name) {
    if (name.empty()) return kNoJob;
    if (const auto known = numbers_.find(name); known != numbers_.end()) return known->second;
    if (name.size() > kMaxNameBytes)
      return bad_input("a job's name may have at most {} bytes", kMaxNameBytes);
    if (jobs_.size() == kMaxTraceJobs) return bad_input("a trace may have at most {} jobs", kMaxTraceJobs);
    jobs_.push_back({std::string(name)});
    return numbers_.emplace(name, jobs_.size() - 1).first->second;
  }

  std::vector<Job>& all() { return jobs_; }
  [[nodiscard]] std::string_view name_of(std::uint32_t job) const {
    return job == kNoJob ? std::string_view() : jobs_[job].name;
  }

 private:
  std::vector<Job> jobs_;
  std::map<std::string, std::uint32_t, std::less<>> numbers_;
};

}  // namespace heliostat
