#pragma once

#include <algorithm>
#include <cstddef>
#include <span>

namespace heliostat {

inline constexpr std::size_t kCacheLineBytes = 64;

// Starts to bring the first items into the cache. Past those, the processor's own prefetching takes over.
template <class T, std::size_t kExtent>
[[gnu::always_inline]] inline void prefetch(std::span<T, kExtent> items) {
  constexpr std::size_t kMostBytes = 32 * kCacheLineBytes;
  const std::span<const std::byte> bytes = std::as_bytes(items);
  for (std::size_t at = 0; at < std::min(bytes.size(), kMostBytes); at += kCacheLineBytes) {
    __builtin_prefetch(&bytes[at]);
    asm volatile("");  // Or g++ deletes the loop as having no effect.
  }
}

// Calls `visit` on each item in order, and `load` on each kAhead items earlier, so that cache misses overlap.
template <std::size_t kAhead>
[[gnu::always_inline]] inline void for_each_ahead(const auto& items, auto&& load, auto&& visit) {
  const std::size_t size = items.size();
  for (std::size_t at = 0; at < std::min(size, kAhead); ++at) load(items[at]);
  for (std::size_t at = 0; at < size; ++at) {
    if (at + kAhead < size) load(items[at + kAhead]);
    visit(items[at]);
  }
}

}  // namespace heliostat
