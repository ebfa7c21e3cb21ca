#include "experiment/results/experiment_runner.h"

#include "control/operator/drain_view.h"
#include "experiment/results/conclusion.h"
#include "experiment/results/conduct/drain_sender.h"
#include "experiment/results/conduct/fault_injector.h"
#include "experiment/results/conduct/outage_watch.h"
#include "experiment/results/conduct/schedule_sender.h"
#include "experiment/results/conduct/settings_watch.h"
#include "experiment/results/conduct/state_setter.h"
#include "protocol/known_members.h"

namespace heliostat {
namespace {

constexpr Duration kLongestWaitForCluster = 120s;
constexpr Duration kRoundInstant = 100ms;
constexpr Duration kLiveLead = 300ms;  // For the feeders to start and greet their hosts.
constexpr Duration kVirtualLead = 20ms;
constexpr Duration kLookBeforeFault = 2ms;
constexpr Duration kProgressPeriod = 100ms;
constexpr Duration kStatusPeriod = 1s;
// A node that is silent for this long is taken to be gone: sooner if its connection broke as well.
constexpr Duration kGoneAfter = 5s;
constexpr Duration kGoneAfterDisconnect = 500ms;
constexpr Duration kAtRestAfter = 250ms;
constexpr Duration kStalledAfter = 10s;
constexpr std::int64_t kFramesToFinishFlow = 4;  // A flow's end may be announced this long after its bytes.

using Target = Poller::Target;

class PollingRunner final : public ExperimentRunner {
 public:
  PollingRunner(const Site& site, const Experiment& experiment, Backend& backend, Time now, bool spare_thread)
      : site_(site),
        experiment_(experiment),
        backend_(backend),
        poller_(site, experiment.controllers, now),
        recorder_(site, experiment, poller_.period(), spare_thread),
        faults_(experiment.faults, backend),
        drains_(experiment.controllers),
        outages_(site),
        settings_(experiment.fabric),
        created_at_(now),
        next_review_(now) {
    if (experiment.pairs && !site.virtual_time) poller_.ask_for_pairs();
  }

  void receive(Time now, NodeId from, Message message, Outbox& out) override {
    if (const auto* reply = std::get_if<OperatorReply>(&message)) {
      if (schedule_ && !reply->status) schedule_->receive(now, *reply);
      if (reply->status && reply->status->leading && !reply->log_in_doubt) take_status(now, *reply->status);
      drains_.receive(now, from, *reply, out);
      if (setter_) setter_->receive(now, from, *reply, out);
    }
    auto* record = std::get_if<Record>(&message);
    if (record == nullptr || finished() || !matters(from)) return;
    const std::optional<Arrival> arrival = poller_.receive(now, from, *record);
    if (!arrival) return;
    members_.take(*record);
    // A drain or a setting may be undone before the next regular status.
    if (record->leading && std::exchange(revision_, record->revision) != record->revision) next_status_ = now;
    if (phase_ == Phase::kClosing && from.role == Role::kSwitch)
      return recorder_.take_stages(now, from, *arrival, *record);
    if (from.role == Role::kTor && record->host) {
      outages_.take(now, HostId(from.index), record->as_of, *record->host);
      if (phase_ != Phase::kWaiting) outages_.take_events(HostId(from.index), *record, arrival->clock_ahead);
    }
    recorder_.take(now, from, *arrival, std::move(*record));
  }

  void disconnected(Time /*now*/, NodeId peer) override {
    poller_.disconnected(peer);
    if (peer.role == Role::kController && phase_ != Phase::kWaiting) observed().control.note_disturbance();
  }

  Time tick(Time now, Outbox& out) override {
    if (experiment_.standing_cluster && now >= next_status_) {
      next_status_ = now + kStatusPeriod;
      for (const NodeId replica : experiment_.controllers)
        out.send(replica, OperatorRequest{.body = ShowStatus{.orders_after = orders_count_}});
    }
    if (!finished() && now >= next_review_) review(now);
    if (finished()) return kNever;
    Time next = next_review_;
    if (phase_ == Phase::kPlaying) next = std::min(next, inject_faults(now, out));
    if (phase_ == Phase::kPlaying || phase_ == Phase::kDraining) next = std::min(next, recorder_.sample(now));
    if (setter_) next = std::min(next, setter_->tick(now, out));
    const bool state_is_whole = !setter_ || setter_->finished() || !experiment_.has_waiting_requests();
    if (schedule_ && state_is_whole) next = std::min(next, schedule_->tick(now, out));
    if (state_is_whole || setter_->is_refused())
      next = std::min(next, drains_.tick(now, trace_time(now), out));
    return std::min(next, poller_.tick(now, out));
  }

