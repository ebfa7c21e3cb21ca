#pragma once

#include <map>

#include "faults/checks/history.h"
#include "faults/checks/log_check.h"

namespace heliostat::faults {

// Once all is healed, the switches, the ToRs and every replica come to hold the committed schedule. And
// whenever a schedule is reported done, it has been carried out.
class ConvergenceCheck : public Witness {
 public:
  ConvergenceCheck(const LogCheck& log, const History& history, Coverage& coverage)
      : log_(log), history_(history), coverage_(coverage) {}

  void sent(Time now, Life from, NodeId to, const Message& message) override;

  // What differs, going by what the nodes have said since the last call. Empty if nothing does.
  [[nodiscard]] std::string take_difference();
  // Whether a leader has said, since that call, that a change is blocked for want of a fibre.
  [[nodiscard]] bool was_told_of_no_fibre() const;

 private:
  struct Views {
    std::map<NodeId, ControllerStatus> replicas;
    std::set<Circuit> lit;
    std::set<Circuit> installed;
  };

  void answered(const OperatorReply& reply);
  [[nodiscard]] std::string replica_difference(const Views& views) const;

  const LogCheck& log_;
  const History& history_;
  Coverage& coverage_;
  Views views_;
  std::set<Circuit> ever_lit_;
};

}  // namespace heliostat::faults
