#include "emulation/data_plane/allotment.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>

namespace heliostat {
namespace {

Bytes part_of(Bytes whole, std::int64_t parts, std::int64_t of) {
  return Bytes(mul_div(whole.value, parts, of));
}

// Returns how much of the rotor budget is left.
Bytes send_direct(std::span<Allotment> queues, const UplinkBudget& budget) {
  const RotorReach& reach = budget.reach;
  Bytes left = budget.rotor;
  Bytes spread_each;
  if (Allotment& spread = queues.back(); spread.spread) {
    // Where slots do not divide evenly, the peers with the fewest run short first.
    const Bytes offered = part_of(spread.unserved, reach.peers, budget.other_tors);
    const Bytes for_poorest = part_of(offered, reach.poorest, reach.peers);
    const Bytes room_for_poorest = part_of(budget.rotor, reach.fewest_slots * reach.poorest, reach.slots);
    left -=
        spread.send(Path::kRotorDirect, std::min(for_poorest, room_for_poorest) +
                                            std::min(offered - for_poorest, budget.rotor - room_for_poorest));
    spread_each = offered / reach.peers;
    queues = queues.first(queues.size() - 1);
  }
  for (Allotment& queue : queues) {
    const Bytes room = budget.each_slot * queue.rotor_slots - spread_each - queue.slot_transit;
    left -= queue.send(Path::kRotorDirect, std::min(std::max(room, Bytes()), left));
  }
  return left;
}

// Returns whether every queue has been served in full.
bool share(std::span<Allotment> queues, Path path, Bytes pool, const auto& most_for_pair) {
  const auto want = [&](const Allotment& queue) {
    return queue.spread ? queue.unserved : std::min(queue.unserved, most_for_pair(queue));
  };
  Bytes wanted;
  for (const Allotment& queue : queues) wanted += want(queue);
  Bytes level = pool;
  if (wanted > pool) {
    boost::container::small_vector<Bytes, 32> wants;
    for (const Allotment& queue : queues) wants.push_back(want(queue));
    level = fair_level({wants.data(), wants.size()}, pool);
  }
  Bytes unserved;
  for (Allotment& queue : queues) {
    queue.send(path, std::min(level, want(queue)));
    unserved += queue.unserved;
  }
  return unserved == Bytes();
}

}  // namespace

void allot(std::span<Allotment> queues, const UplinkBudget& budget) {
  if (queues.empty()) return;
  if (budget.reach.slots > 0) {
    const Bytes left = send_direct(queues, budget);
    const auto most = [&](const Allotment& /*queue*/) { return budget.pair_relayed; };
    if (budget.other_tors > 1 && share(queues, Path::kRotorRelayed, left, most)) return;
  }
  share(queues, Path::kStatic, budget.statics, [&](const Allotment& queue) {
    return queue.static_links > 0 ? budget.static_link * queue.static_links : budget.pair_statics;
  });
}

Bytes fair_level(std::span<Bytes> amounts, Bytes pool) {
  std::ranges::sort(amounts);
  std::int64_t sharing = std::ssize(amounts);
  Bytes left = pool;
  for (const Bytes amount : amounts) {
    if (amount * sharing > left) return left / sharing;
    left -= amount;
    --sharing;
  }
  return pool;
}

}  // namespace heliostat
