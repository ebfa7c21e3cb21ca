#pragma once

#include <string>

#include "planner/board.h"
#include "planner/effort.h"

namespace heliostat::planning {

// The part of a planner that differs between policies: which circuits to draft for the demand.
class Strategy : public BoardListener {
 public:
  // Changes the board's draft. Returns whether the spines it changed go dark as a whole.
  virtual bool draft(Effort& effort) = 0;
  virtual void suggest(Time /*now*/, Wire /*wire*/) {}
  // While paused, draft() is not called, and nothing may pile up.
  virtual void set_paused(bool /*paused*/) {}
  // Why a pair whose ToRs are not stale still waits for a circuit, as a sentence.
  [[nodiscard]] virtual std::string why_waiting(Time now, TorPair pair) const = 0;
};

}  // namespace heliostat::planning
