// What the committed state must know for longer than its bounded history of requests can show it.
#pragma once

#include "control/controller/state/request_history.h"

namespace heliostat {

// Stored as in tagged_codec.h.
struct LastingFacts {
  // The number of the rollback that no schedule or restore has followed, or 0.
  std::uint64_t rollback = 0;
  std::uint64_t rollback_in_reserve = 0;  // The same, should the last schedule never begin.
  // The last request about each name: the issue or rotation behind a listed token, or else the revocation.
  std::vector<StoredRequest> token_records;
  std::vector<ClusterId> former_clusters;  // From which the log was cloned or adopted.
  // How many demand-aware spines the first AdmitEntry and the last one had, or 0.
  std::uint64_t first_spines = 0;
  std::uint64_t spines_admitted = 0;

  // `record` is of a schedule, a cancel, a rollback or a restore.
  void schedule_began(const StoredRequest& record, bool last_has_begun);
  // Call this after each change of the keyring.
  void keep_token_records(const Keyring& keyring, const RequestHistory& history);
  // A snapshot of 0.7.0 or earlier has only the history.
  void fill_in(const Keyring& keyring, const RequestHistory& history);
};

}  // namespace heliostat
