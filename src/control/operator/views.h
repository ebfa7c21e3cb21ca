// What operators are shown, as JSON and as text. docs/operating.md describes the fields.
#pragma once

#include <nlohmann/json.hpp>
#include <span>
#include <string>

#include "control/operator/survey.h"

namespace heliostat {

// Asks what status_json() and TrafficView need. `nodes` are all those of the cluster, spares included. It
// waits longer unless the client is `connected` to them from an earlier survey.
Survey status_survey(std::span<const NodeId> nodes, bool connected = false, Duration drops_ago = {});
// The leader's; or without one, that of the replica that knows most. Null if none answered. Dates and
// generations can mislead, so the switches' choice among logs comes first.
const ControllerStatus* best_status(const Site& site, std::span<const NodeId> replicas, const Survey& survey);
// `machines` has that of each of the nodes, and is empty without a cluster file.
nlohmann::ordered_json status_json(const Site& site, std::span<const NodeId> nodes, const Survey& survey,
                                   const std::map<NodeId, std::string>& machines = {});
std::string status_text(const nlohmann::ordered_json& status);

// Adds the questions whose answers wiring_json() needs.
void ask_for_optics(const Site& site, Survey& survey);
// `reply` is the outcome of a ShowWiring request.
nlohmann::ordered_json wiring_json(const Site& site, const OperatorReply& reply, const Survey& survey);
std::string wiring_text(const nlohmann::ordered_json& wiring, bool every_circuit);

nlohmann::ordered_json blocked_json(const std::vector<BlockedChange>& blocked);
nlohmann::ordered_json outcome_json(const OperatorReply& reply);

}  // namespace heliostat
