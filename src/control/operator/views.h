// What operators are shown, as JSON and as text. docs/operating.md describes the fields.
#pragma once

#include <nlohmann/json.hpp>
#include <span>
#include <string>

#include "control/operator/survey.h"

namespace heliostat {

// Adds the questions whose answers best_status() needs.
void ask_replicas(std::span<const NodeId> replicas, Survey& survey);
// The leader's; or without one, that of the replica that knows most. Null if none answered.
const ControllerStatus* best_status(std::span<const NodeId> replicas, const Survey& survey);

// Adds the questions whose answers status_json() needs. ToR hosts are not asked: the leader knows of them.
void ask_for_status(const Site& site, std::span<const NodeId> replicas, Survey& survey);
nlohmann::ordered_json status_json(const Site& site, std::span<const NodeId> replicas, const Survey& survey);
std::string status_text(const nlohmann::ordered_json& status);

// Adds the questions whose answers wiring_json() needs.
void ask_for_optics(const Site& site, Survey& survey);
// `reply` is the outcome of a ShowWiring request.
nlohmann::ordered_json wiring_json(const Site& site, const OperatorReply& reply, const Survey& survey);
std::string wiring_text(const nlohmann::ordered_json& wiring, bool every_circuit);

nlohmann::ordered_json outcome_json(const OperatorReply& reply);

}  // namespace heliostat
