#include "control/planner/planner.h"

#include "control/planner/baselines/greedy.h"
#include "control/planner/baselines/helios.h"
#include "control/planner/baselines/none.h"
#include "control/planner/baselines/whole_spines.h"
#include "control/planner/board/explain.h"
#include "control/planner/claims/drained_ports.h"
#include "control/planner/claims/rerouting_drains.h"
#include "control/planner/claims/restart_room.h"
#include "control/planner/claims/targets.h"
#include "control/planner/placer/bursts.h"
#include "control/planner/policy/adaptive.h"
#include "control/planner/policy/pace.h"
#include "control/planner/policy/rationing.h"

namespace heliostat::planning {
namespace {

std::unique_ptr<Strategy> make_strategy(Board& board, Ledger& ledger, Staging& staging) {
  switch (board.fabric().planner.policy) {
    case Policy::kAdaptive:
      return std::make_unique<Adaptive>(board, ledger, staging);
    case Policy::kGreedy:
      return std::make_unique<Greedy>(board);
    case Policy::kHelios:
      return std::make_unique<Helios>(board);
    case Policy::kNone:
      break;
  }
  return std::make_unique<NoStrategy>();
}

// What all policies share: inputs go to the board, and the operator's targets and the policy's moves go into
// one draft, which becomes the next stage.
class StagedPlanner final : public Planner {
 public:
  explicit StagedPlanner(const Fabric& fabric)
      : fabric_(fabric),
        board_(fabric),
        ledger_(board_),
        staging_(board_, ledger_, peaks_, faults_, trials_),
        drained_(board_, ledger_, staging_, peaks_, faults_),
        targets_(board_, ledger_, staging_, faults_),
        strategy_(make_strategy(board_, ledger_, staging_)),
        whole_spines_(board_) {}

  void inherit(Time now, const Wiring& wiring) {
    board_.inherit(now, wiring);
    whole_spines_.start(now);
  }

  void set_demand(Time now, std::span<const RowView> rows) override {
    rationing_.note_rows(now, rows);
    bursts_.set_demand(now, rows, may_place_ahead());
  }
  void observe(Observation observation) override {
    if (const auto* lit = std::get_if<seen::Lit>(&observation)) time_move(*lit);
    bursts_.observe(std::move(observation));
  }
  void claim(SharedClaims claims) override {
    bursts_.catch_up();
    const SharedClaims before = std::exchange(claims_, std::move(claims));
    take_pause(*before, *claims_);
    targets_.take(*before, *claims_);
    take_drains(*before, *claims_);
    trials_.excuse(claims_->at, cross_connects(board_, claims_->soon_back));
    if (claims_->let_go != before->let_go) staging_.set_forced(cross_connects(board_, claims_->let_go));
    earlier_moves_ |= claims_->locks != before->locks;
    if (claims_->schedule != before->schedule) held_due_ = kLongAgo;
  }
  [[nodiscard]] Progress progress() const override {
    Progress progress{
        {planned_version_, targets_.left(), targets_.steps_left()}, held_, trials_.rests(), restart_.found()};
    progress.sparing.orders_count = claims_->orders_count;
    progress.sparing.room = reroutes_.verdict();
    progress.ration = rationing_.ration();
    return progress;
  }

