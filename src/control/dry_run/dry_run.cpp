#include "control/dry_run/dry_run.h"

#include "base/check.h"
#include "control/controller/leader_core.h"
#include "control/controller/state/stored_form.h"
#include "control/dry_run/loss_estimate.h"
#include "control/planner/terms/conditions.h"
#include "fabric/sweep.h"

namespace heliostat {
namespace {

constexpr Time kDryStart{24h};
constexpr Token kDryTerm{1};
constexpr Duration kTimeToCommit = 1ms;
constexpr Duration kTimeToHear = 10ms;  // From a host's report of drops until the leader has it.
// Work is counted in the planner's units, of about 20 ns.
constexpr Duration kUnitOfWork = 20ns;
constexpr std::int64_t kMostWork = 3s / kUnitOfWork;
constexpr std::int64_t kWorkOfTurn = 100;
constexpr std::int64_t kWorkOfChange = 30;

// The table is never asked to doubt a host again, so the traffic stays as it is.
DemandTable& filled(DemandTable& demand, const Site& site, const Situation& situation) {
  Outbox unsent;
  const auto is_reached = [&](HostId host) {
    return !std::ranges::binary_search(situation.gone_hosts, host);
  };
  for (const Duration ago : {2h, 1h}) demand.advance(kDryStart - ago, false, unsent, is_reached);
  IdVector<HostId, Reports> reports(site.layout.hosts);
  for (RowView row : situation.rows.views()) {
    row.partial = false;  // A leader lifts its ration for a change that waits, and whole rows then come.
    reports[site.layout.host_of(row.src)].rows.add(row);
  }
  for (const HostId host : reports.ids()) {
    reports[host].stamp = {Incarnation(1), 1, kDryStart};
    // An urgent report brings rows without making its host fresh.
    reports[host].urgent = std::ranges::binary_search(situation.stale_hosts, host);
    if (is_reached(host)) demand.take(kDryStart, host, reports[host]);
  }
  demand.peaks().advance(kDryStart, [](TorId) { return false; });
  for (const TorId tor : id_range<TorId>(0, std::min(site.fabric.tors, situation.peaks.size())))
    demand.peaks().recall(tor, situation.peaks[tor.value]);
  demand.set_faults(situation.faults);
  return demand;
}

class DryLeader final : private Proposer, private RequestFront {
 public:
  DryLeader(const Site& site, CommittedState& state, const Situation& situation, SteadyModel model)
      : site_(site),
        state_(state),
        situation_(situation),
        demand_(site),
        // Its survey of the switches is over, so the planner knows of faults before it hears of the request.
        links_(site, now_ - site.fabric.control.stuck_after, kDryTerm, state, *this),
        switches_(site, state, links_, situation, now_),
        loss_(site, state, filled(demand_, site, situation), switches_, model),
        core_(site, state, demand_, links_, *this, planners_, {.now = now_, .progress_at = now_}) {}

  Checked<DryRun> run(OperatorRequest request, std::function<bool()> is_out_of_time) {
    is_out_of_time_ = std::move(is_out_of_time);
    const std::vector<HostId> unheard = unheard_hosts();
    for (const auto& [spine, src, dst] : state_.wiring().circuits()) {
      if (switches_.reached_by(spine, src) == dst) lit_at_start_.apply(Change{spine, src, dst});
    }
    follow_orders();
    core_.plan(now_);
    watch();
    if (auto* apply = std::get_if<ApplySchedule>(&request.body)) shorten_waits(*apply);
    if (const auto* drain = std::get_if<SetDrained>(&request.body)) draining_ = drain->parts();
    if (const auto* pins = std::get_if<SetPins>(&request.body)) note_pins(pins->pin);
    core_.requests().open().push_back({.client = NodeId{Role::kClient, 0}, .request = std::move(request)});
    std::optional<DryRun::End> end;
    for (; !end; end = find_end()) take_turn();
    if (refusal_) return std::unexpected(*std::move(refusal_));
    DryRun result{.end = *end, .takes = elapsed(), .steps_left = steps_left(), .blocked = blocked()};
    if (end == DryRun::End::kBlocked) result.waits = why_waiting();
    if (end == DryRun::End::kDone) {
      const Time until = now_ + DryRun::kAftermath;
      while (now_ < until && work_ < kMostWork) take_turn();
      now_ = std::max(now_, until);
    }
    count_losses();
    result.dropped = loss_.dropped();
    result.dropping = loss_.dropping();
    result.unheard = unheard;
    result.losses_known = std::ranges::all_of(
        unheard, [&](HostId host) { return knows_traffic(site_.layout.first_tor(host)); });
    std::ranges::copy(dark_ | std::views::values, std::back_inserter(result.dark));
    std::ranges::stable_sort(result.dark, std::greater(), &DarkCircuit::rate);
    return result;
  }

