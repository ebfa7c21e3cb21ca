#pragma once

#include "protocol/span_histogram.h"

namespace heliostat {

// Times a replica's part in retargeting, for its metrics and for observers.
class StageTimes {
 public:
  explicit StageTimes(std::size_t hosts) : newest_(hosts, kLongAgo) {}

  // Only while leading.
  void heard(Time now, HostId host, Time sent_at);
  void writing(Time now, std::span<const DiskOp> ops);
  void written(Time now, const DiskDone& done);
  // Adds what only the leader knows to a stage that it proposed.
  void committed(StageCommitted& stage);

  void measure(std::vector<Metric>& metrics) const;

 private:
  IdVector<HostId, Time> newest_;
  std::vector<ReportHeard> heard_;  // Since the last stage.
  std::vector<std::pair<std::uint64_t, Time>> writes_;
  Duration last_sync_{};
  SpanHistogram plans_;
  SpanHistogram commits_;
  SpanHistogram syncs_;
};

}  // namespace heliostat