  Plan plan(Time now) override {
    // Targets get half the work at most, so that a long rollout cannot starve the policy.
    Effort effort{
        .now = now, .limit = pace_.work() / 2, .allowed = pace_.work(), .rationed = rationing_.sheds(now)};
    board_.move_times().advance(now);
    if (Plan ahead{.began = now}; bursts_.plan(effort, may_place_ahead(), ahead)) {
      account(effort, kCostOfPlacersWork, ahead);
      return ahead;
    }
    board_.admit_rows(pace_.rows());
    effort.urgent = std::exchange(earlier_moves_, false);
    const bool plans = !claims_->paused && fabric_.planner.policy != Policy::kNone;
    if (plans) board_.clear_failed_ports();
    has_planned_ = true;
    planned_version_ = claims_->version;
    board_.parts().advance(effort);
    faults_.advance(now);
    peaks_.advance(now);
    peaks_.file_some();
    note_waits(now);
    targets_.advance(effort, claims_->paused);
    drained_.advance(effort);
    restart_.advance(effort);
    reroutes_.advance(effort);
    const bool ordered = effort.urgent;
    effort.limit += effort.allowed / 2;
    Plan plan = std::exchange(unreturned_, {});
    plan.began = now;
    if (plans) {
      plan.stage.blackout = strategy_->draft(effort);
      board_.clear_overfull_bundles(effort);
    } else {
      board_.review(effort);
      board_.drop_findings();
    }
    const SpineSet spines =
        fabric_.planner.by_whole_spines() ? whole_spines_.due(effort) : spines_due(effort, ordered);
    // An operator's change may be what has freed the port.
    if (spines != 0) board_.take_back_from_guesses(effort, ~targets_.drafted_spines());
    if (spines != 0) board_.flush(now, spines, plan);
    targets_.flushed(spines);
    list_held(effort);
    trials_.publish();
    plan.stage.blackout =
        !plan.stage.changes.empty() && (plan.stage.blackout || fabric_.planner.by_whole_spines());
    if (board_.rows_wait()) effort.resume_at(now);
    plan.overloaded = board_.rows_wait() || effort.needs_wait;
    account(effort, kCostOfBoardsWork, plan);
    return plan;
  }
  // The other policies plan from all rows at once.
  void plan_took(Duration time) override {
    if (fabric_.planner.policy != Policy::kAdaptive) return;
    pace_.note(last_work_, time);
    rationing_.plan_took(time);
  }

  [[nodiscard]] Explanation explain(Time now, TorId src, TorId dst) override {
    bursts_.catch_up();
    const TorPair pair{src, dst};
    Explanation answer =
        describe_pair(board_, ledger_.bars().of(pair), pair, faults_.reaching(pair, board_.all_spines()));
    std::string& text = answer.text;
    if (ledger_.bars().is_short(pair))
      text +=
          " The other paths are short of room here, so free ports are kept lit, and circuits relay other "
          "pairs' traffic.";
    if (targets_.awaits(pair)) text += " An operator's circuit for the pair waits for its stage.";
    text += why_held(pair);
    if (ledger_.lack(pair) > 0) text += " " + why_waiting(now, pair);
    return answer;
  }

 private:
  // The placer knows nothing of operators' changes, nor of a planner that cannot keep up.
  [[nodiscard]] bool may_place_ahead() const {
    return has_planned_ && planned_version_ == claims_->version && !claims_->paused && !earlier_moves_ &&
           targets_.left() == 0 && claims_->drains.empty() && !restart_.spine() &&
           unreturned_.stage.changes.empty() && !rationing_.sheds(board_.reviewed_at()) &&
           bursts_.new_rows() <= pace_.rows();
  }

  void account(const Effort& effort, std::int64_t cost_percent, Plan& plan) {
    last_work_ = effort.work + ((std::exchange(items_, 0) + std::ssize(plan.stage.changes)) / kItemsPerWork);
    plan.work = static_cast<std::uint64_t>(last_work_ * cost_percent / 100);
    if (fabric_.planner.policy == Policy::kAdaptive)
      rationing_.note_plan(effort.now, std::ssize(plan.stage.changes), board_.rows_wait_since(),
                           effort.needs_wait);
    plan.next = std::min(effort.next, rationing_.lapses_at());
    plan.overloaded = plan.overloaded || rationing_.sheds(effort.now);
  }

  // The circuits of one message are much alike, so the first stands for all.
  void time_move(const seen::Lit& news) {
    if (news.circuits.empty() || !steered(news.circuits.front().spine)) return;
    const auto [spine, src, dst] = news.circuits.front();
    if (const Time since = board_.draft().dark_since({index_of(spine), src, dst}); since != kNever)
      board_.move_times().note_lit(since);
  }

