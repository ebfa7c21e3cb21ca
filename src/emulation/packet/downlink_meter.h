#pragma once

#include <algorithm>

#include "emulation/packet/packet.h"
#include "fabric/fabric.h"

namespace heliostat::packet {

// A leaky bucket, which tells whether packets have filled nine tenths of a ToR's rotor downlinks over the
// last few slots. One relay's queue cannot tell that, as uneven slots fill it while others have room.
class DownlinkMeter {
 public:
  explicit DownlinkMeter(const Fabric& fabric)
      : leak_(std::max(fabric.rotor_link() * static_cast<std::int64_t>(fabric.rotors.spines) * 9 / 10,
                       Rate(1))),
        depth_(2 * fabric.rotors.slot) {}

  void count(Picos now, Bytes bytes) {
    empty_at_ = std::clamp(empty_at_, now, now + (2 * depth_)) + time_to_send(bytes, leak_);
  }
  [[nodiscard]] bool full(Picos now) const { return empty_at_ > now + depth_; }

 private:
  Rate leak_;
  Picos depth_;
  Picos empty_at_{};
};

}  // namespace heliostat::packet
