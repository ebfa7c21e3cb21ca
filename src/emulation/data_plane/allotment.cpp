#include "emulation/data_plane/allotment.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <utility>

namespace heliostat {
namespace {

Bytes part_of(Bytes whole, std::int64_t parts, std::int64_t of) {
  return Bytes(mul_div(whole.value, parts, of));
}

// Returns how much of the rotor budget is left.
Bytes send_direct(std::span<Allotment> queues, const UplinkBudget& budget) {
  const RotorReach& reach = budget.spread_reach;
  Bytes left = budget.rotor;
  Bytes spread_each;
  if (Allotment& spread = queues.back(); spread.spread && reach.peers > 0) {
    // Where slots do not divide evenly, the peers with the fewest run short first.
    const Bytes offered = part_of(spread.unserved, reach.peers, budget.spread_over);
    const Bytes for_poorest = part_of(offered, reach.poorest, reach.peers);
    const Bytes room_for_all = std::max(budget.rotor - budget.to_absent, Bytes());
    const Bytes room_for_poorest = part_of(room_for_all, reach.fewest_slots * reach.poorest, reach.slots);
    const Bytes room = spread.share != nullptr
                           ? std::min(Rate(spread.share->direct) * budget.span, left)
                           : std::min(for_poorest, room_for_poorest) +
                                 std::min(offered - for_poorest, room_for_all - room_for_poorest);
    left -= spread.send(Path::kRotorDirect, room);
    spread_each = (spread.share != nullptr ? room : offered) / reach.peers;
    queues = queues.first(queues.size() - 1);
  }
  for (Allotment& queue : queues) {
    const Bytes room = queue.share != nullptr
                           ? Rate(queue.share->direct) * budget.span
                           : std::max((budget.each_slot * queue.rotor_slots) - spread_each, Bytes());
    left -= queue.send(Path::kRotorDirect, std::min(room, left));
  }
  return left;
}

const PathShare& share_of(const PairShare& pair, Path path) {
  if (path == Path::kPacket) return pair.packet;
  return path == Path::kStatic ? pair.statics : pair.relayed;
}

// The link model keeps its own picture of a ToR's flows, in which some end sooner than they do here. What it
// then assures the others must leave those their turns.
Bytes turns_of_unknown_flows(std::span<const Allotment> queues, Bytes pool) {
  Bytes kept;
  std::int64_t waiting = 0;
  for (const Allotment& queue : queues) {
    if (queue.share != nullptr || queue.unserved + on_all_paths(queue.sent) <= queue.streams) continue;
    if (waiting == 0)
      waiting = std::ranges::count_if(queues, [](const Allotment& each) { return each.unserved > Bytes(); });
    if (waiting == 0) break;
    kept += std::min(queue.unserved, pool / waiting);
  }
  return kept;
}

// Returns what is left of the pool.
Bytes send_assured(std::span<Allotment> queues, Path path, Bytes pool, Duration span) {
  const Bytes kept = turns_of_unknown_flows(queues, pool);
  pool -= kept;
  for (Allotment& queue : queues) {
    if (queue.share != nullptr)
      pool -= queue.send(path, std::min(Rate(share_of(*queue.share, path).assured) * span, pool));
  }
  return pool + kept;
}

// The link model may have solved for mean rates, over a stretch in which the ToR's streams took turns. So
// those that send now may have what it has assured the others.
Bytes unused_by_streams(std::span<const Allotment> queues, Path path, const UplinkBudget& budget) {
  Rate assured;
  for (const PairShare& pair : budget.shares)
    assured += pair.elastic ? Rate() : Rate(share_of(pair, path).assured);
  if (assured == Rate()) return {};
  Bytes unused = assured * budget.span;
  for (const Allotment& queue : queues) {
    if (queue.share != nullptr && !queue.share->elastic) unused -= queue.sent[path];
  }
  return std::max(unused, Bytes());
}

// Returns whether every queue has been served in full.
bool share(std::span<Allotment> queues, Path path, Bytes pool, const UplinkBudget& budget,
           const auto& most_for_pair) {
  const Bytes unused = unused_by_streams(queues, path, budget);
  const auto want = [&](const Allotment& queue) {
    if (queue.unserved == Bytes()) return Bytes();
    if (queue.share == nullptr)
      return queue.spread || path != Path::kStatic ? queue.unserved
                                                   : std::min(queue.unserved, most_for_pair(queue));
    Bytes most = Rate(share_of(*queue.share, path).most) * budget.span;
    if (!queue.share->elastic) most += std::clamp(most_for_pair(queue) - most, Bytes(), unused);
    if (!queue.spread && (queue.share->elastic || queue.sent[path] == Bytes()))
      most = std::min(most, most_for_pair(queue));
    return std::clamp(most - queue.sent[path], Bytes(), queue.unserved);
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

EnumArray<Path, Bytes> take_dearest(EnumArray<Path, Bytes>& parts, Bytes bytes) {
  EnumArray<Path, Bytes> taken;
  for (const Path path : all_values<Path>() | std::views::reverse) {
    if (bytes == Bytes()) break;
    taken[path] = std::min(parts[path], bytes);
    parts[path] -= taken[path];
    bytes -= taken[path];
  }
  return taken;
}

void allot(std::span<Allotment> queues, const UplinkBudget& budget) {
  if (queues.empty()) return;
  for (Allotment& queue : budget.shares.empty() ? std::span<Allotment>() : queues) {
    if (queue.share != nullptr && queue.share->over_circuits.value > 0)
      queue.send(Path::kCircuitRelayed,
                 part_of(Rate(queue.share->over_circuits) * budget.span, budget.lent_thousandths, 1000));
  }
  Bytes rotors = budget.reach.slots > 0 ? send_direct(queues, budget) : Bytes();
  if (budget.relayed_thousandths < 1000) rotors = part_of(rotors, budget.relayed_thousandths, 1000);
  Bytes statics = budget.statics;
  Bytes packet = budget.packet;
  if (!budget.shares.empty()) {
    rotors = send_assured(queues, Path::kRotorRelayed, rotors, budget.span);
    statics = send_assured(queues, Path::kStatic, statics, budget.span);
    if (packet > Bytes()) packet = send_assured(queues, Path::kPacket, packet, budget.span);
  }
  rotors = std::max(rotors - budget.to_absent, Bytes());
  const auto most = [&](const Allotment& /*queue*/) { return budget.pair_relayed; };
  if (budget.other_tors > 1 && share(queues, Path::kRotorRelayed, rotors, budget, most)) return;
  share(queues, Path::kStatic, statics, budget, [&](const Allotment& queue) {
    return queue.static_links > 0 ? budget.static_link * queue.static_links : budget.pair_statics;
  });
  if (packet > Bytes())
    share(queues, Path::kPacket, packet, budget, [&](const Allotment& /*queue*/) { return budget.packet; });
}

void allot_again_for_streams(std::span<Allotment> queues, const UplinkBudget& budget) {
  boost::container::small_vector<Bytes, 32> unserved_flows;
  for (Allotment& queue : queues) {
    const Bytes sent = on_all_paths(queue.sent);
    const Bytes wanted = std::max(sent, queue.streams);
    unserved_flows.push_back(queue.unserved - (wanted - sent));
    queue.sent = {{queue.sent[Path::kCircuit]}};
    queue.unserved = wanted - queue.sent[Path::kCircuit];
  }
  allot(queues, budget);
  for (std::size_t index = 0; index < queues.size(); ++index) queues[index].unserved += unserved_flows[index];
}

Bytes fair_level(std::span<Bytes> amounts, Bytes pool, Bytes common, std::int64_t copies) {
  std::ranges::sort(amounts);
  std::int64_t sharing = std::ssize(amounts) + copies;
  Bytes left = pool;
  while (sharing > 0) {
    const bool common_next = copies > 0 && (amounts.empty() || common < amounts.front());
    const Bytes amount = common_next ? common : amounts.front();
    if (amount > left / sharing) return left / sharing;
    const std::int64_t count = common_next ? std::exchange(copies, 0) : 1;
    amounts = amounts.subspan(common_next ? 0 : 1);
    left -= amount * count;
    sharing -= count;
  }
  return pool;
}

EnumArray<Path, Bytes> take_parts(EnumArray<Path, Bytes>& parts, Bytes bytes) {
  EnumArray<Path, Bytes> taken;
  Bytes left = on_all_paths(parts);
  for (const Path path : all_values<Path>()) {
    if (parts[path] == Bytes()) continue;
    taken[path] = Bytes(mul_div(parts[path].value, bytes.value, left.value));
    left -= parts[path];
    bytes -= taken[path];
    parts[path] -= taken[path];
  }
  return taken;
}

}  // namespace heliostat
