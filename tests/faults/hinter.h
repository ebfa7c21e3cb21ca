#pragma once

#include "faults/checks/history.h"
#include "faults/scenario.h"

namespace heliostat::faults {

// A process other than the leader that prepares circuits at random, mostly under the right token. It never
// stops, since no hint may keep a cluster from converging.
class Hinter : public Node {
 public:
  static constexpr NodeId kNode{Role::kCollector, 99};

  Hinter(const Fabric& fabric, const History& history, const Boot& boot)
      : fabric_(fabric), history_(history), random_(boot.incarnation.value) {}

  void receive(Time /*now*/, NodeId /*from*/, Message /*message*/, Outbox& /*out*/) override {}

  Time tick(Time now, Outbox& out) override {
    if (now < next_) return next_;
    const SpineId spine(fabric_.first_spine(SpineKind::kDemandAware) +
                        random_.below(fabric_.demand_aware.spines));
    const auto [src, dst] = draw_pair(random_, fabric_);
    const Token term = history_.at(history_.epoch()).term;
    const Token token = random_.chance(0.8) ? term : Token(random_.below(term.value + 3));
    out.send(node_of(spine), SwitchPrepare{token, history_.epoch(), {{spine, src, dst}}});
    return next_ = now + random_.between(0ms, 3ms);
  }

 private:
  const Fabric& fabric_;
  const History& history_;
  Random random_;
  Time next_;
};

}  // namespace heliostat::faults
