#pragma once

#include "faults/skewed_clock.h"
#include "protocol/node.h"

namespace heliostat::faults {

// One boot of one node.
struct Life {
  NodeId node;
  Incarnation incarnation;

  friend auto operator<=>(const Life&, const Life&) = default;
};

// Sees what crosses the edge of every node, and nothing inside. Times are true times, which no node knows.
// Calls come in causal order, and in time order to within a hop.
class Witness {
 public:
  virtual ~Witness() = default;

  virtual void booted(Time /*now*/, Life /*life*/, const DiskImage& /*disk*/) {}
  // `last` is what the node would have told an observer at that instant.
  virtual void died(Time /*now*/, Life /*life*/, const Record& /*last*/) {}
  virtual void synced(NodeId /*node*/, const DiskOp& /*op*/) {}
  virtual void clock_jumped(Time /*now*/, NodeId /*node*/) {}
  // At boot, and after each jump.
  virtual void clock_set(Time /*now*/, Life /*life*/, const SkewedClock& /*clock*/) {}
  // After each tick, before the messages that it sent are shown.
  virtual void ticked(Time /*now*/, Life /*life*/) {}
  virtual void sent(Time /*now*/, Life /*from*/, NodeId /*to*/, const Message& /*message*/) {}
  virtual void received(Time /*now*/, Life /*to*/, NodeId /*from*/, const Message& /*message*/) {}
};

// Passes each call on to several witnesses, in the order that they joined.
class Witnesses {
 public:
  void join(Witness& witness) { all_.push_back(&witness); }

  template <class Call, class... Args>
  void tell(Call call, const Args&... args) const {
    for (Witness* witness : all_) (witness->*call)(args...);
  }

 private:
  std::vector<Witness*> all_;
};

}  // namespace heliostat::faults
