#include "cli/allocator.h"

#ifdef HELIOSTAT_MIMALLOC
#include <mimalloc.h>

#include <cstring>
#include <vector>
#endif

namespace heliostat {

void prefer_huge_pages() {
#ifdef HELIOSTAT_MIMALLOC
  mi_option_enable(mi_option_large_os_pages);
  mi_option_disable(mi_option_allow_decommit);  // Or the kernel zeroes the same pages over and over.
#endif
}

void warm_heap([[maybe_unused]] std::size_t bytes) {
#ifdef HELIOSTAT_MIMALLOC
  constexpr std::size_t kBlockBytes = 1 << 20;  // Small enough to share a segment with later objects.
  constexpr long kHourMs = 3'600'000;
  // The segments that exist already heed only the delay.
  mi_option_disable(mi_option_allow_decommit);
  mi_option_set(mi_option_decommit_delay, kHourMs);
  std::vector<void*> blocks(bytes / kBlockBytes);
  for (void*& block : blocks) {
    block = mi_malloc(kBlockBytes);
    if (block != nullptr) std::memset(block, 1, kBlockBytes);
  }
  for (void* block : blocks) mi_free(block);
#endif
}

}  // namespace heliostat
