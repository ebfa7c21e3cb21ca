#pragma once

#include <atomic>
#include <string_view>

#include "runtime/system/shared_memory.h"

namespace heliostat {

// A stream of bytes from one process to another, through shared memory. Each end has a Ring of its own, and
// either only writes or only reads. Neither ever waits for the other, and nothing that one stores can make
// the other touch memory outside the ring.
class Ring {
 public:
  static constexpr std::size_t kCapacity = 256 << 10;

  static Result<Descriptor> make_file() { return SharedMemory::make_file(sizeof(Shared)); }
  static Result<Ring> open(const Descriptor& file) {
    return Ring(HELIO_TRY(SharedMemory::map(file, sizeof(Shared))));
  }

  // For the writer. Returns how many bytes there was room for.
  std::size_t write(std::string_view bytes);
  [[nodiscard]] bool has_room() const { return own_count_ - shared().taken < kCapacity; }

  // For the reader.
  std::size_t read(std::span<char> into);
  [[nodiscard]] bool has_bytes() const { return shared().written != own_count_; }
  [[nodiscard]] bool writer_wants_room() const { return shared().wants_room != 0; }

 private:
  struct Shared {
    std::atomic<std::uint64_t> written;
    std::atomic<std::uint64_t> taken;
    // The place in the stream of the byte that lies first in `bytes`. It moves only while the ring is empty.
    std::atomic<std::uint64_t> origin;
    std::atomic<std::uint64_t> wants_room;
    std::array<char, kCapacity> bytes;
  };

  explicit Ring(SharedMemory memory) : memory_(std::move(memory)) {}

  [[nodiscard]] Shared& shared() const { return memory_.as<Shared>(); }
  [[nodiscard]] std::size_t own_offset() const {
    return (own_count_ - shared().origin.load(std::memory_order_relaxed)) % kCapacity;
  }

  SharedMemory memory_;
  std::uint64_t own_count_ = 0;  // Of the bytes that this end has written or read.
};

}  // namespace heliostat
