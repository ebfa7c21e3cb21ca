// What the leader asks of a policy.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "control/planner/held.h"
#include "control/planner/rests.h"
#include "fabric/cabling.h"
#include "fabric/demand_peaks.h"
#include "fabric/drain.h"
#include "fabric/link_fault.h"
#include "fabric/wiring.h"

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

// A guess that a pair will soon need so many circuits in all. It stands until the next one for the pair.
struct Expectation {
  TorId src;
  TorId dst;
  std::uint8_t circuits = 0;    // 0 withdraws the guess.
  std::uint8_t confidence = 0;  // Percent.
};

// What the planner last found of the traffic of a switch that is to restart, and of drains that await room.
struct Sparing {
  Time asked_at = kNever;          // As given to set_restarting(), once there is a finding.
  std::size_t senders = 0;         // Those whose traffic does not fit without the switch, or is not known,
  TorId example;                   // and one of them.
  std::uint64_t orders_count = 0;  // As last given to set_room_waits().
  RoomVerdict room;
};

// New pins that are to take the ports or fibres of circuits which nothing can build again. Both are sorted.
struct PinSwap {
  std::vector<Circuit> old;
  std::vector<Circuit> fresh;

  friend bool operator==(const PinSwap&, const PinSwap&) = default;
};

// Has no I/O, clock or randomness, and is not thread-safe. A new leader builds one from the committed
// wiring and feeds it every row it has, so both steps are on the path of a failover.
//
// Inputs take effect in the order of the calls. They may repeat, and may name circuits that the planner has
// since moved.
//
// On a duplex fabric a target or pin may name either half of a link or both, and each stage names both. After
// each stage every circuit has a fibre, unless failed fibres or a staged schedule have left too few.
class Planner {
 public:
  virtual ~Planner() = default;

  // A ToR has no demand, and is not stale, until its first row.
  virtual void set_demand(Time now, std::span<const RowView> rows) = 0;
  // Expected circuits get free and idle ports, the most confident first, and yield at once to any demand.
  // Only `adaptive` acts on them.
  virtual void set_expected(Time now, std::span<const Expectation> guesses) = 0;
  // Nothing is built from or to a stale ToR, and the circuits that it sends on are not evicted.
  virtual void set_stale(TorId tor, bool stale) = 0;
  // The ToR's lease has run out. Until the next set_stale(), its demand is forgotten, and all its circuits
  // yield to any need.
  virtual void set_gone(Time since, TorId tor) = 0;
  // The circuits of an unusable spine carry nothing, and no new one is put there.
  virtual void set_usable(SpineId spine, bool usable) = 0;
  // All that is wrong with the paths which need no circuit.
  virtual void set_faults(const LinkFaults& /*faults*/) {}
  // For a new planner, before any row: what was sent lately. So it does not take a lull for room.
  virtual void recall_peaks(const DemandPeaks& /*peaks*/) {}
  // The switch of a stalled spine does not answer. Its lit circuits stay and count, but nothing moves there,
  // and pairs whose circuits have yet to light there get others.
  virtual void set_stalled(SpineId spine, bool stalled) = 0;
  // A switch has lit these planned circuits.
  virtual void lit(std::span<const Circuit> circuits) = 0;
  // A planned circuit waits for a release from a ToR that does not answer; its demand is better served
  // elsewhere. Its receive port stays out of use until the call is repeated with `stuck` false.
  virtual void set_stuck(Time now, const Circuit& circuit, bool stuck) = 0;
  // Nothing is put on a failed port, and a circuit there is replaced. An operator's stays, for the repair.
  virtual void set_failed(SpineId spine, SwitchPort port, bool failed) = 0;
  // So many of the bundle's fibres carry no light. If it then holds too many circuits, the policy removes the
  // lightest.
  virtual void set_failed_fibres(BundleId /*bundle*/, std::size_t /*fibres*/) {}
  // All ToRs that are known to be unable to use the spine just now, sorted. A drain does not count on their
  // circuits there. On an unusable spine, the circuits of all others may still be in use.
  virtual void set_unreached(SpineId spine, std::vector<TorId> tors) = 0;

