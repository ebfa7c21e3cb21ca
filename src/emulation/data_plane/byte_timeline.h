#pragma once

#include <utility>
#include <vector>

#include "emulation/data_plane/rounds.h"
#include "protocol/record.h"

namespace heliostat {

// Enters a host's accepted and delivered bytes in its ledger, and remembers in which round they moved. A
// process that was held up counts many rounds' bytes at once, so when they were counted does not tell.
class ByteTimeline {
 public:
  // The ledger outlives this.
  ByteTimeline(const Fabric& fabric, Ledger& ledger) : rounds_(fabric), ledger_(ledger) {}

  // They came evenly between the two times.
  void accept(Time start, Time end, Bytes bytes);
  void deliver(std::int64_t round, Path path, Bytes bytes);

  // What has been entered since the last call.
  std::vector<BytesMoved> take() { return std::exchange(entries_, {}); }
  // The entries that it has looked at so far.
  [[nodiscard]] std::int64_t work() const { return work_; }

 private:
  BytesMoved& entry(std::int64_t round);

  Rounds rounds_;
  Ledger& ledger_;
  std::vector<BytesMoved> entries_;  // In order of time.
  std::int64_t newest_ = 0;          // No entry is of a later round.
  std::int64_t work_ = 0;
};

}  // namespace heliostat