  [[nodiscard]] bool finished() const override { return phase_ == Phase::kFinished; }

  const ByteTotals& totals() override { return observed().totals; }

  [[nodiscard]] Time needs_backend_from() const override {
    if (phase_ != Phase::kPlaying) return kLongAgo;
    const Fault* fault = faults_.next();
    return ending_.start +
           (fault != nullptr ? experiment_.cuts.played(fault->at) : experiment_.played_length());
  }

  [[nodiscard]] bool cuts_were_wrong() override { return recorder_.cuts_were_wrong(); }

  [[nodiscard]] bool at_rest(Time now) override {
    const ByteTotals& all = totals();
    const bool empty = all.accepted == all.all_delivered() + all.all_dropped();
    return now > recorder_.active_at() + std::max(kAtRestAfter, 2 * poller_.period()) &&
           (empty || !experiment_.faults.empty());
  }

  Result<Json> conclude(const Json& extras, std::size_t threads) override {
    if (error_) return std::unexpected(*error_);
    if (!finished()) return failed("the run was cut short, and has no results");
    recorder_.end_circuits();
    if (site_.virtual_time) ending_.engine = Engine::kFull;
    ending_.faults = faults_.history();
    ending_.settings_changed = settings_.changes();
    if (setter_ && experiment_.from) setter_->jobs().conclude(*experiment_.from, ending_);
    drains_.conclude(ending_);
    ending_.unreachable_pairs = outages_.most_unreachable_pairs();
    ending_.clock_error = poller_.clock_error(!experiment_.standing_cluster);
    return write_results(experiment_, observed(), ending_, extras, threads);
  }

 private:
  // While closing it reads only stages, so that every circuit recorded has its stage recorded too.
  enum class Phase { kWaiting, kPlaying, kDraining, kClosing, kFinished };

  Observations& observed() { return recorder_.observed(); }

  [[nodiscard]] bool matters(NodeId node) const {
    return phase_ != Phase::kClosing || node.role == Role::kController || node.role == Role::kSwitch;
  }

  [[nodiscard]] Duration trace_time(Time now) const { return experiment_.cuts.traced(now - ending_.start); }

  void take_status(Time now, const ControllerStatus& status) {
    note_missed_orders(status);
    for (const EarlierOrders& orders : status.earlier_orders) {
      if (orders.count <= orders_count_) continue;
      std::vector<DrainView> drains;
      drains.reserve(orders.drains.size());
      for (const Drain& part : orders.drains) drains.push_back({part});
      note_drained(now, drains);
      settings_.take(orders.settings);
    }
    orders_count_ = status.orders_count;
    may_be_off_.merge(drained_nodes(site_, status.drains));
    note_drained(now, status.drains);
    settings_.take(status.settings);
  }

  // A leader keeps only its last changes, and none from before it started. The status itself shows the
  // newest.
  void note_missed_orders(const ControllerStatus& status) {
    if (!experiment_.standing_cluster || phase_ == Phase::kWaiting) return;
    if (!orders_count_ || status.orders_count <= *orders_count_) return;
    const auto told = std::ranges::count_if(
        status.earlier_orders, [&](const EarlierOrders& orders) { return orders.count > orders_count_; });
    ending_.orders_missed += status.orders_count - *orders_count_ - std::max<std::uint64_t>(told, 1);
  }

  void note_drained(Time now, const std::vector<DrainView>& drains) {
    const bool before = phase_ == Phase::kWaiting || now < ending_.start;
    if (before) ending_.drained.clear();
    if (!before && !experiment_.standing_cluster) return;  // Only the run itself drains there.
    for (const auto& drain : drains_json(drains)) {
      const std::string name = drain.at("name");
      if (std::ranges::count(ending_.drained, name) + std::ranges::count(ending_.drained_later, name) == 0)
        (before ? ending_.drained : ending_.drained_later).push_back(name);
    }
  }

  void give_up(Error error) {
    error_ = std::move(error);
    phase_ = Phase::kFinished;
  }

