#pragma once

#include <string_view>

namespace heliostat {

// Writes "TIME NODE: TEXT" to standard error, in one piece, so that processes can share a log. If
// nobody reads it any more, the line is lost and the process goes on.
void log_line(std::string_view source, std::string_view text);

}  // namespace heliostat
