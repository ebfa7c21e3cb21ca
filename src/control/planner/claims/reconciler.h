// All of a planner but its policy: the board, and the claims that are to be met on it.
#pragma once

#include "control/planner/claims/drained_ports.h"
#include "control/planner/claims/rerouting_drains.h"
#include "control/planner/claims/restart_room.h"
#include "control/planner/claims/targets.h"

namespace heliostat::planning {

// What a judge has found in one turn.
struct Verdict {
  // The state of the fabric that it went by. It is void once the planner knows of another.
  struct Basis {
    std::uint64_t faults = 0;
    std::uint64_t port_changes = 0;
    SpineSet down = 0;
    std::size_t tors_unheard = 0;
    std::size_t tors_gone = 0;
    DrainSet drains;
    Restart restart;
    std::vector<Circuit> forced;

    friend bool operator==(const Basis&, const Basis&) = default;
  };

  Basis basis;
  Permits::List permits;
  HeldChanges held = std::make_shared<const std::vector<HeldChange>>();
  Rests rests;
  Sparing sparing;
  std::int64_t work = 0;
};

// It takes in a planner's inputs, and drafts the moves that pins, steps and drains call for, each once it is
// safe. A planner has one, and so has its judge. Their role says which half of that each does.
class Reconciler {
 public:
  // `fabric` outlives this.
  Reconciler(const Fabric& fabric, Role role);

  [[nodiscard]] Board& board() { return board_; }
  [[nodiscard]] Ledger& ledger() { return ledger_; }
  [[nodiscard]] Staging& staging() { return staging_; }
  [[nodiscard]] Targets& targets() { return targets_; }
  [[nodiscard]] const Targets& targets() const { return targets_; }
  [[nodiscard]] const CircuitFaults& faults() const { return faults_; }
  [[nodiscard]] Permits& permits() { return permits_; }
  [[nodiscard]] const Claims& claims() const { return *claims_; }

  // These three are as in Planner.
  void set_demand(Time now, std::span<const RowView> rows);
  void observe(Observation& observation);
  void claim(SharedClaims claims);
  // As Trials::hear().
  void hear(const seen::TrialReport& report, bool weighs_traffic);
  // Of those inputs, since the last call.
  std::int64_t take_items() { return std::exchange(items_, 0); }
  // What was drafted when a foreign stage came.
  [[nodiscard]] Plan& unreturned() { return unreturned_; }

  // Drafts what may be done now. Call the second last in each plan.
  void advance(Effort& effort);
  void publish(Time now);
  [[nodiscard]] Progress progress() const;
  // Whether it has planned by the present claims.
  [[nodiscard]] bool is_up_to_date() const { return has_planned_ && planned_version_ == claims_->version; }
  // When the oldest of the changes that wait was asked for, or kNever.
  [[nodiscard]] Time oldest_wait() const;

  // These are for a planner that has a judge, or is to have one.
  void set_role(Role role);
  [[nodiscard]] bool needs_judge() const { return oldest_wait() != kNever || permits_.has_questions(); }
  void follow(Verdict verdict);
  // Whether some change has yet to look for its permit.
  [[nodiscard]] bool is_in_pass() const { return targets_.is_in_pass() || drained_.is_in_pass(); }

  // These are for the judge. The first makes a new one the like of the planner's, whose draft must be empty.
  void take_over(const Reconciler& planners);
  Verdict judge(Time now, std::span<const Question> questions);

 private:
  void take(const seen::Expected& news);
  void take(const seen::Stale& news);
  void take(const seen::Gone& news);
  void take(const seen::Usable& news);
  void take(const seen::Faults& news);
  static void take(const seen::RowAge& /*news*/) {}  // Only the ration goes by it.
  void take(const seen::Peaks& news) { peaks_.recall(news.peaks); }
  void take(const seen::Stalled& news);
  void take(const seen::Slow& news);
  void take(const seen::Lit& news);
  void take(const seen::Stuck& news);
  void take(const seen::FailedPort& news);
  void take(const seen::DarkFibres& news) { board_.set_failed_fibres(news.bundle, news.fibres); }
  void take(seen::Unreached& news);
  void take(const seen::ForeignStage& news);
  void take(const seen::TrialsPossible& news) { trials_.enable(news.sees_all_drops); }
  void take(const seen::TrialReport& report) { hear(report, true); }
  void forget_room();
  void note_port_change(SpineId spine);
  void take_drains(const Claims& before, const Claims& claims);
  [[nodiscard]] Spine index_of(SpineId spine) const { return board_.draft().index_of(spine); }
  [[nodiscard]] bool steered(SpineId spine) const { return index_of(spine) < board_.spines(); }
  void advance_clocks(Effort& effort);
  void advance_changes(Effort& effort);
  void list_held(Time now);
  void follow_rests(const Rests& rests);
  [[nodiscard]] Verdict::Basis basis() const;

  Board board_;
  Ledger ledger_{board_};
  PeakRows peaks_{board_, ledger_};
  CircuitFaults faults_{board_};
  Trials trials_{board_, peaks_, faults_};
  Permits permits_;
  Staging staging_{board_, ledger_, peaks_, faults_, trials_, permits_};
  DrainedPorts drained_{board_, ledger_, staging_, peaks_, faults_};
  Targets targets_{board_, ledger_, staging_, faults_};
  RestartRoom restart_{board_, ledger_, staging_, drained_, faults_};
  ReroutingDrains reroutes_{board_, ledger_, peaks_, faults_, staging_.outlook(), trials_.window()};
  SharedClaims claims_ = std::make_shared<const Claims>();
  std::uint64_t planned_version_ = 0;
  bool has_planned_ = false;
  Plan unreturned_;
  std::int64_t items_ = 0;
  std::uint64_t port_changes_ = 0;  // How often ports have failed, gone out of reach, or come back.
  HeldChanges held_ = std::make_shared<const std::vector<HeldChange>>();
  Time held_due_ = kLongAgo;
  Rests judges_rests_;  // These two are from the last verdict.
  Sparing judges_sparing_;
};

}  // namespace heliostat::planning
