// Which releases a cluster's processes run, from their answers to a status_survey().
#pragma once

#include <nlohmann/json.hpp>

#include "control/operator/survey.h"

namespace heliostat {

std::map<NodeId, Release> releases_in(const Survey& survey);

// The fields `cluster_version` and `releases` of a status.
nlohmann::ordered_json releases_json(const Survey& survey);
// What is left to do of an upgrade, by those fields. Empty if nothing.
std::string upgrade_note(const nlohmann::ordered_json& status);

}  // namespace heliostat