  void take(Time now, std::span<const RowView> rows) {
    peaks_.advance(now);
    targets_.note_pauses(now, rows);
    for_each_ahead<6>(
        rows,
        [&](const RowView& row) {
          board_.row(row.src).prefetch();
          board_.ports().prefetch(sender(row.src));
          peaks_.expect(row.src);
        },
        [&](const RowView& row) {
          peaks_.note(row);
          board_.set_row(now, row);
        });
    items_ += kItemsPerWork * std::ssize(rows);
  }
  void take(const seen::Expected& news) {
    if (fabric_.planner.policy != Policy::kAdaptive) return;
    const auto load = [&](const Expectation& guess) {
      board_.row(guess.src).prefetch();
      board_.ports().prefetch(sender(guess.src));
    };
    for_each_ahead<6>(news.guesses, load, [&](const Expectation& guess) {
      if (guess.src == guess.dst) return;
      board_.set_guess(guess);
      ledger_.bars().expect_traffic({guess.src, guess.dst});
    });
    items_ += kItemsPerWork * std::ssize(news.guesses);
  }
  void take(const seen::Stale& news) {
    if (!news.stale) peaks_.note_heard(news.tor);
    board_.set_freshness(kLongAgo, news.tor, news.stale ? Freshness::kStale : Freshness::kFresh);
  }
  void take(const seen::Gone& news) {
    peaks_.note({news.tor});
    board_.set_freshness(news.since, news.tor, Freshness::kGone);
  }
  void take(const seen::Usable& news) {
    if (!steered(news.spine)) return;
    const bool was_usable = !holds(board_.conditions().down, index_of(news.spine));
    if (was_usable && !news.usable && news.spine != restart_.spine()) restart_.forget();
    if (was_usable != news.usable) faults_.note_change(index_of(news.spine));
    board_.set_usable(index_of(news.spine), news.usable);
  }
  void take(const seen::Faults& news) {
    // The spine that restarts is out of use already, and its silence must not void what was found.
    const auto is_news = [&](const LinkFault& fault) {
      return fault.spine != restart_.spine() && !board_.parts().has(fault);
    };
    if (std::ranges::any_of(news.faults, is_news)) restart_.forget();
    board_.parts().set_faults(news.faults);
  }
  void take(const seen::Peaks& news) { peaks_.recall(news.peaks); }
  void take(const seen::Stalled& news) {
    if (steered(news.spine)) board_.set_stalled(index_of(news.spine), news.stalled);
  }
  void take(const seen::Slow& news) {
    if (steered(news.spine)) board_.set_slow(index_of(news.spine), news.slow);
  }
  void take(const seen::Lit& news) {
    for_each_ahead<8>(
        news.circuits,
        [&](const Circuit& circuit) {
          if (steered(circuit.spine)) board_.draft().prefetch(circuit.src, index_of(circuit.spine));
        },
        [&](const Circuit& circuit) {
          if (steered(circuit.spine)) board_.confirm({index_of(circuit.spine), circuit.src, circuit.dst});
        });
    items_ += std::ssize(news.circuits);
  }
  void take(const seen::Stuck& news) {
    if (steered(news.circuit.spine))
      board_.set_stuck(news.circuit.dst, index_of(news.circuit.spine), news.stuck);
  }
  void take(const seen::FailedPort& news) {
    const Side side = news.port.receives ? receiver(news.port.tor) : sender(news.port.tor);
    if (!steered(news.spine)) return;
    board_.set_failed({side, index_of(news.spine)}, news.failed);
    faults_.note_change(index_of(news.spine));
  }
  void take(const seen::DarkFibres& news) { board_.set_failed_fibres(news.bundle, news.fibres); }
  void take(seen::Unreached& news) {
    if (steered(news.spine)) faults_.set_unreached(index_of(news.spine), std::move(news.tors));
  }
  void take(const seen::ForeignStage& news) {
    board_.flush(news.now, board_.all_spines(), unreturned_);
    for (const CrossConnect& circuit : cross_connects(board_, news.changes)) board_.connect(circuit);
    Plan committed;
    board_.flush(news.now, board_.all_spines(), committed);
    items_ += std::ssize(news.changes);
  }
  void take(const seen::TrialsPossible& news) { trials_.enable(news.sees_all_drops); }
  void take(const seen::TrialReport& report) {
    trials_.hear(report.now, report.news);
    if (trials_.any_passed()) targets_.look_again();
    reroutes_.hear(report.now, report.news);
  }

