#include "control/planner/planner.h"

#include "control/planner/baselines/greedy.h"
#include "control/planner/baselines/helios.h"
#include "control/planner/baselines/none.h"
#include "control/planner/baselines/whole_spines.h"
#include "control/planner/board/explain.h"
#include "control/planner/claims/judge.h"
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
  StagedPlanner(const Fabric& fabric, Judging judging)
      : fabric_(fabric),
        reconciler_(fabric, Role::kAlone),
        judge_(reconciler_, std::move(judging)),
        strategy_(make_strategy(board_, ledger_, reconciler_.staging())),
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
    if (const auto* rows = std::get_if<seen::RowAge>(&observation)) return rationing_.set_row_age(rows->age);
    if (const auto* lit = std::get_if<seen::Lit>(&observation)) time_move(*lit);
    bursts_.observe(std::move(observation));
  }
  void claim(SharedClaims claims) override {
    bursts_.catch_up();
    // The judge must take the claims on the same board.
    if (judge_.runs() && board_.draft().touched_spines() != 0)
      flush(claims->at, board_.all_spines(), drafted_before_claims_.emplace_back());
    const Claims& before = reconciler_.claims();
    take_pause(before, *claims);
    earlier_moves_ |= claims->locks != before.locks || claims->drains != before.drains;
    judge_.note(claims);
    reconciler_.claim(std::move(claims));
  }
  [[nodiscard]] Progress progress() const override {
    Progress progress = reconciler_.progress();
    progress.ration = rationing_.ration();
    return progress;
  }

  Plan plan(Time now) override {
    // Targets get half the work at most, so that a long rollout cannot starve the policy.
    Effort effort{
        .now = now, .limit = pace_.work() / 2, .allowed = pace_.work(), .rationed = rationing_.sheds(now)};
    board_.move_times().advance(now);
    if (!drafted_before_claims_.empty()) return return_earlier_draft(now);
    if (Plan ahead{.began = now}; bursts_.plan(effort, may_place_ahead(), ahead)) {
      if (judge_.runs()) judge_.note_stage(now, ahead.stage.changes);
      account(effort, kCostOfPlacersWork, ahead);
      return ahead;
    }
    board_.admit_rows(pace_.rows());
    effort.urgent = std::exchange(earlier_moves_, false);
    const bool plans = !reconciler_.claims().paused && fabric_.planner.policy != Policy::kNone;
    if (plans) board_.clear_failed_ports();
    rationing_.withhold(reconciler_.oldest_wait() < now - board_.flight_time());
    judge_.hear(effort);
    reconciler_.advance(effort);
    const bool ordered = effort.urgent;
    effort.limit += effort.allowed / 2;
    Plan plan = std::exchange(reconciler_.unreturned(), {});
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
    if (spines != 0) flush(now, spines, plan);
    targets_.flushed(spines);
    reconciler_.publish(now);
    judge_.ask(effort);
    plan.stage.blackout =
        !plan.stage.changes.empty() && (plan.stage.blackout || fabric_.planner.by_whole_spines());
    if (board_.rows_wait()) effort.resume_at(now);
    plan.overloaded = board_.rows_wait() || effort.needs_wait;
    account(effort, fabric_.planner.policy == Policy::kHelios ? kCostOfHeliosWork : kCostOfBoardsWork, plan);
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
    Explanation answer = describe_pair(board_, ledger_.bars().of(pair), pair,
                                       reconciler_.faults().reaching(pair, board_.all_spines()));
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
  // The placer knows nothing of operators' changes that are under way, nor of a planner that cannot keep up.
  [[nodiscard]] bool may_place_ahead() {
    const Claims& claims = reconciler_.claims();
    return reconciler_.is_up_to_date() && !claims.paused && !earlier_moves_ && targets_.left() == 0 &&
           reconciler_.oldest_wait() == kNever && !claims.restart.spine &&
           reconciler_.unreturned().stage.changes.empty() && !rationing_.sheds(board_.reviewed_at()) &&
           bursts_.new_rows() <= pace_.rows();
  }

  void flush(Time now, SpineSet spines, Plan& plan) {
    board_.flush(now, spines, plan);
    if (judge_.runs()) judge_.note_stage(now, plan.stage.changes);
  }

  Plan return_earlier_draft(Time now) {
    Plan plan = std::move(drafted_before_claims_.front());
    drafted_before_claims_.pop_front();
    plan.began = plan.next = now;
    return plan;
  }

  void account(const Effort& effort, std::int64_t cost_percent, Plan& plan) {
    last_work_ = effort.work + ((reconciler_.take_items() + std::ssize(plan.stage.changes)) / kItemsPerWork);
    plan.work = static_cast<std::uint64_t>(last_work_ * cost_percent / 100);
    if (fabric_.planner.policy == Policy::kAdaptive)
      rationing_.note_plan(effort.now, std::ssize(plan.stage.changes), board_.rows_wait_since(),
                           effort.needs_wait);
    plan.next = std::min(effort.next, rationing_.lapses_at());
    plan.overloaded = plan.overloaded || rationing_.sheds(effort.now);
  }

  // The circuits of one message are much alike, so the first stands for all.
  void time_move(const seen::Lit& news) {
    if (news.circuits.empty()) return;
    const auto [id, src, dst] = news.circuits.front();
    const Spine spine = board_.draft().index_of(id);
    if (spine >= board_.spines()) return;
    if (const Time since = board_.draft().dark_since({spine, src, dst}); since != kNever)
      board_.move_times().note_lit(since);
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
    const HeldChanges all = progress().held;
    for (const HeldChange& held : *all) {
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
    if (reconciler_.claims().paused) return "Automatic planning is paused.";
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
  Reconciler reconciler_;
  Board& board_ = reconciler_.board();
  Ledger& ledger_ = reconciler_.ledger();
  Targets& targets_ = reconciler_.targets();
  Judge judge_;
  std::unique_ptr<Strategy> strategy_;
  WholeSpines whole_spines_;
  Bursts bursts_{board_,
                 ledger_,
                 reconciler_.staging(),
                 {[this](Time now, std::span<const RowView> rows) {
                    if (judge_.runs()) judge_.note(now, rows);
                    reconciler_.set_demand(now, rows);
                  },
                  [this](Observation& news) {
                    if (judge_.runs()) judge_.note(news);
                    reconciler_.observe(news);
                  }}};
  Pace pace_{fabric_};
  Rationing rationing_{fabric_, board_.move_times()};
  std::int64_t last_work_ = 0;
  std::deque<Plan> drafted_before_claims_;
  bool earlier_moves_ = false;
  Time held_since_ = kNever;
  Time gathered_since_ = kNever;
  Time gathers_until_ = kLongAgo;
};

}  // namespace

PreparedPlanner prepare(const Fabric& fabric, Judging judging) {
  return [planner = std::make_unique<StagedPlanner>(fabric, std::move(judging))](
             const Wiring& wiring, Time now) mutable -> std::unique_ptr<Planner> {
    planner->inherit(now, wiring);
    return std::move(planner);
  };
}

}  // namespace heliostat::planning
