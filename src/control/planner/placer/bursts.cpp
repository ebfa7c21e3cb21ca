#include "control/planner/placer/bursts.h"

#include "base/check.h"
#include "base/overloaded.h"
#include "fabric/lit_ports.h"

namespace heliostat::planning {
namespace {

// Other policies, and devices that take one command at a time, gain nothing from a stage that comes early.
bool suits_placer(const Fabric& fabric) {
  return fabric.planner.policy == Policy::kAdaptive && fabric.planner.rollout == RolloutMode::kLoadAware &&
         fabric.demand_aware.overlapping_moves && !is_slow_for(fabric, fabric.flight_time());
}

// So many rows at once may be part of a burst.
std::size_t slice_of_burst(const Fabric& fabric) { return std::max<std::size_t>(fabric.tors / 24, 32); }

}  // namespace

Bursts::Bursts(Board& board, const Ledger& ledger, Staging& staging, Intake intake)
    : board_(board),
      bars_(ledger.bars()),
      staging_(staging),
      intake_(std::move(intake)),
      placer_(suits_placer(board.fabric()) ? make_placer(board, ledger, staging) : nullptr),
      inbox_(placer_ ? board.fabric().tors : 0) {}

// Rows that are plainly no burst go to the board at once. The time that takes is then no part of a plan's, by
// which an overloaded planner decides how much to attempt.
void Bursts::set_demand(Time now, std::span<const RowView> rows, bool may_begin) {
  if (!is_ahead_ && !(may_begin && can_begin(now))) {
    catch_up();
    return intake_.rows(now, rows);
  }
  inbox_.add(now, rows);
  if (inbox_.is_full() || (!is_ahead_ && new_rows() >= slice_of_burst(board_.fabric()) && !is_burst()))
    catch_up();
}

// Lit circuits and guesses come all the time, and the placer is safe without them. Any other news may forbid
// a move.
void Bursts::observe(Observation observation) {
  const bool may_wait =
      std::holds_alternative<seen::Lit>(observation) || std::holds_alternative<seen::Expected>(observation);
  if (!may_wait || inbox_.is_full() || (inbox_.empty() && !is_ahead_)) {
    catch_up();
    return intake_.observation(observation);
  }
  inbox_.add(std::move(observation));
}

void Bursts::catch_up() {
  while (!inbox_.empty()) give_next();
  inbox_.clear();
  rows_read_ = 0;
  has_caught_up_ = false;
  // The line is for rows that can wait, but these senders have new circuits too.
  if (std::exchange(is_ahead_, false)) board_.admit_rows(Board::kAllRows);
}

// By a sample of the rows. Where ports are short each row has needs, but that is no burst: few circuits fall
// idle, and the order of the needs matters.
bool Bursts::is_burst() const {
  constexpr std::size_t kSampled = 24;
  const DemandRows& rows = inbox_.rows();
  if (rows.size() < slice_of_burst(board_.fabric())) return false;
  const PortTable& ports = board_.ports();
  std::int64_t needs = 0;
  std::int64_t idle = 0;
  for (std::size_t sample = 0; sample < kSampled; ++sample) {
    const RowView row = rows[sample * rows.size() / kSampled];
    const Side from = sender(row.src);
    SpineSet unnamed = ports.cheaper_than(from, kLocked) & ~ports.unused(from);
    for (const PairDemand& pair : row.pairs) {
      const SpineSet spines = ports.spines_to(from, pair.dst);
      const Claim claim = board_.scale().claim(row.src, {pair.rate, pair.dst, pair.share});
      needs += std::max(claim.wanted(board_.threshold()) - count(spines), 0);
      unnamed &= ~spines;
    }
    if (!board_.has_guesses(row.src)) idle += count(unnamed);
  }
  return 2 * idle >= needs &&
         needs * std::ssize(rows) >= board_.burst() * static_cast<std::int64_t>(kSampled);
}

// Once the board has caught up, the placer may begin again for the rest of the same burst. After a flight
// time, or its last slice, it rests for half as long, which gives the advisers their turn.
//
// The placer takes needs in the order of their rows. Where the other paths are about full, a need that it
// leaves loses traffic, so there the front must put the heaviest first.
bool Bursts::can_begin(Time now) const {
  constexpr std::int64_t kAboutFullPercent = 90;
  return placer_ && bars_.fabric_percent() < kAboutFullPercent &&
         (has_rested(now) || now < began_ + board_.flight_time() / 2) && !board_.rows_wait() &&
         board_.draft().touched_spines() == 0;
}

bool Bursts::plan(Effort& effort, bool may_begin, Plan& plan) {
  if (!is_ahead_ && may_begin && can_begin(effort.now) && is_burst()) {
    if (has_rested(effort.now)) {
      began_ = effort.now;
      rows_of_burst_ = 0;
    }
    is_ahead_ = true;
    board_.review(effort);
    placer_->begin(effort);
    board_.admit_rows(0);
  }
  // Single needs never stop coming, so a few new rows do not keep the placer going.
  const bool brings_slice = new_rows() >= slice_of_burst(board_.fabric());
  const bool is_done = !brings_slice && has_caught_up_ && !placer_->awaits_swaps(effort.now);
  // In a large fabric, a burst may take longer than a flight time to read. Its last needs must not wait for
  // the board to take in all the others.
  const bool has_work = is_ahead_ && (brings_slice || placer_->awaits_swaps(effort.now));
  const bool is_over =
      !is_ahead_ || is_done || effort.now >= began_ + board_.flight_time() * (has_work ? 2 : 1);
  if (is_over) {
    catch_up();
  } else {
    // The two take turns, so that no stage waits for the board, and single needs do not starve it.
    if (brings_slice || !has_staged_) place(effort, plan);
    has_staged_ = !plan.stage.changes.empty();
    if (!has_staged_) follow(effort);
    has_caught_up_ = inbox_.empty() && !board_.rows_wait();
    effort.resume_at(effort.now);
  }
  effort.add_overhead(std::exchange(work_, 0));
  return !is_over;
}

bool Bursts::expects_more(Time now) const {
  const Fabric& fabric = board_.fabric();
  return 4 * rows_of_burst_ < 3 * fabric.tors && now < last_slice_ + fabric.control.batch / 2;
}

// The next slice may free the very port that a swap would take from traffic. So swaps wait until most senders
// have been heard, or the rows have stopped coming, or the board has nothing else to do.
void Bursts::place(Effort& effort, Plan& plan) {
  const Fabric& fabric = board_.fabric();
  // Past this, a stage takes longer to plan than to commit, so the first needs should not wait for the last.
  constexpr std::size_t kMostRowsAStage = 3072;
  const std::size_t rows = std::min(new_rows(), kMostRowsAStage);
  // Quick turns see a slice in several parts.
  if (effort.now >= counted_from_ + fabric.control.batch / 2) {
    counted_from_ = effort.now;
    recent_rows_ = 0;
  }
  recent_rows_ += rows;
  const bool is_slice = rows > 0 && recent_rows_ >= slice_of_burst(fabric);
  if (is_slice) last_slice_ = effort.now;
  if (rows > 0) {
    rows_of_burst_ += rows;
    placer_->read(inbox_.rows(), rows_read_, rows_read_ + rows, effort);
    rows_read_ += rows;
    placer_->fit(is_slice, effort);
  }
  if (!expects_more(effort.now) || (has_caught_up_ && !is_slice)) placer_->swap(inbox_.circuits(), effort);
  inbox_.add(effort.now, placer_->end_stage(plan));
}

// A turn is short while more slices may come, and then about half as long as single needs wait for each other
// anyway. Senders are reviewed last, with all their new circuits.
void Bursts::follow(Effort& effort) {
  constexpr std::int64_t kShortTurn = 2000;
  constexpr std::int64_t kLongTurn = 12'000;
  constexpr std::int64_t kWorkPerReview = 8;
  const std::int64_t turn = effort.now < last_slice_ + board_.fabric().control.batch ? kShortTurn : kLongTurn;
  while (!inbox_.empty() && work_ < turn) give_next();
  if (work_ >= turn) return;
  board_.admit_rows(static_cast<std::size_t>(1 + ((turn - work_) / kWorkPerReview)));
  board_.review(effort);
  board_.admit_rows(0);
}

void Bursts::give_next() {
  Inbox::Entry entry = inbox_.take();
  std::visit(Overloaded{
                 [&](const Inbox::Rows& rows) {
                   intake_.rows(rows.heard_at, rows.rows);
                   if (is_ahead_) work_ += kWorkPerStoredRow * std::ssize(rows.rows);
                 },
                 [&](const Inbox::Circuits& stage) { replay(stage); },
                 [&](Observation& observation) { intake_.observation(observation); },
             },
             entry);
}

HELIO_INNER_LOOP void Bursts::replay(const Inbox::Circuits& stage) {
  constexpr std::size_t kAhead = 8;
  const std::span<const Placed> circuits = stage.circuits;
  for (std::size_t at = 0; at < circuits.size(); ++at) {
    const CrossConnect later = circuits[std::min(at + kAhead, circuits.size() - 1)].circuit;
    board_.ports().prefetch(sender(later.src));
    board_.ports().prefetch(receiver(later.dst));
    board_.draft().prefetch(later.src);
    const Placed& placed = circuits[at];
    if (placed.swaps) staging_.note_shift(stage.staged_at, {placed.circuit, circuits[at + 1].circuit});
    board_.take_ports(placed.circuit, placed.worth);
    board_.mark_in_turn(placed.circuit.src);
  }
  replayed_.stage.changes.clear();
  replayed_.unneeded.clear();
  board_.flush(stage.staged_at, board_.all_spines(), replayed_);
  HELIO_CHECK(replayed_.stage.changes.size() == circuits.size());
  work_ += kWorkPerReplayedCircuit * std::ssize(circuits);
}

}  // namespace heliostat::planning
