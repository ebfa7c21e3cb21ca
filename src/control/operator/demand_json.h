// The heaviest pairs and the lit circuits, as the collectors and the switches have them. It needs no leader.
#pragma once

#include <nlohmann/json.hpp>

#include "control/operator/survey.h"

namespace heliostat {

struct DemandQuestion {
  static constexpr std::int64_t kUsualPairs = 20;
  static constexpr std::int64_t kMostPairs = 10'000;

  std::size_t top = kUsualPairs;
  std::optional<TorId> tor;  // Only the pairs from it and to it.

  static Result<DemandQuestion> of(const Fabric& fabric, std::int64_t top, std::optional<std::int64_t> tor);
  [[nodiscard]] bool concerns(TorId src, TorId dst) const { return !tor || src == tor || dst == tor; }
};

Survey demand_survey(const Site& site);
nlohmann::ordered_json demand_json(const Site& site, const Survey& survey, const DemandQuestion& question);
std::string demand_text(const nlohmann::ordered_json& view);

}  // namespace heliostat
