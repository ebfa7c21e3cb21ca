#pragma once

#include <nlohmann/json.hpp>

#include "protocol/operator.h"

namespace heliostat {

nlohmann::ordered_json reservations_json(const std::vector<ReservationView>& reservations);
std::string reservations_text(const std::vector<ReservationView>& reservations);

// Of the reply to a reservation's dry run. The text is for one that would be done.
nlohmann::ordered_json preview_json(const OperatorReply& reply);
std::string preview_text(const OperatorReply& reply);

}  // namespace heliostat
