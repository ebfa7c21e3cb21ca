#pragma once

#include "experiment/fast/circuit_costs.h"
#include "experiment/fast/collectors.h"
#include "experiment/fast/drain_orders.h"
#include "experiment/fast/log_disk.h"
#include "experiment/fast/notice_calls.h"
#include "experiment/fast/requests.h"
#include "experiment/fast/switches.h"

namespace heliostat::fast {

// The leading replica: the real table of rows, forecaster, committed state and LeaderCore, and delays in
// place of the log and the network. One thread reads reports, and another does the rest. Messages and
// planning keep them busy for as long as [rehearsal] says.
class Leader final : private Proposer {
 public:
  // The references outlive this.
  Leader(const Site& site, const Experiment& experiment, Switches& switches,
         std::span<const TimedRequest> others);

  // Each arrives no earlier than the last `end` that it ran until.
  void expect(std::vector<ReportOnItsWay>& reports);
  // A job sends these at `now`, which is no earlier than the last `end`.
  void tell(Time now, std::string job, std::vector<Notice> notices) {
    notices_.add(now, std::move(job), std::move(notices));
  }
  [[nodiscard]] Duration notice_delay() const { return notices_.delay(); }
  // Both are for the switches too.
  [[nodiscard]] Time next_due() const {
    return std::min({rests() ? input_due() : own_due(), switches_.next_due(), orders_.next_due()});
  }
  // Fails if the controller refuses the experiment's schedule or recorded state.
  Result<> run_until(Time end);

  // While this holds, it must hear of drops as they happen.
  [[nodiscard]] bool may_try() const { return core_.rollout().may_try(); }
  void hear_overflow(HostId host, Overflow overflow) {
    demand_.note_overflow(host, {kBoot, ++overflows_heard_}, overflow);
  }

  // While there is one, the hosts must hear of it after each window.
  [[nodiscard]] std::optional<Ration> ration() const { return demand_.ration(); }
  DrainOrders& orders() { return orders_; }
  // Takes the events since the last call.
  Record record(Time now);
  [[nodiscard]] const NoticeTally& notices() const { return notices_.tally(); }
  [[nodiscard]] const Requests& requests() const { return requests_; }

 private:
  // An entry on its way through the log.
  struct Proposal {
    Entry entry;
    std::vector<ReportHeard> reports;
    std::vector<std::pair<SpineId, Time>> prepares;  // When each reached its switch.
  };
  struct Command {
    SpineId spine;
    SwitchCommand message;
    Time prepared_at;
  };
  struct Prepare {
    SpineId spine;
    SwitchPrepare message;
    Proposal* of = nullptr;
  };

  [[nodiscard]] Time own_due() const { return std::min(input_due(), std::max(free_at_, plan_due_)); }
  [[nodiscard]] Time next_turn() const;
  [[nodiscard]] Time next_idle_turn(Time now) const;
  [[nodiscard]] Time report_due() const;
  // All but the rollout's own timer.
  [[nodiscard]] Time input_due() const;
  // Whether a policy that plans in rounds has long had nothing to do, so that its rounds can be passed over.
  [[nodiscard]] bool rests() const;
  void take_office(Time now);
  void deliver_reports(Time end);
  Result<> tick(Time now);
  void expect_reports() const;
  void take_messages(Time now);
  Time watch_switches(Time now);
  void try_links(Time now, Time idle_since);
  void propose(const Entry& entry) override;
  void send_proposals(Time now);
  void apply(Time now, Proposal proposal);
  void queue_commands(std::span<const std::pair<SpineId, Time>> prepares);
  void send_to_switches();
  void send_rests();
  // Returns when the message arrives.
  Time send();
  // The same to a switch. Returns when that can act on it.
  Time send(SpineId spine, CircuitCosts circuits);

  const Site& site_;
  const RehearsalSettings& costs_;
  Switches& switches_;
  Time elected_at_;
  const PlannerMaker planners_ = make_planner;
  CommittedState state_;
  DemandTable demand_;
  SwitchLinks links_;
  LeaderCore core_;
  Requests requests_;
  DrainOrders orders_;
  NoticeCalls notices_;

  std::deque<ReportOnItsWay> inbox_;
  Time read_until_ = kLongAgo;
  std::vector<ReportOnItsWay> expected_;  // Since the last run.
  Collectors collectors_{site_};
  std::vector<ReportHeard> heard_;  // Since the last stage.
  std::deque<Proposal> proposals_;
  // Of all entries so far.
  std::uint64_t appended_ = 0;
  std::uint64_t applied_ = 0;
  std::uint64_t overflows_heard_ = 0;
  LogDisk disk_;
  Outbox out_;
  // For the switches, at the end of this turn.
  Outbox rests_;
  std::vector<Command> commands_;
  std::vector<Prepare> prepares_;
  Time free_at_ = kLongAgo;
  IdVector<SpineId, Time> switch_free_at_{site_.fabric.spine_count(), kLongAgo};
  Time plan_due_ = elected_at_;
  Time forecast_due_ = kNever;
  Time clock_ = elected_at_;  // The last `end`.
  Time idle_turn_due_ = kNever;
  Time links_due_ = kNever;
  bool links_have_news_ = false;
  Time links_tried_next_ = elected_at_;
  Time hurries_until_ = kLongAgo;
  Time look_due_ = kNever;        // At the open requests.
  Time active_at_ = elected_at_;  // When it last had a message, or made a stage.
  Duration round_{};              // Between the planner's last two timers.
  std::vector<Event> events_;
};

}  // namespace heliostat::fast
