#include "emulation/link_model/source_queues.h"

#include "emulation/link_model/sharing.h"

namespace heliostat {
namespace {

constexpr std::size_t kMostStepsAhead = 4096;
constexpr double kLeastBacklog = 8;
constexpr double kLongestSteadyUs = 1e9;

// Flows are not dropped, but held back to what would get through.
struct PathSum {
  float sent = 0;
  float streams = 0;
  float lost = 0;
  float spare = std::numeric_limits<float>::max();

  void add(const RelayedRates& rates, bool elastic, float part) {
    const float refused = elastic ? rates.lost : 0;
    sent += (rates.sent - refused) * part;
    streams += elastic ? 0 : rates.sent * part;
    lost += (rates.lost - refused) * part;
    spare = std::min(spare, refused > 0 ? rates.spare * (1 - refused / rates.sent) : rates.spare);
  }
  [[nodiscard]] PathShare share() const {
    const float loss = lost > streams * kRounding ? std::min(lost / streams, 1.0F) : 0;
    return {rounded_up(sent), rounded_up(sent + spare), std::lround(loss * PathShare::kWhole)};
  }
};

struct PairSum {
  bool overflows = false;  // Only then is its spare room known.
  bool elastic = false;
  float direct = 0;
  PathSum relayed;
  PathSum statics;

