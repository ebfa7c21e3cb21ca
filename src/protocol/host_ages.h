// How a collector tells a replica the ages of its hosts' rows. Most reports change nothing about a host but
// its age, so a host is named in full only when more has changed, and otherwise by an AgeRenewal. The replica
// reads exactly what the collector wrote, provided that it has had every update since the last whole one.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <vector>

#include "protocol/reports.h"

namespace heliostat {

// A collector's end, for one replica.
class AgeWriter {
 public:
  void write(const HostAge& age, DemandUpdate& update);
  // Call it before writing to a whole update.
  void forget() { told_.clear(); }

 private:
  boost::unordered_flat_map<HostId, HostAge> told_;
};

// A replica's end, for one collector.
class AgeReader {
 public:
  // All the ages that the update gives, valid until the next call. If an update has been missed, renewals are
  // left out, as they may follow on from a HostAge that was lost.
  const std::vector<HostAge>& read(const DemandUpdate& update, bool has_gap);

 private:
  boost::unordered_flat_map<HostId, HostAge> known_;
  std::vector<HostAge> ages_;
};

}  // namespace heliostat
