// JSON as the program writes it.
#pragma once

#include <nlohmann/json.hpp>
#include <string>

namespace heliostat {

using Json = nlohmann::ordered_json;

// Text that is not UTF-8, as a file name may be, gets replacement characters.
inline std::string to_text(const Json& json, int indent = 2) {
  return json.dump(indent, ' ', false, Json::error_handler_t::replace) + "\n";
}

}  // namespace heliostat
