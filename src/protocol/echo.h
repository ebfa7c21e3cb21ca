// How replicas time their links, to find out which of them is best placed to lead.
#pragma once

#include <optional>

#include "base/units.h"

namespace heliostat {

// What a replica has lately found of its links.
struct Reach {
  std::uint32_t switches = 0;    // The demand-aware switches that answer it,
  std::uint32_t collectors = 0;  // and the collectors.
  Duration delay{};  // What those links, and the ones to a majority of the voters, would add to a retarget.
  std::uint8_t straggling_percent = 0;  // Of their answers, those that came late as if sent a second time.
  std::uint8_t resent_percent = 0;      // Of their round trips, those in which a kernel did send one twice.
  Duration stalled{};                   // For how long the replica itself kept standing still in a second.
  Duration lost{};                      // The same over longer, beyond what is harmless. See own_stalls.h.

  [[nodiscard]] bool well_formed() const {
    return delay >= 0s && delay <= 24h && straggling_percent <= 100 && resent_percent <= 100 &&
           stalled >= 0s && stalled <= 24h && lost >= 0s && lost <= 24h;
  }
};

// What the two ends' transports know of a connection. No stall of a process shows in it.
struct ConnectionState {
  std::uint32_t packets = 0;  // With data, both ways, since it was opened. Both counts wrap.
  std::uint32_t resent = 0;   // Of those, the ones that were copies.
  Duration write_cycle{};     // To which a crowded network has slowed it.

  [[nodiscard]] bool well_formed() const { return write_cycle >= 0s && write_cycle <= 1min; }
};

// A replica's question to a switch, a collector or another replica, which sends it straight back.
struct Echo {
  Time asked_at;  // By the clock of the replica that asks.
  bool is_answer = false;
  // In a leader's question to a voter: the leader's own, if it wants the voter's. In an answer to any
  // replica: the voter's worst of the last second, once it has tried its links for long enough.
  std::optional<Reach> reach;
  std::optional<ConnectionState> connection;  // The transports add it to an answer.

  [[nodiscard]] Echo answer() const { return {asked_at, true}; }
  [[nodiscard]] bool well_formed() const { return is_plausible(asked_at); }
};

}  // namespace heliostat
