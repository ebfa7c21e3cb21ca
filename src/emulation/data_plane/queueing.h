#pragma once

#include "base/units.h"

namespace heliostat {

inline double byte_nanos_in(Bytes bytes, Duration span) {
  return static_cast<double>(bytes.value) * static_cast<double>(span.count());
}

// The sum of the time that bytes have waited. By Little's law, that is also the area under a queue's length.
class Queueing {
 public:
  void add(Bytes bytes, Duration wait) { byte_nanos_ += static_cast<__int128>(bytes.value) * wait.count(); }
  void add(const Queueing& other) { byte_nanos_ += other.byte_nanos_; }
  [[nodiscard]] double byte_nanos() const { return static_cast<double>(byte_nanos_); }
  // It wraps, as counters do.
  [[nodiscard]] std::uint64_t mib_us() const {
    return static_cast<std::uint64_t>((byte_nanos_ >> 20) / 1000);
  }

 private:
  __int128 byte_nanos_ = 0;
};

}  // namespace heliostat
