#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "protocol/node.h"

namespace heliostat {

// A running hash. It tells runs apart, and is no defence against forgery.
class Digest {
 public:
  void add(std::string_view bytes);
  void add(std::uint64_t number);
  // Returns its size on the wire.
  Bytes add(Time at, NodeId to, const Message& message);
  void add(Time at, const DiskOp& op);

  [[nodiscard]] std::uint64_t value() const { return value_; }

 private:
  std::uint64_t value_ = 0;
};

}  // namespace heliostat
