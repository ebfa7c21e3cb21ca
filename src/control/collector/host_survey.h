#pragma once

#include <deque>
#include <set>
#include <vector>

#include "protocol/node.h"

namespace heliostat {

// Asks a collector's hosts for their records over the connections that they have anyway, and answers clients
// with all of them at once. A client would need seconds to shake hands with thousands of hosts itself.
class HostSurvey {
 public:
  // Clients that ask about the drops of the same time share the hosts' answers, even if those are under way.
  // If too many other times are asked about, the client gets no answer.
  void wanted_by(NodeId client, Duration drops_ago);
  [[nodiscard]] bool is_due(Time now) const;
  // Call it when is_due().
  void begin(Time now, const std::vector<HostId>& hosts, Outbox& out);
  void take(HostId host, Record record);
  Time advance(Time now, Outbox& out);

 private:
  struct Question {
    Duration drops_ago{};
    std::set<NodeId> clients;
  };

  std::deque<Question> questions_;  // The first may be under way.
  std::set<HostId> awaited_;
  HostRecords found_;
  bool under_way_ = false;
  Time began_at_ = kLongAgo;
};

}  // namespace heliostat
