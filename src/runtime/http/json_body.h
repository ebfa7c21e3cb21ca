// A JSON object as a request's body. It says what the address and a CSV file would, and is turned into those,
// so that both forms are checked by the same code.
#pragma once

#include <map>
#include <string>

#include "base/result.h"

namespace heliostat {

inline constexpr std::size_t kMaxJsonBodyBytes = std::size_t{8} << 20;

struct JsonBody {
  std::map<std::string, std::string> parameters;  // Those that are null are left out.
  std::string csv;                                // The header is line 1, so the first row is line 2.
};

// The member `rows`, unless that is empty, must be a list of objects that all have the same members.
Result<JsonBody> read_json_body(std::string_view text, std::string_view rows);

}  // namespace heliostat
