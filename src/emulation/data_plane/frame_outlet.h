#pragma once

#include "protocol/traffic.h"

namespace heliostat {

// Where a host's ToRs put what they send and relay. A host's Dispatcher takes it through the spines, and the
// fast engine hands it straight to its receivers.
class FrameOutlet {
 public:
  virtual ~FrameOutlet() = default;

  // `cargo` may be of any size, and for kAllTors.
  virtual void send(TorId src, Path path, Cargo cargo) = 0;
  virtual void send(SpineId spine, const CircuitFrame& frame) = 0;
  virtual void send(FlowNote note) = 0;
  // Both pass on a frame that has reached a ToR other than its destination.
  virtual void relay(const RotorFrame& frame) = 0;
  virtual void relay(StaticFrame frame) = 0;
  // For cargo over other pairs' circuits, at the end of its first hop or the start of its last.
  virtual void relay(TorId here, Cargo cargo) = 0;
};

}  // namespace heliostat
