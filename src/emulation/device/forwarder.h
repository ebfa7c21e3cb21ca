#pragma once

#include <span>

#include "fabric/circuit.h"

namespace heliostat {

// What makes an emulated device carry real packets. Every port starts dark. One thread at a time.
class Forwarder {
 public:
  // What enters by input `a` leaves by output `b`. If `b` is kNoTor, it is
  // discarded.
  struct Path {
    TorId a;
    TorId b;

    friend bool operator==(const Path&, const Path&) = default;
  };

  virtual ~Forwarder() = default;

  // Returns once the changes are in force. The device calls it before it answers a Set, and before it says
  // "tuned", unless transceivers take time to lock.
  virtual void forward(std::span<const Path> changes) = 0;
};

}  // namespace heliostat