 private:
  // Nothing happens on steady traffic once a step has settled, so the rest of a long wait is only counted.
  [[nodiscard]] Duration longest_wait() const { return 2 * kBlockedAfter + 16 * site_.fabric.flight_time(); }

  void shorten_waits(ApplySchedule& apply) {
    apply.start.reset();
    Duration last{};
    Duration skipped{};
    for (ScheduleStep& step : apply.schedule.steps) {
      skipped += skips_.emplace_back(std::max<Duration>(step.at - last - longest_wait(), 0s));
      last = std::exchange(step.at, step.at - skipped);
    }
  }

  void note_pins(std::span<const Circuit> pins) {
    for (const auto& [spine, src, dst] : pins) {
      pinning_.insert({spine, src, dst});
      if (site_.fabric.demand_aware.duplex) pinning_.insert({spine, dst, src});
    }
  }

  std::optional<OperatorReply> progress(Time now, OpenRequest& open, Outbox& out) override {
    const bool has_committed = open.phase >= OpenRequest::Phase::kRollingOut;
    if (!has_committed) progress_at_ = now;
    // A large request has many ports to look at.
    if (has_committed && now < look_at_) return std::nullopt;
    // Only a check that waits for a job, and so might wait for ever, is given up.
    has_looked_ = has_committed || (!open.counting && now > kDryStart + kBlockedAfter);
    return core_.requests().progress(now, open, *this, out);
  }

  void answer(Time /*now*/, const OpenRequest& open, OperatorReply reply, Outbox& /*out*/) override {
    if (open.phase >= OpenRequest::Phase::kRollingOut) return;
    const auto error =
        reply.outcome == Outcome::kInvalid ? bad_input("{}", reply.text) : failed("{}", reply.text);
    refusal_.emplace(error.error(), reply.reason);
  }

  [[nodiscard]] bool presumes_renewals() const override { return true; }

  void propose(const Entry& entry) override { log_.emplace_back(now_ + kTimeToCommit, entry); }

  // A host whose ToRs are all drained is expected to be silent.
  [[nodiscard]] std::vector<HostId> unheard_hosts() const {
    const auto drained = [&](TorId tor) { return state_.facts().drains.has({.tor = tor}); };
    std::vector<HostId> unheard;
    std::ranges::copy_if(site_.layout.all_hosts(), std::back_inserter(unheard), [&](HostId host) {
      return demand_.stale(host) && !demand_.gone(host) &&
             !std::ranges::all_of(site_.layout.tors_of(host), drained);
    });
    return unheard;
  }

  [[nodiscard]] bool knows_traffic(TorId tor) const {
    return demand_.has_row(tor) || demand_.gone(site_.layout.host_of(tor));
  }

  // Every host that a collector serves keeps clear of the drains at once. The others stand by their last
  // word.
  void follow_orders() {
    for (const HostId host : site_.layout.all_hosts()) {
      OrderProgress word = situation_.progress[host.value];
      const bool follows =
          !demand_.stale(host) && !std::ranges::binary_search(situation_.without_collector, host);
      if (follows && (!word.unwritten || word.orders != state_.facts().orders_id)) {
        word.orders = state_.facts().orders_id;
        word.drains_in_use = word.unwritten ? DrainBits::every() : DrainBits();
        word.hosts_off = situation_.gone_hosts;
      }
      demand_.set_progress(host, std::move(word));
    }
    links_.hear_hosts(now_, [&](HostId host, SpineId spine) { return demand_.has_lost(host, spine); });
  }

  void take_turn() {
    for (; !log_.empty() && log_.front().first <= now_; log_.pop_front()) commit(log_.front().second);
    changed_ |= switches_.advance(now_);
    Time next = std::min(core_.plan(now_), now_ + site_.fabric.control.report_period);
    watch();
    report_drops();
    Outbox unsent;
    next = std::min(next, core_.serve(now_, *this, unsent));
    // A large rollout has too many stages to estimate each, and the estimates must leave the planner most of
    // the work.
    const Time count_at = counted_at_ + site_.fabric.flight_time() / 8 * (1 + loss_work_ / (kMostWork / 100));
    if (changed_ && now_ >= count_at) count_losses();
    next = std::min(
        {next, switches_.next(), log_.empty() ? kNever : log_.front().first, changed_ ? count_at : kNever});
    next = std::max(next, now_ + 1us);
    // The planner's work passes as virtual time, unless the fabric says that it is free.
    const bool is_charged = site_.fabric.rehearsal.planning_step > 0s;
    if (core_.rollout().busy())
      work_ += is_charged ? (next - now_) / site_.fabric.rehearsal.planning_step
                          : site_.fabric.planner.work_per_stage;
    work_ += kWorkOfTurn + static_cast<std::int64_t>(site_.fabric.tors) / 8;
    if (is_out_of_time_ && is_out_of_time_()) work_ = kMostWork;
    now_ = next;
  }

