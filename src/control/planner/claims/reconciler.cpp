#include "control/planner/claims/reconciler.h"

namespace heliostat::planning {

Reconciler::Reconciler(const Fabric& fabric, Role role) : board_(fabric), permits_(board_, role) {}

void Reconciler::set_demand(Time now, std::span<const RowView> rows) {
  peaks_.advance(now);
  targets_.note_pauses(now, rows);
  for_each_ahead<6>(
      rows,
      [&](const RowView& row) {
        board_.row(row.src).prefetch();
        board_.ports().prefetch(sender(row.src));
        peaks_.expect(row.src);
      },
      [&](const RowView& row) {
        peaks_.note(row);
        board_.set_row(now, row);
      });
  items_ += kItemsPerWork * std::ssize(rows);
}

void Reconciler::observe(Observation& observation) {
  std::visit([this](auto& each) { this->take(each); }, observation);
}

void Reconciler::take(const seen::Expected& news) {
  if (board_.fabric().planner.policy != Policy::kAdaptive) return;
  const auto load = [&](const Expectation& guess) {
    board_.row(guess.src).prefetch();
    board_.ports().prefetch(sender(guess.src));
  };
  for_each_ahead<6>(news.guesses, load, [&](const Expectation& guess) {
    if (guess.src == guess.dst) return;
    board_.set_guess(guess);
    ledger_.bars().expect_traffic({guess.src, guess.dst});
  });
  items_ += kItemsPerWork * std::ssize(news.guesses);
}

void Reconciler::take(const seen::Stale& news) {
  if (!news.stale) peaks_.note_heard(news.tor);
  board_.set_freshness(kLongAgo, news.tor, news.stale ? Freshness::kStale : Freshness::kFresh);
}

void Reconciler::take(const seen::Gone& news) {
  peaks_.note({news.tor});
  board_.set_freshness(news.since, news.tor, Freshness::kGone);
}

void Reconciler::take(const seen::Usable& news) {
  if (!steered(news.spine)) return;
  const bool was_usable = !holds(board_.conditions().down, index_of(news.spine));
  if (was_usable && !news.usable && news.spine != restart_.spine()) forget_room();
  if (was_usable != news.usable) faults_.note_change(index_of(news.spine));
  board_.set_usable(index_of(news.spine), news.usable);
}

void Reconciler::take(const seen::Faults& news) {
  // The spine that restarts is out of use already, and its silence must not void what was found.
  const auto is_news = [&](const LinkFault& fault) {
    return fault.spine != restart_.spine() && !board_.parts().has(fault);
  };
  if (std::ranges::any_of(news.faults, is_news)) forget_room();
  board_.parts().set_faults(news.faults);
}

void Reconciler::take(const seen::Stalled& news) {
  if (steered(news.spine)) board_.set_stalled(index_of(news.spine), news.stalled);
}

void Reconciler::take(const seen::Slow& news) {
  if (!steered(news.spine)) return;
  board_.set_slow(index_of(news.spine), news.slow);
  ledger_.bars().note_slow_device(index_of(news.spine), news.by_device);
}

void Reconciler::take(const seen::Lit& news) {
  for_each_ahead<8>(
      news.circuits,
      [&](const Circuit& circuit) {
        if (steered(circuit.spine)) board_.draft().prefetch(circuit.src, index_of(circuit.spine));
      },
      [&](const Circuit& circuit) {
        if (steered(circuit.spine)) board_.confirm({index_of(circuit.spine), circuit.src, circuit.dst});
      });
  items_ += std::ssize(news.circuits);
}

void Reconciler::take(const seen::Stuck& news) {
  if (steered(news.circuit.spine))
    board_.set_stuck(news.circuit.dst, index_of(news.circuit.spine), news.stuck);
}

void Reconciler::take(const seen::FailedPort& news) {
  const Side side = news.port.receives ? receiver(news.port.tor) : sender(news.port.tor);
  if (!steered(news.spine)) return;
  board_.set_failed({side, index_of(news.spine)}, news.failed);
  faults_.note_change(index_of(news.spine));
  note_port_change(news.spine);
}

void Reconciler::take(seen::Unreached& news) {
  if (!steered(news.spine)) return;
  faults_.set_unreached(index_of(news.spine), std::move(news.tors));
  note_port_change(news.spine);
}

// A permit may have counted on a circuit there, or on its being dead.
void Reconciler::note_port_change(SpineId spine) {
  if (spine == restart_.spine()) return;
  ++port_changes_;
  permits_.receive({});
}

void Reconciler::take(const seen::ForeignStage& news) {
  board_.flush(news.now, board_.all_spines(), unreturned_);
  for (const CrossConnect& circuit : cross_connects(board_, news.changes)) board_.connect(circuit);
  Plan committed;
  board_.flush(news.now, board_.all_spines(), committed);
  items_ += std::ssize(news.changes);
}

void Reconciler::hear(const seen::TrialReport& report, bool weighs_traffic) {
  if (permits_.role() == Role::kPlanner) return;
  trials_.hear(report.now, report.news, weighs_traffic);
  if (trials_.any_passed()) targets_.look_again();
  reroutes_.hear(report.now, report.news, weighs_traffic);
}

// A part has closed, and what was found so far may have counted on it.
void Reconciler::forget_room() {
  restart_.forget();
  judges_sparing_ = {};
  permits_.receive({});
}

void Reconciler::claim(SharedClaims claims) {
  const SharedClaims before = std::exchange(claims_, std::move(claims));
  targets_.take(*before, *claims_);
  take_drains(*before, *claims_);
  trials_.excuse(claims_->at, cross_connects(board_, claims_->soon_back));
  if (claims_->let_go != before->let_go) staging_.set_forced(cross_connects(board_, claims_->let_go));
  if (claims_->schedule != before->schedule) held_due_ = kLongAgo;
  if (claims_->let_go != before->let_go) permits_.receive({});
}

void Reconciler::take_drains(const Claims& before, const Claims& claims) {
  // Drains that come before the first plan may have waited under an earlier planner.
  const Time asked_at = has_planned_ ? claims.at : kLongAgo;
  const bool drains_differ = claims.drains != before.drains;
  if (drains_differ && !claims.drains.without(before.drains).empty()) forget_room();
  if (claims.restart != before.restart) restart_.set(claims.restart.since, claims.restart.spine);
  if (drains_differ || claims.restart != before.restart)
    drained_.set(claims.at, asked_at, claims.drains, claims.restart.spine);
  if (claims.orders_count != before.orders_count)
    reroutes_.set(claims.at, asked_at, claims.drains, claims.room_waits);
}

Time Reconciler::oldest_wait() const {
  return std::min(
      {targets_.oldest_wait(), drained_.oldest_wait(), restart_.asked_at(), reroutes_.oldest_wait()});
}

void Reconciler::advance(Effort& effort) {
  advance_clocks(effort);
  advance_changes(effort);
}

void Reconciler::advance_clocks(Effort& effort) {
  has_planned_ = true;
  planned_version_ = claims_->version;
  board_.parts().advance(effort);
  faults_.advance(effort.now);
  peaks_.advance(effort.now);
  peaks_.file_some();
  const Time oldest = oldest_wait();
  peaks_.set_oldest_wait(oldest);
  const auto wanted = [this](CrossConnect circuit) {
    const auto& drained = board_.conditions().drained;
    return holds(drained[sender(circuit.src)] | drained[receiver(circuit.dst)], circuit.spine) ||
           targets_.displaces(circuit);
  };
  trials_.advance(effort.now, oldest, wanted,
                  [this](CrossConnect circuit) { return targets_.swaps_out(circuit); });
}

void Reconciler::advance_changes(Effort& effort) {
  targets_.advance(effort, claims_->paused);
  drained_.advance(effort);
  if (permits_.role() == Role::kPlanner) return;
  restart_.advance(effort);
  reroutes_.advance(effort);
}

void Reconciler::publish(Time now) {
  // A planner has the list from its judge, for as long as anything waits.
  if (permits_.role() != Role::kPlanner || !(targets_.waits() || drained_.waits())) list_held(now);
  trials_.publish();
}

// Whatever waits has a timer, so the list is never much older than its period.
void Reconciler::list_held(Time now) {
  constexpr Duration kPeriod = 4ms;
  constexpr Duration kRestPerChange = 2us;  // Listing one takes about a tenth of that.
  const bool waits = targets_.waits() || drained_.waits();
  if (waits ? now < held_due_ : held_->empty()) return;
  std::vector<HeldChange> held;
  targets_.list(held);
  drained_.list(held);
  held_due_ = now + std::max(kPeriod, kRestPerChange * std::ssize(held));
  std::ranges::stable_sort(held, {}, &HeldChange::change);
  held_ = std::make_shared<const std::vector<HeldChange>>(std::move(held));
}

Progress Reconciler::progress() const {
  const Carried carried{planned_version_, targets_.left(), targets_.steps_left()};
  if (permits_.role() == Role::kPlanner) return {carried, held_, judges_rests_, judges_sparing_};
  Progress progress{carried, held_, trials_.rests(), restart_.found()};
  progress.sparing.orders_count = claims_->orders_count;
  progress.sparing.room = reroutes_.verdict();
  return progress;
}

// The trials begin anew under the judge, as they would under a new leader.
void Reconciler::set_role(Role role) {
  if (role == permits_.role()) return;
  permits_.set_role(role);
  trials_.stop();
  targets_.look_again();
  drained_.look_again();
}

Verdict::Basis Reconciler::basis() const {
  const Conditions& conditions = board_.conditions();
  return {board_.parts().changes(), port_changes_,   conditions.down,  conditions.tors_unheard,
          conditions.tors_gone,     claims_->drains, claims_->restart, claims_->let_go};
}

void Reconciler::follow(Verdict verdict) {
  follow_rests(verdict.rests);
  held_ = std::move(verdict.held);
  const bool stands = verdict.basis == basis();
  judges_sparing_ = stands ? std::move(verdict.sparing) : Sparing();
  if (stands && !verdict.permits.empty()) {
    targets_.look_again();
    drained_.look_again();
  }
  permits_.receive(stands ? std::move(verdict.permits) : Permits::List());
}

// The policy must neither count on a resting circuit, nor take its ports.
void Reconciler::follow_rests(const Rests& rests) {
  const Rests before = std::exchange(judges_rests_, rests);
  if (before == rests) return;
  const auto mark_those_only_in = [&](const Rests& one, const Rests& other, bool resting) {
    if (!one) return;
    std::vector<Circuit> circuits;
    std::ranges::set_difference(one->circuits, other ? other->circuits : std::span<const Circuit>(),
                                std::back_inserter(circuits));
    for (const CrossConnect circuit : cross_connects(board_, circuits)) {
      if (board_.ports().has(circuit)) board_.set_resting(circuit, resting);
    }
  };
  mark_those_only_in(before, rests, false);
  mark_those_only_in(rests, before, true);
}

void Reconciler::take_over(const Reconciler& planners) {
  // The other members refer to the board, so the copy must be in the same place.
  std::destroy_at(&board_);
  std::construct_at(&board_, planners.board_);
  board_.admit_rows(Board::kAllRows);
  for (const TorId src : board_.rows().ids()) board_.findings().changed.add(src);
  claims_ = planners.claims_;
  port_changes_ = planners.port_changes_;
  has_planned_ = true;
  peaks_.take_over(planners.peaks_);
  faults_.take_over(planners.faults_);
  trials_.take_over(planners.trials_);
  staging_.take_over(planners.staging_);
  drained_.take_over(planners.drained_);
  targets_.take_over(planners.targets_);
  restart_.set(claims_->restart.since, claims_->restart.spine);
  reroutes_.take_over(board_.reviewed_at(), claims_->drains, planners.reroutes_);
}

// The questions go first, since a drained circuit whose pair gets another needs no room.
Verdict Reconciler::judge(Time now, std::span<const Question> questions) {
  constexpr std::int64_t kWorkOfTurn = 8ms / kTimePerWork;
  Effort effort{.now = now, .limit = kWorkOfTurn / 2};
  advance_clocks(effort);
  board_.review(effort);
  effort.limit += effort.work;
  for (const auto& [move, waited, mover] : questions) {
    if (effort.spent()) break;
    const Move displaced = permits_.displaced_by(move);
    if (permits_.has_let_go(displaced)) continue;
    ledger_.catch_up(effort);
    if (staging_.admit(now, {move.data(), move.size()}, now - waited, mover))
      permits_.grant(move.back(), displaced, mover);
    effort.work += staging_.take_work();
  }
  effort.limit = effort.work + (kWorkOfTurn / 2);
  advance_changes(effort);
  board_.drop_findings();
  publish(now);
  Progress found = progress();
  return {.basis = basis(),
          .permits = permits_.end_turn(),
          .held = std::move(found.held),
          .rests = std::move(found.rests),
          .sparing = std::move(found.sparing),
          .work = effort.work + staging_.take_work() + (take_items() / kItemsPerWork)};
}

}  // namespace heliostat::planning
