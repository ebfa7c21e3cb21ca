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
      if (!std::exchange(begun_, true)) begin(moves_[next_]);
      std::optional<Checked<std::vector<Circuit>>> placed = placement_.advance(work);
      if (!placed) return std::nullopt;
      if (!*placed) {
        return because(Reason::kReserved,
                       bad_input("job {0} has reserved circuits there that cannot move, as "
                                 "{1}. `heliostat reservation release {0}` frees them",
                                 job.job, placed->error().message));
      }
      steps_left_ -= placement_.steps_taken();
      record(std::move(job), **std::move(placed));
    }
    return std::move(change_);
  }

 private:
  // Each job may take half of the steps that are left, so that a hopeless one leaves the others some.
  void begin(const JobMove& move) {
    Placement::Task task{
        .leaving = move.leaving, .all_or_none = cause_ == MoveCause::kDrain, .most_steps = steps_left_ / 2};
    const std::vector<Circuit> own = first_halves(fabric_, move.job.wanted());
    std::ranges::set_difference(own, move.leaving, std::back_inserter(task.kept));
    if (cause_ == MoveCause::kFault && move.job.lacks > 0) {
      std::multiset<JobLink> had;
      for (const Circuit& link : own) had.emplace(link.src, link.dst);
      std::ranges::set_difference(links_for(fabric_, move.job.pairs), had, std::back_inserter(task.missing));
    }
    placement_.unfix(move.held);
    placement_.begin(std::move(task));
  }

  void record(Reservation job, std::vector<Circuit> placed) {
    std::vector<Circuit> displaces = placement_.fix_those_that_fit(moves_[next_].held);
    const Reservation* logged = state_.reservations().find_standing(job.job);
    if (logged == nullptr || placed == (cause_ == MoveCause::kFault ? logged->circuits : logged->wanted()))
      return;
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
