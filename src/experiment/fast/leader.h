#pragma once

#include "control/controller/live/demand_table.h"
#include "emulation/feeders/notice_player.h"
#include "experiment/fast/log_disk.h"
#include "experiment/fast/switches.h"

namespace heliostat::fast {

// The leading replica: the real table of rows, forecaster and planner, with delays in place of the log and
// the network. It has one thread, which messages and planning keep busy for as long as [rehearsal] says.
class Leader {
 public:
  // The references outlive this.
  Leader(const Site& site, const NoticeFile& notices, Switches& switches);

  // Each arrives no earlier than the last `end` that it ran until.
  void expect(std::vector<ReportOnItsWay>& reports);
  // A job sends these at `now`, which is no earlier than the last `end`.
  void tell(Time now, std::string job, std::vector<Notice> notices);
  [[nodiscard]] Duration notice_delay() const { return 3 * costs_.hop + costs_.disk_sync; }
  // Both are for the switches too.
  [[nodiscard]] Time next_due() const {
    return std::min(rests() ? input_due() : own_due(), switches_.next_due());
  }
  void run_until(Time end);

  // Takes the events since the last call.
  Record record(Time now);
  [[nodiscard]] const NoticeTally& notices() const { return told_; }

 private:
  // A stage on its way through the log.
  struct Proposal {
    StageCommitted event;
    std::vector<Time> prepared_at;  // For each spine that it names.
  };

  struct JobCall {
    Time sent_at;
    std::string job;
    std::vector<Notice> notices;
  };

  [[nodiscard]] Time own_due() const { return std::min(input_due(), std::max(free_at_, plan_due_)); }
  // All but the planner's own timer.
  [[nodiscard]] Time input_due() const;
  // Whether a policy that plans in rounds has long had nothing to do, so that its rounds can be passed over.
  [[nodiscard]] bool rests() const;
  [[nodiscard]] Time notices_due() const;
  void tick(Time now);
  void take_messages(Time now);
  void announce(Time now);
  void command(Time now, Proposal proposal);
  Time plan(Time now);
  void propose(Time now, StageCommitted event);
  void append(Epoch epoch);
  // Returns when the message arrives.
  Time send();

  const Site& site_;
  const RehearsalSettings& costs_;
  Switches& switches_;
  std::unique_ptr<Planner> planner_;
  DemandTable demand_;
  std::vector<std::string> jobs_;
  NoticeFile::Cursor notices_;
  std::optional<NoticeRow> next_notice_;
  std::deque<JobCall> calls_;
  Time told_at_ = kLongAgo;
  NoticeTally told_;

  std::deque<ReportOnItsWay> inbox_;
  bool inbox_sorted_ = true;
  std::vector<ReportHeard> heard_;  // Since the last stage.
  std::optional<StageCommitted> being_planned_;
  bool behind_ = false;  // The last plan left work in hand, so the next does not wait for a batch.
  Time plan_from_ = kLongAgo;
  std::deque<Proposal> proposals_;
  Epoch epoch_;
  LogDisk disk_;
  Time free_at_ = kLongAgo;
  Time plan_due_;
  Time forecast_due_ = kNever;
  Time active_at_;    // When it last had a message, or made a stage.
  Duration round_{};  // Between the planner's last two timers.
  std::vector<Event> events_;
};

}  // namespace heliostat::fast
