// The [consensus] section of a fabric file.
#pragma once

#include "base/id_limits.h"
#include "base/units.h"

namespace heliostat {

struct ConsensusSettings {
  std::size_t replicas = 5;
  Duration election_timeout = 30ms;
  std::size_t snapshot_every_kib = 4096;
  std::int64_t quick_timeout_percent = 40;
  Duration replace_after = 20s;

  static void keys(auto& self, auto& key) {
    key("replicas", self.replicas, 1, kMaxReplicas, "Number of controller replicas at first start");
    key("election_timeout_ms", self.election_timeout, 5ms, 60s,
        "Silence from the leader that starts an election");
    key("quick_timeout_percent", self.quick_timeout_percent, 40, 100,
        "Share of that which is enough while a busy leader has been punctual");
    key("replace_after_ms", self.replace_after, 0ms, 24h,
        "Silence after which a spare takes a voter's place; 0 means never");
    key("snapshot_every_kib", self.snapshot_every_kib, 1, 65536, "Growth of the log between snapshots");
  }
};

}  // namespace heliostat
