// The heaviest pairs and the lit circuits, as the collectors and the switches have them. It needs no leader.
#pragma once

#include <nlohmann/json.hpp>

#include "control/operator/drop_view.h"

namespace heliostat {

struct DemandQuestion {
  static constexpr std::int64_t kUsualPairs = 20;
  static constexpr std::int64_t kMostPairs = 10'000;

  std::size_t top = kUsualPairs;
  std::optional<TorId> tor;           // Only the pairs from it and to it.
  std::optional<Duration> drops_ago;  // Asks only for the racks that dropped most, so long ago.

  static Result<DemandQuestion> of(const Fabric& fabric, std::int64_t top, std::optional<std::int64_t> tor,
                                   bool drops = false, std::string_view at = "", Time date = {});
  [[nodiscard]] bool concerns(TorId src, TorId dst) const { return !tor || src == tor || dst == tor; }
};

Result<nlohmann::ordered_json> read_demand(const Site& site, const DemandQuestion& question,
                                           const Conductor& conduct);
std::string demand_text(const nlohmann::ordered_json& view);

}  // namespace heliostat
