#pragma once

#include <nlohmann/json.hpp>

#include "protocol/operator.h"

namespace heliostat {

nlohmann::ordered_json reservations_json(const std::vector<ReservationView>& reservations);
std::string reservations_text(const std::vector<ReservationView>& reservations);

}  // namespace heliostat
