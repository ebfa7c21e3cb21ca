// Small files that show whether they are whole: a mark of their kind, XXH3-64 of the body, and the body.
#pragma once

#include <xxhash.h>

#include <optional>
#include <string>

#include "base/result.h"

namespace heliostat {

inline std::string with_checksum(std::string_view mark, std::string_view body) {
  return fmt::format("{} {:016x}\n{}", mark, XXH3_64bits(body.data(), body.size()), body);
}

// Nothing unless with_checksum() made these bytes.
inline std::optional<std::string_view> checked_body(std::string_view mark, std::string_view bytes) {
  const std::string_view body = bytes.substr(std::min(with_checksum(mark, "").size(), bytes.size()));
  return with_checksum(mark, body) == bytes ? std::optional(body) : std::nullopt;
}

}  // namespace heliostat
