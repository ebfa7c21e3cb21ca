#include "control/planner/policy/adaptive.h"

namespace heliostat::planning {
namespace {

// While the auction has work, it gets this many times as long as the ledger's last round took.
constexpr int kRestFactor = 3;

}  // namespace

bool Adaptive::draft(Effort& effort) {
  const std::int64_t slice = effort.allowed / 3;
  const std::int64_t met = front_.advance(effort);
  effort.urgent = effort.urgent || met > 0;
  if (met >= board_.burst() || front_.behind() || board_.rows_wait()) {
    put_off_at_ = std::min(put_off_at_, effort.now);
    effort.resume_at(effort.now);
    effort.needs_wait = effort.needs_wait || front_.leaves_most();
    if (effort.now < put_off_at_ + board_.flight_time() / 2) return false;
  }
  put_off_at_ = kNever;
  effort.limit = effort.work + slice;
  if (ledger_.margins().update(effort.now)) {
    board_.wake_all();
    if (ledger_.margins().smallest()) balancer_.look_again(effort);
  }
  if (effort.rationed) links_.put_off(effort.now);
  idle_.advance(effort);
  advise(effort);
  if (front_.leaves_most() && most_pressing(effort.now) <= kServe) effort.needs_wait = true;
  fillers_.join_loose_ends(effort);
  effort.resume_at(
      effort.spent() || front_.behind()
          ? effort.now
          : std::min({auction_.next_timer(), repacker_.next_timer(), balancer_.due(), links_.due(),
                      fillers_.due(), ledger_.bars_due(), ledger_.margins().next_update()}));
  idle_.count_needs(effort.now, ledger_.take_new_needs());
  idle_.advance(effort);
  return false;
}

// In a large fabric the most pressing tasks may never run out. So the one that is most overdue goes first.
void Adaptive::advise(Effort& effort) {
  const auto overdue = std::ranges::min_element(due_);
  if (const auto task = static_cast<Task>(overdue - due_.begin()); *overdue <= effort.now) {
    while (!effort.spent() && has_work(task, effort.now)) step(task, effort);
  }
  const bool serving = auction_.has_offers(kLongAgo) || auction_.has_needs();
  if (!ledger_.in_round() && (!serving || (has_work(kPriceIdle, effort.now) && effort.now >= rested_at_)))
    begin_round(effort.now);
  for (Task task = most_pressing(effort.now); task != kTasks && !effort.spent();
       task = most_pressing(effort.now))
    step(task, effort);
  for (const Task task :
       {kBook, kPriceIdle, kOffer, kServe, kBars, kTrade, kBalance, kWatch, kRepack, kFill}) {
    const Duration patience = board_.flight_time() / (task < kBars ? 12 : 2);
    due_[task] = has_work(task, effort.now) ? std::min(due_[task], effort.now + patience) : kNever;
  }
  due_[kBook] = std::max(due_[kBook], rested_at_);
}

void Adaptive::begin_round(Time now) {
  round_began_ = now;
  ledger_.begin_round();
}

[[gnu::always_inline]] inline bool Adaptive::has_work(Task task, Time now) const {
  switch (task) {
    case kBook:
      return ledger_.in_round() || board_.has_news() || !board_.findings().changed.empty();
    case kPriceIdle:
      return !board_.findings().idled.empty();
    case kOffer:
      return auction_.has_offers(now);
    case kServe:
      return auction_.has_needs();
    case kBars:
      return ledger_.bars_due() <= now;
    case kTrade:
      return auction_.has_trades();
    case kBalance:
      return balancer_.due() <= now;
    case kWatch:
      return links_.due() <= now;
    case kFill:
      return fillers_.due() <= now;
    default:
      return repacker_.next_timer() <= now;
  }
}

// The tasks after kBook wait until the ledger has booked the auction's moves.
Adaptive::Task Adaptive::most_pressing(Time now) const {
  if (ledger_.in_round()) return kBook;
#pragma GCC unroll 10
  for (const Task task :
       {kPriceIdle, kOffer, kServe, kBook, kBars, kTrade, kBalance, kWatch, kRepack, kFill}) {
    if (has_work(task, now)) return task;
  }
  return kTasks;
}

void Adaptive::step(Task task, Effort& effort) {
  due_[task] = kNever;
  switch (task) {
    case kBook:
      if (!ledger_.in_round()) {
        // The ledger finds the needs that the advisers' own moves have made.
        board_.review(effort);
        board_.findings().needs.clear();
        begin_round(effort.now);
      }
      ledger_.book(effort);
      rested_at_ = effort.now + kRestFactor * (effort.now - round_began_);
      return;
    case kPriceIdle:
      return idle_.take_idled(effort);
    case kOffer:
      return auction_.take_offers(effort);
    case kServe:
      return auction_.serve_next(effort);
    case kBars:
      return ledger_.update_bars(effort);
    case kTrade:
      return auction_.trade_next(effort);
    case kBalance:
      return balancer_.step(effort);
    case kWatch:
      return links_.look(effort);
    case kFill:
      return fillers_.step(effort);
    default:
      return repacker_.serve_next(effort);
  }
}

}  // namespace heliostat::planning
