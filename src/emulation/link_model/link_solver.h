#pragma once

#include <functional>

#include "protocol/link_loads.h"

namespace heliostat {

// The link model, as the spine that carries its reports and answers sees it.
class LinkSolver {
 public:
  using Answer = std::function<void(HostId, LoadAnswer)>;

  virtual ~LinkSolver() = default;

  virtual void hear(HostId from, LoadReport report) = 0;
  // Does a slice of the work that is due, and returns when to call it next.
  virtual Time advance(Time now, const Answer& answer) = 0;
};

}  // namespace heliostat
