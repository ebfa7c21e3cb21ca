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

  // A port's marks of the two kinds come and go independently.
  enum class Kind : std::uint8_t { kOwn, kInherited };

  void mark(Kind kind, SwitchPort port) {
    if (!kept()) return;
    std::uint8_t& byte = bytes_[port.tor.value];
    if ((byte & bits_of(kind)) == 0) marked(kind).push_back(port.tor);
    byte |= bits_of(kind) & bits_of_side(port.receives);
  }
  void clear(Kind kind) {
    for (const TorId tor : marked(kind)) bytes_[tor.value] &= ~bits_of(kind);
    marked(kind).clear();
  }

  static std::vector<SwitchPort> read(std::span<const std::uint8_t> bytes) {
    std::vector<SwitchPort> ports;
    for (std::size_t tor = 0; tor < bytes.size(); ++tor) {
      for (const bool receives : {false, true}) {
        if ((bytes[tor] & bits_of_side(receives)) != 0) ports.push_back({TorId(tor), receives});
      }
    }
    return ports;
  }

 private:
  static unsigned bits_of(Kind kind) { return kind == Kind::kOwn ? 0b0011 : 0b1100; }
  static unsigned bits_of_side(bool receives) { return receives ? 0b1010 : 0b0101; }
  std::vector<TorId>& marked(Kind kind) { return kind == Kind::kOwn ? own_ : inherited_; }

  std::span<std::uint8_t> bytes_;
  std::size_t offset_ = 0;
  std::vector<TorId> own_;
  std::vector<TorId> inherited_;
};

}  // namespace heliostat