  void watch() {
    Outbox out;
    core_.watch(now_, out);
    for (const auto& [to, message] : out.messages) {
      const auto& rest = std::get<SwitchRest>(message);
      for (const Circuit& each : rest.circuits) {
        if (!switches_.rests(each)) relayed_before_rest_[each] = loss_.relayed_by(each.src, each.dst);
      }
      changed_ |= switches_.rest(now_, SpineId(to.index), rest);
    }
    if (switches_.any_rests()) progress_at_ = now_;
  }

  // Trials go by these, as a real leader's do.
  void report_drops() {
    if (!core_.rollout().may_try() || now_ < reported_at_ + site_.fabric.control.report_period) return;
    reported_at_ = now_;
    loss_.pass(now_ - std::exchange(passed_at_, now_));
    unheard_.emplace_back(now_ + kTimeToHear, loss_.overflow());
    for (; unheard_.front().first <= now_; unheard_.pop_front())
      demand_.note_overflow(HostId(0), {Incarnation(1), ++reports_, now_}, unheard_.front().second);
  }

  void commit(const Entry& entry) {
    const auto* staged = std::get_if<StageEntry>(&entry);
    if (const auto* target = std::get_if<TargetEntry>(&entry)) begin_step(target->step.step);
    if (staged != nullptr) {
      if (staged->step) begin_step(staged->step->step);
      note_dark(*staged);
      switches_.move(now_, staged->stage);
      work_ +=
          kWorkOfChange * std::ssize(staged->stage.changes) + static_cast<std::int64_t>(site_.fabric.tors);
    }
    const bool applied = state_.apply(kDryTerm, entry).has_value();
    HELIO_CHECK(applied);
    Outbox unsent;
    core_.committed(now_, entry, unsent);
    const bool orders = std::holds_alternative<DrainEntry>(entry) || std::holds_alternative<RoomEntry>(entry);
    if (orders) follow_orders();
    changed_ |= staged != nullptr || orders;
  }

  void begin_step(std::uint64_t step) {
    progress_at_ = now_;
    if (skips_[step] == 0s) return;
    count_losses();
    loss_.pass(skips_[step]);
    skipped_ += skips_[step];
  }

  void count_losses() {
    counted_at_ = now_;
    loss_.pass(now_ - std::exchange(passed_at_, now_));
    if (!std::exchange(changed_, false)) return;
    const std::int64_t work = loss_.renew();
    loss_work_ += work;
    work_ += work;
  }

  [[nodiscard]] std::int64_t lit_circuits(TorId src, TorId dst) const {
    return static_cast<std::int64_t>(std::ranges::count_if(
        state_.wiring().spines(), [&](SpineId spine) { return switches_.reached_by(spine, src) == dst; }));
  }

  // How many its pair had. One that has been built since is taken to have had no limit.
  [[nodiscard]] std::int64_t lit_at_start(const Circuit& circuit) const {
    if (!lit_at_start_.has(circuit)) return std::numeric_limits<std::int64_t>::max();
    return static_cast<std::int64_t>(std::ranges::count_if(lit_at_start_.spines(), [&](SpineId spine) {
      return lit_at_start_.has({spine, circuit.src, circuit.dst});
    }));
  }

