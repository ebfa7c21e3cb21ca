// What a process knows of the keyring, and tells its neighbours.
#pragma once

#include "protocol/access.h"
#include "protocol/generation.h"

namespace heliostat {

// A replica's signature under the revocation of a process. With it, any process can pass that revocation on,
// though none but a replica can make one up.
struct RevocationProof {
  NodeId process;
  NodeId signer;
  std::string certificate;  // The signer's, in DER.
  std::string signature;

  friend bool operator==(const RevocationProof&, const RevocationProof&) = default;
};

// Says how late another process's keyring is. If the leader's is earlier, its log has gone back, as with
// old disks, and it must outrank that one before the process will follow it.
struct RivalKeyring {
  LogId log;
  Generation generation;
  Time resumed_at;
  Token term;
  std::uint64_t changes = 0;

  friend bool operator==(const RivalKeyring&, const RivalKeyring&) = default;
};

// The keyring of one log, and the revocations that it lacks. Those outlast the log that made them, so the
// loss of every replica's disk revives no credential.
struct HeldKeyring {
  struct Heard {
    Revocation revocation;
    LogId log;  // These say where it was made.
    Generation generation;
    Time resumed_at;

    friend bool operator==(const Heard&, const Heard&) = default;
  };

  // How far a neighbour is believed.
  enum class Trust : std::uint8_t {
    kRevokes,  // It can take a client's credential away, or a process's key with a proof, and no more.
    kGrants,   // Its keyring replaces an earlier one of the same log.
    kDecides,  // Also one of another log, if a leader stood behind it.
  };

  LogId log;
  Generation generation;
  Time resumed_at;   // As in Membership.
  bool led = false;  // It comes from a replica that had a leader.
  Keyring keyring;
  std::vector<Heard> heard;
  Time forgotten;                       // As in Keyring, for `heard`.
  std::vector<RevocationProof> proofs;  // One for each process at most, and none from a revoked replica.
  std::optional<RivalKeyring> rival;
  AcceptedResume last_resume;  // The latest that it has heard of, in any log. It never goes back.

  // Says whether that changed anything. Under kRevokes, the caller has verified the proofs in `news`.
  bool take(const HeldKeyring& news, Trust trust);
  // Whether it says no more than a new cluster's folder does.
  [[nodiscard]] bool blank() const {
    return keyring.changes == 0 && heard.empty() && generation == Generation();
  }
  [[nodiscard]] bool has_proof_for(NodeId process) const;
  // What `keyring` has yet to revoke. If it lacks a revocation that has been forgotten, that is every token.
  [[nodiscard]] std::vector<Revocation> unlogged() const;
  [[nodiscard]] ReplicaSet revoked_replicas() const;
  // The credentials to accept.
  [[nodiscard]] Keyring in_force() const;

  friend bool operator==(const HeldKeyring&, const HeldKeyring&) = default;
};

// What a replica's log says of the keyring.
struct LoggedKeyring {
  std::optional<HeldKeyring> applied;  // Empty while the log's keyring may be another cluster's.
  // Found at boot in entries that may have committed. They hold at this replica until it knows.
  std::vector<Revocation> unapplied;
  bool led = false;  // The replica now knows of a leader.
};

}  // namespace heliostat
