// A source keeps back what its own slots will carry. So after each of those, a stream sends nothing to relays
// until as much has come again, and all the more to the relays of the other slots. Slots repeat, so these are
// the same relays in every cycle. With generated rotors they are also the same for all of a receiver's
// sources. Some links into it may then be overfull for good, though the load fits in the mean.
#include <algorithm>

#include "emulation/link_model/exact_rotors.h"

namespace heliostat {

// With very few ToRs, one link is so large a part of a ToR's rotors that its pauses can give a wiring two
// steady states, of which a passing overload picks one. journal/bugs/3087-* has the case.
void ExactRotors::find_phases() {
  constexpr std::size_t kMostTorsWithoutPhases = 16;
  if (tors_ <= kMostTorsWithoutPhases) return;
  if (std::exchange(any_phased_, false)) std::ranges::fill(phased_, 0.0F);
  if (topology_.rotor_slots() == 1 || !find_receivers_at_risk()) return;
  for (std::span rest = std::span(relaying_); !rest.empty();) {
    const TorId src = rest.front().src;
    const std::span own(rest.begin(), std::ranges::upper_bound(rest, src, {}, &Relaying::src));
    if (std::ranges::any_of(own,
                            [&](const Relaying& queue) { return queue.kept > 0 && at_risk_[queue.dst]; }))
      add_phases(src, own);
    rest = rest.subspan(own.size());
  }
  for (std::size_t link = 0; link < arriving_.size(); ++link)
    arriving_[link] = std::max(arriving_[link] + phased_[link], elastic_[link]);
}

// At worst, some relays get their share of the direct bytes too.
bool ExactRotors::find_receivers_at_risk() {
  IdVector<TorId, float> sent(tors_);
  IdVector<TorId, float> kept(tors_);
  for (const Relaying& queue : relaying_) {
    sent[queue.dst] += queue.elastic ? 0 : queue.sent;
    kept[queue.dst] += queue.kept;
  }
  for (const TorId dst : at_risk_.ids()) {
    const std::size_t first = *links_.into(dst).begin();
    const float peak = kept[dst] > 0 ? 1 + (kept[dst] / sent[dst]) : 0;
    at_risk_[dst] = peak > 0 && least_of(tors_, [&](std::size_t relay) {
                                  const std::size_t link = first + relay;
                                  return capacity_[link] - ((arriving_[link] - elastic_[link]) * peak);
                                }) < 0;
    any_phased_ |= at_risk_[dst];
  }
  return any_phased_;
}

// Whole slots are played here, which is good to about half a percent of a receiver's rotors. Less may be
// false, and any loss at all holds up a drain and ends a search for capacity.
bool ExactRotors::phases_surely_lose(TorId dst) const {
  constexpr float kError = 0.005F;
  const std::size_t first = *links_.into(dst).begin();
  const float lost = sum_of(tors_, [&](std::size_t relay) {
    const std::size_t link = first + relay;
    const float over = arriving_[link] - elastic_[link] - capacity_[link];
    return std::max(over, 0.0F) - std::max(over - phased_[link], 0.0F);
  });
  return lost > kError * rotors_;
}

// Cycles are played from empty queues, and the last one counts. Amounts are what they add to the mean rate.
std::vector<float> ExactRotors::send_by_slot(TorId src, std::span<const Relaying> queues,
                                             std::span<const float> rooms) const {
  constexpr std::size_t kCycles = 3;
  const std::size_t slots = rooms.size();
  std::vector<float> coming(slots * queues.size());  // By slot, and then queue. Own slots take some away.
  for (std::size_t index = 0; index < queues.size(); ++index) {
    const Relaying& queue = queues[index];
    for (std::size_t slot = 0; slot < slots; ++slot)
      coming[(slot * queues.size()) + index] = (queue.sent + queue.kept) / static_cast<float>(slots);
    const Topology::RotorLinks own = topology_.rotor_links(src, queue.dst);
    for (const Topology::RotorLink link : own)
      coming[(link.slot * queues.size()) + index] -= queue.kept / static_cast<float>(own.size());
  }
  std::vector<float> sent(coming.size());
  std::vector<float> backlogs(queues.size());  // Beyond what the pair's own slots will take. May be negative.
  for (std::size_t turn = 0; turn < kCycles * slots; ++turn) {
    const std::size_t first = turn % slots * queues.size();
    for (std::size_t index = 0; index < queues.size(); ++index)
      sent[first + index] = std::max(backlogs[index] += coming[first + index], 0.0F);
    const float level =
        water_level(std::span(sent).subspan(first, queues.size()), std::identity(), rooms[turn % slots]);
    for (std::size_t index = 0; index < queues.size(); ++index)
      backlogs[index] -= sent[first + index] = std::min(sent[first + index], level);
  }
  return sent;
}

void ExactRotors::add_phases(TorId src, std::span<const Relaying> queues) {
  const std::size_t rotors = fabric_.rotors.spines;
  const std::vector<SlotLink> cycle = slot_links(src);
  std::vector<float> rooms(topology_.rotor_slots());
  for (std::size_t index = 0; index < cycle.size(); ++index) rooms[index / rotors] += cycle[index].room;
  const float pool = sum_of(rooms.size(), [&](std::size_t slot) { return rooms[slot]; });
  const std::vector<float> sent = send_by_slot(src, queues, rooms);
  for (std::size_t index = 0; index < queues.size(); ++index) {
    const Relaying& queue = queues[index];
    const auto sent_in = [&](std::size_t slot) { return sent[(slot * queues.size()) + index]; };
    const float all = sum_of(rooms.size(), sent_in);
    if (queue.kept == 0 || !at_risk_[queue.dst] || all <= 0) continue;
    const std::span<float> links = into(phased_, queue.dst);
    for (std::size_t slot = 0; slot < rooms.size(); ++slot) {
      if (rooms[slot] <= 0) continue;
      const float more = queue.sent * ((sent_in(slot) / all / rooms[slot]) - (1 / pool));
      for (const SlotLink& link : std::span(cycle).subspan(slot * rotors, rotors))
        links[link.uplink] += link.room * more;
    }
  }
  work_ += (cycle.size() * (16 + queues.size())) + (sent.size() * 16);
}

}  // namespace heliostat
