// What the leader asks of a policy.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "control/planner/claims.h"
#include "control/planner/observations.h"
#include "control/planner/progress.h"

namespace heliostat {

// Why a pair has or lacks circuits.
struct Explanation {
  struct Own {
    SpineId spine;
    bool lit = false;
    bool pinned = false;
  };

  std::string text;
  std::optional<Rate> demand;  // Its mean. Empty if its sender is taken for dead.
  int circuits_wanted = 0;
  Rate threshold;
  std::vector<Own> circuits;
};

struct Plan {
  Stage stage;  // May be empty. The planner takes it as done: it commits, or the planner is thrown away.
  Time began;
  std::uint64_t work = 0;   // Units of about 20 ns each, which a rehearsal charges for. Counted, never timed.
  Time next = kNever;       // When to plan again even if nothing is heard.
  bool overloaded = false;  // Rows or needs were left for lack of time.
  bool more_ready = false;  // The next call will return a stage that has been planned already.
  // The stage's circuits that no pair's reported traffic needs: fillers, guesses and those of light pairs.
  std::vector<Circuit> unneeded;
};

// Half a dark time, but with fast optics no less than a thread may well wait for a core.
inline Duration rows_are_late_after(const Fabric& fabric) {
  return std::max<Duration>(fabric.flight_time() / 2, 5ms);
}

// Has no I/O, clock or randomness, and is not thread-safe. A new leader builds one from the committed
// wiring and feeds it every row it has, so both steps are on the path of a failover.
//
// Inputs take effect in the order of the calls. They may repeat, and may name circuits that the planner has
// since moved.
//
// After each stage every circuit has a fibre, unless failed fibres or a staged schedule have left too few.
class Planner {
 public:
  virtual ~Planner() = default;

  // A ToR has no demand, and is not stale, until its first row. Rows are the one input that is not copied.
  virtual void set_demand(Time now, std::span<const RowView> rows) = 0;
  virtual void observe(Observation observation) = 0;
  // The table replaces the one before it. There is none at first.
  virtual void claim(SharedClaims claims) = 0;
  [[nodiscard]] virtual Progress progress() const = 0;

  // Cheap when nothing has changed. Does a bounded amount of work, and sets `next` to now if more is left.
  virtual Plan plan(Time now) = 0;
  // How long the last call took. If that is too long, later ones do less, and serve the best needs first.
  virtual void plan_took(Duration /*time*/) {}

  [[nodiscard]] virtual Explanation explain(Time now, TorId src, TorId dst) = 0;
  // Whether explain() would answer without waiting. If not, the leader is woken to ask again.
  virtual bool can_explain(Time /*now*/, TorId /*src*/, TorId /*dst*/) { return true; }
};

// The planner of `fabric.planner.policy`, with every circuit of `wiring` taken as lit. `fabric` must outlive
// it.
std::unique_ptr<Planner> make_planner(const Fabric& fabric, const Wiring& wiring, Time now);

// Where the slow judgement of removals runs. See claims/judge.h.
struct Judging {
  // A smaller fabric's planner judges them itself, between needs.
  std::size_t from_tors = 257;
  // Runs the jobs in order, on another thread. They may outlast the planner, but not its fabric. Without it,
  // they run within plan(), and take the time of their counted work, so that a replay is the same.
  std::function<void(std::move_only_function<void()>)> run_elsewhere;
};

// make_planner() in two steps, of which the first takes nearly all the time. Call the result once.
using PreparedPlanner = std::move_only_function<std::unique_ptr<Planner>(const Wiring&, Time)>;
PreparedPlanner prepare_planner(const Fabric& fabric, Judging judging = {});

// How a leader gets its planner: make_planner(), or that with something around it.
using PlannerMaker = std::function<std::unique_ptr<Planner>(const Fabric&, const Wiring&, Time)>;
// With another Judging::from_tors.
PlannerMaker planners_judging_from(std::size_t tors);

}  // namespace heliostat
