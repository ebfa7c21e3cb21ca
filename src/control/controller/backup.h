// What operators have asked for, saved apart from the log. A backup has no term or epoch, and comes back as
// one more entry, so it can neither displace a log nor take a switch back in time.
#pragma once

#include "control/controller/committed_state.h"
#include "protocol/node.h"

namespace heliostat {

struct Backup {
  FabricShape shape;
  PortTable ports;
  std::vector<Circuit> pins;
  bool paused = false;
  Keyring keyring;
  std::vector<RequestRecord> history;
  std::vector<RememberedRequest> requests;
  SavedOrders orders;
};

Backup back_up(const CommittedState& state);
// Fails if the backup is another fabric's, or lacks requests of this log that it is not told to undo.
Result<RestoreEntry> restore_entry(const Site& site, const CommittedState& state, Time now, RequestId id,
                                   const Restore& request);

}  // namespace heliostat
