// An operator's changes that the planner is holding back, and why.
#pragma once

#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "fabric/circuit.h"

namespace heliostat {

enum class Wait : std::uint8_t {
  kTurn,         // It has yet to be looked at, or has only just been found safe.
  kNoRoom,       // The traffic of `darkens` does not fit on the other spines.
  kRoomInDoubt,  // It may fit, but the estimate of the relays' loads is too coarse to be sure.
  kDarkPorts,    // As many loaded ports are dark as the settings allow.
  kReplacement,  // The pair of `darkens` is about to get another circuit.
  kUnheard,      // Some ToR does not report, so its traffic is unknown.
  kUnwatched,    // The leader started so lately that it may have seen only a lull, or rows were partial.
  kFault,        // `darkens` is out of use, but may soon carry traffic again.
  kSwitchAway,   // The switch does not answer.
  kNoFibre,      // The cabling has no fibre left for it.
  kDrained,      // One of its ports is.
  kTrial,        // `darkens` rests, or soon will, to show whether the fabric can do without it.
  kDropped,      // Traffic was dropped in such trials.
};

// Whether the wait is only that of a large rollout as it goes on.
constexpr bool ends_by_itself(Wait wait) {
  return wait == Wait::kTurn || wait == Wait::kDarkPorts || wait == Wait::kReplacement;
}

// As a clause that can follow "because".
constexpr std::string_view reason_of(Wait wait) {
  switch (wait) {
    case Wait::kNoRoom:
      return "the circuit's traffic does not fit on the other spines";
    case Wait::kRoomInDoubt:
      return "other parts are drained, and the circuit's traffic might overfill a relay";
    case Wait::kDarkPorts:
      return "as many loaded ports are dark as the settings allow";
    case Wait::kReplacement:
      return "the pair's new circuit has yet to light";
    case Wait::kUnheard:
      return "a ToR does not report, so its traffic is unknown";
    case Wait::kUnwatched:
      return "the leader has not yet watched its sender's traffic for five seconds";
    case Wait::kFault:
      return "the circuit is out of use, but may soon carry traffic again";
    case Wait::kSwitchAway:
      return "its switch does not answer";
    case Wait::kNoFibre:
      return "no fibre is left between its two devices";
    case Wait::kDrained:
      return "one of its ports is drained";
    case Wait::kTrial:
      return "the fabric is first being tried without the circuit";
    case Wait::kDropped:
      return "traffic was dropped when the fabric was tried without such circuits";
    case Wait::kTurn:
      break;
  }
  return "its turn has yet to come";
}

struct HeldChange {
  Change change;                   // For a drain, the disconnection of `darkens`.
  std::optional<Circuit> darkens;  // The heavier, if it displaces several.
  Time since;
  Wait wait = Wait::kTurn;
  bool for_drain = false;
};

// In order of `change`. Never null, and never changed, so that threads can share it.
using HeldChanges = std::shared_ptr<const std::vector<HeldChange>>;

}  // namespace heliostat
