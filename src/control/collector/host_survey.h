#pragma once

#include <set>
#include <vector>

#include "protocol/node.h"

namespace heliostat {

// Asks a collector's hosts for their records over the connections that they have anyway, and answers clients
// with all of them at once. A client would need seconds to shake hands with thousands of hosts itself.
class HostSurvey {
 public:
  // A client that comes while the hosts are being asked shares their answers.
  void wanted_by(NodeId client) { clients_.insert(client); }
  [[nodiscard]] bool is_due(Time now) const;
  // Call it when is_due().
  void begin(Time now, const std::vector<HostId>& hosts, Outbox& out);
  void take(HostId host, Record record);
  Time advance(Time now, Outbox& out);

 private:
  std::set<NodeId> clients_;
  std::set<HostId> awaited_;
  HostRecords found_;
  bool under_way_ = false;
  Time began_at_ = kLongAgo;
};

}  // namespace heliostat
