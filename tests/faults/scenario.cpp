#include "faults/scenario.h"

#include "fabric/fabric_file.h"

namespace heliostat::faults {

Fabric draw_fabric(Random& random) {
  Fabric fabric;
  fabric.tors = random.between(4, 10);
  fabric.buffer = mib(random.chance(0.3) ? 2 : 64);
  fabric.statics.spines = 2;
  fabric.rotors.spines = 2;
  fabric.demand_aware.spines = random.between(1, 3);
  fabric.demand_aware.reconfiguration = 1ms * random.between(1, 4);
  fabric.demand_aware.overlapping_moves = random.chance(0.8);
  fabric.control.report_period = 5ms;
  fabric.control.stale_after = 20ms;
  fabric.control.lease = 1ms * random.between(33, 50);
  fabric.control.quiet_after = 1ms * random.between(24, 32);
  fabric.control.stuck_after = 5ms;
  fabric.consensus.replicas = random.chance(0.5) ? 3 : 5;
  fabric.consensus.election_timeout = 1ms * random.between(10, 20);
  fabric.consensus.snapshot_every_kib = random.between(1, 8);
  fabric.data_plane.frame_period = 1ms * random.between(2, 5);
  fabric.planner.stage_deadline = 10ms;
  fabric.planner.blackout_period = 20ms;
  if (random.chance(0.15)) fabric.planner.policy = draw_from(random, all_values<Policy>());
  if (random.chance(0.15)) fabric.planner.rollout = draw_from(random, all_values<RolloutMode>());
  fabric.rehearsal.hop = 1us * random.between(20, 200);
  // Without a budget, urgent reports go straight to the leader.
  const std::uint64_t route = random.below(8);
  fabric.rehearsal.packet_budget = route >= 4   ? 500 * static_cast<std::int64_t>(route - 3)
                                   : route == 0 ? 1'000'000
                                                : 0;
  // By way of a file, so that only fabrics that a user could have are tested.
  Result<Fabric> checked = parse_fabric(to_toml(fabric), "the drawn fabric");
  if (!checked) throw std::logic_error(checked.error().message);
  return *std::move(checked);
}

Staffing draw_staffing(Random& random, bool outgrows, Fabric& fabric) {
  std::size_t& first = fabric.consensus.replicas;
  if (!outgrows) return {first + 2};
  first = draw_from(random, std::array<std::size_t, 4>{1, 1, 2, 3});
  return {2 * first + 1 + random.below(2), true};
}

Layout draw_layout(Random& random, const Fabric& fabric) {
  return {.tors = fabric.tors, .hosts = static_cast<std::size_t>(random.between(3, 4)), .collectors = 2};
}

std::pair<TorId, TorId> draw_pair(Random& random, const Fabric& fabric) {
  const std::size_t src = random.below(fabric.tors);
  return {TorId(src), TorId((src + 1 + random.below(fabric.tors - 1)) % fabric.tors)};
}

std::vector<TraceRow> draw_traffic(Random& random, const Fabric& fabric) {
  constexpr Duration kLength = kHealing - kTrafficStarts;
  std::vector<TraceRow> rows;
  const auto add = [&](Duration start, Duration duration, Bytes bytes, TorId src, TorId dst) {
    rows.push_back({.start = start,
                    .duration = duration,
                    .bytes = bytes,
                    .line = rows.size() + 2,
                    .src = src,
                    .dst = dst});
  };
  const auto draw_time = [&](Duration most) -> Duration { return 1us * random.between(1, whole_us(most)); };

  const std::size_t hot_spots = fabric.tors * random.between(3, 12);
  for (std::size_t i = 0; i < hot_spots; ++i) {
    const auto [src, dst] = draw_pair(random, fabric);
    const Duration start = draw_time(kLength - 1ms);
    const Duration duration = draw_time(std::min<Duration>(120ms, kLength - start));
    add(start, duration, fabric.link * random.between(30, 180) / 100 * duration, src, dst);
  }
  for (const TorId src : id_range<TorId>(0, fabric.tors)) {
    if (random.chance(0.5))
      add(0ns, kLength, fabric.link * random.between(1, 40) / 100 * kLength, src, kAllTors);
    const auto [from, to] = draw_pair(random, fabric);
    add(draw_time(kLength - 1ms), 0ns, Bytes(random.between(1, 100'000'000)), from, to);
  }
  return rows;
}

}  // namespace heliostat::faults
