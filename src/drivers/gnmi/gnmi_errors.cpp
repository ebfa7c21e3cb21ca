#include "drivers/gnmi/gnmi_errors.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <regex>

namespace heliostat {

bool is_refusal(const GnmiError& error) {
  using enum GnmiError::Code;
  // That code may also mean that the answer was too large. These are the words of gRPC for C++ and for Go.
  if (error.code == kResourceExhausted) return error.message.contains("eceived message larger than max");
  return std::ranges::count(
             std::array{kInvalidArgument, kNotFound, kAlreadyExists, kPermissionDenied, kFailedPrecondition,
                        kAborted, kOutOfRange, kUnimplemented, kUnauthenticated},
             error.code) > 0;
}

bool is_outranked(const GnmiError& error) {
  static const std::regex kWords(
      R"(\b(election[ _-]?id|master[ _-]?arbitration|(not|not the|current) master)\b)", std::regex::icase);
  constexpr std::size_t kMostLetters = 1000;
  return error.code == GnmiError::Code::kPermissionDenied &&
         std::regex_search(error.message.substr(0, kMostLetters), kWords);
}

bool may_be_wording(const GnmiError& error) {
  using enum GnmiError::Code;
  return std::ranges::count(std::array{kCancelled, kDeadlineExceeded, kPermissionDenied, kResourceExhausted,
                                       kUnavailable, kUnauthenticated},
                            error.code) == 0;
}

std::string explain(const GnmiError& error) {
  constexpr std::size_t kMostShown = 500;  // It goes into the log, and into each answer to `status`.
  std::string text = error.message;
  if (text.size() > kMostShown) {
    std::size_t end = kMostShown;
    while (end > 0 && (static_cast<unsigned char>(text[end]) & 0xC0U) == 0x80U) --end;  // In UTF-8.
    text.replace(end, std::string::npos, "...");
  }
  if (is_outranked(error)) {
    return fmt::format(
        "it denies us ({}), as it does once a higher election id has claimed it. If no other cluster "
        "drives it, restart its gNMI server",
        text);
  }
  if (error.code == GnmiError::Code::kPermissionDenied)
    return fmt::format("it denies us ({}); check the agent's credentials, and that they may read and write",
                       text);
  if (error.code == GnmiError::Code::kUnauthenticated)
    return fmt::format("it refuses the agent's login ({})", text);
  return text.empty() ? fmt::format("gRPC's code {}", static_cast<int>(error.code)) : text;
}

}  // namespace heliostat
