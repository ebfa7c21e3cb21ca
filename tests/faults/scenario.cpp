#include "faults/scenario.h"

#include "fabric/cabling_patterns.h"
#include "fabric/fabric_file.h"
#include "fabric/rack_classes.h"

namespace heliostat::faults {
namespace {

// By way of a file, so that only fabrics that a user could have are tested.
Fabric checked(const Fabric& fabric) {
  Result<Fabric> parsed = parse_fabric(to_toml(fabric), "the drawn fabric");
  if (!parsed) throw std::logic_error(parsed.error().message);
  return *std::move(parsed);
}

// Each ToR enters and leaves by any of a few devices, so circuits cross one device or two, and a device may
// be the first of one circuit and the last of another. Any two devices have `bundle` fibres each way.
std::vector<Fibre> draw_fibres(Random& random, const Fabric& fabric, std::size_t bundle) {
  constexpr std::size_t kDevices = 3;
  std::vector<Fibre> fibres;
  for (const SpineId spine : fabric.spines(SpineKind::kDemandAware)) {
    const std::size_t first = (spine.value - fabric.first_spine(SpineKind::kDemandAware)) * kDevices;
    std::array<std::uint16_t, kDevices> inputs{};
    std::array<std::uint16_t, kDevices> outputs{};
    const auto next = [&](auto& ports, std::size_t device) {
      return FibreEnd{.at = {DeviceId(first + device), ++ports[device]}};
    };
    for (std::size_t rank = 0; const TorId tor : tors_on(fabric, spine)) {
      const auto draw_device = [&, own = rank++] { return own < kDevices ? own : random.below(kDevices); };
      fibres.push_back({spine, {.tor = tor}, next(inputs, draw_device())});
      fibres.push_back({spine, next(outputs, draw_device()), {.tor = tor}});
    }
    for (std::size_t pair = 0; pair < kDevices * kDevices; ++pair) {
      const std::size_t from = pair / kDevices;
      const std::size_t to = pair % kDevices;
      for (std::size_t count = from == to ? 0 : bundle; count > 0; --count)
        fibres.push_back({spine, next(outputs, from), next(inputs, to)});
    }
  }
  std::ranges::sort(fibres);
  return fibres;
}

}  // namespace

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
  return checked(fabric);
}

void draw_equipment(Random& random, Fabric& fabric) {
  DemandAwareSpines& spines = fabric.demand_aware;
  spines.duplex = random.chance(0.6);
  if (random.chance(0.5)) {
    spines.cabling.own =
        std::make_shared<const std::vector<Fibre>>(draw_fibres(random, fabric, random.between(1, 3)));
  } else if (!spines.duplex || random.chance(0.6)) {
    spines.cabling.pattern = draw_from(random, all_values<CablingPattern>());
    const auto tors = static_cast<std::int64_t>(fabric.tors);
    spines.ports = static_cast<std::size_t>(random.between((tors + 1) / 2, tors - 1));
    if (!check_pattern_fits(fabric)) spines.cabling.pattern = CablingPattern::kSpread;
  }
  fabric = checked(fabric);
}

void draw_packet_network(Random& random, Fabric& fabric) {
  fabric.packet.speed = gbps(draw_from(random, std::array{50, 200, 800}));
  fabric.packet.oversubscription = kOnce * random.between(1, 3);
  if (random.chance(0.7)) fabric.statics.spines = 0;
  if (random.chance(0.7)) fabric.rotors.spines = 0;
  fabric = checked(fabric);
}

void draw_classes(Random& random, Fabric& fabric) {
  constexpr std::size_t kLeftWhole = 3;  // So that draw_fibres() has a ToR for each device.
  std::vector<TorId> tors = tors_on(fabric, fabric.spines(SpineKind::kDemandAware).front());
  random.shuffle(tors);
  std::array<RackClass, 3> classes{{{.name = "a"}, {.name = "b"}, {.name = "c"}}};
  for (const TorId tor : std::span(tors).subspan(kLeftWhole))
    classes[random.below(classes.size())].tors.push_back({tor, tor});
  for (RackClass& racks : classes) {
    PortSet& ports = racks.ports.emplace();
    for (std::size_t port = 0; port < fabric.demand_aware.spines; ++port) ports.set(port, random.chance(0.5));
    if (fabric.packet.exists()) racks.packet = gbps(draw_from(random, std::array{50, 200, 800}));
    racks.circuit = fabric.link * draw_from(random, std::array{1, 3, 4});
    if (!racks.tors.empty()) fabric.classes.add(racks);
  }
  fabric = checked(fabric);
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

std::vector<TraceRow> draw_traffic(Random& random, const Fabric& fabric, int haste) {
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

  const std::size_t hot_spots = fabric.tors * random.between(3, 12) * haste;
  for (std::size_t i = 0; i < hot_spots; ++i) {
    const auto [src, dst] = draw_pair(random, fabric);
    const Duration start = draw_time(kLength - 1ms);
    const Duration duration = draw_time(std::min<Duration>(Duration(120ms) / haste, kLength - start));
    add(start, duration, fabric.circuit_rate(src, dst) * random.between(30, 180) / 100 * duration, src, dst);
  }
  for (const TorId src : id_range<TorId>(0, fabric.tors)) {
    if (random.chance(0.5))
      add(0ns, kLength, fabric.link * random.between(1, 40) / 100 * kLength, src, kAllTors);
    const auto [from, to] = draw_pair(random, fabric);
    add(draw_time(kLength - 1ms), 0ns, Bytes(random.between(1, 100'000'000)), from, to);
  }
  return rows;
}

void add_overloads(Random& random, const Fabric& fabric, std::vector<TraceRow>& rows) {
  constexpr Duration kSpell = 60ms;
  Rate slowest = fabric.fallback_rate();
  for (const TorId tor : id_range<TorId>(0, fabric.tors))
    slowest = std::min(slowest, fabric.fallback_rate(tor));
  for (Duration start = 0ms; start + kSpell <= kHealing - kTrafficStarts; start += kSpell) {
    const TorId hub(random.below(fabric.tors));
    const bool inward = random.chance(0.5);
    const Duration duration = random.chance(0.3) ? 0ms : kSpell;
    // Flows are never dropped, so they must fit through the slowest rack by the time of the last checks.
    const Rate rate = duration == 0ms ? slowest : fabric.fallback_rate(hub);
    const Bytes bytes = rate * random.between(100, 160) / 100 * kSpell;
    const auto add = [&](TorId src, TorId dst, Bytes part) {
      rows.push_back({.start = start,
                      .duration = duration,
                      .bytes = part,
                      .line = rows.size() + 2,
                      .src = src,
                      .dst = dst});
    };
    if (!inward && random.chance(0.4)) {
      add(hub, kAllTors, bytes);
      continue;
    }
    const std::int64_t peers = random.between(1, static_cast<std::int64_t>(fabric.tors) - 1);
    for (std::int64_t distance = 1; distance <= peers; ++distance) {
      const TorId peer((hub.value + distance) % fabric.tors);
      add(inward ? peer : hub, inward ? hub : peer, bytes / peers);
    }
  }
}

}  // namespace heliostat::faults
