#pragma once

#include <algorithm>
#include <string>

#include "base/ids.h"
#include "fabric/settings/control.h"

namespace heliostat {

// What a gateway tells its hosts of each switch: whether it is connected, and for how many beats it has been
// silent. A connection can outlast its link by seconds. On the wire it is a byte for each switch.
class Hearing {
 public:
  static constexpr int kSilentBeats = 6;  // About `quiet_after`.
  static Duration beat(const ControlSettings& control) { return control.heartbeat() * 3 / 4; }

  Hearing() = default;
  explicit Hearing(std::string_view bytes) : bytes_(bytes) {}

  [[nodiscard]] bool is_connected(SpineId spine) const { return byte(spine) > 0; }
  // Only of a switch that is connected.
  [[nodiscard]] int silent_beats(SpineId spine) const { return byte(spine) - 1; }
  [[nodiscard]] bool hears(SpineId spine) const {
    return is_connected(spine) && silent_beats(spine) < kSilentBeats;
  }
  [[nodiscard]] const std::string& bytes() const { return bytes_; }

  void set_silence(SpineId spine, int beats) { set(spine, 1 + std::min(beats, kMostBeats)); }
  void disconnect(SpineId spine) { set(spine, 0); }

 private:
  static constexpr int kMostBeats = 126;

  [[nodiscard]] int byte(SpineId spine) const {
    return spine.value < bytes_.size() ? static_cast<unsigned char>(bytes_[spine.value]) : 0;
  }
  void set(SpineId spine, int value) {
    if (spine.value >= bytes_.size()) bytes_.resize(spine.value + 1);
    bytes_[spine.value] = static_cast<char>(value);
  }

  std::string bytes_;
};

}  // namespace heliostat
