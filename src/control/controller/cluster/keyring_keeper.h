#pragma once

#include <tuple>

#include "control/consensus/raft.h"
#include "control/controller/state/committed_state.h"
#include "protocol/node.h"

namespace heliostat {

// An empty file in a data folder whose log was cloned or adopted from another cluster. It is needed only for
// a log of 0.5.0, whose keyring names no cluster.
inline constexpr const char* kInheritedLogFile = "inherited";

// Keeps the keyring in a replica's log and the one in its process in step.
class KeyringKeeper {
 public:
  KeyringKeeper(const Site& site, const Boot& boot)
      : site_(site), cluster_(boot.cluster), inherited_(boot.disk.contains(kInheritedLogFile)) {}

  // What the process holds, which others may have told it.
  void hear(const HeldKeyring& held);
  // Tells the process what is new in the log. `keyring` is the committed one.
  void publish(const Raft& raft, const Keyring& keyring, AcceptedResume last_resume, Outbox& out);

  // For a leader: logs what the keyring lacks. Until that has committed it returns false, and no request may
  // be judged.
  bool settle(const Raft& raft, const CommittedState& state, Proposer& proposer);
  void applied(const Entry& entry);

 private:
  [[nodiscard]] bool is_foreign(const Keyring& keyring) const;
  [[nodiscard]] std::vector<Revocation> revocations_ahead(const Raft& raft, Keyring keyring) const;

  const Site& site_;
  ClusterId cluster_;
  bool inherited_;

  std::optional<LogPosition> found_at_boot_;  // The end of the log.
  std::vector<Revocation> unapplied_;
  std::tuple<LogId, Generation, Time, ClusterId, Token, std::uint64_t, bool, AcceptedResume> published_;
  bool published_led_ = false;

  HeldKeyring held_;
  Token reviewed_in_;  // The term in which `held_` was last compared with the log.
  Token proposed_in_;  // The term of an entry that has yet to be applied.
};

}  // namespace heliostat
