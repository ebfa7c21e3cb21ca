// What a state machine asks of its disk. The live runtime and the simulator both carry these out.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <utility>

namespace heliostat {

// Every file in a node's data folder at boot, by name.
using DiskImage = std::map<std::string, std::string>;

struct DiskOp {
  enum class Kind {
    kWrite,    // Puts `bytes` at `offset`, creating the file if that is 0. Power loss may tear it.
    kReplace,  // Makes `bytes` the whole file. Power loss leaves the old file or the new one.
    kRemove,
  };
  // Operations finish in order within a lane, and in no order between lanes. Queued writes share a sync.
  enum class Lane { kLog, kBackground };

  std::uint64_t id = 0;
  Kind kind = Kind::kWrite;
  Lane lane = Lane::kLog;
  std::string file;
  std::uint64_t offset = 0;
  std::string bytes;
  // If set, it makes the bytes, on any thread, so that a large file costs the node's own loop nothing.
  std::function<std::string()> make_bytes;

  // Whoever carries the operation out calls this first.
  void prepare() {
    if (make_bytes) bytes = std::exchange(make_bytes, nullptr)();
  }
};

// Sent once for each operation. With no error, its effect is durable, the folder entry included.
struct DiskDone {
  std::uint64_t id = 0;
  std::string error;
};

}  // namespace heliostat
