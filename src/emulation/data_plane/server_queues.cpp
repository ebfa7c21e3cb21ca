#include "emulation/data_plane/server_queues.h"

#include "emulation/data_plane/allotment.h"

namespace heliostat {

ServerQueues::ServerQueues(const Fabric& fabric, std::size_t tors, ByteTimeline& timeline)
    : rounds_(fabric),
      each_round_(std::max(fabric.servers * rounds_.length(), Bytes(1))),
      timeline_(timeline),
      recent_(fabric.servers_keep_up() ? 0 : tors * CapacityBook::kRounds) {}

void ServerQueues::deliver(std::size_t tor, std::int64_t round, std::int64_t now, Path path, Bytes bytes) {
  for (; round <= now && bytes > Bytes(); ++round) {
    const Bytes taken = take_room(tor, round, bytes);
    timeline_.deliver(round, path, taken);
    bytes -= taken;
  }
  if (bytes > Bytes()) backlogs_.try_emplace(tor, Backlog{now + 1}).first->second.bytes[path] += bytes;
}

Time ServerQueues::advance(Time now) {
  if (backlogs_.empty()) return kNever;
  const std::int64_t current = rounds_.number_at(now);
  for (auto& [tor, backlog] : backlogs_) {
    for (auto& [round, bytes] = backlog; round <= current && on_all_paths(bytes) > Bytes(); ++round) {
      const ByPath taken = take_parts(bytes, take_room(tor, round, on_all_paths(bytes)));
      for (const Path path : all_values<Path>()) timeline_.deliver(round, path, taken[path]);
    }
  }
  std::erase_if(backlogs_, [](const auto& entry) { return on_all_paths(entry.second.bytes) == Bytes(); });
  return backlogs_.empty() ? kNever : rounds_.start_of(current + 1);
}

void ServerQueues::count_held(ByteCounter& held) const {
  for (const auto& [tor, backlog] : backlogs_) held += on_all_paths(backlog.bytes);
}

Bytes ServerQueues::take_room(std::size_t tor, std::int64_t round, Bytes bytes) {
  RoundUse& entry =
      recent_[(tor * CapacityBook::kRounds) + (static_cast<std::size_t>(round) % CapacityBook::kRounds)];
  if (entry.number > round) return bytes;
  if (entry.number < round) entry = {round};
  bytes = std::min(bytes, each_round_ - entry.taken);
  entry.taken += bytes;
  return bytes;
}

}  // namespace heliostat