  // While paused, only targets and pins change the wiring.
  virtual void set_paused(bool paused) = 0;
  // The whole set of pinned circuits. They are rolled out like a target, and then never evicted.
  virtual void set_pins(Time now, std::span<const Circuit> pins) = 0;
  // Takes effect with the next set_pins(). Each swap is made in one move, and its old circuits stay pinned
  // until then.
  virtual void set_swaps(const std::vector<PinSwap>& /*swaps*/) {}
  // All that is drained. Nothing is built there, and a circuit there goes once its traffic has another way,
  // even while paused.
  virtual void set_drained(Time now, const DrainSet& drains) = 0;
  // The switch that is about to restart, if any. Its spine counts as drained, so its pairs get other
  // circuits, but its own stay.
  virtual void set_restarting(Time /*now*/, std::optional<SpineId> /*spine*/) {}
  // Those of the drains for which the planner is to find room. Its verdict stands until the next call.
  virtual void set_room_waits(Time /*now*/, std::uint64_t /*orders_count*/, const RoomWaits& /*waits*/) {}
  [[nodiscard]] virtual Sparing sparing() const { return {}; }
  // An operator's changes, to be rolled out in stages. They replace earlier targets for the same ports.
  // Here and for pins, kLongAgo says that an earlier planner may have held them back.
  virtual void add_target(Time now, std::span<const Change> changes) = 0;
  // The targets that follow are of one schedule, whose earlier steps asked for `earlier`. They take each
  // other's fibres last.
  virtual void begin_targets(std::span<const Circuit> earlier) = 0;
  // Forgets the targets for these transmit ports, whatever their `dst`, unless they are pins or have been
  // drafted already.
  virtual void withdraw_target(std::span<const Change> changes) = 0;
  // All the circuits that a target, pin or drain may take dark at once, whatever becomes of their traffic.
  // A target or pin that is named itself does not wait for a circuit that the policy has cleared away.
  virtual void force(std::span<const Circuit> circuits) = 0;
  // The changes of targets, pins and drains that wait, as of a few milliseconds ago.
  [[nodiscard]] virtual HeldChanges held() const = 0;
  // From now on, a circuit in use goes for good only after a trial. The caller must have the switches follow
  // rests(), and bring news in each report period while that is not null.
  // Real ToRs do not see the drops inside their always-on network.
  virtual void enable_trials(bool /*sees_all_drops*/) {}
  [[nodiscard]] virtual Rests rests() const { return nullptr; }
  virtual void set_trial_news(Time /*now*/, const TrialNews& /*news*/) {}
  // These need none if they go within a moment, as a schedule will soon light them again.
  virtual void skip_trial(Time /*now*/, std::span<const Circuit> /*circuits*/) {}
  // A stage that was not this planner's has committed. Its circuits are dark until lit() names them. Stages
  // that plan() has yet to return may not allow for it, so the caller must check those.
  virtual void follow(Time now, std::span<const Change> changes) = 0;
  // How many target and pin changes no stage has carried yet.
  [[nodiscard]] virtual std::size_t target_left() const = 0;
  // Whether a stage that plan() has yet to return may hold moves from before the last pause, pins or drain.
  // Not for rollouts by whole spines.
  [[nodiscard]] virtual bool holds_earlier_moves() const = 0;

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

// The same in two steps, of which the first takes nearly all the time. Call the result once.
using PreparedPlanner = std::move_only_function<std::unique_ptr<Planner>(const Wiring&, Time)>;
PreparedPlanner prepare_planner(const Fabric& fabric);

// How a leader gets its planner: make_planner(), or that with something around it.
using PlannerMaker = std::function<std::unique_ptr<Planner>(const Fabric&, const Wiring&, Time)>;

}  // namespace heliostat
