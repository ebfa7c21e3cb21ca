#include "control/planner/planner.h"

#include "control/planner/adaptive.h"
#include "control/planner/baselines/greedy.h"
#include "control/planner/baselines/helios.h"
#include "control/planner/baselines/none.h"
#include "control/planner/burst_path.h"
#include "control/planner/explain.h"
#include "control/planner/targets.h"

namespace heliostat {
namespace planning {
namespace {

// News waits for the next plan, so that many messages of it are split among threads together.
constexpr std::size_t kMostUnread = 1 << 18;

std::unique_ptr<Strategy> make_strategy(Board& board, Staging& staging) {
  switch (board.fabric().planner.policy) {
    case Policy::kAdaptive:
      return std::make_unique<Adaptive>(board, staging);
    case Policy::kGreedy:
      return std::make_unique<Greedy>(board);
    case Policy::kHelios:
      return std::make_unique<Helios>(board);
    case Policy::kNone:
      break;
  }
  return std::make_unique<NoStrategy>();
}

// What all policies share: the operator's targets and the policy's moves go into one draft, and the rollout
// mode says which lanes of the draft make up the next stage.
class StagedPlanner final : public Planner {
 public:
  StagedPlanner(const Fabric& fabric, const Wiring& wiring, Time now, ParallelFor parallel)
      : fabric_(fabric),
        board_(fabric, wiring, now, std::move(parallel)),
        staging_(board_),
        targets_(board_, staging_),
        strategy_(make_strategy(board_, staging_)),
        bursts_(board_, *strategy_),
        next_turn_(now) {
    board_.listen(*strategy_);
  }

  void set_demand(Time now, std::span<const RowView> rows) override {
    bursts_.take(now, rows);
    if (bursts_.overdue()) catch_up();
  }
  void set_expected(Time now, std::span<const Expectation> guesses) override {
    if (fabric_.planner.policy != Policy::kAdaptive || guesses.empty()) return;
    unread_guesses_.insert(unread_guesses_.end(), guesses.begin(), guesses.end());
    guessed_at_ = now;
    if (unread_guesses_.size() >= kMostUnread) catch_up();
  }
  void set_stale(TorId tor, bool stale) override {
    catch_up();
    if (board_.stale(tor) != stale)
      board_.set_freshness(kLongAgo, tor, stale ? Freshness::kStale : Freshness::kFresh);
  }
  void set_gone(Time now, TorId tor) override {
    catch_up();
    board_.set_freshness(now, tor, Freshness::kGone);
  }
  void set_usable(SpineId spine, bool usable) override {
    catch_up();
    if (is_lane(spine)) board_.set_usable(board_.log().lane_of(spine), usable);
  }
  void set_stalled(SpineId spine, bool stalled) override {
    catch_up();
    if (is_lane(spine)) board_.set_stalled(board_.log().lane_of(spine), stalled);
  }
  void lit(std::span<const Circuit> circuits) override {
    std::ranges::copy(wires_of(circuits), std::back_inserter(unread_lit_));
    if (unread_lit_.size() >= kMostUnread) catch_up();
  }
  void set_stuck(Time /*now*/, const Circuit& circuit, bool stuck) override {
    catch_up();
    if (is_lane(circuit.spine)) board_.set_stuck(circuit.dst, wire_of(circuit).lane, stuck);
  }
  void set_failed(SpineId spine, SwitchPort port, bool failed) override {
    catch_up();
    const End end = port.receives ? receiver(port.tor) : sender(port.tor);
    if (is_lane(spine)) board_.set_failed({end, board_.log().lane_of(spine)}, failed);
  }

  void set_paused(bool paused) override {
    if (std::exchange(paused_, paused) != paused) catch_up();
    strategy_->set_paused(paused);
  }
  void set_pins(Time now, std::span<const Circuit> pins) override {
    catch_up();
    targets_.set_pins(now, wires_of(pins));
  }
  void add_target(Time now, std::span<const Change> changes) override {
    catch_up();
    for (const Wire& wire : wires_of(changes)) targets_.add(now, wire);
  }
  [[nodiscard]] std::size_t target_left() const override { return targets_.left(); }

  Plan plan(Time now) override {
    Effort effort{now, fabric_.planner.work_per_stage};
    Plan plan{.began = now};
    work_on_news_ += board_.pass_time(effort) + bursts_.advance(effort, plan.stage);
    if (bursts_.caught_up()) {
      catch_up();
      if (plan.stage.changes.empty()) draft(effort, plan.stage);
    }
    plan.work = static_cast<std::uint64_t>(effort.work + std::exchange(work_on_news_, 0));
    plan.next = effort.next;
    return plan;
  }

  [[nodiscard]] std::string explain(Time now, TorId src, TorId dst) override {
    catch_up();
    const TorPair pair{src, dst};
    std::string text = describe_pair(board_, pair);
    if (targets_.awaits(pair)) text += " An operator's circuit for the pair waits for its stage.";
    if (board_.demand().unmet(pair) > 0) text += " " + why_waiting(now, pair);
    return text;
  }

