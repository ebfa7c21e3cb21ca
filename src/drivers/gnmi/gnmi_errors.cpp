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
  if (is_outranked(error)) {
    return fmt::format(
        "it denies us ({}), as it does once a higher election id has claimed it. If no other cluster "
        "drives it, restart its gNMI server",
        error.message);
  }
  if (error.code == GnmiError::Code::kPermissionDenied)
    return fmt::format("it denies us ({}); check the agent's credentials, and that they may read and write",
                       error.message);
  if (error.code == GnmiError::Code::kUnauthenticated)
    return fmt::format("it refuses the agent's login ({})", error.message);
  return error.message.empty() ? fmt::format("gRPC's code {}", static_cast<int>(error.code)) : error.message;
}

}  // namespace heliostat
