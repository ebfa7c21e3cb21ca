#include "control/planner/room/trials.h"

#include "control/planner/paths/packet_paths.h"

namespace heliostat::planning {
namespace {

constexpr int kMostFailures = 3;
constexpr int kWindowsUnasked = 4;     // After which a rest, or a pass, is forgotten.
constexpr int kWindowsToForgive = 16;  // A failure.
// If the fabric stays as busy for so long without a pair, others have taken its place.
constexpr int kWindowsToMoveOn = 3;
// By then a queue that still grows is not the trial's doing.
constexpr Duration kLongestTrial = DemandPeaks::kSpan;

// A drop takes several frames to happen, and a few reports to be heard of.
Duration window_of_trials(const Fabric& fabric) {
  return std::max(std::min(fabric.control.quiet_after, ControlSettings().quiet_after),
                  (8 * fabric.data_plane.frame_period) + (4 * fabric.control.report_period));
}

}  // namespace

Trials::Trials(Board& board, PeakRows& peaks, const CircuitFaults& faults)
    : board_(board), peaks_(peaks), faults_(faults), window_(window_of_trials(board.fabric())) {}

void Trials::stop() {
  end_where([](CrossConnect, const Rest&) { return true; });
  removed_.clear();
  hold_.reset();
  stop_watching();
}

void Trials::stop_watching() {
  watching_ = has_failed_ = false;
  drops_ = DropWatch(window_);
  forgive();
  shortest_hold_ = {};
}

void Trials::take_over(const Trials& planners) {
  enabled_ = planners.enabled_;
  sees_all_drops_ = planners.sees_all_drops_;
  passed_ = planners.passed_;
  number_ = planners.number_;
}

std::optional<Wait> Trials::ask(std::span<const CrossConnect> circuits, const Request& request) {
  if (!enabled_) return std::nullopt;
  std::vector<CrossConnect> untried;
  bool passed = true;
  for (const CrossConnect circuit : circuits) {
    for (const CrossConnect half : board_.ports().halves(circuit)) {
      if (passed_.contains(half)) continue;
      if (const auto found = resting_.find(half); found != resting_.end()) {
        found->second.asked_at = now_;
        passed = passed && found->second.passed;
      } else {
        untried.push_back(half);
      }
    }
  }
  if (untried.empty() || (!watching_ && fits_on_one_link(untried)))
    return passed ? std::nullopt : std::optional(Wait::kTrial);
  if (is_held(request.asked_at)) return Wait::kDropped;
  const Conditions& conditions = board_.conditions();
  if (conditions.tors_unheard > 0 || (watching_ && counts_late_)) return Wait::kUnheard;
  if (std::ranges::any_of(untried, [&](CrossConnect each) { return !conditions.usable(each.spine); }))
    return Wait::kSwitchAway;
  if (may_begin(untried.front(), request)) {
    for (const CrossConnect circuit : untried) begin(circuit, request);
  }
  return Wait::kTrial;
}

// The circuits of a failed trial let others go first, or one of them could use up every try.
bool Trials::may_begin(CrossConnect circuit, const Request& request) const {
  if (!drops_.ready() || unproven_ >= limit_) return false;
  if (failures_ > 1 && std::ranges::binary_search(suspects_, circuit) &&
      now_ < turn_ended_at_ + board_.flight_time())
    return false;
  return !request.for_pair ||
         std::ranges::count(resting_ | std::views::values, request.for_pair, &Rest::for_pair) == 0;
}

// If all the traffic that would lack circuits does, no link can overflow, whichever routes it takes.
// Real ToRs also send traffic that is in no report.
bool Trials::fits_on_one_link(std::span<const CrossConnect> going) {
  const WorkingFabric& working = board_.parts().for_removals();
  if (!sees_all_drops_ || working.spines(SpineKind::kStatic) == 0 || !working.tors_out().empty())
    return false;
  peaks_.refresh();
  Rate total = peaks_.offered().loads.total_unplanned + peaks_.offered().loads.total_remainder;
  for (const CrossConnect circuit : going) {
    if (holds(board_.working(circuit.src), circuit.spine))
      total += std::min(peaks_.peak_of(circuit.pair()), board_.circuit_rate(circuit.pair()));
  }
  return total < board_.fabric().link;
}

void Trials::excuse(Time now, std::span<const CrossConnect> circuits) {
  for (const CrossConnect circuit : circuits) {
    for (const CrossConnect half : board_.ports().halves(circuit)) passed_[half] = now;
  }
}

void Trials::begin(CrossConnect circuit, const Request& request) {
  if (resting_.empty()) drops_.trial_began(now_);
  if (!resting_.emplace(circuit, Rest{number_ + 1, now_, request.for_pair}).second) return;
  board_.set_resting(circuit, true);
  ++unproven_;
  changed_ = watching_ = true;
}

void Trials::end_where(const std::function<bool(CrossConnect, const Rest&)>& ends) {
  std::erase_if(resting_, [&](const auto& each) {
    const auto& [circuit, rest] = each;
    if (!ends(circuit, rest)) return false;
    if (board_.ports().has(circuit)) {
      board_.set_resting(circuit, false);
    } else {
      removed_[circuit] = now_;
    }
    unproven_ -= rest.passed ? 0 : 1;
    changed_ = true;
    return true;
  });
}

void Trials::give_back(std::span<const CrossConnect> circuits) {
  const std::set<CrossConnect> named(circuits.begin(), circuits.end());
  end_where([&](CrossConnect circuit, const Rest&) { return named.contains(circuit); });
}

void Trials::hear(Time now, const TrialNews& news, bool weighs_traffic) {
  if (!watching_) return;
  now_ = std::max(now_, now);
  if (!drops_.ready() || unproven_ >= limit_) turn_ended_at_ = now;
  const bool knew_of_drops = drops_.drops_anyway();
  drops_.doubt_until(faults_.unsettled_until());
  drops_.note(now, news.overflow);
  if (drops_.drops_anyway() && !knew_of_drops) forgive();  // The failures so far have shown nothing.
  // A leader that was held up has not watched meanwhile.
  const Duration time =
      now - std::max(std::exchange(heard_at_, now), now - (2 * board_.fabric().control.report_period));
  counts_late_ = news.overflow.age > board_.fabric().control.lease;
  if (resting_.empty()) return;
  if (drops_.drops_more() || starves_a_sender()) return fail();
  begin_again(news.broken);
  if (board_.conditions().tors_unheard == 0 && !counts_late_)
    count_quiet(news.overflow.lingers ? Duration() : time, news, weighs_traffic);
  end_where([&](CrossConnect circuit, const Rest& rest) {
    if (!rest.passed || !rest.for_pair) return now > rest.watched_at + window_;
    passed_[circuit] = now;
    return true;
  });
}

// A circuit that has been in use again has emptied the queues, which may have been filling slowly.
void Trials::begin_again(std::span<const SpineId> spines) {
  for (auto& [circuit, rest] : resting_) {
    if (rest.passed || !std::ranges::binary_search(spines, board_.draft().id_of(circuit.spine))) continue;
    const bool was_in_force = rest.watched_at != rest.since;
    if (was_in_force)
      rest = {.number = rest.number, .since = now_, .for_pair = rest.for_pair, .asked_at = rest.asked_at};
  }
}

void Trials::count_quiet(Duration time, const TrialNews& news, bool weighs_traffic) {
  if (weighs_traffic) peaks_.refresh();
  const QueueGrowth::Report queues{.time = time,
                                   .grow = drops_.queues_grow(),
                                   .weighed = weighs_traffic,
                                   .at_peak = weighs_traffic && peaks_.all_send_at_peak()};
  // Drops begin early in a window. The remainder is for word of them, and needs no traffic.
  const Duration least_loaded = is_wary() ? window_ : window_ / 3;
  const bool awaits_traffic = weighs_traffic && needs_traffic();
  const bool in_lull = !weighs_traffic || (awaits_traffic && peaks_.in_lull());
  const Time resumed_at = awaits_traffic ? peaks_.resumed_at() : kLongAgo;
  for (auto& [circuit, rest] : resting_) {
    if (news.number < rest.number ||
        std::ranges::binary_search(news.behind, board_.draft().id_of(circuit.spine)))
      continue;
    const bool was_in_force = std::exchange(rest.watched_at, now_) != rest.since;
    if (!was_in_force || rest.passed) continue;
    rest.quiet += time;
    // The policy may give each burst other circuits, and they take time to light, so one must begin anew.
    const bool saw_start = resumed_at == kLongAgo || resumed_at > rest.since;
    if (saw_start && !in_lull) {
      rest.busy += time;
      const bool needs_own = awaits_traffic && (doubted_.contains(circuit) || is_wary());
      if (!needs_own || !has_paused(circuit.pair())) rest.loaded += time;
    }
    const bool has_moved_on = !is_wary() && rest.busy >= kWindowsToMoveOn * window_;
    // The peaks from before the rest are forgotten by then, so their return is no longer awaited.
    const bool has_outlasted_peaks = now_ >= rest.since + window_ + peaks_.span();
    const bool loaded = rest.loaded >= least_loaded || has_moved_on || has_outlasted_peaks;
    rest.queues.count(queues, window_);
    const bool proven = (loaded && rest.queues.has_settled()) || now_ >= rest.since + window_ + kLongestTrial;
    if (proven && rest.quiet >= window_) rest.proven_at = std::min(rest.proven_at, now_);
    // Each ToR must have counted its drops until then, and each switch have said that its rests went on.
    if (now_ - std::max(news.overflow.age, news.word_age) < rest.proven_at) continue;
    rest.passed = true;
    --unproven_;
    ++limit_;
  }
}

// A pause shows nothing of what the peak would do. But waiting for it to end takes seconds, which is not
// worth it for a load that is nowhere near the room.
bool Trials::needs_traffic() {
  if (is_wary()) return true;
  peaks_.refresh();
  const Loads& loads = peaks_.offered().loads;
  const PacketPaths paths(board_.parts().for_removals());
  const Rate room = (paths.rotors / 2) + (paths.statics * 100 / paths.static_hops_percent) + paths.core_share;
  return std::ranges::any_of(board_.rows().ids(), [&](TorId tor) {
    const Rate named = std::max(loads.unplanned[sender(tor)], loads.unplanned[receiver(tor)]);
    return named + Rate(loads.senders[tor].remainder) > room / 4;
  });
}

bool Trials::has_paused(TorPair pair) const {
  return Rate(board_.row(pair.src).find(pair.dst).rate) < peaks_.peak_of(pair) * 3 / 4;
}

// Heavy drops elsewhere hide a sender's own in the sum, but not its queues. While those stand, it drops
// whatever the circuit carried.
bool Trials::starves_a_sender() const {
  return drops_.drops_anyway() && std::ranges::any_of(resting_ | std::views::keys, [&](CrossConnect circuit) {
           return board_.row(circuit.src).congested;
         });
}

void Trials::fail() {
  constexpr Duration kLongestHold = 10min;
  limit_ = std::max<std::size_t>(unproven_ / 2, 1);
  suspects_.clear();
  std::ranges::copy(resting_ | std::views::keys, std::back_inserter(suspects_));
  end_where([](CrossConnect, const Rest&) { return true; });
  passed_.clear();
  drops_.trial_failed(now_);
  has_failed_ = true;
  if (std::exchange(failed_at_, now_) < now_ - (kWindowsToForgive * window_) - kLongestTrial) failures_ = 0;
  if (++failures_ < kMostFailures) return;
  forgive();
  shortest_hold_ = std::min(std::max(2 * shortest_hold_, 2 * window_), kLongestHold);
  hold_ = {.since = now_, .look_at = now_ + window_};
}

void Trials::forgive() {
  failures_ = 0;
  limit_ = kNoLimit;
  suspects_.clear();
}

void Trials::advance(Time now, Time oldest_wait, const Wanted& wanted, const Wanted& swapped) {
  now_ = std::max(now_, now);
  const Time forgotten = now - (kWindowsUnasked * window_);
  std::erase_if(passed_,
                [&](const auto& each) { return each.second < forgotten || !board_.ports().has(each.first); });
  std::erase_if(doubted_,
                [&](const auto& each) { return each.second < forgotten && !resting_.contains(each.first); });
  if (!watching_) return;
  end_where([&](CrossConnect circuit, const Rest& rest) {
    if (!board_.ports().has(circuit) || !holds(board_.resting(circuit.src), circuit.spine)) return true;
    if (board_.pinned(circuit) && !holds(board_.conditions().restarting, circuit.spine) && !swapped(circuit))
      return true;
    if (rest.for_pair) return !board_.on_drained_port(*rest.for_pair);
    // One that is to go for its fibre is known only by being asked about.
    return rest.asked_at < (wanted(circuit) ? forgotten : std::min(planned_at_, now - board_.flight_time()));
  });
  planned_at_ = now;
  changed_ |= std::erase_if(removed_, [&](const auto& each) {
                return each.second < now - window_ || board_.ports().has(each.first);
              }) > 0;
  if (hold_ && oldest_wait > hold_->since) hold_.reset();
  review_hold();
  if (oldest_wait == kNever && resting_.empty() && removed_.empty()) stop_watching();
}

// Where the fabric drops anyway, the failures may have been chance.
void Trials::review_hold() {
  if (!hold_ || now_ < hold_->look_at) return;
  Hold& hold = *hold_;
  hold.look_at = std::max(now_ + window_, hold.since + shortest_hold_);
  const IdVector<TorId, Rate> loads = peak_loads();
  const std::uint64_t version = board_.parts().for_removals().version();
  if (hold.loads.size() == 0) {
    hold.loads = loads;
    hold.version = version;
    return;
  }
  const auto has_fallen = [&](TorId src) { return loads[src] < hold.loads[src] * 15 / 16; };
  if (version != hold.version || faults_.disturbed_at() > hold.since || drops_.drops_anyway() ||
      std::ranges::any_of(loads.ids(), has_fallen))
    hold_.reset();
}

// What has no circuit counts twice, so a sender's figure falls with its traffic, and when it gets a circuit.
IdVector<TorId, Rate> Trials::peak_loads() {
  peaks_.refresh();
  const Offered offered = peaks_.offered();
  IdVector<TorId, Rate> loads(board_.fabric().tors);
  for (const TorId src : loads.ids())
    loads[src] = offered.rows[src].named_rate() + Rate(offered.rows[src].remainder) +
                 offered.loads.unplanned[sender(src)];
  return loads;
}

void Trials::publish() {
  if (!watching_) return published_.reset();
  if (!std::exchange(changed_, false)) return;
  RestList list{++number_};
  for (const CrossConnect circuit : resting_ | std::views::keys)
    list.circuits.push_back(board_.draft().circuit_of(circuit));
  for (const CrossConnect circuit : removed_ | std::views::keys)
    list.circuits.push_back(board_.draft().circuit_of(circuit));
  std::ranges::sort(list.circuits);
  published_ = std::make_shared<const RestList>(std::move(list));
}

}  // namespace heliostat::planning
