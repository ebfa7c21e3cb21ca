// How the exact solver shares a ToR's rotors where not every relay leads to every destination.
#include <algorithm>

#include "emulation/link_model/exact_rotors.h"

namespace heliostat {

std::span<const float> ExactRotors::relays_for(TorId src, std::span<const Excess> queues, std::size_t index) {
  if (links_.all_pairs()) return into(linked_, queues[index].dst);
  const RotorLinks::Range uplinks = links_.uplinks(src);
  if (relays_.empty()) {
    for (const Excess& queue : queues) {
      for (const std::size_t uplink : uplinks) {
        const TorId relay = links_.peer(uplink);
        const bool leads =
            queue.dst == kAllTors ? !links_.uplinks(relay).empty() : capacity(relay, queue.dst) > 0;
        relays_.push_back(leads && !outages_.drains.has({.tor = relay}) ? 1 : 0);
      }
    }
    work_ += 16 * relays_.size();
  }
  return std::span(relays_).subspan(index * uplinks.size(), uplinks.size());
}

float ExactRotors::spray_where_links_lead(TorId src, std::span<Excess> queues) {
  relays_.clear();
  const auto leads = [&](const Excess& queue) { return relays_for(src, queues, &queue - queues.data()); };
  if (by_slot_) {
    follow_slots(src, queues);
  } else {
    const auto send = [&](const Excess& queue, std::span<const float> rates) { send_by(src, queue, rates); };
    work_ += turns_.share(free_, queues, leads, send);
  }
  for (const Excess& queue : queues) {
    const std::span<const float> relays = leads(queue);
    const float spare = sum_of(free_.size(), [&](std::size_t index) { return free_[index] * relays[index]; });
    queue.demand->relayed.spare = std::max(queue.demand->relayed.spare, spare);
    // Relays that are too full to take anything are still a path, so the queue counts as short of room.
    const auto onward = [&](std::size_t index) {
      return capacity_[links_.link(links_.uplinks(src)[index])] * relays[index];
    };
    queue.demand->has_path = queue.demand->has_path || sum_of(free_.size(), onward) > 0;
  }
  return by_slot_ ? 0 : sum_of(free_.size(), [&](std::size_t index) { return free_[index]; }) / 4;
}

std::vector<ExactRotors::SlotLink> ExactRotors::slot_links(TorId src) const {
  const float link = in_mbps(fabric_.rotor_link()) / static_cast<float>(topology_.rotor_slots());
  std::vector<SlotLink> all;
  all.reserve(topology_.rotor_slots() * fabric_.rotors.spines);
  for (std::size_t slot = 0; slot < topology_.rotor_slots(); ++slot) {
    for (const SpineId spine : topology_.rotor_spines()) {
      SlotLink& each = all.emplace_back();
      const TorId peer = topology_.rotor_dst(spine, slot, src);
      if (peer == kNoTor || outages_.down(spine) || outages_.bars(spine, src, peer) ||
          capacity(src, peer) == 0)
        continue;
      const std::size_t uplink = links_.uplink(src, peer);
      const float part = link / capacity(src, peer);
      each = {peer, uplink - *links_.uplinks(src).begin(), part, part * room_[uplink]};
    }
  }
  return all;
}

// Bytes take the next slot, so each slot gets as many as another while it has room. A relay therefore gets
// more if the other rotors then lead to ToRs that are out of service.
std::vector<float> ExactRotors::shares_over_time(TorId src, float rate) {
  const std::size_t rotors = fabric_.rotors.spines;
  const std::vector<SlotLink> cycle = slot_links(src);
  std::vector<float> rooms(topology_.rotor_slots());
  for (std::size_t index = 0; index < cycle.size(); ++index) rooms[index / rotors] += cycle[index].room;
  const float level = water_level(rooms, std::identity(), rate);
  std::vector<float> shares(free_.size());
  for (std::size_t index = 0; index < cycle.size(); ++index) {
    if (const float room = rooms[index / rotors]; room > 0)
      shares[cycle[index].uplink] += cycle[index].room / room * std::min(room, level) / rate;
  }
  work_ += 16 * cycle.size();
  return shares;
}

// With few relays it matters when each comes: bytes take the next slot that leads on. Cycles are played from
// empty queues, and the last one counts. Amounts are what they add to the mean rate.
void ExactRotors::follow_slots(TorId src, std::span<Excess> queues) {
  constexpr int kCycles = 3;
  constexpr std::size_t kWorkForTurn = 48;  // Of one queue, beyond what sharing takes.
  if (queues.empty()) return;
  const std::size_t slots = topology_.rotor_slots();
  const std::size_t rotors = fabric_.rotors.spines;
  const std::vector<SlotLink> cycle = slot_links(src);
  std::vector<float> leading;  // By queue, and then as the cycle is.
  for (std::size_t index = 0; index < queues.size(); ++index) {
    const std::span<const float> relays = relays_for(src, queues, index);
    for (const SlotLink& link : cycle) leading.push_back(link.peer == kNoTor ? 0 : relays[link.uplink]);
  }
  std::vector<Excess> waiting(queues.begin(), queues.end());
  std::vector<float> backlogs(queues.size());  // Beyond what the pair's own slots will take. May be negative.
  std::vector<float> sent(queues.size() * free_.size());
  std::vector<float> free(rotors);
  work_ += kCycles * slots * queues.size() * kWorkForTurn;
  for (std::size_t turn = 0; turn < kCycles * slots; ++turn) {
    const std::size_t first = turn % slots * rotors;
    const auto leads = [&](const Excess& queue) {
      return std::span<const float>(leading).subspan(((&queue - waiting.data()) * cycle.size()) + first,
                                                     rotors);
    };
    for (std::size_t index = 0; index < queues.size(); ++index) {
      const Excess& queue = queues[index];
      const float direct = queue.dst == queue.demand->dst ? queue.demand->direct : 0;
      waiting[index].wanted = (queue.wanted + direct) / static_cast<float>(slots);
    }
    for (std::size_t rotor = 0; rotor < rotors; ++rotor) {
      const SlotLink& link = cycle[first + rotor];
      free[rotor] = link.room;
      for (std::size_t index = 0; index < queues.size(); ++index) {
        const PairRates& demand = *queues[index].demand;
        if (demand.dst == link.peer) backlogs[index] -= link.part * demand.direct;
      }
    }
    for (std::size_t index = 0; index < queues.size(); ++index) {
      Excess& queue = waiting[index];
      if (takes_statics_at_once(src, queue))
        queue.wanted *= 1 - (queue.demand->static_room * (1 - time_with_relay(free, leads(queue))));
      backlogs[index] += queue.wanted;
      queue.wanted = std::max(backlogs[index], 0.0F);
      backlogs[index] -= queue.wanted;
    }
    work_ += turns_.share(free, waiting, leads, [&](const Excess& queue, std::span<const float> rates) {
      if (turn < (kCycles - 1) * slots) return;
      const std::span row = std::span(sent).subspan((&queue - waiting.data()) * free_.size(), free_.size());
      for (std::size_t rotor = 0; rotor < rotors; ++rotor) row[cycle[first + rotor].uplink] += rates[rotor];
    });
    overflow_to_statics(src, waiting);
    for (std::size_t index = 0; index < queues.size(); ++index) backlogs[index] += waiting[index].wanted;
  }
  for (std::size_t index = 0; index < queues.size(); ++index) {
    const std::span row = std::span(sent).subspan(index * free_.size(), free_.size());
    const float all = sum_of(row.size(), [&](std::size_t relay) { return row[relay]; });
    const float part = all > queues[index].wanted ? queues[index].wanted / all : 1;
    for (std::size_t relay = 0; relay < row.size(); ++relay)
      free_[relay] = std::max(free_[relay] - (row[relay] *= part), 0.0F);
    send_by(src, queues[index], row);
    float& left = queues[index].wanted;
    left = all >= left * (1 - (kRounding / 16)) ? 0 : left - all;
  }
}

// With many slots, each rotor is taken to lead on by chance.
float ExactRotors::time_with_relay(TorId src, TorId dst) const {
  const auto leads = [&](std::size_t index) {
    return capacity(links_.peer(links_.uplinks(src)[index]), dst) > 0;
  };
  const float usable =
      links_.all_pairs()
          ? sum_of(tors_,
                   [&](std::size_t relay) { return free_[relay] * linked_[(dst.value * tors_) + relay]; })
          : sum_of(free_.size(), [&](std::size_t index) { return leads(index) ? free_[index] : 0; });
  if (usable == 0) return 0;
  const float time_free = pool_ / own_links_;
  float none_leads = 1;
  for (std::size_t rotor = 0; rotor < fabric_.rotors.spines; ++rotor)
    none_leads *= 1 - (usable / time_free / rotors_);
  return time_free * (1 - none_leads) * in_mbps(fabric_.rotor_link()) / in_mbps(fabric_.link);
}

// Links are busy with transit and their own ends' bytes first, and dark between slots.
float ExactRotors::time_with_relay(std::span<const float> free, std::span<const float> relays) const {
  const float most = -least_of(free.size(), [&](std::size_t relay) { return -free[relay] * relays[relay]; });
  const float slots = static_cast<float>(topology_.rotor_slots());
  return std::min(most * slots, in_mbps(fabric_.rotor_link())) / in_mbps(fabric_.link);
}

// Once more waits than the rotors send in a slot, all queues take static uplinks.
void ExactRotors::overflow_to_statics(TorId src, std::span<Excess> waiting) const {
  if (statics_ == 0) return;
  const auto slots = static_cast<float>(topology_.rotor_slots());
  const auto may_leave = [](const Excess& queue) { return queue.wanted * queue.demand->static_room; };
  float over = -rotors_ / slots;
  for (Excess& queue : waiting) {
    if (takes_statics_at_once(src, queue)) queue.wanted -= may_leave(queue);
    over += queue.wanted;
  }
  if (over <= 0) return;
  const float level = water_level(waiting, may_leave, std::min(over, statics_ / slots));
  for (Excess& queue : waiting) queue.wanted -= std::min(may_leave(queue), level);
}

void ExactRotors::send_by(TorId src, const Excess& queue, std::span<const float> rates) {
  const float sent = sum_of(rates.size(), [&](std::size_t relay) { return rates[relay]; });
  queue.demand->relayed.sent += sent;
  if (links_.all_pairs()) return add_transit(queue, rates, 1);
  const auto pass_on = [&](std::size_t link, float rate) {
    arriving_[link] += rate;
    if (queue.demand->elastic) {
      elastic_[link] += rate;
    } else {
      queue.demand->relayed.lost += rate * loss_[link];
    }
    work_ += 8;
  };
  for (std::size_t index = 0; index < rates.size(); ++index) {
    if (rates[index] == 0) continue;
    const TorId relay = links_.peer(links_.uplinks(src)[index]);
    if (queue.dst != kAllTors) {
      pass_on(links_.link(relay, queue.dst), rates[index]);
      continue;
    }
    const auto is_receiver = [&](std::size_t onward) { return installed_.has(links_.peer(onward)); };
    const auto receivers = static_cast<float>(std::ranges::count_if(links_.uplinks(relay), is_receiver));
    for (const std::size_t onward : links_.uplinks(relay) | std::views::filter(is_receiver))
      pass_on(links_.link(onward), rates[index] / receivers);
  }
}

float ExactRotors::share_in_two_hops(TorId src) const {
  IdVector<TorId, bool> reached(tors_);
  for (const std::size_t first : links_.uplinks(src)) {
    if (!installed_.has(links_.peer(first))) continue;
    for (const std::size_t second : links_.uplinks(links_.peer(first))) {
      if (capacity_[links_.link(first)] > 0 && capacity_[links_.link(second)] > 0)
        reached[links_.peer(second)] = installed_.has(links_.peer(second));
    }
  }
  return static_cast<float>(std::ranges::count(reached, true)) / static_cast<float>(installed_.ids().size());
}

}  // namespace heliostat
