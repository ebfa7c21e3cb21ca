// Why a request had no effect, in a form that a program can act on.
#pragma once

#include "base/enum_names.h"
#include "base/result.h"

namespace heliostat {

enum class Reason : std::uint8_t {
  kOther,  // The request is malformed if it is invalid, and the controller is unavailable if it is refused.
  kHalted,
  kBusy,
  kCredential,
  kLimit,
  kDrained,
  kPinned,
  kReserved,
  kScheduleRunning,
  kNoPath,
  kNoPort,
  kNoFibre,
};
constexpr auto enum_names(Reason) {
  return std::to_array<std::string_view>({"other", "halted", "busy", "credential", "limit", "drained",
                                          "pinned", "reserved", "schedule_running", "no_path", "no_port",
                                          "no_fibre"});
}

struct Rejection : Error {
  // Implicit, so that HELIO_TRY passes on a plain error.
  Rejection(Error error, Reason why = Reason::kOther)  // NOLINT(google-explicit-constructor)
      : Error(std::move(error)), reason(why) {}

  Reason reason;
};

template <class T = void>
using Checked = std::expected<T, Rejection>;

// As in `return because(Reason::kDrained, bad_input(...))`.
inline std::unexpected<Rejection> because(Reason reason, std::unexpected<Error> error) {
  return std::unexpected(Rejection(std::move(error).error(), reason));
}

}  // namespace heliostat