 private:
  // Brings the board up to date, as it must be before anything else changes or reads it.
  void catch_up() {
    work_on_news_ += bursts_.catch_up();
    for (const Wire wire : unread_lit_) {
      if (staging_.awaits(wire) && board_.log().awaited(wire)) staging_.lit(wire);
    }
    work_on_news_ += board_.confirm(unread_lit_) + (std::ssize(unread_lit_) / kNotesPerWork);
    unread_lit_.clear();
    work_on_news_ += board_.set_expected(guessed_at_, unread_guesses_);
    unread_guesses_.clear();
  }

  void draft(Effort& effort, Stage& stage) {
    if (!paused_ && fabric_.planner.policy != Policy::kNone) board_.clear_failed_ports();
    // Targets get half the work at most, so that a long rollout cannot starve the policy.
    const std::int64_t limit = std::exchange(effort.limit, (effort.work + effort.limit) / 2);
    targets_.advance(effort);
    effort.limit = limit;
    stage.blackout = !paused_ && strategy_->draft(effort);
    const LaneSet lanes = lanes_due(effort);
    effort.work += board_.flush(effort.now, lanes, stage);
    targets_.flushed(lanes);
    if (board_.log().touched_lanes() != 0) effort.resume_at(next_turn_);
    stage.blackout = !stage.changes.empty() && (stage.blackout || fabric_.planner.by_whole_spines());
  }

  [[nodiscard]] bool is_lane(SpineId spine) const { return board_.log().lane_of(spine) < board_.lanes(); }
  [[nodiscard]] Wire wire_of(const auto& circuit) const {
    return {board_.log().lane_of(circuit.spine), circuit.src, circuit.dst};
  }
  [[nodiscard]] std::vector<Wire> wires_of(const auto& circuits) const {
    std::vector<Wire> wires;
    wires.reserve(circuits.size());
    for (const auto& circuit : circuits) {
      if (is_lane(circuit.spine)) wires.push_back(wire_of(circuit));
    }
    return wires;
  }

  LaneSet lanes_due(const Effort& effort) {
    const LaneSet touched = board_.log().touched_lanes();
    if (!fabric_.planner.by_whole_spines() || touched == 0) return touched;
    // A blackout is dear, so it waits for work in hand to be drafted, though not for ever.
    const Duration grace = effort.next == effort.now ? board_.flight_time() : 0s;
    if (waiting_since_ == kNever) waiting_since_ = effort.now;
    if (effort.now < std::max(next_turn_, waiting_since_) + grace) return 0;
    waiting_since_ = kNever;
    if (fabric_.planner.rollout == RolloutMode::kAllAtOnce) {
      next_turn_ = effort.now + std::max(fabric_.planner.blackout_period, board_.flight_time());
      return touched;
    }
    const LaneSet later = touched & ~(only(last_lane_) | (only(last_lane_) - 1));
    last_lane_ = first(later != 0 ? later : touched);
    next_turn_ = effort.now + board_.flight_time();
    return only(last_lane_);
  }

  [[nodiscard]] std::string why_waiting(Time now, TorPair pair) const {
    if (board_.lanes() == 0) return "The fabric has no demand-aware spines.";
    if (paused_) return "Automatic planning is paused.";
    for (const TorId tor : {pair.src, pair.dst}) {
      if (board_.stale(tor))
        return fmt::format("ToR {} has stopped reporting, so nothing is built for it.", tor);
    }
    for (Lane lane = 0; lane < board_.lanes(); ++lane) {
      const TorId holder = board_.ports().peer(receiver(pair.dst), lane);
      if (holder == kNoTor || !board_.stale(holder) || board_.gone(holder)) continue;
      return fmt::format(
          "{} ToR {} has stopped reporting, and keeps its receive port at ToR {} until its lease runs out.",
          strategy_->why_waiting(now, pair), holder, pair.dst);
    }
    return strategy_->why_waiting(now, pair);
  }

  const Fabric& fabric_;
  Board board_;
  Staging staging_;
  Targets targets_;
  std::unique_ptr<Strategy> strategy_;
  BurstPath bursts_;
  std::vector<Expectation> unread_guesses_;
  std::vector<Wire> unread_lit_;
  Time guessed_at_;
  std::int64_t work_on_news_ = 0;  // Since the last plan.
  bool paused_ = false;

  // For the modes that take whole spines dark.
  Time next_turn_;
  Time waiting_since_ = kNever;
  Lane last_lane_ = kMaxDemandAwareSpines - 1;
};

}  // namespace
}  // namespace planning

void one_at_a_time(std::size_t parts, const std::function<void(std::size_t)>& part) {
  for (std::size_t index = 0; index < parts; ++index) part(index);
}

std::unique_ptr<Planner> make_parallel_planner(const Fabric& fabric, const Wiring& wiring, Time now,
                                               ParallelFor parallel) {
  return std::make_unique<planning::StagedPlanner>(fabric, wiring, now, std::move(parallel));
}

}  // namespace heliostat
