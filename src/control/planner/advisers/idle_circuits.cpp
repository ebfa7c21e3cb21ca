#include "control/planner/advisers/idle_circuits.h"

namespace heliostat::planning {
namespace {

// When much traffic stops at once it may be a phase that will soon recur, so its circuits wait this long.
constexpr int kAfterBurstFlights = 6;

}  // namespace

void IdleCircuits::count_needs(Time now, std::int64_t needs) {
  if (needs == 0) return;
  for (Sweep* sweep : {&to_sweep_, &from_bursts_}) {
    allowed(*sweep, sweep->circuits.empty() ? now : sweep->circuits.front().first);
    sweep->allowances.emplace_back(now, 2 * needs);
  }
}

// Needs that came before a circuit fell idle had no use for its ports, so a quiet fabric keeps its wiring.
bool IdleCircuits::allowed(Sweep& sweep, Time idle_since) const {
  Queue<std::int64_t>& left = sweep.allowances;
  while (!left.empty() &&
         (left.front().second == 0 || left.front().first < idle_since - board_.flight_time()))
    left.pop_front();
  return !left.empty();
}

void IdleCircuits::take_idled(Effort& effort) {
  std::vector<Board::Idled>& idled = board_.findings().idled;
  if (std::ssize(idled) >= board_.burst()) burst_until_ = effort.now + kIdleSweepPeriod;
  const Duration nearly_lit = board_.fabric().demand_aware.longest_dark() * 9 / 10;
  for (; !idled.empty() && !effort.spent(); idled.pop_back(), ++effort.work) {
    const auto [circuit, was] = idled.back();
    if (!idle(circuit)) continue;
    // A pair whose bursts are all shorter than a dark time would never have a circuit if each were called
    // off.
    const bool lit = board_.lit(circuit) || board_.draft().age(effort.now, circuit) >= nearly_lit;
    const Time ended = lit ? returns_.awaited_since(circuit.pair()) : returns_.ended_at(circuit.pair(), 1);
    if (ended >= effort.now - returns_.memory()) {
      board_.set_idle_cost(circuit, kKept);
      kept_.emplace_back(effort.now, circuit);
    } else if (!lit && !bars_.is_short(circuit.pair()) && board_.conditions().usable(circuit.spine)) {
      board_.disconnect(circuit);
    } else {
      // A heavy pair's circuits all cost what its last one carries, which may be little.
      const bool was_heavy =
          was >= board_.threshold() || returns_.ended_at(circuit.pair(), 0) >= effort.now - returns_.memory();
      // On slow optics they are no better than fillers, and those that lie side by side are worse.
      if (was_heavy && !bars_.has_slow_optics()) board_.set_idle_cost(circuit, kIdle);
      (effort.now < burst_until_ ? from_bursts_ : to_sweep_).circuits.emplace_back(effort.now, circuit);
    }
  }
}

void IdleCircuits::advance(Effort& effort) {
  age_emptied(effort);
  for (Queue<CrossConnect>* queue : {&kept_, &to_sweep_.circuits, &from_bursts_.circuits})
    expire(*queue, effort);
  // A sweep is bounded, so that it holds up no need for long.
  std::size_t most = 0;
  if (effort.now >= next_sweep_) most = 16 + (board_.fabric().tors / 4);
  next_sweep_ = next_multiple(effort.now, kIdleSweepPeriod);
  sweep(to_sweep_, kIdleSweepPeriod, most, effort);
  sweep(from_bursts_, kAfterBurstFlights * board_.flight_time(), most, effort);
}

void IdleCircuits::sweep(Sweep& sweep, Duration wait, std::size_t& most, Effort& effort) {
  constexpr std::size_t kAhead = 6;
  Queue<CrossConnect>& queue = sweep.circuits;
  for (; !queue.empty() && allowed(sweep, queue.front().first); --most) {
    const auto [since, circuit] = queue.front();
    if (most == 0 || effort.now < since + wait)
      return effort.resume_at(std::max(next_sweep_, next_multiple(since + wait - 1ns, kIdleSweepPeriod)));
    queue.pop_front();
    if (queue.size() > kAhead) {
      board_.ports().prefetch(sender(queue[kAhead].second.src));
      board_.ports().prefetch(receiver(queue[kAhead].second.dst));
    }
    ++effort.work;
    if (!idle(circuit) || board_.ports().cost_if_open(sender(circuit.src), circuit.spine) == kKept ||
        bars_.is_short(circuit.pair()))
      continue;
    if (!board_.conditions().usable(circuit.spine)) {
      queue.emplace_back(effort.now, circuit);
      continue;
    }
    board_.disconnect(circuit);
    --sweep.allowances.front().second;
  }
}

// A pair that has stayed away has no more claim to its ports than any other.
void IdleCircuits::expire(Queue<CrossConnect>& queue, Effort& effort) {
  const Time forgotten = effort.now - returns_.memory();
  for (; !queue.empty() && queue.front().first <= forgotten && !effort.spent();
       queue.pop_front(), ++effort.work) {
    const CrossConnect circuit = queue.front().second;
    // The reverse of this half may have traffic by now.
    const bool is_idle =
        board_.ports().has(circuit) && is_spare(board_.ports().own_cost(sender(circuit.src), circuit.spine));
    if (is_idle && returns_.awaited_since(circuit.pair()) <= forgotten) board_.set_idle_cost(circuit, kFreed);
  }
  if (!queue.empty()) effort.resume_at(queue.front().first + returns_.memory());
}

// A switch turns a mirror ahead of its stage only on a port that is empty in the committed wiring.
void IdleCircuits::age_emptied(Effort& effort) {
  constexpr std::ptrdiff_t kAhead = 16;
  for (const Port port : board_.findings().emptied) emptied_.emplace_back(effort.now, port);
  board_.findings().emptied.clear();
  const Duration committed_after = board_.flight_time() / 2;
  std::int64_t aged = 0;
  auto later = emptied_.begin() + std::min(kAhead, std::ssize(emptied_));
  for (const auto& [since, port] : emptied_) {
    if (since + committed_after > effort.now) break;
    if (later != emptied_.end()) board_.ports().prefetch(later++->second.side);
    board_.age_emptied(port);
    ++aged;
  }
  emptied_.erase(emptied_.begin(), emptied_.begin() + aged);
  effort.work += aged / (2 * kItemsPerWork);
  if (!emptied_.empty())
    effort.resume_at(next_multiple(emptied_.front().first + committed_after, kIdleSweepPeriod));
}

}  // namespace heliostat::planning
