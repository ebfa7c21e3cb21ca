// The credentials and the history, as operators are shown them. docs/access.md describes the fields.
#pragma once

#include <nlohmann/json.hpp>

#include "protocol/access.h"

namespace heliostat {

nlohmann::ordered_json history_json(const AccessView& view);
std::string history_text(const AccessView& view);
nlohmann::ordered_json credentials_json(const AccessView& view);
std::string credentials_text(const AccessView& view);

}  // namespace heliostat
