#include "emulation/link_model/group_loads.h"

#include <algorithm>
#include <cmath>

namespace heliostat {

// How far a receiver's sources have their relays in common is judged from each and the one before.
std::size_t GroupLoads::take(std::span<const TorId> members, const Demands& demands,
                             const WorkingRotors& working, const LinkClasses& classes) {
  receivers_.assign(members.empty() ? 0 : topology_.tors(), {});
  relays_ = std::max(working.relay_count(), 1.0F);
  first_hops_ = 0;
  boost::dynamic_bitset<> relays(receivers_.size());
  for (const TorId tor : receivers_.ids()) relays[tor.value] = working.relays(tor);
  std::vector<boost::dynamic_bitset<>> open(members.size(), relays);
  const float link = classes.pair_room(0, 0);
  const auto overflows = [&](const PairRates& demand) {
    return demand.dst != kAllTors && demand.wanted > link;
  };
  std::size_t work = receivers_.size();
  for (std::size_t source = 0; source < members.size(); ++source) {
    auto pairs = demands[members[source]] | std::views::filter(overflows);
    float wanted = 0;
    for (const PairRates& demand : pairs) {
      open[source].reset(demand.dst.value);
      wanted += demand.wanted - link;
    }
    const auto own = static_cast<float>(open[source].count());
    const float sent = std::min(wanted, own * link);
    first_hops_ += sent;
    for (const PairRates& demand : pairs) {
      Receiver& to = receivers_[demand.dst];
      to.barred += sent;
      if (demand.elastic || sent < wanted) continue;
      const auto& other = open[to.relayed > 0 ? to.last_source : source];
      const auto common = static_cast<float>((open[source] & other).count());
      to.relayed += demand.wanted - link;
      to.direct += link;
      to.on_one_link += (demand.wanted - link) * common / own / static_cast<float>(other.count());
      to.last_source = source;
      work += 16 + (4 * relays.num_blocks());
    }
  }
  return work;
}

// Generated rotors give the sources on one side of a receiver their pauses at the same relays. Those on the
// other side are off by what the slots leave over of the ToRs.
float GroupLoads::share_unpaused(float pause) const {
  const std::size_t slots = topology_.rotor_slots();
  const std::size_t over = topology_.tors() % slots;
  const float apart = static_cast<float>(std::min(over, slots - over)) / static_cast<float>(slots);
  return std::max(1 - pause - std::min(pause, apart), 0.0F);
}

std::optional<LinkClasses::Overload> GroupLoads::overload(TorId dst, float all,
                                                          const LinkClasses& classes) const {
  if (receivers_.empty()) return std::nullopt;
  const Receiver& to = receivers_[dst];
  const float of_others = std::max(all - to.relayed - to.direct, 0.0F);
  if (to.on_one_link == 0 || of_others > to.relayed) return std::nullopt;
  const float pause = topology_.rotors_generated() ? to.direct / (to.direct + to.relayed) : 0;
  const float room = (classes.narrowest() / static_cast<float>(topology_.tors() - 1)) - (of_others / relays_);
  const auto slots = static_cast<float>(topology_.rotor_slots());
  const float links_in_slot = to.relayed / to.on_one_link * classes.narrow_share() / slots;
  const float unpaused = share_unpaused(pause) * slots;
  const auto overfull = [&](float so_many_slots, float part_of_each) {
    const float over = (to.on_one_link / (1 - pause) * part_of_each) - room;
    const float links = over > 0 ? links_in_slot * so_many_slots : 0;
    return RelayQueues::Overloaded{links, links * over};
  };
  return LinkClasses::Overload{overfull(std::floor(unpaused), 1),
                               overfull(1, unpaused - std::floor(unpaused))};
}

}  // namespace heliostat
