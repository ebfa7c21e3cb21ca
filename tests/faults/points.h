// The named points at which a fault can be set to strike: each step of a rollout, and of an election.
#pragma once

#include "base/enum_names.h"
#include "protocol/message.h"

namespace heliostat::faults {

enum class Point : std::uint8_t {
  kUrgentReport,
  kDemandUpdate,
  kProposal,
  kPrepare,
  kAcknowledgement,
  kCommand,
  kWholeCommand,
  kReleaseRequest,
  kRelease,
  kConfirmation,
  kLitStatus,
  kOperatorRequest,
  kOperatorAnswer,
  kSessionOpening,
  kVoteRequest,
  kVote,
  kMembership,
  kAdmission,
  kSnapshot,
};
constexpr auto enum_names(Point) {
  return std::to_array<std::string_view>(
      {"urgent report", "demand update", "proposal", "prepare", "acknowledgement", "command", "whole command",
       "release request", "release", "confirmation", "lit status", "operator request", "operator answer",
       "session opening", "vote request", "vote", "membership entry", "admission", "snapshot"});
}

// Whether sending this message is passing the point.
bool passes(const Message& message, Point point);

}  // namespace heliostat::faults
