#include "emulation/link_model/packet_solver.h"

#include <algorithm>

#include "emulation/link_model/sharing.h"

namespace heliostat {
namespace {

constexpr std::size_t kWorkForDemand = 24;

// A little more leaves than is lost, or links that were left exactly full would drop at each rounding.
float to_leave(float sent, float lost) {
  return lost > sent * kRounding ? std::min(lost + (4 * kRounding * sent), sent) : 0;
}

float to_leave_statics(const PairRates& demand) { return to_leave(demand.statics.sent, demand.statics.lost); }

void move_to_packets(PairRates& demand, RelayedRates& path, float rate) {
  if (rate <= 0) return;
  path = {.sent = path.sent - rate, .lost = std::max(path.lost - rate, 0.0F)};
  demand.packet.sent += rate;
}

}  // namespace

bool PacketSolver::works() const {
  return std::ranges::any_of(fabric_.spines(SpineKind::kPacket),
                             [&](SpineId id) { return !outages_.down(id); });
}

std::size_t PacketSolver::solve(std::span<const TorId> tors, const LeftOut& others, Demands& demands) {
  if (!fabric_.packet.exists()) return 0;
  others_ = others;
  const bool working = works();
  const auto leads = [&](const PairRates& demand) {
    return working && (demand.dst == kAllTors || !outages_.down(demand.dst));
  };
  const auto left = [&](const PairRates& demand) {
    const float rest = demand.wanted - demand.direct - demand.relayed.sent - demand.statics.sent;
    return leads(demand) && rest > demand.wanted * kRounding ? rest : 0;
  };
  wanted_.clear();
  for (const TorId src : tors) {
    const std::vector<PairRates>& own = demands[src];
    wanted_.push_back(
        std::min(sum_of(own.size(), [&](std::size_t index) { return left(own[index]); }), link_of(src)));
  }
  const float all = sum_of(wanted_.size(), [&](std::size_t index) { return wanted_[index]; });
  const float core_left = core();
  const float each_tor = water_level(wanted_, std::identity(), core_left);
  std::size_t work = 0;
  for (std::size_t index = 0; index < tors.size(); ++index) {
    std::vector<PairRates>& own = demands[tors[index]];
    const float link = link_of(tors[index]);
    const float level = water_level(own, left, std::min(each_tor, link));
    const float spare = std::max(std::min(link - wanted_[index], core_left - all), 0.0F);
    for (PairRates& demand : own) {
      demand.packet = {.sent = std::min(left(demand), level), .spare = leads(demand) ? spare : 0};
      demand.has_path |= leads(demand);
    }
    work += own.size() * kWorkForDemand;
  }
  if (fabric_.relays_over_circuits()) find_losses(tors, demands);
  return work;
}

// If each demand sends a full relay only what got through, every link has room. So no other solver need run
// again.
std::size_t PacketSolver::take_losses(std::span<const TorId> tors, Demands& demands,
                                      UnsharedLosses& unshared) {
  const auto loses = [](const PairRates& demand) { return demand.relayed.lost + demand.statics.lost > 0; };
  const auto has_losses = [&](TorId src) { return std::ranges::any_of(demands[src], loses); };
  if (!works() || (unshared.empty() && std::ranges::none_of(tors, has_losses))) return 0;
  share_out(tors, demands, unshared);
  const float core_room = survey(tors, demands);
  const auto fitting = [&](const PairRates& demand) {
    if (demand.dst == kAllTors) return 1.0F;
    const float room = std::max(link_of(demand.dst) - sent_to_[demand.dst], 0.0F);
    return asked_to_[demand.dst] > room ? room / asked_to_[demand.dst] : 1;
  };
  const auto asked_by = [&](const std::vector<PairRates>& own) {
    return sum_of(own.size(), [&](std::size_t index) {
      return (to_leave_rotors(own[index]) + to_leave_statics(own[index])) * fitting(own[index]);
    });
  };
  // A ToR that has less than it wanted has found the core full, and then nothing more fits anyway.
  for (std::size_t index = 0; index < tors.size(); ++index)
    wanted_[index] = std::min(asked_by(demands[tors[index]]), link_of(tors[index]) - wanted_[index]);
  const float level = water_level(wanted_, std::identity(), core_room);
  const float all = sum_of(wanted_.size(), [&](std::size_t index) { return wanted_[index]; });
  IdVector<TorId, float> relieved(fabric_.tors);
  std::size_t work = fabric_.tors;
  for (std::size_t index = 0; index < tors.size(); ++index) {
    std::vector<PairRates>& own = demands[tors[index]];
    const float moved = std::min(wanted_[index], level);
    const float part = moved > 0 ? moved / asked_by(own) : 0;
    for (PairRates& demand : own) {
      const float from_rotors = to_leave_rotors(demand) * fitting(demand) * part;
      if (demand.dst != kAllTors) relieved[demand.dst] += from_rotors;
      move_to_packets(demand, demand.relayed, from_rotors);
      move_to_packets(demand, demand.statics, to_leave_statics(demand) * fitting(demand) * part);
      demand.packet.spare = std::max(std::min(demand.packet.spare - moved, core_room - all), 0.0F);
    }
    work += own.size() * kWorkForDemand;
  }
  for (auto& [dst, rate] : unshared) rate -= relieved[dst];
  std::erase_if(unshared, [](const auto& loss) { return loss.second <= 0; });
  return work;
}

void PacketSolver::share_out(std::span<const TorId> tors, const Demands& demands,
                             const UnsharedLosses& unshared) {
  IdVector<TorId, float> relayed_to(fabric_.tors);
  for (const TorId src : tors) {
    for (const PairRates& demand : demands[src]) {
      if (!demand.elastic && demand.dst != kAllTors) relayed_to[demand.dst] += demand.relayed.sent;
    }
  }
  std::ranges::fill(lost_share_, 0.0F);
  for (const auto& [dst, rate] : unshared) lost_share_[dst] = rate / std::max(relayed_to[dst], rate);
}

float PacketSolver::to_leave_rotors(const PairRates& demand) const {
  const float share = demand.elastic || demand.dst == kAllTors ? 0 : lost_share_[demand.dst];
  return to_leave(demand.relayed.sent, demand.relayed.lost + (demand.relayed.sent * share));
}

float PacketSolver::survey(std::span<const TorId> tors, const Demands& demands) {
  std::ranges::fill(sent_to_, 0.0F);
  std::ranges::fill(asked_to_, 0.0F);
  float all = 0;
  float spread = 0;
  for (const TorId src : tors) {
    for (const PairRates& demand : demands[src]) {
      all += demand.packet.sent;
      (demand.dst == kAllTors ? spread : sent_to_[demand.dst]) += demand.packet.sent;
      if (demand.dst != kAllTors) asked_to_[demand.dst] += to_leave_rotors(demand) + to_leave_statics(demand);
    }
  }
  for (float& sent : sent_to_) sent += spread / spread_over_;
  return std::max(core() - all, 0.0F);
}

void PacketSolver::find_losses(std::span<const TorId> tors, Demands& demands) {
  const auto for_each_stream = [&](auto&& visit) {
    for (const TorId src : tors) {
      for (PairRates& demand : demands[src]) {
        if (!demand.elastic && demand.packet.sent > 0) visit(demand);
      }
    }
  };
  std::ranges::fill(sent_to_, 0.0F);
  float spread = others_.spread;
  for_each_stream([&](PairRates& demand) {
    (demand.dst == kAllTors ? spread : sent_to_[demand.dst]) += demand.packet.sent;
  });
  for_each_stream([&](PairRates& demand) {
    if (demand.dst == kAllTors) return;
    const float room = std::max(link_of(demand.dst) - (spread / spread_over_), 0.0F);
    if (sent_to_[demand.dst] > room * (1 + kRounding))
      demand.packet.lost = demand.packet.sent * (1 - (room / sent_to_[demand.dst]));
  });
}

}  // namespace heliostat
