#pragma once

#include "drivers/linux/firewall_watch.h"
#include "drivers/linux/nft_table.h"
#include "drivers/linux/tor_links.h"

namespace heliostat {

// Counts the packets that enter a Linux ToR from other racks, before and after its firewall. It has a table
// of the inet family, which changes no packet.
class FirewallCounts {
 public:
  struct Period {
    std::vector<BySort<RackArrivals>> uplinks;
    BySort<RackArrivals> statics{};
  };

  static Result<FirewallCounts> load(const RealTor& tor, TorId self, const TorLinks& links);

  // Since the last call. Fails if the table must be loaded again.
  Result<Period> read(const TorLinks& links);

 private:
  using Counts = BySort<std::map<std::string, ByteCounter>>;  // By interface.

  Result<Counts> read_sets(std::string_view place);

  NftTable table_;
  std::vector<std::pair<std::string, unsigned>> interfaces_;  // With their indexes.
  Counts came_;
  Counts passed_;  // As read before `came_`.
};

}  // namespace heliostat
