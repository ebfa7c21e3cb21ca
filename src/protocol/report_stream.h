// A host's reports as they cross one connection between machines: each row says only how it differs from the
// last row of its ToR on that connection. Nodes see whole reports at both ends.
//
// A change names the row that it starts from, so a reader that has missed a report can tell. It then loses
// reports, which any may be, until the writer has started afresh.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "protocol/node.h"

namespace heliostat {

// Packing costs both ends some time for each row, which pays only where packets are scarce.
inline bool packs_reports(const Site& site) { return site.packet_budget > 0; }

class ReportPacker {
 public:
  // Appends to `out`.
  void pack(const Reports& reports, std::string& out, ClusterVersion version = oldest_version());

 private:
  boost::unordered_flat_map<TorId, StampedRow> sent_;
};

class ReportUnpacker {
 public:
  // The site outlives this.
  ReportUnpacker(const Site& site, HostId host) : site_(&site), host_(host) {}

  // Empty if the reports build on one that was missed. An error if they are malformed.
  Result<std::optional<Reports>> unpack(std::string_view bytes);

 private:
  const Site* site_;
  HostId host_;
  boost::unordered_flat_map<TorId, StampedRow> known_;  // Only of that host's ToRs.
};

}  // namespace heliostat
