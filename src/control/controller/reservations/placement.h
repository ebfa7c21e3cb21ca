#pragma once

#include <bitset>
#include <boost/unordered/unordered_flat_map.hpp>
#include <limits>
#include <map>
#include <set>

#include "base/random.h"
#include "control/controller/requests/leader_view.h"
#include "control/controller/reservations/job_links.h"
#include "control/controller/reservations/lit_order.h"

namespace heliostat {

// Chooses spines for one job's circuits at a time, a slice in each of the leader's turns.
//
// Each link takes the free spine on which it displaces the least. One that finds none free takes a spine from
// another of the job's, which then looks for a third, and may not go straight back. On ideal one-way switches
// that walk is the alternating path of edge colouring. Odd cycles and full bundles can make it circle. From
// then on it counts how often each link finds no free spine, and displaces those that have had the least
// trouble.
//
// No *fixed* circuit is displaced. At first those are the pins, the reservations, and the operator's other
// circuits: what a running schedule has asked for, and the whole wiring while planning is paused. A job may
// adopt one of the operator's that joins a pair of its own.
class Placement {
 public:
  static constexpr std::size_t kMostSteps = 1'000'000;

  // Its circuits name each duplex link once, and none is fixed unless it is pinned.
  struct Task {
    std::vector<JobLink> missing;
    std::vector<Circuit> leaving;         // Each needs another circuit in its place.
    std::vector<Circuit> kept;            // These move only for a link that has no other way.
    bool all_or_none = true;              // Else a link that finds no place stays as it is.
    std::size_t most_steps = kMostSteps;  // That take a spine from another link.
  };

  // Nothing is placed on what `closed` covers. The ports that `scheduled` disturbs are a last resort, or with
  // `spares_schedule` are closed too. It outlives this.
  Placement(const LeaderView& view, DrainSet closed, const PortsUsed& scheduled, bool spares_schedule);

  // All four take or give both halves of each link. The third fixes all of them or none. The last returns
  // those that have no room, and the busiest have the first turn.
  void unfix(std::span<const Circuit> circuits);
  void fix(std::span<const Circuit> circuits);
  bool fix_if_all_fit(std::span<const Circuit> circuits);
  std::vector<Circuit> fix_those_that_fit(std::span<const Circuit> circuits);
  // Places nothing more on the ports of these circuits, though fixed ones may hold some of those.
  void spare_ports_of(std::span<const Circuit> circuits) { operators_.add(circuits); }
  // The inverse, for the old circuits of a swap. Those of all jobs are spared at first.
  void stop_sparing(std::span<const Circuit> circuits) { operators_.remove(circuits); }
  // On how many spines the port is free, or has a circuit that a job may adopt.
  [[nodiscard]] std::size_t most_circuits_at(SwitchPort port) const;
  [[nodiscard]] bool is_usable(const Circuit& circuit) const;

  void begin(Task task);
  // Empty until the task has ended. Then all of the job's circuits: sorted, with both halves of each link,
  // and fixed. After a failure, this object is of no more use.
  std::optional<Checked<std::vector<Circuit>>> advance(SearchWork& work);
  // Another goal for a job that has `own`, which it can reach with no circuit going dark. `goal` must be
  // fixed. If there is one, that is fixed in its place, and no other of `own` is.
  std::optional<std::vector<Circuit>> lit_goal(std::span<const Circuit> own, std::span<const Circuit> goal,
                                               SearchWork& work);
  [[nodiscard]] std::size_t steps_taken() const { return steps_; }
  // What it takes to make or copy one.
  [[nodiscard]] SearchWork size() const;

 private:
  using Spines = std::bitset<kMaxSpines>;
  struct Need {
    std::size_t ports = 0;
    Spines open;
  };
  // Of the walk in hand.
  struct Headway {
    std::size_t fewest_homeless = std::numeric_limits<std::size_t>::max();
    std::size_t since = 0;  // The step that reached so few.
    bool is_stuck = false;
    boost::unordered_flat_map<std::uint64_t, std::int64_t> failures;  // Since it got stuck. Old ones fade.
  };

  const Spines& open_to(JobLink link);
  [[nodiscard]] bool would_keep_its_fibres(const Circuit& adopted) const;
  bool take_wired(JobLink link);
  Checked<> survey(JobLink link);
  [[nodiscard]] Checked<> check_needs() const;
  [[nodiscard]] bool has_spare_ports(JobLink link) const;
  void begin_walk(const Circuit& from);
  bool take_step();
  void give_up_walk();
  std::int64_t cost(const Circuit& circuit);
  [[nodiscard]] FibrePrice fibre_price();
  std::optional<Circuit> cheapest_free(JobLink link);
  Circuit choose_taken(const Circuit& from);
  void note_failure(JobLink link);
  [[nodiscard]] std::uint64_t key_of(TorId src, TorId dst) const;
  [[nodiscard]] std::int64_t weight_of(const Circuit& circuit) const;
  std::int64_t weight_in_way_of(const Circuit& circuit);
  Circuit choose_easiest(const Circuit& from);
  void put(const Circuit& circuit);
  std::vector<Circuit> finish();

  LeaderView view_;
  bool duplex_;
  DrainSet closed_;
  const PortsUsed* scheduled_;
  bool spares_schedule_;
  FibreCount fixed_;
  FibreCount operators_;  // Also those whose other port a pin is waiting for, which `fixed_` cannot hold.
  FibreCount all_;        // The fixed circuits and the job's.
  FibreCount wired_;      // The wiring, as the choices so far would leave it.
  Random random_{1};
  SearchWork spent_ = 0;

  // The rest is of the present task. A circuit on kNowhere is a link that has never had a spine.
  static constexpr SpineId kNowhere{kMaxSpines};
  bool all_or_none_ = true;
  std::vector<TorId> senders_;
  std::size_t links_ = 0;
  std::vector<Circuit> untried_;
  std::vector<Circuit> homeless_;  // Each with the spine that it comes from.
  std::set<Circuit> settled_;      // The job's circuits that are fixed: adopted, pinned, or unable to leave.
  std::map<JobLink, Spines> open_;
  std::map<SwitchPort, Need> needs_;
  Circuit walk_from_;
  Headway headway_;
  std::size_t steps_ = 0;
  std::size_t most_steps_ = 0;
  std::size_t walk_ends_at_ = 0;
};

}  // namespace heliostat
