#include "control/controller/reservations/spine_search.h"

namespace heliostat {
namespace {

// It tries first beside all other jobs, and then without those of a lower priority. Each of those then gets
// its circuits back if the job can still be placed, the higher and the older first. So every job that ends is
// one that had to, given those that stay.
class GrantSearch final : public SpineSearch {
 public:
  GrantSearch(const LeaderView& view, const PortsUsed& scheduled, const Reserve& asked)
      : view_(view),
        job_(asked.job),
        links_(links_for(view.site.fabric, asked.pairs)),
        room_(view, view.state.facts().drains, scheduled, false) {
    for (const Reservation& each : view.state.reservations().standing()) {
      if (each.job == job_) {
        yielding_ = each.held();
      } else if (each.priority < asked.priority) {
        lower_.push_back(
            {each.ending(fmt::format("job {}, of priority {}, took its place", job_, asked.priority)),
             each.held()});
      }
    }
    std::ranges::stable_sort(lower_, std::greater(), [](const Rival& each) { return each.ended.priority; });
    room_.unfix(yielding_);
    if (lower_.empty()) return;
    sent_ = received_ = IdVector<TorId, std::size_t>(view.site.fabric.tors);
    for (const auto& [src, dst] : links_) {
      ++sent_[src];
      ++(view.site.fabric.demand_aware.duplex ? sent_ : received_)[dst];
    }
  }

  std::optional<Checked<ReservationBook>> advance(SearchWork& work) override {
    while (work > 0) {
      if (!attempt_) {
        if (best_ && next_ == lower_.size()) return finish(*best_);
        prepare_attempt(work);
        continue;
      }
      std::optional<Checked<std::vector<Circuit>>> placed = attempt_->advance(work);
      if (!placed) break;
      if (attempt_->steps_taken() >= most_steps()) ++exhausted_;
      if (best_) {
        judge_rival(placed->has_value());
      } else if (*placed && !lower_yield_) {
        lower_.clear();
      } else if (!*placed && !let_lower_yield()) {
        if (view_.state.facts().paused)
          placed->error().message += ". Planning is paused, so no other circuit makes way";
        return std::unexpected(placed->error());
      }
      if (*placed) {
        circuits_ = **std::move(placed);
        best_.emplace(*std::move(attempt_));
      }
      attempt_.reset();
    }
    return std::nullopt;
  }

 private:
  struct Rival {
    Reservation ended;
    std::vector<Circuit> circuits;
  };

  // Each walk that leads nowhere shortens the later ones, so a thousand take only eight times as long as one.
  [[nodiscard]] std::size_t most_steps() const { return Placement::kMostSteps / (1 + exhausted_); }

  // A rival that fits beside the best choice so far needs no attempt. Nor does one that leaves a ToR too few
  // ports.
  void prepare_attempt(SearchWork& work) {
    if (best_) {
      const std::vector<Circuit>& circuits = lower_[next_].circuits;
      work -= 8 * std::ssize(circuits);
      room_.fix(circuits);
      if (best_->fix_if_all_fit(circuits)) return judge_rival(true);
      work -= 2 * std::ssize(circuits) * static_cast<SearchWork>(view_.site.fabric.demand_aware.spines);
      const auto takes_a_needed_port = [&](const Circuit& each) {
        return room_.most_circuits_at({each.src, false}) < sent_[each.src] ||
               room_.most_circuits_at({each.dst, true}) < received_[each.dst];
      };
      if (std::ranges::any_of(circuits, takes_a_needed_port)) return judge_rival(false);
    }
    work -= room_.size();
    attempt_.emplace(room_).begin({.missing = links_, .most_steps = most_steps()});
  }

  void judge_rival(bool stays) {
    Rival& rival = lower_[next_++];
    if (stays) return;
    room_.unfix(rival.circuits);
    std::ranges::copy(rival.circuits, std::back_inserter(yielding_));
    ended_.push_back(std::move(rival.ended));
  }

  bool let_lower_yield() {
    if (lower_.empty() || std::exchange(lower_yield_, true)) return false;
    for (const Rival& each : lower_) room_.unfix(each.circuits);
    return true;
  }

  ReservationBook finish(Placement& best) {
    ReservationBook change{.ended = std::move(ended_)};
    change.standing.push_back(
        {.job = job_, .circuits = std::move(circuits_), .displaces = best.fix_those_that_fit(yielding_)});
    return change;
  }

  LeaderView view_;
  std::string job_;
  std::vector<JobLink> links_;
  IdVector<TorId, std::size_t> sent_;  // These two count them, if the job has rivals.
  IdVector<TorId, std::size_t> received_;
  Placement room_;  // Each attempt starts from a copy.
  std::optional<Placement> attempt_;
  std::optional<Placement> best_;  // The last attempt that succeeded, which chose `circuits_`.
  std::vector<Circuit> circuits_;
  std::vector<Rival> lower_;
  bool lower_yield_ = false;
  std::size_t next_ = 0;  // The first of `lower_` that has yet to be judged.
  std::size_t exhausted_ = 0;
  std::vector<Circuit> yielding_;  // The job's earlier circuits, and those of `ended_`.
  std::vector<Reservation> ended_;
};

}  // namespace

std::unique_ptr<SpineSearch> grant_search(const LeaderView& view, const PortsUsed& scheduled,
                                          const Reserve& asked) {
  return std::make_unique<GrantSearch>(view, scheduled, asked);
}

}  // namespace heliostat
