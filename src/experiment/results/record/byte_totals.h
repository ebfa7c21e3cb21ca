#pragma once

#include <numeric>

#include "protocol/ledger.h"

namespace heliostat {

// The growth of one ledger over some time, or a sum of such.
struct ByteTotals {
  Bytes accepted;
  EnumArray<Path, Bytes> delivered;
  EnumArray<DropCause, Bytes> dropped;
  std::uint64_t dark_link_packets = 0;

  void add_growth(const Ledger& before, const Ledger& after) {
    accepted += after.accepted - before.accepted;
    for (const Path path : all_values<Path>())
      delivered[path] += after.delivered[path] - before.delivered[path];
    for (const DropCause cause : all_values<DropCause>())
      dropped[cause] += after.dropped[cause] - before.dropped[cause];
    dark_link_packets += after.dark_link_packets - before.dark_link_packets;
  }

  [[nodiscard]] Ledger as_ledger() const {
    Ledger ledger{.dark_link_packets = dark_link_packets};
    ledger.accepted += accepted;
    for (const Path path : all_values<Path>()) ledger.delivered[path] += delivered[path];
    for (const DropCause cause : all_values<DropCause>()) ledger.dropped[cause] += dropped[cause];
    return ledger;
  }

  [[nodiscard]] Bytes all_delivered() const {
    return std::accumulate(delivered.items.begin(), delivered.items.end(), Bytes());
  }
  [[nodiscard]] Bytes all_dropped() const {
    return std::accumulate(dropped.items.begin(), dropped.items.end(), Bytes());
  }
};

}  // namespace heliostat
