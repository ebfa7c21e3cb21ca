#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <queue>

#include "emulation/data_plane/server_downlinks.h"
#include "fabric/fabric.h"
#include "protocol/event_log.h"
#include "protocol/traffic.h"

namespace heliostat {

// The flows with no duration that are bound for one ToR. A flow is finished when its source has sent it all,
// and this ToR, sharing its capacity equally among its flows, could have taken it all. Bytes that come sooner
// are held, which stands for the back-pressure that would have kept them at their servers. Senders
// would then have used whichever paths had room at this ToR, so such bytes are counted under those.
class FlowSink {
 public:
  FlowSink(const Fabric& fabric, Ledger& ledger, EventLog& events);

  void note(const FlowNote& note);
  void hold(Path path, Bytes bytes);
  // All flows that began before `until` should have been noted.
  void settle(Time until, Rate capacity);

  [[nodiscard]] bool idle() const {
    return starts_.empty() && share_.empty() && servers_.waiting() == Bytes() && held() == Bytes();
  }
  [[nodiscard]] Bytes held() const;
  [[nodiscard]] bool forgettable() const {
    return idle() && half_done_.empty() && servers_.forgettable() && served_ == Bytes();
  }

 private:
  struct Start {
    Time at;
    FlowId flow;
    Bytes bytes;
    ServerEnds servers;
    friend auto operator<=>(const Start&, const Start&) = default;
  };
  using SourceEnd = std::pair<Time, FlowId>;
  // When one of a flow's two ends was done with it.
  struct Done {
    Time at;
    Duration travel{};
    std::optional<Bytes>
        ahead_from;  // The share's level when the source was done and this ToR still at work.
  };

  void serve(Time until, Rate capacity);
  void serve_stretch(Time until, Rate capacity);
  // `served` is the flow's size if this ToR has served it.
  void done(FlowId flow, Done end, Bytes served = Bytes());
  void deliver();
  void recount(EnumArray<Path, Bytes>& parts, Bytes recounted, Bytes last_bytes) const;

  const Fabric& fabric_;
  Ledger& ledger_;
  ServerDownlinks servers_;
  std::priority_queue<Start, std::vector<Start>, std::greater<>> starts_;
  std::priority_queue<SourceEnd, std::vector<SourceEnd>, std::greater<>> source_ends_;
  FlowShare share_;
  std::int64_t ahead_ = 0;  // Of those flows.
  boost::unordered_flat_map<FlowId, Done, FlowHash> half_done_;
  Time clock_;
  Time served_at_;
  Bytes served_;      // And not yet delivered.
  Bytes held_back_;   // The part of that which was served to flows whose source was done first.
  Bytes last_bytes_;  // The part of that, in turn, which no static route would have taken.
  EnumArray<Path, Bytes> held_;
};

}  // namespace heliostat
