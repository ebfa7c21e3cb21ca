// Turns what ranks do, and when, into rows that wait.
#pragma once

#include <boost/container/flat_map.hpp>

#include "experiment/trace/import/intake.h"

namespace heliostat {

// A time that only a rehearsal can tell: the latest of some rows' ends, each with a span added. Computing
// only adds to the spans, and so takes no rows of its own.
struct JobMoment {
  boost::container::flat_map<StepIndex, Duration> after;

  static JobMoment end_of(StepIndex step) {
    JobMoment moment;
    moment.after[step] = 0s;
    return moment;
  }
  void pass(Duration span) {
    for (auto& entry : after) entry.second = std::min(entry.second + span, 2 * kMaxTraceLength);
  }
  void wait_for(const JobMoment& other) {
    for (const auto& [step, span] : other.after) after[step] = std::max(after[step], span);
  }
};

// Errors name the cause only. Not thread-safe.
class JobBuilder {
 public:
  JobBuilder(ImportIntake& intake, std::vector<TorId> tors_of_ranks);

  [[nodiscard]] std::span<const TorId> tors() const { return tors_; }
  [[nodiscard]] TorGroup group_of(std::span<const std::int64_t> ranks) const;
  [[nodiscard]] JobStep transfer(TorId src, TorId dst, Bytes bytes) const;
  JobStep collective(Collective kind, const TorGroup& group, Bytes buffer);
  // How long a rank takes to send so much within its rack.
  [[nodiscard]] Duration local_time(Bytes bytes) const;
  // For traffic that needs no row.
  Result<> count_local(Bytes bytes);

  // Later rows are part of this job.
  Result<JobMoment> begin_job(std::string_view name, const JobMoment& start);
  // Returns the row's end.
  Result<JobMoment> add(const JobStep& step, const JobMoment& start);
  // The same in two parts, for a row whose start is known only later.
  Result<StepIndex> reserve(JobStep step);
  Result<> start(StepIndex step, const JobMoment& at);
  // Makes a reserved row end when `traffic` has, and no sooner than `least` after its start.
  Result<> fill(StepIndex reserved, const JobStep& traffic, JobMoment at, Duration least);
  [[nodiscard]] std::size_t rows() { return graph_.steps().size(); }
  // Makes it the end of one row, if it depends on more than `most_rows`.
  Result<> simplify(JobMoment& moment, std::size_t most_rows = 1);

  // Call it once, last. Fails with a cycle.
  std::expected<JobGraph, std::vector<StepIndex>> finish() { return graph_.finish(); }

 private:
  ImportIntake& intake_;
  const TrainingOptions& options_;
  std::vector<TorId> tors_;
  JobGraph::Builder graph_;
  std::uint32_t job_ = kNoJob;
};

}  // namespace heliostat
