#pragma once

#include <span>
#include <vector>

#include "fabric/circuit.h"

namespace heliostat {

// The ports of one device that a Set may still change, or whose reports are in doubt. They are kept in memory
// that outlasts the process, so that a mark costs no system call, and is there however the agent ends.
// Not thread-safe.
class PortMarks {
 public:
  PortMarks() = default;
  // `bytes` are zero, one for each TorId, and begin at `offset` in that memory.
  PortMarks(std::span<std::uint8_t> bytes, std::size_t offset) : bytes_(bytes), offset_(offset) {}

  // If not, it has no memory, and its marks go nowhere.
  [[nodiscard]] bool kept() const { return !bytes_.empty(); }
  [[nodiscard]] std::size_t offset() const { return offset_; }

  void mark(SwitchPort port) {
    if (!kept()) return;
    std::uint8_t& byte = bytes_[port.tor.value];
    if (byte == 0) marked_.push_back(port.tor);
    byte |= bit_of(port.receives);
  }
  void clear() {
    for (const TorId tor : marked_) bytes_[tor.value] = 0;
    marked_.clear();
  }

  static std::vector<SwitchPort> read(std::span<const std::uint8_t> bytes) {
    std::vector<SwitchPort> ports;
    for (std::size_t tor = 0; tor < bytes.size(); ++tor) {
      for (const bool receives : {false, true}) {
        if ((bytes[tor] & bit_of(receives)) != 0) ports.push_back({TorId(tor), receives});
      }
    }
    return ports;
  }

 private:
  static std::uint8_t bit_of(bool receives) { return receives ? 2 : 1; }

  std::span<std::uint8_t> bytes_;
  std::size_t offset_ = 0;
  std::vector<TorId> marked_;
};

}  // namespace heliostat
