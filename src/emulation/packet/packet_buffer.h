#pragma once

#include <vector>

#include "emulation/packet/packet.h"

namespace heliostat::packet {

// The memory that a ToR's queues share: linked cells, as in a switch chip. The cell freed last is used next,
// and an empty queue costs 16 bytes, which keeps a fabric's tens of thousands of queues in the processor's
// cache.
class PacketBuffer {
 public:
  class Queue {
   public:
    [[nodiscard]] bool empty() const { return bytes_ == Bytes(); }
    [[nodiscard]] Bytes bytes() const { return bytes_; }

   private:
    friend PacketBuffer;
    Bytes bytes_;
    std::uint32_t oldest_ = 0;
    std::uint32_t newest_ = 0;
  };

  [[nodiscard]] Bytes held() const { return held_; }

  void push(Queue& queue, const Packet& packet) {
    if (free_.empty()) {
      free_.push_back(static_cast<std::uint32_t>(cells_.size()));
      cells_.emplace_back();
    }
    const std::uint32_t cell = free_.back();
    free_.pop_back();
    cells_[cell] = {.packet = packet, .older = queue.newest_};
    (queue.empty() ? queue.oldest_ : cells_[queue.newest_].newer) = cell;
    queue.newest_ = cell;
    queue.bytes_ += packet.bytes();
    held_ += packet.bytes();
  }

  // The queue must not be empty.
  [[nodiscard]] const Packet& oldest(const Queue& queue) const { return cells_[queue.oldest_].packet; }
  Packet pop_oldest(Queue& queue) {
    const std::uint32_t cell = std::exchange(queue.oldest_, cells_[queue.oldest_].newer);
    __builtin_prefetch(&cells_[queue.oldest_]);  // Waiting for it was a third of the engine's time.
    return release(queue, cell);
  }
  Packet pop_newest(Queue& queue) {
    return release(queue, std::exchange(queue.newest_, cells_[queue.newest_].older));
  }

 private:
  struct alignas(32) Cell {
    Packet packet;
    std::uint32_t older = 0;
    std::uint32_t newer = 0;
  };

  Packet release(Queue& queue, std::uint32_t cell) {
    const Packet& packet = cells_[cell].packet;
    queue.bytes_ -= packet.bytes();
    held_ -= packet.bytes();
    free_.push_back(cell);
    return packet;
  }

  std::vector<Cell> cells_;
  std::vector<std::uint32_t> free_;
  Bytes held_;
};

using PacketQueue = PacketBuffer::Queue;

}  // namespace heliostat::packet
