#include "runtime/net/ring.h"

#include <algorithm>

namespace heliostat {

std::size_t Ring::write(std::string_view bytes) {
  Shared& ring = shared();
  const std::size_t held = std::min<std::uint64_t>(own_count_ - ring.taken, kCapacity);
  // Starting again at the front keeps most rings to one page, which stays in the cache.
  if (held == 0) ring.origin.store(own_count_, std::memory_order_relaxed);
  const std::size_t count = std::min(bytes.size(), kCapacity - held);
  const std::size_t offset = own_offset();
  const std::size_t before_end = std::min(count, kCapacity - offset);
  std::copy_n(bytes.begin(), before_end, ring.bytes.data() + offset);
  std::copy_n(bytes.data() + before_end, count - before_end, ring.bytes.data());
  ring.wants_room.store(count < bytes.size() ? 1 : 0, std::memory_order_relaxed);
  ring.written = own_count_ += count;
  return count;
}

std::size_t Ring::read(std::span<char> into) {
  Shared& ring = shared();
  const std::size_t count = std::min<std::uint64_t>({ring.written - own_count_, kCapacity, into.size()});
  if (count == 0) return 0;
  const std::size_t offset = own_offset();
  const std::size_t before_end = std::min(count, kCapacity - offset);
  std::copy_n(ring.bytes.data() + offset, before_end, into.data());
  std::copy_n(ring.bytes.data(), count - before_end, into.data() + before_end);
  ring.taken = own_count_ += count;
  return count;
}

}  // namespace heliostat