  void take_pause(const Claims& before, const Claims& claims) {
    if (claims.paused == before.paused) return;
    earlier_moves_ |= claims.paused;
    if (!claims.paused) {
      board_.mark_all();
      board_.wake_all();
    }
    strategy_->set_paused(claims.paused);
  }
  void take_drains(const Claims& before, const Claims& claims) {
    // Drains that come before the first plan may have waited under an earlier planner.
    const Time asked_at = has_planned_ ? claims.at : kLongAgo;
    const bool drains_differ = claims.drains != before.drains;
    earlier_moves_ |= drains_differ;
    if (drains_differ && !claims.drains.without(before.drains).empty()) restart_.forget();
    if (claims.restart != before.restart) restart_.set(claims.restart.since, claims.restart.spine);
    if (drains_differ || claims.restart != before.restart)
      drained_.set(claims.at, asked_at, claims.drains, claims.restart.spine);
    if (claims.orders_count != before.orders_count)
      reroutes_.set(claims.at, asked_at, claims.drains, claims.room_waits);
  }

  [[nodiscard]] Spine index_of(SpineId spine) const { return board_.draft().index_of(spine); }
  [[nodiscard]] bool steered(SpineId spine) const { return index_of(spine) < board_.spines(); }

  void note_waits(Time now) {
    const Time oldest = std::min(
        {targets_.oldest_wait(), drained_.oldest_wait(), restart_.asked_at(), reroutes_.oldest_wait()});
    peaks_.set_oldest_wait(oldest);
    rationing_.withhold(oldest < now - board_.flight_time());
    const auto wanted = [this](CrossConnect circuit) {
      const auto& drained = board_.conditions().drained;
      return holds(drained[sender(circuit.src)] | drained[receiver(circuit.dst)], circuit.spine) ||
             targets_.displaces(circuit);
    };
    trials_.advance(now, oldest, wanted,
                    [this](CrossConnect circuit) { return targets_.swaps_out(circuit); });
  }

  // Whatever waits has a timer, so the list is never much older than its period.
  void list_held(const Effort& effort) {
    constexpr Duration kPeriod = 4ms;
    constexpr Duration kRestPerChange = 2us;  // Listing one takes about a tenth of that.
    const bool waits = targets_.waits() || drained_.waits();
    if (waits ? effort.now < held_due_ : held_->empty()) return;
    std::vector<HeldChange> held;
    targets_.list(held);
    drained_.list(held);
    held_due_ = effort.now + std::max(kPeriod, kRestPerChange * std::ssize(held));
    std::ranges::stable_sort(held, {}, &HeldChange::change);
    held_ = std::make_shared<const std::vector<HeldChange>>(std::move(held));
  }

  // On a device that takes one command at a time, the first move of a burst would keep all the others waiting
  // for a whole dark time. So there a stage stays open, briefly, for as long as needs keep coming.
  bool gathers(Effort& effort) {
    constexpr int kLongestPartOfDarkTime = 8;
    const DemandAwareSpines& optics = fabric_.demand_aware;
    if (optics.overlapping_moves) return false;
    if (effort.urgent) {
      gathered_since_ = std::min(gathered_since_, effort.now);
      gathers_until_ = std::min(effort.now + fabric_.control.batch,
                                gathered_since_ + optics.reconfiguration / kLongestPartOfDarkTime);
    }
    if (effort.now < gathers_until_) effort.resume_at(gathers_until_);
    return effort.now < gathers_until_;
  }

  // While the advisers have work left, their moves wait for a batch. That makes fewer stages, and until then
  // they can be changed for nothing.
  SpineSet spines_due(Effort& effort, bool ordered) {
    if (!ordered && gathers(effort)) return 0;
    gathered_since_ = kNever;
    const SpineSet touched = board_.draft().touched_spines();
    held_since_ = std::min(held_since_, effort.now);
    const bool held = fabric_.planner.policy == Policy::kAdaptive && touched != 0 && !effort.urgent &&
                      effort.next == effort.now && effort.now < held_since_ + fabric_.control.batch;
    if (!held) held_since_ = kNever;
    return held ? 0 : touched;
  }

