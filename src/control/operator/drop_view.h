// Which racks drop traffic, now or earlier, as their own hosts remember it. It needs no leader.
#pragma once

#include <nlohmann/json.hpp>

#include "control/operator/survey.h"

namespace heliostat {

// Runs a survey to its end.
using Conductor = std::function<Result<>(Survey&)>;

// Those of every host that has answered, the one that dropped most first.
std::vector<RackDrops> dropping_racks(const Survey& survey);
double dropped_gbps(std::span<const RackDrops> racks);
// The first `top` of them.
nlohmann::ordered_json racks_json(std::span<const RackDrops> racks, std::size_t top);

// Asks the hosts of these ToRs about the window that ended `ago`. docs/monitoring.md describes the fields.
Result<nlohmann::ordered_json> read_drops(const Site& site, const std::set<TorId>& tors, Duration ago,
                                          std::size_t top, const Conductor& conduct);
// As a table.
std::string drops_table(const nlohmann::ordered_json& drops);
// As sentences, for a few racks. Empty if none drops, and all are heard.
std::string drops_sentences(const nlohmann::ordered_json& drops);

// Adds the drops of a pair's two racks to the outcome_json() of its explanation.
void add_pair_drops(const Site& site, const Explain& pair, Time date, const Conductor& conduct,
                    nlohmann::ordered_json& outcome);

}  // namespace heliostat
