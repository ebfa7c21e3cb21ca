#pragma once

#include <map>

#include "protocol/record.h"
#include "report/result_files.h"
#include "trace/schedule_file.h"

namespace heliostat {

// Writes schedule.jsonl from the stages that the replicas report, each once and in order of epoch.
class ScheduleLog {
 public:
  ScheduleLog(const std::filesystem::path& path, const Fabric& fabric);

  // Steps count from here. Stages proposed earlier are left out.
  void begin(Time trace_start) { start_ = trace_start; }
  // Stages are held back for a while from `now`, in case a replica that is polled later has one that is
  // missing. After an outage, even old stages may be news.
  void add(Time now, StageCommitted event);
  // Leaves out what was proposed after `end`.
  Result<> commit(Time end);

  [[nodiscard]] std::int64_t stages() const { return stages_; }
  // Epochs that no replica reported.
  [[nodiscard]] std::uint64_t missing() const { return missing_; }

 private:
  struct Held {
    Time since;
    StageCommitted event;
  };

  void write_first();

  ResultFile file_;
  ScheduleWriter writer_;
  Time start_ = kNever;
  std::map<Epoch, Held> held_;
  Epoch last_epoch_;
  Duration last_at_{};
  std::int64_t stages_ = 0;
  std::uint64_t missing_ = 0;
};

}  // namespace heliostat
