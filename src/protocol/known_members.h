#pragma once

#include "protocol/node.h"

namespace heliostat {

// The members, according to the newest leader whose record has been seen.
class KnownMembers {
 public:
  void take(const Record& record) {
    if (!record.leading || record.term < term_) return;
    term_ = record.term;
    members_ = record.members;
  }
  // No leader speaks to such a controller, so it never says that it is ready.
  [[nodiscard]] bool leave_out(NodeId node) const {
    return node.role == Role::kController && !members_.empty() && !members_.has(ReplicaId(node.index));
  }

 private:
  Token term_;
  ReplicaSet members_;
};

}  // namespace heliostat