  void add(const PairRates& demand, float part) {
    direct += demand.direct * part;
    if (part == 0 || !demand.has_path || demand.direct >= demand.wanted * (1 - kRounding)) return;
    overflows = true;
    elastic |= demand.elastic;
    relayed.add(demand.relayed, demand.elastic, part);
    statics.add(demand.statics, demand.elastic, part);
  }
  void finish(TorId dst, std::vector<PairShare>& shares) const {
    if (overflows) shares.push_back({dst, elastic, rounded_up(direct), relayed.share(), statics.share()});
  }
};

}  // namespace

void SourceQueues::hear(LoadStep step) {
  if (step.start < step.end) told_until_ = step.continues ? step.end : kNever;
  if (steps_.size() == kMostStepsAhead) steps_.pop_front();
  next_input_ = std::min(next_input_, step.start);
  steady_until_ = std::min(steady_until_, next_input_);
  std::ranges::reverse(step.flows);
  steps_.push_back(std::move(step));
}

void SourceQueues::review(Time start, Time end, Changes& changes) {
  if (next_input_ >= end && !backlogged_) return;
  planned_ = false;
  if (next_input_ < end) take_steps(start, end);
  if (spread_parted_) part_spread();
  const float span = in_us(end - start);
  for (std::size_t index = 0; index < queues_.size(); ++index) {
    Queue& queue = queues_[index];
    queue.offered = queue.arriving;
    queue.on_circuits = 0;
    if (queue.backlog == 0) continue;
    const float drain = std::min(static_cast<float>(queue.backlog / span), queue.speed);
    // Streams that arrive here have filled the pair's circuits.
    const bool full = queue.arriving > 0 || (index > 0 && demands_[index - 1].dst == demands_[index].dst);
    const std::int64_t circuits = full ? 0 : std::ranges::count(circuits_, demands_[index].dst);
    queue.on_circuits = std::min(drain, in_mbps(fabric_.link * circuits));
    queue.offered += drain - queue.on_circuits;
  }
  note_changes(changes);
}

// Flows get what the servers' links have left.
void SourceQueues::offer() {
  float room = in_mbps(fabric_.servers);
  for (std::size_t index = 0; index < queues_.size(); ++index) {
    demands_[index].wanted = queues_[index].offered;
    room -= queues_[index].arriving;
  }
  const auto of_flows = [](const PairRates& demand) { return demand.elastic ? demand.wanted : 0; };
  const float level = water_level(demands_, of_flows, std::max(room, 0.0F));
  for (PairRates& demand : demands_) {
    if (demand.elastic) demand.wanted = std::min(demand.wanted, level);
  }
}

bool SourceQueues::solved() {
  bool on_rotors = true;
  rise_ = 0;
  planned_ = false;
  for (std::size_t index = 0; index < queues_.size(); ++index) {
    Queue& queue = queues_[index];
    const PairRates& demand = demands_[index];
    queue.solved_for = queue.highest = queue.offered;
    queue.got = demand.has_path ? demand.sent() - (demand.elastic ? demand.statics.lost : 0) : queue.offered;
    if (queue.got >= queue.offered * (1 - kRounding)) queue.got = queue.offered;
    spread_parted_ |= demand.dst == kAllTors && !demand.elastic && queue.got < queue.offered;
    on_rotors &= queue.got == queue.offered && demand.statics.sent == 0;
  }
  return on_rotors;
}

std::vector<PairShare> SourceQueues::shares() const {
  std::vector<PairShare> shares;
  PairSum spread;
  PairSum pair;
  for (std::size_t index = 0; index < queues_.size(); ++index) {
    const PairRates& demand = demands_[index];
    const float spread_part = demand.dst == kAllTors ? 1 : queues_[index].spread;
    spread.add(demand, spread_part);
    pair.add(demand, 1 - spread_part);
    if (index + 1 == queues_.size() || demands_[index + 1].dst != demand.dst)
      std::exchange(pair, {}).finish(demand.dst, shares);
  }
  spread.finish(kAllTors, shares);
  return shares;
}

void SourceQueues::plan_service(Time start, bool in_full) {
  if (std::exchange(planned_, true)) return;
  steady_until_ = next_input_;
  backlogged_ = false;
  for (Queue& queue : queues_) {
    const bool met = in_full || queue.got == queue.solved_for;
    queue.growth = queue.arriving - queue.on_circuits - (met ? queue.offered : queue.got);
    backlogged_ |= queue.backlog > 0 || queue.growth > 0;
    if (queue.growth >= 0) continue;
    const double left_us = std::min(queue.backlog / -queue.growth, kLongestSteadyUs);
    steady_until_ = std::min(steady_until_, start + Duration(static_cast<std::int64_t>(left_us * 1000)));
  }
}

// What does not fit in the buffer is cut from the longest queues of streams.
void SourceQueues::pass(Duration span) {
  if (!backlogged_) return;
  for (Queue& queue : queues_) {
    const double change = static_cast<double>(queue.growth) * in_us(span);
    queue.backlog += change;
    if (queue.backlog < kLeastBacklog - change * kRounding && change <= 0) queue.backlog = 0;
  }
  const auto places = std::views::iota(std::size_t{0}, queues_.size());
  const auto buffered = [&](std::size_t index) {
    return demands_[index].elastic ? 0 : static_cast<float>(queues_[index].backlog);
  };
  const float level = water_level(places, buffered, in_bits(fabric_.buffer));
  for (const std::size_t index : places) {
    if (buffered(index) > level) queues_[index].backlog = level;
  }
}

SourceQueues::Queue& SourceQueues::queue_for(TorId dst, bool elastic) {
  const auto key = [](const PairRates& demand) { return std::pair(demand.dst, demand.elastic); };
  const auto found = std::ranges::lower_bound(demands_, std::pair(dst, elastic), {}, key);
  const auto place = queues_.begin() + (found - demands_.begin());
  if (found != demands_.end() && key(*found) == std::pair(dst, elastic)) return *place;
  demands_.insert(found, {dst, elastic});
  const Rate uplinks = fabric_.link * static_cast<std::int64_t>(fabric_.spine_count());
  return *queues_.insert(place, {.speed = elastic ? 0 : in_mbps(uplinks)});
}

// An input that falls inside the stretch is averaged over it, so the next stretch must look again.
void SourceQueues::take_steps(Time start, Time end) {
  for (Queue& queue : queues_) queue.arriving = 0;
  spread_parted_ &= backlogged_;
  next_input_ = kNever;
  for (LoadStep& step : steps_) {
    if (step.end > start || !step.flows.empty())
      next_input_ = std::min(next_input_, step.start > start ? step.start : step.end);
    if (step.start >= end) break;
    circuits_ = step.circuits;
    take_flows(step, start, end);
    const Duration overlap = std::min(step.end, end) - std::max(step.start, start);
    if (overlap <= 0ns) continue;
    const float part = in_us(overlap) / in_us(end - start);
    for (const LoadRun& run : step.runs) queue_for(run.dst, false).arriving += in_mbps(run.rate) * part;
  }
  for (Queue& queue : queues_) queue.spread = queue.arriving > 0 ? 0 : queue.spread;
  while (!steps_.empty() && steps_.front().end <= end && steps_.front().flows.empty()) steps_.pop_front();
}

// Some destinations get all their part, and others little, so their backlogs differ.
void SourceQueues::part_spread() {
  Queue& all = queue_for(kAllTors, false);
  const auto others = static_cast<float>(fabric_.tors - 1);
  const float arriving = std::exchange(all.arriving, 0) / others;
  const double backlog = std::exchange(all.backlog, 0) / others;
  if (arriving == 0 && backlog == 0) return;
  for (const TorId dst : id_range<TorId>(0, fabric_.tors)) {
    if (dst == tor_) continue;
    Queue& queue = queue_for(dst, false);
    queue.arriving += arriving;
    queue.backlog += backlog;
    queue.spread = queue.arriving > 0 ? arriving / queue.arriving : 1;
  }
}

// Flows that were heard of too late to matter are left out.
void SourceQueues::take_flows(LoadStep& step, Time start, Time end) {
  for (; !step.flows.empty(); step.flows.pop_back()) {
    const LoadFlow& flow = step.flows.back();
    const Time at = step.start + flow.delay;
    if (at >= end) {
      next_input_ = std::min(next_input_, at);
      return;
    }
    const double sent = static_cast<double>(in_mbps(flow.speed)) * in_us(std::max(start - at, 0ns));
    if (sent >= in_bits(flow.bytes)) continue;
    Queue& queue = queue_for(flow.dst, true);
    queue.speed =
        std::min((queue.backlog > 0 ? queue.speed : 0) + in_mbps(flow.speed), in_mbps(fabric_.servers));
    queue.backlog += in_bits(flow.bytes) - sent;
  }
}

// A queue that got less than it offered gets the same for any offer above that.
void SourceQueues::note_changes(Changes& changes) {
  std::size_t kept = 0;
  for (std::size_t index = 0; index < queues_.size(); ++index) {
    Queue& queue = queues_[index];
    const TorId dst = demands_[index].dst;
    const bool held_back = queue.got < queue.solved_for && queue.got <= queue.offered && queue.offered > 0;
    changes.any |= !held_back && std::abs(queue.offered - queue.solved_for) > queue.solved_for * kRounding;
    if (const float rise = queue.offered - queue.highest; rise > 0) {
      queue.highest = queue.offered;
      rise_ += rise;
      changes.most_rise =
          std::max({changes.most_rise, rise_, dst == kAllTors ? 0 : changes.rise_to[dst] += rise});
    }
    if (queue.arriving == 0 && queue.backlog == 0) continue;
    demands_[kept] = demands_[index];
    queues_[kept++] = queue;
  }
  demands_.resize(kept);
  queues_.resize(kept);
}

}  // namespace heliostat