  [[nodiscard]] std::string why_held(TorPair pair) const {
    std::string text;
    for (const HeldChange& held : *held_) {
      if (held.wait == Wait::kTurn) continue;
      if (held.change.src == pair.src && held.change.dst == pair.dst) {
        text +=
            fmt::format(" The one for spine {} waits because {}.", held.change.spine, reason_of(held.wait));
      } else if (held.darkens && held.darkens->src == pair.src && held.darkens->dst == pair.dst) {
        text += fmt::format(" Its circuit on spine {} has yet to go because {}.", held.change.spine,
                            reason_of(held.wait));
      }
    }
    return text;
  }

  [[nodiscard]] std::string why_waiting(Time now, TorPair pair) const {
    if (board_.spines() == 0) return "The fabric has no demand-aware spines.";
    if (board_.ports().joining(pair, board_.all_spines()) == 0)
      return "No spine's cabling joins the two ToRs.";
    if (claims_->paused) return "Automatic planning is paused.";
    const Conditions& conditions = board_.conditions();
    for (const TorId tor : {pair.src, pair.dst}) {
      if (conditions.drained[sender(tor)] == board_.all_spines())
        return fmt::format("ToR {} is drained, so nothing is built for it.", tor);
      if (conditions.stale(tor))
        return fmt::format("ToR {} has stopped reporting, so nothing is built for it.", tor);
    }
    for (Spine spine = 0; spine < board_.spines(); ++spine) {
      const TorId holder = board_.ports().peer(receiver(pair.dst), spine);
      if (holder == kNoTor || conditions.freshness[holder] != Freshness::kStale) continue;
      return fmt::format(
          "{} ToR {} has stopped reporting, and keeps its receive port at ToR {} until its lease runs out.",
          strategy_->why_waiting(now, pair), holder, pair.dst);
    }
    return strategy_->why_waiting(now, pair);
  }

  const Fabric& fabric_;
  Board board_;
  Ledger ledger_;
  PeakRows peaks_{board_, ledger_};
  CircuitFaults faults_{board_};
  Trials trials_{board_, peaks_, faults_};
  Staging staging_;
  DrainedPorts drained_;
  Targets targets_;
  RestartRoom restart_{board_, ledger_, staging_, drained_, faults_};
  ReroutingDrains reroutes_{board_, ledger_, peaks_, faults_, staging_.outlook(), trials_.window()};
  std::unique_ptr<Strategy> strategy_;
  WholeSpines whole_spines_;
  Bursts bursts_{board_,
                 ledger_,
                 staging_,
                 {[this](Time now, std::span<const RowView> rows) { take(now, rows); },
                  [this](Observation& news) { std::visit([this](auto& each) { take(each); }, news); }}};
  Pace pace_{fabric_};
  Rationing rationing_{fabric_, board_.move_times()};
  std::int64_t last_work_ = 0;
  Plan unreturned_;         // What was drafted when a foreign stage came.
  std::int64_t items_ = 0;  // Of input since the last plan.
  bool has_planned_ = false;
  SharedClaims claims_ = std::make_shared<const Claims>();
  std::uint64_t planned_version_ = 0;
  bool earlier_moves_ = false;
  Time held_since_ = kNever;
  Time gathered_since_ = kNever;
  Time gathers_until_ = kLongAgo;
  HeldChanges held_ = std::make_shared<const std::vector<HeldChange>>();
  Time held_due_ = kLongAgo;
};

}  // namespace

PreparedPlanner prepare(const Fabric& fabric) {
  return [planner = std::make_unique<StagedPlanner>(fabric)](const Wiring& wiring,
                                                             Time now) mutable -> std::unique_ptr<Planner> {
    planner->inherit(now, wiring);
    return std::move(planner);
  };
}

}  // namespace heliostat::planning
