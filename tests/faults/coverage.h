// Counts of the rare things that seeds reached. A run in which one stays at zero has tested too little.
#pragma once

#include <string>
#include <vector>

#include "fabric/layout.h"
#include "faults/points.h"

namespace heliostat::faults {

enum class Rare : std::uint8_t {
  kKill,
  kPause,
  kClockJump,
  kEmptyDisk,
  kOldDisk,
  kPowerCut,
  kMajorityLost,
  kTornWrite,
  kDiskError,
  kLost,
  kRepeated,
  kOvertaken,
  kHeld,
  kElection,
  kUnanimousElection,
  kTrustedByMemo,
  kOldDiskNoticed,
  kHandOver,
  kEntryOverwritten,
  kInheritedCommit,
  kSnapshotSent,
  kMembersChanged,
  kMembershipSentBack,
  kForcedResume,
  kRefusedByOneGivenUp,
  kForcedResumeLostWrites,
  kFounderReplaced,
  kFoundedAnew,
  kRestored,
  kStaleToken,
  kEpochGap,
  kBlackout,
  kTurnedAhead,
  kStalePrepare,
  kPrepareOutlived,
  kConfirmedAgain,
  kStuckRelease,
  kPortFailed,
  kDeviceRebooted,
  kDeviceUnreachable,
  kCircuitRestored,
  kCircuitAdopted,
  kSessionRefused,
  kTakenUnreleased,
  kRolloutInherited,
  kScheduleDone,
  kRequestInvalid,
  kOutcomeUnknown,
  kRefusedWithoutMajority,
  kCircuitKeptWithoutMajority,
  kProbeArrived,
  kProbeAroundDeadSpine,
  kProbeAroundDeadHost,
  kBytesOverflowed,
  kBytesLostOnLink,
  kBytesOnClosedSession,
  kBytesDiedWithProcess,
  kLitOnGuess,
  kNoticeRight,
  kLearnedRight,
  kGuessWrong,
  kReplayed,
};
constexpr auto enum_names(Rare) {
  return std::to_array<std::string_view>({"kills",
                                          "pauses",
                                          "clock jumps",
                                          "empty disks",
                                          "old disks",
                                          "power cuts of every node",
                                          "majorities killed",
                                          "torn writes",
                                          "disk errors",
                                          "messages lost",
                                          "messages repeated",
                                          "messages overtaken",
                                          "messages held by a partition",
                                          "leaders elected",
                                          "leaders elected unanimously after a restart",
                                          "replicas that trusted themselves by their memo",
                                          "old disks shown up by a memo",
                                          "leaders that handed over",
                                          "entries overwritten",
                                          "entries committed by a later leader",
                                          "snapshots sent",
                                          "membership changes",
                                          "earlier memberships whose voters went back",
                                          "forced resumes",
                                          "writes refused by a leader that was given up",
                                          "forced resumes that lost writes",
                                          "founders replaced",
                                          "logs founded anew",
                                          "restores into empty replicas",
                                          "stale tokens met by a switch",
                                          "gaps in epochs met by a switch",
                                          "blackouts",
                                          "mirrors turned while their stage committed",
                                          "prepares with a stale token",
                                          "leaders replaced just after a prepare",
                                          "circuits given back after a prepare",
                                          "stuck releases",
                                          "ports failed",
                                          "devices rebooted",
                                          "devices out of contact",
                                          "circuits restored after a fault of the device",
                                          "circuits adopted by a restarted agent",
                                          "sessions refused",
                                          "ports taken without a release",
                                          "rollouts finished by a later leader",
                                          "schedules done",
                                          "requests found invalid",
                                          "outcomes unknown",
                                          "refusals without a majority",
                                          "circuit frames without a majority",
                                          "probes that arrived",
                                          "probes around a dead spine",
                                          "probes around a dead host",
                                          "seeds with buffer overflow",
                                          "seeds with bytes lost on a link",
                                          "seeds with bytes on a closed session",
                                          "processes that died holding bytes",
                                          "circuits lit on a guess",
                                          "notices acted on and right",
                                          "predictions acted on and right",
                                          "guesses acted on and wrong",
                                          "seeds replayed"});
}

struct Coverage {
  EnumArray<Rare, std::uint64_t> rare;
  // Faults set off at each point, by the role that they hit.
  EnumArray<Point, EnumArray<Role, std::uint64_t>> strikes;

  void add(const Coverage& other);
  [[nodiscard]] std::string table() const;
  [[nodiscard]] std::vector<std::string> never_reached() const;
};

inline constexpr std::array kClusterRoles = {Role::kController, Role::kCollector, Role::kSwitch, Role::kTor};

}  // namespace heliostat::faults
