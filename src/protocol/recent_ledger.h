#pragma once

#include <deque>

#include "protocol/ledger.h"

namespace heliostat {

// Remembers a ledger's past, so that one question tells any observer what a node has dropped of late.
class RecentLedger {
 public:
  static constexpr Duration kWindow = 10s;

  // Call it at least once a second.
  void note(Time now, const Ledger& ledger) {
    if (now < copies_.back().first + 1s) return;
    copies_.emplace_back(now, ledger);
    while (copies_[1].first <= now - kWindow) copies_.pop_front();
  }

  // What the ledger has gained in the window, and in up to a second before it.
  [[nodiscard]] RecentBytes growth(const Ledger& ledger) const {
    const Ledger& then = copies_.front().second;
    RecentBytes bytes;
    for (const Path path : all_values<Path>())
      bytes.delivered += ledger.delivered[path] - then.delivered[path];
    for (const DropCause cause : all_values<DropCause>())
      bytes.dropped[cause] += ledger.dropped[cause] - then.dropped[cause];
    return bytes;
  }

 private:
  std::deque<std::pair<Time, Ledger>> copies_{{kLongAgo, Ledger()}};
};

}  // namespace heliostat
