#pragma once

#include <functional>
#include <map>
#include <set>

#include "experiment/results/idle_cuts.h"
#include "experiment/results/record/epoch_ranges.h"
#include "experiment/results/record/stage_clocks.h"
#include "experiment/results/result_files.h"
#include "formats/schedule_file.h"

namespace heliostat {

// Writes schedule.jsonl: each stage once and in the order committed, as a replica reported it, or failing
// that as the switches applied it. Stages are held back for a while, since reports come in any order.
class ScheduleLog {
 public:
  ScheduleLog(const std::filesystem::path& path, const Fabric& fabric, IdleCuts cuts = {});

  // Gives the circuits that were in use during the run, and that come from before an epoch.
  using Inherited = std::function<std::vector<Stage>(Epoch)>;
  // Is shown each stage of the run that a replica reported, with its time as played.
  using Watcher = std::function<void(Duration, const Stage&)>;

  // Steps count from here. Stages proposed earlier are left out, and the first steps make what they left.
  void begin(Time trace_start, Inherited inherited = {}, Watcher watcher = {}) {
    watcher_ = std::move(watcher);
    start_ = trace_start;
    inherited_ = std::move(inherited);
  }
  StageClocks& clocks() { return clocks_; }
  // `ahead` is how far the reporting node's clock is ahead of ours.
  void add(Time now, Duration ahead, StageCommitted event);
  void add(Time now, Duration ahead, const StageApplied& event);
  // A switch or a ToR has acted on this epoch within the recording.
  void expect(Epoch epoch) { expected_ = std::max(expected_, epoch); }
  // A ToR has lit a circuit of this epoch, so long after the trace began.
  void expect_lit(Epoch epoch, Duration after);
  // Leaves out what was proposed after `end`, unless it is expected.
  Result<> commit(Time end);

  [[nodiscard]] std::int64_t stages() const { return stages_; }
  // Reported by no replica and no switch.
  [[nodiscard]] const EpochRanges& missing() const { return missing_; }
  // Reported by switches alone.
  [[nodiscard]] const EpochRanges& from_switches() const { return from_switches_; }

 private:
  // A forced resume gives up epochs, and a later term uses their numbers again.
  using Key = std::pair<Token, Epoch>;
  struct Held {
    Duration since{};  // By `busy_`.
    Time first_applied_at = kNever;
    std::optional<StageCommitted> committed;
    Stage applied;  // The switches' parts.
  };

  // Null if it is too late for this stage.
  Held* hold(Time now, Key key, Time applied_at);
  [[nodiscard]] Time time_of(const Held& held) const;
  void write_due();
  // Whether a leader that a forced resume had given up committed it afterwards, so that no switch obeyed.
  [[nodiscard]] bool is_fenced(Key key, const Held& held) const;
  // The first stage of a new generation is of that time, and the last one before it was `previous`.
  void note_given_up(Epoch previous, Time at);
  void note_freed(const Stage& stage);
  void write_inherited(Epoch first);
  void write_first();

  IdleCuts cuts_;
  ResultFile file_;
  ScheduleWriter writer_;
  StageClocks clocks_;
  Time start_ = kNever;
  Inherited inherited_;  // Until it has been asked.
  // The ports that the stages left out have freed, since the last one that nobody reported.
  std::set<std::pair<SpineId, TorId>> freed_;
  Watcher watcher_;
  std::map<Key, Held> held_;
  Time heard_at_ = kLongAgo;
  Duration busy_{};  // Time in which stages were heard of. An outage must not use up the wait for one.
  Key last_;
  std::map<Token, Epoch> last_of_term_;
  Epoch highest_;  // Of those written, or left out as too early.
  Epoch expected_;
  std::map<Epoch, Duration> first_lit_;  // Of the epochs that have yet to be written.
  bool unbroken_ = true;                 // Each epoch so far was the next, came from a replica, and was kept.
  Duration last_at_{};
  std::int64_t stages_ = 0;
  EpochRanges missing_;
  EpochRanges from_switches_;
};

}  // namespace heliostat
