#pragma once

#include "base/ids.h"
#include "base/units.h"

namespace heliostat {

// Where light goes in a demand-aware spine. It knows nothing of epochs, leases or what anyone has been told,
// so it can referee what the agent and the ToRs do.
class Light {
 public:
  virtual ~Light() = default;

  // Whether traffic from `src` has reached `dst` all the time from `since` until now.
  [[nodiscard]] virtual bool carried(TorId src, TorId dst, Time since) const = 0;
  // Whether a fault of the device has cut this circuit while it was lit, and the port has had no other since.
  [[nodiscard]] virtual bool cut(TorId src, TorId dst) const = 0;
};

}  // namespace heliostat
