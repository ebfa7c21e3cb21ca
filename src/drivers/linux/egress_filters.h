// Finds the filters that the host has put on its interfaces' way out. A diverted packet would miss those that
// come after the steering rules.
#pragma once

#include <limits>
#include <set>

#include "drivers/linux/netlink.h"

namespace heliostat {

inline constexpr std::string_view kSteeringTablePrefix = "heliostat_tor";
// The steering rules have this priority, so that the host's own chains on that interface come first.
inline constexpr int kLastPriority = std::numeric_limits<int>::max();

// One thread at a time.
class EgressFilters {
 public:
  static Result<EgressFilters> open();

  // Reads the nftables chains afresh.
  Result<> read_chains();
  // Names a filter of the interface, such as "a tc filter", or is empty if it has none. If `steered`, the
  // steering rules are on this interface, and only what follows them counts.
  Result<std::string> find(const LinkState& link, bool steered);

 private:
  struct Chain {
    std::string table;
    std::string interface;
    bool wildcard = false;  // `interface` is only how the names begin.
    int priority = 0;
  };

  void take_chain(const nlmsghdr& message);
  Result<bool> has_tc_filter(unsigned interface);

  Netlink route_;
  Netlink netfilter_;
  std::vector<Chain> chains_;
  std::string bridge_table_;  // One that filters what every bridge sends.
};

}  // namespace heliostat
