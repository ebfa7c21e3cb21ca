// What a process knows of the keyring, and tells its neighbours.
#pragma once

#include "protocol/access.h"
#include "protocol/generation.h"

namespace heliostat {

// The keyring of one log, and the revocations that it lacks. Those outlast the log that made them, so the
// loss of every replica's disk revives no credential.
struct HeldKeyring {
  struct Heard {
    Revocation revocation;
    LogId log;  // These two say where it was made.
    Generation generation;

    friend bool operator==(const Heard&, const Heard&) = default;
  };

  // How far a neighbour is believed.
  enum class Trust : std::uint8_t {
    kRevokes,  // It can take a client's credential away, and no more.
    kGrants,   // Its keyring replaces an earlier one of the same log.
    kDecides,  // Also one of another log, if a leader stood behind it.
  };

  LogId log;
  Generation generation;
  bool led = false;  // It comes from a replica that had a leader.
  Keyring keyring;
  std::vector<Heard> heard;

  // Says whether that changed anything.
  bool take(const HeldKeyring& news, Trust trust);
  // Whether it says no more than a new cluster's folder does.
  [[nodiscard]] bool blank() const {
    return keyring.changes == 0 && heard.empty() && generation == Generation();
  }
  [[nodiscard]] std::vector<Revocation> unlogged() const;
  // The credentials to accept.
  [[nodiscard]] Keyring in_force() const;

  friend bool operator==(const HeldKeyring&, const HeldKeyring&) = default;
};

// What a replica's log says of the keyring.
struct LoggedKeyring {
  std::optional<HeldKeyring> applied;  // Empty while the log's keyring may be another cluster's.
  // Found at boot in entries that may have committed. They hold at this replica until it knows.
  std::vector<Revocation> unapplied;
};

}  // namespace heliostat
