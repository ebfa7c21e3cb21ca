#pragma once

#include <string>

#include "control/planner/board.h"
#include "control/planner/effort.h"

namespace heliostat::planning {

// The part of a planner that differs between policies: which circuits to draft for the demand.
class Strategy : public BoardListener {
 public:
  // Changes the board's draft. Returns whether the spines it changed go dark as a whole.
  virtual bool draft(Effort& effort) = 0;
  // While paused, draft() is not called, and nothing may pile up.
  virtual void set_paused(bool /*paused*/) {}
  // Whether a new pair of this sender would be given idle ports at once.
  [[nodiscard]] virtual bool places_at_once(TorId /*src*/) const { return false; }
  // Which of the `idle` lanes it would be given, if these are the empty ports of its sender and its receiver.
  [[nodiscard]] virtual Lane choose_lane(TorPair /*pair*/, LaneSet idle, LaneSet /*from*/,
                                         LaneSet /*to*/) const {
    return first(idle);
  }
  // Why a pair whose ToRs are not stale still waits for a circuit, as a sentence.
  [[nodiscard]] virtual std::string why_waiting(Time now, TorPair pair) const = 0;
};

}  // namespace heliostat::planning
