#include "control/controller/reservations/spine_search.h"

namespace heliostat {
namespace {

class MoveSearch final : public SpineSearch {
 public:
  MoveSearch(const LeaderView& view, const PortsUsed& scheduled, DrainSet closed, std::vector<JobMove> moves,
             MoveCause cause, bool rearranges)
      : fabric_(view.site.fabric),
        state_(view.state),
        placement_(view, std::move(closed), scheduled, cause != MoveCause::kFault),
        moves_(std::move(moves)),
        cause_(cause),
        steps_left_(rearranges ? 2 * Placement::kMostSteps : 0) {}

  std::optional<Checked<ReservationBook>> advance(SearchWork& work) override {
    for (; next_ < moves_.size(); ++next_, begun_ = false) {
      Reservation& job = moves_[next_].job;
      if (work <= 0) return std::nullopt;
      if (!std::exchange(begun_, true)) {
        free_own_ports(moves_[next_]);
        if (takes_goal(job)) {
          std::vector<Circuit> goal = job.goal;
          record(std::move(job), std::move(goal), work);
          continue;
        }
        begin(moves_[next_]);
      }
      std::optional<Checked<std::vector<Circuit>>> placed = placement_.advance(work);
      if (!placed) return std::nullopt;
      if (!*placed) {
        return because(Reason::kReserved,
                       bad_input("job {0} has reserved circuits there that cannot move, as "
                                 "{1}. `heliostat reservation release {0}` frees them",
                                 job.job, placed->error().message));
      }
      steps_left_ -= placement_.steps_taken();
      prefer_lit_goal(job, **placed, work);
      record(std::move(job), **std::move(placed), work);
    }
    return std::move(change_);
  }

 private:
  // While planning is paused, the circuits that a job has left stay lit, and pass for the operator's. But the
  // later steps of a drain that has been accepted count on their ports.
  void free_own_ports(JobMove& move) {
    const auto is_drained = [&](const Circuit& own) {
      return state_.facts().drains.covering(state_.cabling(), own).has_value();
    };
    if (cause_ != MoveCause::kFault && state_.facts().paused &&
        std::ranges::any_of(move.job.circuits, is_drained)) {
      std::vector<Circuit> left;
      std::ranges::copy_if(move.job.moved_from, std::back_inserter(left), [&](const Circuit& old) {
        return state_.wiring().has(old) && !state_.is_locked(old) && !state_.intents().asks_for(old);
      });
      placement_.stop_sparing(left);
      std::ranges::copy(left, std::back_inserter(move.held));
    }
    placement_.unfix(move.held);
    if (const Reservation* logged = state_.reservations().find_standing(move.job.job))
      placement_.stop_sparing(logged->swapped());
  }

  bool takes_goal(const Reservation& job) {
    const auto is_usable = [&](const Circuit& circuit) { return placement_.is_usable(circuit); };
    return cause_ != MoveCause::kFault && (job.moving_to.empty() || cause_ == MoveCause::kDrain) &&
           !job.goal.empty() && std::ranges::all_of(job.goal, is_usable) &&
           placement_.fix_if_all_fit(job.goal);
  }

  // Each job may take half of the steps that are left, so that a hopeless one leaves the others some.
  void begin(const JobMove& move) {
    Placement::Task task{.leaving = move.leaving,
                         .all_or_none = cause_ == MoveCause::kDrain,
                         .most_steps = move.may_rearrange ? steps_left_ / 2 : 0};
    const std::vector<Circuit> own = first_halves(fabric_, move.job.wanted());
    std::ranges::set_difference(own, move.leaving, std::back_inserter(task.kept));
    if (cause_ == MoveCause::kFault && move.job.lacks > 0) {
      std::multiset<JobLink> had;
      for (const Circuit& link : own) had.emplace(link.src, link.dst);
      std::ranges::set_difference(links_for(fabric_, move.job.pairs), had, std::back_inserter(task.missing));
    }
    // A circuit that is making way gains nothing by going back.
    if (cause_ == MoveCause::kPlanned && !move.job.goal.empty())
      placement_.fix(both_halves(fabric_, links_only_in(fabric_, move.job.circuits, move.job.wanted())));
    placement_.begin(std::move(task));
  }

