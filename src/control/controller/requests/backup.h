// What operators have asked for, saved apart from the log. A backup comes back as one more entry, so it can
// neither displace a log nor take a switch back in time.
#pragma once

#include "control/controller/state/committed_state.h"
#include "protocol/generation.h"
#include "protocol/membership.h"

namespace heliostat {

// The log that a backup was taken from.
struct BackupOrigin {
  ClusterId cluster;
  LogId log;
  Generation generation;

  friend bool operator==(const BackupOrigin&, const BackupOrigin&) = default;
};

// Earlier formats are read by position, so it may grow only at the end.
struct Backup {
  FabricShape shape;
  PortTable ports;
  std::vector<Circuit> pins;
  bool paused = false;
  Keyring keyring;
  std::vector<StoredRequest> history;
  std::vector<RememberedRequest> requests;
  SavedOrders orders;
  std::optional<BackupOrigin> origin;  // 0.5.0 wrote none.
  RequestId running;                   // A schedule whose later steps it lacks, or 0.
  RequestArchive older_requests;
  std::vector<Growth> growths;  // Those that were still ahead.
  ReservationBook reservations;
  // What the open steps of a schedule ask for. If `ports` has more than the fibres carry, these come first.
  std::vector<Circuit> scheduled;
  RequestTrail trail;
  SavedUnheld unheld;  // Empty if the trail is, which then takes no bytes.

  [[nodiscard]] const RememberedRequest* find_request(RequestId id) const {
    const RememberedRequest* known = find_remembered(requests, older_requests, id);
    return known != nullptr ? known : trail.renewals.find(id);
  }
  // Whether the request with this record had committed when it was taken, as far as its history goes back.
  [[nodiscard]] bool lists(const StoredRequest& record) const;
};

inline constexpr std::string_view kLacksSteps =
    "a schedule had steps to come, which the backup does not hold";

Backup back_up(const CommittedState& state, const BackupOrigin& origin);

// Whether `later` comes after every request of `earlier`, in one log or by way of restores. A log is presumed
// to follow a backup of its own from 0.7.0 or earlier that is too old to tell.
bool follows(const Backup& later, const Backup& earlier);
// Whether a schedule that had ended in `earlier` was cut short in the log of `later`, which came from a
// backup or a copy that was taken while it ran.
bool has_lost_steps(const Backup& later, const Backup& earlier);
// Fails if `old` may hold something that its replacement lacks.
Result<> check_replacement(const Backup& old, const Backup& replacement);

}  // namespace heliostat
