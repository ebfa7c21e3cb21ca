#pragma once

#include "faults/devices.h"

namespace heliostat::faults {

// While fibres and devices stay broken, each job has its circuits wherever the rest has room for them, and
// the leader counts the others as dark. What works is read from the optics, and not from any agent.
class FailoverCheck : public Witness {
 public:
  FailoverCheck(const Site& site, const History& history, const Devices& devices, Coverage& coverage)
      : site_(site), history_(history), devices_(devices), coverage_(coverage) {}

  void sent(Time now, Life from, NodeId to, const Message& message) override;

  // Call once all processes have long been well, and no request has come.
  void review() const;

 private:
  [[nodiscard]] bool has_room_for(const Circuit& wanted, std::span<const Circuit> fixed) const;
  [[nodiscard]] std::vector<Circuit> fixed_beside(const Circuit& own) const;

  const Site& site_;
  const History& history_;
  const Devices& devices_;
  Coverage& coverage_;
  std::vector<ReservationView> views_;  // By the last leader that spoke.
};

}  // namespace heliostat::faults
