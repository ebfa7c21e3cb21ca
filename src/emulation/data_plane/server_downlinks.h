#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <optional>

#include "emulation/data_plane/flow_share.h"
#include "protocol/event_log.h"

namespace heliostat {

struct FlowHash {
  std::size_t operator()(FlowId flow) const { return flow.line; }
};

// The links from one ToR to its servers, each shared equally by the flows that name its server. A flow is
// finished once it has crossed the fabric, and its server's link could have carried it.
class ServerDownlinks {
 public:
  explicit ServerDownlinks(EventLog& events) : events_(events) {}

  // Flows must be added in the order of their starts.
  void add(Time start, FlowId flow, Bytes bytes, std::uint16_t server, Rate speed);
  void serve(Time until);
  // Takes any flow, whether it was added or not.
  void crossed_fabric(FlowId flow, Time at) { part_done(flow, at); }

  [[nodiscard]] Bytes waiting() const { return waiting_; }
  [[nodiscard]] bool forgettable() const { return unfinished_.empty(); }

 private:
  struct Link {
    Rate speed;
    Time clock;
    FlowShare flows;
  };

  void serve(Link& link, Time until);
  void part_done(FlowId flow, Time at);

  EventLog& events_;
  std::map<std::uint16_t, Link> busy_;
  // With the time at which the fabric or the link was done, once one of them is.
  boost::unordered_flat_map<FlowId, std::optional<Time>, FlowHash> unfinished_;
  Bytes waiting_;
};

}  // namespace heliostat
