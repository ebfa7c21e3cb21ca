#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "experiment/results/idle_cuts.h"
#include "experiment/results/results_folder.h"
#include "experiment/trace/faults_file.h"
#include "fabric/fabric_state.h"
#include "fabric/layout.h"
#include "fabric/lit_ports.h"
#include "fabric/schedule.h"
#include "fabric/wiring.h"
#include "formats/notice_file.h"
#include "formats/trace.h"
#include "protocol/node.h"

namespace heliostat {

// The inputs of one run, rehearsal or replay, all checked.
struct Experiment {
  Fabric fabric;
  Layout layout;
  Trace trace;
  NoticeFile notices;
  std::optional<Schedule> schedule;
  std::vector<Fault> faults;
  std::filesystem::path out;              // If empty, no files are written.
  std::shared_ptr<ResultsFolder> folder;  // The claim on `out`, if there is one.
  // The cluster was up beforehand, so what its nodes had counted by the first poll is left out.
  bool standing_cluster = false;
  bool control_only = false;  // The hosts play the trace's counters, and nothing carries its bytes.
  // In order. On a standing cluster, some of the first may have been replaced.
  std::vector<NodeId> controllers;
  // An agreed instant for the trace to begin. The runner then does not wait past it for slow nodes.
  std::optional<Time> start;
  IdleCuts cuts;                    // A rehearsal sets them for itself.
  std::optional<FabricState> from;  // How the fabric stands as the trace begins, if not dark.
  bool plans_beside_schedule = false;
  // The fast engine takes stock exactly this long into the trace, and `drops` leaves out all before.
  Duration warm_up{};
  std::shared_ptr<struct DropLog> drops;  // If set, the run fills it in.
  std::shared_ptr<class PairLog> pairs;   // A run sets it for itself.

  // The leader has heard of all heavy traffic this long after it began. Planning from a recorded state waits
  // for that.
  [[nodiscard]] Duration until_needs_are_heard() const {
    return 8 * fabric.data_plane.counter_period() + 4 * fabric.rehearsal.hop;
  }
  // By then it has every ToR's rows as well.
  [[nodiscard]] Duration until_rows_are_heard() const {
    return 3 * fabric.control.report_period + until_needs_are_heard();
  }
  [[nodiscard]] bool has_waiting_requests() const { return from && from->has_waiting_requests(); }
  // Neither planning nor a schedule may come before the recorded requests that waited, or they could take the
  // ports that those had claimed.
  [[nodiscard]] Duration until_state_is_whole() const {
    return has_waiting_requests() ? until_rows_are_heard() : until_needs_are_heard();
  }
  // A recorded fabric's leader knew its traffic. So a request or a step that it would judge waits for the
  // first rows.
  void await_demand() {
    if (!from) return;
    const Duration heard = until_rows_are_heard();
    for (Fault& fault : faults) fault.at = fault.is_request() ? std::max(fault.at, heard) : fault.at;
    std::ranges::stable_sort(faults, {}, &Fault::at);
    if (!schedule) return;
    if (schedule->staged) return leave_to_state(fabric, *from, *schedule);
    for (ScheduleStep& step : schedule->steps) step.at = std::max(step.at, heard);
  }
  // Such a fabric has its circuits lit before any traffic comes.
  [[nodiscard]] bool starts_lit() const { return keeps_ports_lit(fabric); }
  // How long that takes, once the switches serve.
  [[nodiscard]] Duration time_to_fill() const {
    return starts_lit() ? 200ms + 4 * fabric.demand_aware.longest_dark() : 0s;
  }
  // A schedule that was recorded there has those circuits as its first step.
  void light_first_step_ahead() {
    if (!starts_lit() || from || plans_beside_schedule || !schedule || !schedule->staged) return;
    if (schedule->steps.empty() || schedule->steps.front().at > 0s) return;
    Wiring wiring(fabric);
    for (const Change& change : schedule->steps.front().stage.changes) wiring.apply(change);
    std::vector<Circuit> circuits = wiring.circuits();
    // The leader refuses such a step, and its words should be about the schedule.
    for (const TorRange& absent : fabric.absent) {
      const auto has = [&](TorId tor) { return absent.first <= tor && tor <= absent.last; };
      if (std::ranges::any_of(circuits, [&](const Circuit& each) { return has(each.src) || has(each.dst); }))
        return;
    }
    from = FabricState{.circuits = std::move(circuits)};
    schedule->steps.erase(schedule->steps.begin());
  }
  [[nodiscard]] bool resumes_planning() const {
    return from && !from->paused && (!schedule || plans_beside_schedule);
  }
  // A policy that the user names plans even if the recorded fabric was paused.
  void choose_policy(Policy policy) {
    fabric.planner.policy = policy;
    if (from) from->paused = false;
  }

  [[nodiscard]] Duration played_length() const { return cuts.played(trace.length()); }
  [[nodiscard]] std::filesystem::path result(std::string_view name) const {
    return out.empty() ? out : out / name;
  }
};

}  // namespace heliostat
