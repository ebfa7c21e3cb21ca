#pragma once

#include <string>

#include "control/planner/board/board.h"

namespace heliostat::planning {

// The part of a planner that differs between policies: which circuits to draft for the demand.
class Strategy {
 public:
  virtual ~Strategy() = default;

  // Has the board review its news, and changes its draft. Returns whether the spines that it changed go dark
  // as a whole.
  virtual bool draft(Effort& effort) = 0;
  // While paused, draft() is not called.
  virtual void set_paused(bool /*paused*/) {}
  // Why a pair whose ToRs are not stale still waits for a circuit, as a sentence.
  [[nodiscard]] virtual std::string why_waiting(Time now, TorPair pair) const = 0;
};

}  // namespace heliostat::planning
