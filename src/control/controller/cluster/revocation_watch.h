// Tells when a revocation would outlast the loss of every replica's disk.
#pragma once

#include <map>

#include "protocol/node.h"

namespace heliostat {

// A new log learns the revocations from the other processes, and serves only once more than half of the
// demand-aware switches accept it. So half of those must have stored each (spec/vouching.pml), or a collector
// if the fabric has none. The other switches and collectors are given a moment to do so too.
class RevocationWatch {
 public:
  // Processes that have no credentials, as in a rehearsal, keep no keyring, and nothing waits for them.
  RevocationWatch(const Site& site, ClusterId cluster) : site_(site), needed_(cluster != ClusterId()) {}

  void take(NodeId from, const RevocationsStored& stored) { stored_[from] = stored; }
  // It may come back with another disk.
  void disconnected(NodeId peer) { stored_.erase(peer); }
  // `keyring` is the committed one.
  void advance(Time now, const Keyring& keyring);

  // Whether that holds for all of its revocations.
  [[nodiscard]] bool all_stored(Time now) const;
  // What they have waited for beyond that moment. Empty if nothing.
  [[nodiscard]] std::string why_waiting(Time now) const;

 private:
  [[nodiscard]] std::vector<NodeId> lacking() const;

  const Site& site_;
  bool needed_;
  std::map<NodeId, RevocationsStored> stored_;
  Time latest_;  // The date of the keyring's last revocation, or 0.
  Time patient_until_ = kLongAgo;
};

}  // namespace heliostat