  // A policy that runs also clears idle circuits away, which it would have done without the request.
  void note_dark(const StageEntry& entry) {
    bool for_pin = false;
    const auto note = [&](const Circuit& circuit) {
      const bool asked = entry.step || for_pin || state_.intents().displaces(circuit) ||
                         draining_.covering(site_.cabling, circuit) ||
                         (site_.fabric.demand_aware.duplex &&
                          state_.intents().displaces({circuit.spine, circuit.dst, circuit.src}));
      if (asked) progress_at_ = now_;
      if (switches_.reached_by(circuit.spine, circuit.src) == kNoTor) return;
      // A replacement that was lit for it shares the traffic only for a moment, and so does not count.
      const std::int64_t lit = std::min(lit_circuits(circuit.src, circuit.dst), lit_at_start(circuit));
      const Rate relayed = switches_.rests(circuit) ? relayed_before_rest_[circuit]
                                                    : loss_.relayed_by(circuit.src, circuit.dst);
      const Rate rate = std::min((demand_.rate(circuit.src, circuit.dst) + relayed) / lit,
                                 site_.fabric.circuit_rate(circuit.src, circuit.dst));
      const bool carries_back =
          site_.fabric.demand_aware.duplex && demand_.rate(circuit.dst, circuit.src) > Rate();
      const bool plans = !state_.facts().paused && state_.fabric().planner.policy != Policy::kNone;
      if ((asked || is_swapped(circuit) || rate > Rate() || carries_back || !plans) &&
          dark_.size() < DryRun::kMostListed)
        dark_.try_emplace(circuit, circuit, rate, elapsed(), knows_traffic(circuit.src));
    };
    std::optional<SpineId> last;
    for (const Change& change : entry.stage.changes) {
      for_pin = pinning_.contains({change.spine, change.src, change.dst});
      for_each_displaced(state_.wiring(), change, note);
      if (std::exchange(for_pin, false) || state_.intents().is_open(change.spine, change.src) ||
          is_planned_move(change))
        progress_at_ = now_;
      if (std::exchange(last, change.spine) == change.spine || !entry.stage.blackout) continue;
      const Matching& matching = state_.wiring()[change.spine];
      for (const TorId src : matching.tors()) {
        if (matching.dst_of(src) != kNoTor) note({change.spine, src, matching.dst_of(src)});
      }
    }
  }

  std::optional<DryRun::End> find_end() {
    if (core_.requests().open().empty()) return DryRun::End::kDone;
    if (!std::exchange(has_looked_, false)) return std::nullopt;
    look_at_ = now_ + site_.fabric.flight_time() / 2;
    if (!state_.room_waits().on_trial.empty() && !demand_.first_behind(state_.facts().orders_id))
      progress_at_ = now_;
    const ControlSettings& control = site_.fabric.control;
    const Duration patience = kBlockedAfter + 2 * (control.stuck_after + site_.fabric.flight_time()) +
                              (steps_left() > 0 ? longest_wait() : 0s) +
                              (has_faults() ? planning::longest_restart(control) : 0s);
    // One pass over a large schedule can outlast that, and the list would then be short.
    if (now_ >= progress_at_ + patience && core_.rollout().executor().has_judged_all() &&
        (!has_stages_left() || !blocked().empty()))
      return DryRun::End::kBlocked;
    return work_ < kMostWork ? std::nullopt : std::optional(DryRun::End::kTooLong);
  }

  // A broken circuit is kept for a while, in case its traffic returns.
  [[nodiscard]] bool has_faults() const {
    return !situation_.stale_hosts.empty() ||
           std::ranges::any_of(situation_.switches, [](const SwitchStatus& each) {
             return !each.serving || !each.failed.empty() || !each.unreached.empty() ||
                    !each.no_carrier.empty();
           });
  }

  // If not, the request can only be waiting for a fault to end, which here none does.
  [[nodiscard]] bool has_stages_left() const {
    if (!pinning_.empty())
      return !std::ranges::all_of(pinning_, [&](const Circuit& pin) { return state_.wiring().has(pin); });
    return draining_.empty() ? state_.schedule_runs()
                             : draining_.without(core_.drains().waiting()) != draining_;
  }

  [[nodiscard]] std::string why_waiting() const {
    for (const DrainView& view : core_.drains().views_for_status()) {
      if (draining_.has(view.part) && !view.waits.empty()) return view.waits;
    }
    if (has_stages_left()) return "changes are blocked";
    for (const auto& [spine, src, dst] : core_.requests().open().front().awaited.ports) {
      if (dst != kNoTor && state_.wiring().has({spine, src, dst}) && !links_.lit({spine, src, dst}))
        return fmt::format("the circuit from ToR {} to ToR {} on spine {} stays dark", src, dst, spine);
    }
    return "a switch has yet to make its moves";
  }

  [[nodiscard]] bool is_swapped(const Circuit& circuit) const {
    return std::ranges::any_of(state_.reservations().standing(), [&](const Reservation& job) {
      return !job.moving_to.empty() && std::ranges::binary_search(job.circuits, circuit);
    });
  }

  [[nodiscard]] bool is_planned_move(const Change& change) const {
    const Circuit circuit{change.spine, change.src, change.dst};
    const Reservation* job = state_.reservations().holder_of(circuit);
    return job != nullptr && !std::ranges::binary_search(job->circuits, circuit);
  }

