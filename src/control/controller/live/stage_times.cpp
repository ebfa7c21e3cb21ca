#include "control/controller/live/stage_times.h"

namespace heliostat {
namespace {

constexpr std::size_t kReportsKeptPerHost = 16;

}  // namespace

void StageTimes::heard(Time now, HostId host, Time sent_at) {
  if (host.value >= newest_.size() || sent_at <= newest_[host]) return;
  newest_[host] = sent_at;
  if (heard_.size() == 2 * kReportsKeptPerHost * newest_.size())
    heard_.erase(heard_.begin(), heard_.begin() + std::ssize(heard_) / 2);
  heard_.push_back({host, sent_at, now});
}

void StageTimes::writing(Time now, std::span<const DiskOp> ops) {
  for (const DiskOp& op : ops) {
    if (op.lane != DiskOp::Lane::kBackground) writes_.emplace_back(op.id, now);
  }
}

void StageTimes::written(Time now, const DiskDone& done) {
  std::erase_if(writes_, [&](const auto& write) {
    if (write.first == done.id) syncs_.add(last_sync_ = now - write.second);
    return write.first == done.id;
  });
}

void StageTimes::committed(StageCommitted& stage) {
  plans_.add(stage.proposed_at - stage.planned_at);
  commits_.add(stage.applied_at - stage.proposed_at);
  stage.sync = last_sync_;
  stage.reports = heard_;
  heard_.clear();
}

void StageTimes::measure(std::vector<Metric>& metrics) const {
  metrics.push_back(
      plans_.metric("controller_plan_seconds", "From when a stage's planning began until its proposal"));
  metrics.push_back(commits_.metric("controller_commit_seconds", "From a stage's proposal until its commit"));
  metrics.push_back(
      syncs_.metric("controller_sync_seconds", "From asking for a write to the log until it is durable"));
}

}  // namespace heliostat
