#pragma once

#include "protocol/node.h"

namespace heliostat {

// Keeps one collector's updates to one replica within its part of that replica's packet budget. A
// connection's pace cannot, as it sends every byte that it is given. While an update waits here, a ToR's
// newer row replaces its older one.
class UpdatePace {
 public:
  // Nothing waits until the size of a packet is known.
  UpdatePace() = default;
  UpdatePace(const Site& site, std::size_t packet_bytes);

  [[nodiscard]] Time due() const { return due_; }
  // Whether at least half of the share that can be saved up is unused.
  [[nodiscard]] bool has_spare(Time now) const;
  // Whether less than a quarter is, so that updates may soon have to wait.
  [[nodiscard]] bool runs_short(Time now) const;
  void sent(Time now, const Message& update);

 private:
  std::int64_t packet_bytes_ = 1;
  Duration per_packet_{};
  Duration longest_wait_{};
  Time due_ = kLongAgo;
};

}  // namespace heliostat