  // Pins and other drains may be blocked too, but not because of this request.
  [[nodiscard]] std::vector<BlockedChange> blocked() const {
    BlockedChanges found = core_.rollout().blocked(now_, DryRun::kMostListed);
    if (!draining_.empty()) core_.rollout().executor().list_blocked(now_, true, found);
    std::erase_if(found.listed, [&](const BlockedChange& each) {
      const auto [spine, src, dst] = each.change;
      if (!pinning_.empty()) return !pinning_.contains({spine, src, dst});
      if (draining_.empty())
        return state_.is_locked({spine, src, dst}) && !state_.intents().is_open(spine, src);
      if (dst != kNoTor) return !is_planned_move(each.change);
      return !draining_.covering(site_.cabling, {spine, src, state_.wiring()[spine].dst_of(src)});
    });
    return std::move(found.listed);
  }

  [[nodiscard]] std::uint64_t steps_left() const {
    const std::optional<RunningSchedule>& running = state_.facts().schedule;
    return running && draining_.empty() ? running->schedule.steps.size() - running->next_step : 0;
  }
  [[nodiscard]] Duration elapsed() const { return now_ - kDryStart + skipped_; }

  const Site& site_;
  CommittedState& state_;
  const Situation& situation_;
  Time now_ = kDryStart;
  std::deque<std::pair<Time, Entry>> log_;  // Each with when it commits.
  // Its traffic is steady, so no need waits behind a judgement.
  PlannerMaker planners_ = planners_judging_from(std::numeric_limits<std::size_t>::max());
  DemandTable demand_;
  SwitchLinks links_;
  IdealSwitches switches_;
  LossEstimate loss_;
  LeaderCore core_;
  std::optional<Rejection> refusal_;
  DrainSet draining_;  // Both are empty if the request is a schedule.
  std::set<Circuit> pinning_;
  std::vector<Duration> skips_;  // Before each step.
  Duration skipped_{};
  Wiring lit_at_start_{site_.fabric};
  std::map<Circuit, DarkCircuit> dark_;
  std::map<Circuit, Rate> relayed_before_rest_;
  std::deque<std::pair<Time, Overflow>> unheard_;  // Each with when it reaches the leader.
  Time reported_at_ = kLongAgo;
  Time passed_at_ = kDryStart;  // The losses are known up to then.
  std::uint64_t reports_ = 1;
  bool changed_ = false;  // Circuits or drains, since the losses were last estimated.
  Time counted_at_ = kDryStart;
  Time progress_at_ = kDryStart;
  Time look_at_ = kDryStart;
  bool has_looked_ = false;  // At the request, in the last turn.
  std::function<bool()> is_out_of_time_;
  std::int64_t work_ = 0;
  std::int64_t loss_work_ = 0;  // A part of that.
};

}  // namespace

Checked<DryRun> dry_run(const Site& local, const Situation& situation, OperatorRequest request,
                        SteadyModel model, const std::function<bool()>& is_out_of_time) {
  const auto* drain = std::get_if<SetDrained>(&request.body);
  const auto* pins = std::get_if<SetPins>(&request.body);
  if (!std::holds_alternative<ApplySchedule>(request.body) && !(drain != nullptr && drain->drained) &&
      !(pins != nullptr && !pins->pin.empty()))
    return bad_input("only a schedule, a pin or a drain has a dry run");
  std::optional<Site> leaders;
  if (!settings_unlike(situation.settings, list_settings(local.fabric)).empty()) {
    Fabric fabric = HELIO_TRY(fabric_in_force(local.fabric, situation.settings));
    if (fabric.tors != local.fabric.tors || fabric.switch_count() != local.fabric.switch_count())
      return bad_input("the leader has other ToRs or spines than the fabric.toml here. Copy its file here");
    leaders.emplace(std::move(fabric), local.layout).real_tors = local.real_tors;
  }
  const Site& site = leaders ? *leaders : local;
  CommittedState state(site.fabric);
  HELIO_TRY(restore_snapshot(situation.state, site.id_limits(), state));
  if (situation.switches.size() != site.fabric.demand_aware.spines)
    return bad_input("the leader has other demand-aware spines than this fabric file");
  if (situation.progress.size() != site.layout.hosts)
    return bad_input("the leader has other hosts than this cluster file");
  request.id = RequestId(1);
  while (state.find_request(request.id) != nullptr) request.id = request.id.next();
  return DryLeader(site, state, situation, model).run(std::move(request), is_out_of_time);
}

}  // namespace heliostat
