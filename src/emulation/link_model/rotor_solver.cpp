#include "emulation/link_model/rotor_solver.h"

#include <numeric>

namespace heliostat {
namespace {

constexpr float kTolerance = 0.004F;  // Of one slot a cycle.

}  // namespace

RotorSolver::RotorSolver(const Fabric& fabric, const Topology& topology)
    : fabric_(fabric),
      topology_(topology),
      tors_(fabric.tors),
      queues_(tors_ * tors_, fabric.relay_queue()),
      lossy_(tors_),
      queued_for_(tors_) {
  for (auto* links : {&capacity_, &transit_, &arriving_, &elastic_, &errors_, &room_, &loss_})
    links->resize(tors_ * tors_);
  set_outages({});
}

void RotorSolver::set_outages(const Outages& outages) {
  const float slot = in_mbps(fabric_.rotor_link()) / static_cast<float>(topology_.rotor_slots());
  std::ranges::fill(capacity_, 0.0F);
  for (const SpineId spine : topology_.rotor_spines()) {
    for (std::size_t turn = 0; turn < topology_.rotor_slots() && !outages.down(spine); ++turn) {
      for (const TorId src : lossy_.ids()) {
        const TorId dst = topology_.rotor_dst(spine, turn, src);
        if (dst != kNoTor && !outages.down(src) && !outages.down(dst)) capacity_[at(src, dst)] += slot;
      }
    }
  }
  all_linked_ = std::ranges::count(capacity_, 0.0F) == std::ssize(lossy_);
}

std::size_t RotorSolver::solve(Demands& demands, Duration span, Excesses& left) {
  work_ = 0;
  std::fill(lossy_.begin(), lossy_.end(), false);
  const float least_tolerance =
      kTolerance * in_mbps(fabric_.rotor_link()) / static_cast<float>(topology_.rotor_slots());
  FixedPoint search;
  // While every ToR has room to spare, so has each of its links, and a rough answer changes little.
  do {
    send_all(demands, left);
  } while (search.improve(transit_, arriving_, errors_,
                          std::max(least_tolerance, headroom_ / static_cast<float>(8 * tors_))));
  if (find_losses(span)) send_all(demands, left);
  if (search.settled()) transit_ = arriving_;
  return work_;
}

void RotorSolver::transit(TorId from, std::span<ShortRate> rates) const {
  for (const TorId to : lossy_.ids())
    rates[to.value].value =
        static_cast<std::int32_t>(std::min(transit_[at(from, to)], capacity_[at(from, to)]));
}

// In tiles, since a column of 256 links falls into a few sets of the cache.
void RotorSolver::find_room() {
  constexpr std::size_t kTile = 8;
  for (std::size_t first = 0; first < tors_; first += kTile) {
    const std::size_t end = std::min(first + kTile, tors_);
    for (std::size_t to = 0; to < tors_; ++to) {
      for (std::size_t from = first; from < end; ++from)
        room_[from * tors_ + to] = capacity_[to * tors_ + from] - transit_[to * tors_ + from];
    }
  }
  for (float& room : room_) room = room > 0 ? room : 0;
}

void RotorSolver::send_all(Demands& demands, Excesses& left) {
  std::ranges::fill(arriving_, 0.0F);
  std::ranges::fill(elastic_, 0.0F);
  headroom_ = all_linked_ ? std::numeric_limits<float>::max() : 0;
  work_ += capacity_.size() * 4;
  find_room();
  for (const TorId src : demands.ids()) {
    send_direct(src, demands[src], left[src]);
    for_statics_.clear();
    for (Excess& queue : left[src]) queue.wanted -= for_statics_.emplace_back(taken_by_statics(src, queue));
    if (all_linked_) {
      spray(left[src]);
    } else {
      spray_where_links_lead(left[src]);
    }
    for (std::size_t index = 0; index < for_statics_.size(); ++index)
      left[src][index].wanted += for_statics_[index];
    std::erase_if(left[src], [](const Excess& queue) { return queue.wanted <= 0; });
  }
}

void RotorSolver::send_direct(TorId src, std::span<PairRates> demands, std::vector<Excess>& left) {
  free_ = std::span(room_).subspan(src.value * tors_, tors_);
  left.clear();
  const auto send = [&left, free = free_](PairRates& demand, TorId dst, float wanted) {
    const float direct = std::min(wanted, free[dst.value]);
    free[dst.value] -= direct;
    if (direct < wanted) left.emplace_back(&demand, dst, wanted - direct);
    return direct;
  };
  const auto linked = [&](TorId dst) { return all_linked_ ? dst != src : capacity_[at(src, dst)] > 0; };
  const float statics = in_mbps(fabric_.link * static_cast<std::int64_t>(fabric_.statics.spines));
  for (PairRates& demand : demands) {
    demand.relayed = {};
    demand.statics = {.spare = statics};
    if (demand.dst != kAllTors) continue;
    const float each = demand.wanted / static_cast<float>(tors_ - 1);
    free_[src.value] = each;
    const bool fits = least_of(tors_, [&](std::size_t dst) { return free_[dst]; }) >= each;
    float direct = fits ? demand.wanted : 0;
    bool has_path = fits;
    if (fits) {
      for (float& room : free_) room -= each;
    } else {
      for (const TorId dst : lossy_.ids()) {
        if (dst == src) continue;
        direct += send(demand, dst, each);
        has_path |= linked(dst);
      }
    }
    free_[src.value] = 0;
    demand.direct = direct;
    demand.has_path = has_path;
  }
  for (PairRates& demand : demands) {
    if (demand.dst == kAllTors) continue;
    demand.direct = send(demand, demand.dst, demand.wanted);
    demand.has_path = linked(demand.dst);
  }
}

// A queue with an excess has filled the link to its own destination, so all links that have room are relays.
void RotorSolver::spray(std::span<Excess> queues) {
  const float pool = sum_of(tors_, [&](std::size_t relay) { return free_[relay]; });
  const float level = water_level(queues, &Excess::wanted, pool);
  float spare = pool;
  for (Excess& queue : queues) {
    if (pool == 0) break;
    const float sent = std::min(queue.wanted, level);
    const auto add_to = [free = free_, part = sent / pool](std::span<float> links) {
      for (std::size_t relay = 0; relay < free.size(); ++relay) links[relay] += free[relay] * part;
    };
    add_to(into(arriving_, queue.dst));
    if (queue.demand->elastic) {
      add_to(into(elastic_, queue.dst));
    } else if (lossy_[queue.dst]) {
      const std::span<const float> loss = into(loss_, queue.dst);
      queue.demand->relayed.lost +=
          sum_of(tors_, [&](std::size_t relay) { return free_[relay] * loss[relay]; }) * sent / pool;
    }
    queue.demand->relayed.sent += sent;
    queue.wanted -= sent;
    spare -= sent;
  }
  spare = std::max(spare, 0.0F);
  for (const Excess& queue : queues) queue.demand->relayed.spare = spare;
  headroom_ = std::min(headroom_, spare);
  work_ += queues.size() * tors_ / 2;
}

// Bytes that have no slot of their own to wait for take a static uplink, if one is free and no relay is.
float RotorSolver::taken_by_statics(TorId src, const Excess& queue) const {
  const PairRates& demand = *queue.demand;
  const bool waits = all_linked_ || (demand.dst != kAllTors && capacity_[at(src, queue.dst)] > 0);
  const float room = waits ? 0 : demand.static_room;
  return std::max(queue.wanted * demand.static_turns,
                  room == 0 ? 0 : (queue.wanted - without_waiting(src, queue.dst, queue.wanted)) * room);
}

void RotorSolver::spray_where_links_lead(std::span<Excess> queues) {
  const auto leads = [&](const Excess& queue, std::size_t relay) {
    return capacity_[at(TorId(relay), queue.dst)] > 0;
  };
  turns_.share(free_, queues, leads, [&](const Excess& queue, std::size_t relay, float rate) {
    const std::size_t link = at(TorId(relay), queue.dst);
    arriving_[link] += rate;
    if (queue.demand->elastic) {
      elastic_[link] += rate;
    } else if (lossy_[queue.dst]) {
      queue.demand->relayed.lost += rate * loss_[link];
    }
    queue.demand->relayed.sent += rate;
    queue.demand->has_path = true;
  });
  for (const Excess& queue : queues) {
    float spare = 0;
    for (std::size_t relay = 0; relay < tors_; ++relay) spare += leads(queue, relay) ? free_[relay] : 0;
    queue.demand->relayed.spare = std::max(queue.demand->relayed.spare, spare);
  }
  work_ += queues.size() * tors_ * 8;
}

float RotorSolver::without_waiting(TorId src, TorId dst, float rate) const {
  const float link = in_mbps(fabric_.rotor_link());
  float total = 0;
  for (std::size_t slot = 0; slot < topology_.rotor_slots(); ++slot) {
    float links_free = 0;
    float time_free = 0;
    for (const SpineId spine : topology_.rotor_spines()) {
      const TorId relay = topology_.rotor_dst(spine, slot, src);
      if (relay == kNoTor || free_[relay.value] == 0 || capacity_[at(relay, dst)] == 0) continue;
      const float part = free_[relay.value] / capacity_[at(src, relay)];
      links_free += part;
      time_free = std::max(time_free, part);
    }
    total += std::min(rate * time_free * link / in_mbps(fabric_.link), link * links_free);
  }
  return total / static_cast<float>(topology_.rotor_slots());
}

bool RotorSolver::find_losses(Duration span) {
  queues_.forget_loads();
  bool any = false;
  for (const TorId dst : lossy_.ids()) {
    const std::size_t first = at(TorId(0), dst);
    const auto room = [&](std::size_t relay) {
      const float capacity = capacity_[first + relay];
      return capacity > 0 ? capacity - arriving_[first + relay] : std::numeric_limits<float>::max();
    };
    const float least_room = least_of(tors_, room);
    headroom_ = std::min(headroom_, least_room * static_cast<float>(tors_ - 2));
    if (least_room >= 0 && !queued_for_[dst]) continue;
    queued_for_[dst] = false;
    for (std::size_t link = first; link < first + tors_; ++link) {
      const float streams = arriving_[link] - elastic_[link];
      const float lost = queues_.set_load(link, streams, capacity_[link], span);
      loss_[link] = lost > 0 ? lost / streams : 0;
      if (lost > 0) lossy_[dst] = any = true;
      if (streams > capacity_[link] || queues_.holds_any(link)) queued_for_[dst] = true;
    }
  }
  return any;
}

}  // namespace heliostat