  void review(Time now) {
    next_review_ = next_multiple(now, poller_.period());
    if (schedule_ && schedule_->failure()) return give_up(*schedule_->failure());
    if (setter_ && setter_->failure()) return give_up(*setter_->failure());
    if (phase_ == Phase::kWaiting) return await_cluster(now);
    if (phase_ == Phase::kClosing) return await_stages(now);
    watch_outages(now);
    if (now >= next_progress_) {
      const Duration length = experiment_.trace.length();
      backend_.show_progress(std::clamp<Duration>(trace_time(now), 0s, length), length);
      next_progress_ = now + kProgressPeriod;
    }
    if (phase_ == Phase::kDraining) return await_drain(now);
    if (now >= ending_.start + experiment_.played_length() && faults_.next() == nullptr) begin_drain(now);
  }

  void await_cluster(Time now) {
    if (setter_ && !setter_->finished()) return;
    std::vector<std::string> late;
    for (const Target& target : poller_.targets()) {
      if (!target.ready && !members_.leave_out(target.id)) late.push_back(target.id.name());
    }
    const bool has_leader = observed().control.leader().has_value();
    if (late.empty() && has_leader) ready_at_ = std::min(ready_at_, now);
    if (late.empty() && has_leader && experiment_.from && !setter_)
      return void(setter_.emplace(site_.fabric, *experiment_.from, experiment_.controllers));
    if (late.empty() && has_leader) return begin_trace(experiment_.start.value_or(choose_start(now)));

    // A cluster that is not whole is worth recording all the same. But a host or switch that has not said
    // what it carried before would have all of that counted as this run's.
    const bool has_baselines = std::ranges::none_of(poller_.targets(), [&](const Target& target) {
      return (target.id.role == Role::kTor || target.id.role == Role::kSwitch) &&
             !may_be_off_.contains(target.id) && target.incarnation == Incarnation();
    });
    const std::string trouble = late.empty() ? "no replica leads" : "not ready: " + name_some(late);
    const bool must_start = experiment_.start
                                ? now + kLiveLead >= *experiment_.start
                                : experiment_.standing_cluster && now > created_at_ + kGoneAfter;
    if (must_start && has_baselines) {
      ending_.warnings.push_back("at the start, " + trouble);
      begin_trace(experiment_.start.value_or(choose_start(now)));
    } else if (must_start || (!experiment_.start && now > created_at_ + kLongestWaitForCluster)) {
      give_up(failed("the cluster did not come up in {:.0f} s; {}", in_ms(now - created_at_) / 1000, trouble)
                  .error());
    }
  }

  // In a rehearsal it does not depend on the schedule, so that a recorded one meets the same conditions.
  [[nodiscard]] Time choose_start(Time now) const {
    if (site_.virtual_time) {
      const Duration to_fill = experiment_.time_to_fill();
      return next_multiple(std::max(now, std::min(ready_at_, now) + to_fill) + kVirtualLead, kRoundInstant);
    }
    const Duration for_schedule =
        experiment_.schedule ? ScheduleSender::lead_time(*experiment_.schedule) : 0s;
    return next_multiple(now + kLiveLead + for_schedule, kRoundInstant);
  }

  void begin_trace(Time start) {
    if (experiment_.from) {
      ending_.drained.clear();
      std::ranges::transform(experiment_.from->drains.parts, std::back_inserter(ending_.drained),
                             &Drain::name);
    }
    phase_ = Phase::kPlaying;
    ending_.start = start;
    recorder_.begin(start);
    if (experiment_.schedule) {
      Schedule played = *experiment_.schedule;
      for (ScheduleStep& step : played.steps) step.at = experiment_.cuts.played(step.at);
      schedule_.emplace(std::move(played), start, experiment_.controllers, observed().control.leader(),
                        !experiment_.plans_beside_schedule);
    }
    if (setter_)
      setter_->commit_at(start + experiment_.until_state_is_whole(), requests_that_follow(experiment_));
    poller_.follow(start);
    backend_.begin_trace(start);
  }

  Time inject_faults(Time now, Outbox& out) {
    for (const Fault& fault : faults_.inject_due(trace_time(now), observed().control.leader(), out)) {
      if (fault.is_request()) {
        drains_.start(now, fault);
        continue;
      }
      if (fault.target->role == Role::kController) observed().control.note_disturbance();
      if (fault.target->role == Role::kTor || fault.target->role == Role::kSwitch)
        poller_.note_fault(now, faults_.down(*fault.target));
      if (!faults_.down(*fault.target)) poller_.ask_now(*fault.target);
      watch_outages(now);
    }
    const Fault* next = faults_.next();
    if (next == nullptr) return kNever;
    const Time due = ending_.start + experiment_.cuts.played(next->at);
    if (now < due - kLookBeforeFault) return due - kLookBeforeFault;
    if (std::exchange(looked_before_, next) != next) look_before(*next);
    return due > now ? due : next_review_;
  }

