#include "emulation/link_model/packet_solver.h"

#include <algorithm>

#include "emulation/link_model/sharing.h"

namespace heliostat {

std::size_t PacketSolver::solve(std::span<const TorId> tors, Demands& demands) {
  constexpr std::size_t kWorkForDemand = 24;
  if (!fabric_.packet.exists()) return 0;
  const bool works =
      std::ranges::any_of(fabric_.spines(SpineKind::kPacket), [&](SpineId id) { return !outages_.down(id); });
  const auto leads = [&](const PairRates& demand) {
    return works && (demand.dst == kAllTors || !outages_.down(demand.dst));
  };
  const auto left = [&](const PairRates& demand) {
    const float rest = demand.wanted - demand.direct - demand.relayed.sent - demand.statics.sent;
    return leads(demand) && rest > demand.wanted * kRounding ? rest : 0;
  };
  const float link = in_mbps(fabric_.packet.speed);
  const float core = in_mbps(fabric_.packet.core_share()) * static_cast<float>(fabric_.tors);
  wanted_.clear();
  for (const TorId src : tors) {
    const std::vector<PairRates>& own = demands[src];
    wanted_.push_back(
        std::min(sum_of(own.size(), [&](std::size_t index) { return left(own[index]); }), link));
  }
  const float all = sum_of(wanted_.size(), [&](std::size_t index) { return wanted_[index]; });
  const float each_tor = std::min(water_level(wanted_, std::identity(), core), link);
  std::size_t work = 0;
  for (std::size_t index = 0; index < tors.size(); ++index) {
    std::vector<PairRates>& own = demands[tors[index]];
    const float level = water_level(own, left, each_tor);
    const float spare = std::max(std::min(link - wanted_[index], core - all), 0.0F);
    for (PairRates& demand : own) {
      demand.packet = {.sent = std::min(left(demand), level), .spare = leads(demand) ? spare : 0};
      demand.has_path |= leads(demand);
    }
    work += own.size() * kWorkForDemand;
  }
  if (fabric_.relays_over_circuits()) find_losses(tors, demands);
  return work;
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
  float spread = 0;
  for_each_stream([&](PairRates& demand) {
    (demand.dst == kAllTors ? spread : sent_to_[demand.dst]) += demand.packet.sent;
  });
  const float room =
      std::max(in_mbps(fabric_.packet.speed) - (spread / static_cast<float>(fabric_.tors)), 0.0F);
  for_each_stream([&](PairRates& demand) {
    if (demand.dst != kAllTors && sent_to_[demand.dst] > room * (1 + kRounding))
      demand.packet.lost = demand.packet.sent * (1 - (room / sent_to_[demand.dst]));
  });
}

}  // namespace heliostat
