#pragma once

#include "fabric/topology.h"
#include "protocol/ingress.h"

namespace heliostat {

// A host's links to the spines, as its data plane sees them.
class UplinkPorts {
 public:
  virtual ~UplinkPorts() = default;

  // Spines with no open session or that have gone quiet, and ToRs that the spines cannot reach.
  [[nodiscard]] virtual const Outages& outages() const = 0;
  // What is added here leaves in one message at the end of this tick. If the session is closed by then,
  // the link layer counts it as dropped.
  virtual Traffic& traffic_for(SpineId spine) = 0;
};

}  // namespace heliostat