  // A last look at the victim leaves less of its work unrecorded, and finds a leader that has just changed.
  void look_before(const Fault& fault) {
    for (const Target& target : poller_.targets()) {
      const bool concerned = fault.target ? target.id == *fault.target : target.id.role == Role::kController;
      if (concerned && !faults_.down(target.id)) poller_.ask_now(target.id);
    }
  }

  void watch_outages(Time now) {
    std::set<NodeId> down;
    for (const Target& target : poller_.targets()) {
      if (target.id.role != Role::kSwitch && target.id.role != Role::kTor) continue;
      if (target.unanswered_since) {
        observed().accounts.note_unanswered(target.id, *target.unanswered_since - target.heard_at);
      }
      if (faults_.down(target.id) || (target.id.role == Role::kTor && target.disconnected))
        down.insert(target.id);
    }
    // The hosts say which switches are down. One that we have lost may be back long before we reach it again,
    // and one that answers us may be cut off from them, though not if they miss it only for a moment.
    const ControlSettings& control = site_.fabric.control;
    for (const SpineId spine : outages_.awaited_spines()) poller_.hurry(node_of(spine));
    for (const Target& target : poller_.targets()) {
      if (target.id.role == Role::kSwitch &&
          target.silence(now) - target.usual_latency() > control.heartbeat() / 4)
        outages_.note_slow(now, SpineId(target.id.index));
      const bool lost = target.disconnected || target.silence(now) > control.quiet_after;
      const Duration least = lost ? 0s : control.heartbeat();
      if (outages_.shunned(target.id, least, [&](NodeId host) { return down.contains(host); }))
        down.insert(target.id);
    }
    outages_.note(down);
  }

  [[nodiscard]] bool gone(Time now, const Target& target) const {
    return faults_.down(target.id) ||
           target.silence(now) > (target.disconnected ? kGoneAfterDisconnect : kGoneAfter);
  }

  // Whether every node that matters now, and is not gone, has answered in full since the round began.
  [[nodiscard]] bool round_complete(Time now) const {
    return std::ranges::all_of(poller_.targets(), [&](const Target& target) {
      return !matters(target.id) || target.complete_since >= round_began_ || gone(now, target);
    });
  }

  void begin_drain(Time now) {
    phase_ = Phase::kDraining;
    round_began_ = progress_at_ = stirred_at_ = next_status_ = now;
    poller_.watch_closely();
  }

  // A node that no fault brings back has died, with what it holds. Returns whether there was one.
  bool kill_absent(Time now) {
    if (!faults_.kill_absent(trace_time(now))) return false;
    progress_at_ = stirred_at_ = now;
    return true;
  }

  // The fabric has drained once rounds of polls have found it empty and still for a while.
  void await_drain(Time now) {
    if (!round_complete(now)) return;
    const Time round_began = std::exchange(round_began_, now);
    ending_.feeders = backend_.feeder_totals();
    ending_.gone.clear();
    for (const Target& target : poller_.targets()) {
      if (gone(now, target)) ending_.gone.insert(target.id);
    }
    const bool moved = note_progress(now);
    const bool empty = std::ranges::all_of(ending_.feeders, &FeederTotals::finished) &&
                       observed().accounts.drained(ending_.gone);
    if (moved || !empty) stirred_at_ = now;
    const bool drained =
        round_began > stirred_at_ + kFramesToFinishFlow * site_.fabric.data_plane.frame_period;
    const Time idle_since = schedule_ ? std::max(progress_at_, schedule_->last_step_at()) : progress_at_;
    const bool stalled =
        now > std::max(idle_since, moves_over_by(now)) + kStalledAfter + 2 * site_.fabric.control.lease;
    if (!stalled && !(drained && drains_.finished())) return;
    const bool schedule_ran = schedule_over(now, round_began);
    if ((!stalled && !schedule_ran) || kill_absent(now)) return;
    if (!empty) ending_.warnings.emplace_back("the run was ended before the fabric had drained");
    if (!schedule_ran || (schedule_ && schedule_->undone()))
      ending_.warnings.emplace_back(kScheduleUnfinished);
    close(now);
  }

