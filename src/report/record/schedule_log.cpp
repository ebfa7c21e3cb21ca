#include "report/record/schedule_log.h"

namespace heliostat {
namespace {

constexpr Duration kHoldBack = 1s;

}  // namespace

ScheduleLog::ScheduleLog(const std::filesystem::path& path, const Fabric& fabric)
    : file_(path), writer_(fabric) {
  file_.write(schedule_header(true));
}

void ScheduleLog::add(Time now, StageCommitted event) {
  const Epoch epoch = event.epoch;
  if (event.proposed_at < start_ || epoch <= last_epoch_) return;
  // The first report is the likeliest to have been corrected by the clock of the leader that proposed it.
  held_.try_emplace(epoch, Held{now, std::move(event)});
  while (!held_.empty() && held_.begin()->second.since <= now - kHoldBack) write_first();
}

Result<> ScheduleLog::commit(Time end) {
  while (!held_.empty() && held_.begin()->second.event.proposed_at <= end) write_first();
  return file_.commit();
}

void ScheduleLog::write_first() {
  StageCommitted event = std::move(held_.extract(held_.begin()).mapped().event);
  if (last_epoch_ != Epoch()) missing_ += event.epoch.value - last_epoch_.value - 1;
  last_epoch_ = event.epoch;
  if (event.stage.changes.empty()) return;  // It only admitted a switch.
  ++stages_;
  last_at_ = std::max(last_at_, event.proposed_at - start_);  // A new leader's clock may be behind.
  file_.write(writer_.lines({last_at_, std::move(event.stage)}));
}

}  // namespace heliostat
