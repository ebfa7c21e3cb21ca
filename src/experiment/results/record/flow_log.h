#pragma once

#include "experiment/results/record/job_log.h"
#include "fabric/layout.h"
#include "formats/store/external_sorter.h"
#include "formats/trace.h"
#include "protocol/flow_id.h"

namespace heliostat {

// Writes flows.csv: each trace row with no duration, and when its last byte arrived.
class FlowLog {
 public:
  FlowLog(const std::filesystem::path& path, const Layout& layout)
      : layout_(layout), earlier_until_(layout.hosts, kLongAgo), file_(path) {}

  // Flows that began at this host before `at`, by its clock, are an earlier replay's.
  void set_baseline(HostId host, Time at) { earlier_until_[host] = at; }
  void finished(FlowId flow, Duration taken, std::size_t of_parts);
  // Returns the "flows" part of the summary. Tells `pairs`, if any, of every row of the trace.
  Result<Json> commit(const Trace& trace, JobLog& jobs, class PairLog* pairs);

 private:
  // A flow's finishes, of which one to all ToRs has several, sort just before its start.
  struct Entry {
    std::uint64_t line = 0;
    bool is_start = false;
    Duration at{};  // From the start of the trace, or for a finish, of the flow.
    Bytes bytes;
    TorId src;
    TorId dst;
    std::uint32_t job = kNoJob;
    Time began;
    std::size_t of_parts = 1;

    friend auto operator<=>(const Entry&, const Entry&) = default;
  };

  Layout layout_;
  IdVector<HostId, Time> earlier_until_;
  ResultFile file_;
  ExternalSorter<Entry> entries_{std::size_t{1} << 15};
};

}  // namespace heliostat