  // When the mirrors that the switches last began to turn will be lit. A port that fails is tried for ever,
  // so only as many stages count as the schedule and the drains could need.
  Time moves_over_by(Time now) {
    const std::size_t most_stages = 2 * (experiment_.schedule ? experiment_.schedule->size() : 0) +
                                    experiment_.faults.size() * site_.fabric.spine_count();
    if (std::exchange(applied_, recorder_.applied()) != recorder_.applied() &&
        stages_awaited_++ < most_stages)
      moves_over_by_ = now + site_.fabric.demand_aware.longest_dark();
    return moves_over_by_;
  }

  // Returns whether any bytes have moved. Those of other clients are no reason to go on waiting.
  bool note_progress(Time now) {
    const ByteTotals& totals = observed().totals;
    const std::tuple moved(totals.accepted, totals.all_delivered() + totals.all_dropped(),
                           observed().accounts.passed_on());
    if (std::exchange(moved_, moved) == moved) return false;
    if (totals.accepted <= experiment_.trace.bytes()) progress_at_ = now;
    return true;
  }

  // A recording ends where its run did, with its last stages still under way, and so must its replay.
  bool schedule_over(Time now, Time round_began) {
    if (!schedule_) return true;
    schedule_outlasts_traffic_ |= now < schedule_->last_step_at();
    const bool replayed =
        experiment_.schedule->staged && !schedule_outlasts_traffic_ && schedule_->committed_at();
    // When the switches are done, their confirmations have yet to reach the ToRs, and the ToRs to be polled.
    const std::optional<Time> ended_at = schedule_->ended_at();
    return replayed || (ended_at && round_began > *ended_at + poller_.period());
  }

  void close(Time now) {
    phase_ = Phase::kClosing;
    ending_.end = now;
    recorder_.sample_last(now);
    // A drained node that was off throughout has left nothing unrecorded.
    for (const Target& target : poller_.targets()) {
      if (target.incarnation == Incarnation() && may_be_off_.contains(target.id))
        ending_.gone.erase(target.id);
    }
    for (const NodeId node : ending_.gone) {
      if (node.role != Role::kTor && !faults_.killed(node) && !may_be_off_.contains(node))
        ending_.warnings.push_back(node.name() + " stopped answering");
    }
    if (schedule_ && schedule_->committed_at() > ending_.start && !experiment_.has_waiting_requests()) {
      ending_.warnings.push_back(fmt::format("the schedule was committed {:.1f} ms after the trace began",
                                             in_ms(*schedule_->committed_at() - ending_.start)));
    }
    schedule_.reset();
  }

  void await_stages(Time now) {
    if (round_complete(now)) phase_ = Phase::kFinished;
  }

  const Site& site_;
  const Experiment& experiment_;
  Backend& backend_;
  Poller poller_;
  Recorder recorder_;
  FaultInjector faults_;
  DrainSender drains_;
  Time next_status_ = kLongAgo;
  std::uint64_t revision_ = 0;                 // The leader's.
  std::optional<std::uint64_t> orders_count_;  // Likewise.
  std::set<NodeId> may_be_off_;
  OutageWatch outages_;
  SettingsWatch settings_;
  KnownMembers members_;
  std::optional<ScheduleSender> schedule_;
  std::optional<StateSetter> setter_;

  Phase phase_ = Phase::kWaiting;
  Time created_at_;
  Time ready_at_ = kNever;
  Time next_review_;
  Time next_progress_;
  const Fault* looked_before_ = nullptr;
  Time round_began_;
  Time progress_at_;
  std::tuple<Bytes, Bytes, ByteCounter> moved_;  // In, out and between nodes, as of the last round.
  Time stirred_at_;                              // When a round last found bytes held or moved.
  Epoch applied_;
  std::size_t stages_awaited_ = 0;
  Time moves_over_by_ = kLongAgo;
  bool schedule_outlasts_traffic_ = false;
  Ending ending_;
  std::optional<Error> error_;
};

}  // namespace

Result<std::unique_ptr<ExperimentRunner>> ExperimentRunner::create(const Site& site,
                                                                   const Experiment& experiment,
                                                                   Backend& backend, Time now,
                                                                   bool spare_thread) {
  if (experiment.start && *experiment.start <= now) {
    return bad_input("the start was {:.0f} ms ago, and recording must begin before it",
                     in_ms(now - *experiment.start));
  }
  return std::make_unique<PollingRunner>(site, experiment, backend, now, spare_thread);
}

}  // namespace heliostat
