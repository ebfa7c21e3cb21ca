#pragma once

#include <functional>

#include "fabric/wiring.h"
#include "protocol/node.h"

namespace heliostat {

// Keeps the collectors' planner shards told of the wiring as one leader has proposed it.
class WiringFeed {
 public:
  // `site` outlives this.
  WiringFeed(const Site& site, Token token, Wiring committed);

  void proposed(Time now, const Stage& stage);
  // A collector lacks the wiring.
  void asked(Time now, std::uint32_t collector);
  // The shards may prepare circuits on the spines for which `open` holds.
  Time advance(Time now, const std::function<bool(SpineId)>& open, Outbox& out);

 private:
  struct Shard {
    bool wants_whole = false;
    Time whole_at = kLongAgo;
  };

  const Fabric& fabric_;
  Token token_;
  std::uint64_t sequence_ = 0;
  Wiring wiring_;
  std::vector<Shard> shards_;
  std::vector<SpineId> open_;
  std::vector<Change> unsent_;
  std::size_t unsent_circuits_ = 0;  // Without disconnections, which a recorded stage may list differently.
  Time unsent_since_ = kNever;
  Time sent_at_ = kLongAgo;
};

}  // namespace heliostat
