// What the planner is asked for, as a function of the log and of what one leader holds beside it.
#pragma once

#include "control/controller/requests/equipment.h"
#include "control/controller/requests/removal_gate.h"
#include "control/planner/claims.h"

namespace heliostat {

// The pinned and reserved circuits, but for `misfits`.
//
// A job cannot go back to a circuit on a drained part. So a swap keeps those, and holds back the new circuits
// that need their ports or fibres, until all of its other new circuits are built. The rest is then one move,
// which other traffic holds up as a whole or not at all.
Locks derive_locks(const CommittedState& state, std::span<const Misfit> misfits);

// None of this is in the log, and it ends with the leader.
struct LeaderHolds {
  bool by_script = false;  // A staged schedule sets the wiring, so the policy must not.
  std::optional<SpineId> restarting;
  RemovalGate::Ports withheld;
  // These three are as in Claims. The first is derive_locks(), which is too slow to repeat for each table.
  std::shared_ptr<const Locks> locks;
  std::vector<Circuit> let_go;
  std::vector<Circuit> soon_back;
};

// The table that follows `before`, which for a new planner is an empty one. If `withheld_as_before`, it
// shares the blocks of steps whose intents have not changed, so a step costs the same however many others are
// open.
Claims derive_claims(Time now, const CommittedState& state, const LeaderHolds& holds, const Claims& before,
                     bool withheld_as_before);

// Whether a stage that was planned under `before` may hold a move that `after` forbids. It leaves out steps
// that have been withheld since.
bool forbids_earlier_moves(const Claims& before, const Claims& after, const Wiring& committed);

}  // namespace heliostat