  // The job's circuits once it has taken all those of `goal` that fit beside them. The first to be replaced
  // are those `in_way` of the rest. It leaves the step fixed, or the goal if no new circuit fits.
  std::vector<Circuit> step_toward(const Reservation& job, const std::vector<Circuit>& goal,
                                   std::span<const Circuit> in_way) {
    placement_.unfix(goal);
    placement_.fix(job.circuits);
    std::multimap<std::pair<JobLink, bool>, Circuit> old;
    for (const Circuit& link : links_only_in(fabric_, job.circuits, goal))
      old.insert({{{link.src, link.dst}, !std::ranges::binary_search(in_way, link)}, link});
    const std::vector<Circuit> own = first_halves(fabric_, job.circuits);
    std::set<Circuit> links(own.begin(), own.end());
    std::vector<Circuit> later;
    for (const Circuit& link : links_only_in(fabric_, goal, job.circuits)) {
      if (placement_.fix_if_all_fit(both_halves(fabric_, {link}))) {
        links.erase(old.extract(old.lower_bound({{link.src, link.dst}, false})).mapped());
        links.insert(link);
      } else {
        later.push_back(link);
      }
    }
    std::vector<Circuit> step = both_halves(fabric_, {links.begin(), links.end()});
    if (step != job.circuits) {
      placement_.spare_ports_of(both_halves(fabric_, std::move(later)));
      return step;
    }
    placement_.unfix(in_way);
    placement_.fix(goal);
    return goal;
  }

  // The walk takes no heed of the order of its moves, so its goal may call for a swap where another does not.
  void prefer_lit_goal(const Reservation& job, std::vector<Circuit>& goal, SearchWork& work) {
    if (!keeps_old_circuits(job) || placement_.fix_those_that_fit(job.circuits).empty()) return;
    if (std::optional<std::vector<Circuit>> lit = placement_.lit_goal(job.circuits, goal, work))
      goal = *std::move(lit);
  }

  [[nodiscard]] bool keeps_old_circuits(const Reservation& job) const {
    return cause_ != MoveCause::kFault && !job.is_rearranging();
  }

  // Makes `placed` the first step, if it takes several to get there. Returns whether that step is a swap.
  bool divide_into_steps(Reservation& job, std::vector<Circuit>& placed) {
    job.goal.clear();
    if (!keeps_old_circuits(job)) return false;
    const std::vector<Circuit> in_way = placement_.fix_those_that_fit(job.circuits);
    if (in_way.empty()) return false;
    std::vector<Circuit> step = step_toward(job, placed, in_way);
    if (step == placed) return true;
    job.goal = std::exchange(placed, std::move(step));
    return false;
  }

  void record(Reservation job, std::vector<Circuit> placed, SearchWork& work) {
    if (divide_into_steps(job, placed)) {
      prefer_lit_goal(job, placed, work);
      divide_into_steps(job, placed);
    }
    std::vector<Circuit> displaces = placement_.fix_those_that_fit(moves_[next_].held);
    const Reservation* logged = state_.reservations().find_standing(job.job);
    if (logged == nullptr) return;
    const bool has_other_goal = cause_ == MoveCause::kDrain && !job.goal.empty() && job.goal != logged->goal;
    if (placed == (cause_ == MoveCause::kFault ? logged->circuits : logged->wanted()) && !has_other_goal)
      return placement_.spare_ports_of(logged->swapped());
    if (cause_ == MoveCause::kFault) {
      job.lacks -= placed.size() - job.circuits.size();
      job.circuits = std::move(placed);
    } else {
      job.moving_to = std::move(placed);
    }
    // What an earlier choice displaces may not have gone yet.
    std::ranges::copy_if(job.displaces, std::back_inserter(displaces), [&](const Circuit& old) {
      return state_.wiring().has(old) || std::ranges::binary_search(job.circuits, old);
    });
    std::ranges::sort(displaces);
    displaces.erase(std::ranges::unique(displaces).begin(), displaces.end());
    job.displaces.clear();
    std::ranges::set_difference(displaces, job.wanted(), std::back_inserter(job.displaces));
    placement_.spare_ports_of(job.swapped());
    change_.standing.push_back(std::move(job));
  }

  const Fabric& fabric_;
  const CommittedState& state_;
  Placement placement_;
  std::vector<JobMove> moves_;
  MoveCause cause_;
  std::size_t steps_left_;
  std::size_t next_ = 0;
  bool begun_ = false;
  ReservationBook change_;
};

}  // namespace

std::unique_ptr<SpineSearch> move_search(const LeaderView& view, const PortsUsed& scheduled, DrainSet closed,
                                         std::vector<JobMove> moves, MoveCause cause, bool rearranges) {
  return std::make_unique<MoveSearch>(view, scheduled, std::move(closed), std::move(moves), cause,
                                      rearranges);
}

}  // namespace heliostat
