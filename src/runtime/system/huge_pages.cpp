#include "runtime/system/huge_pages.h"

#include <sys/mman.h>

#include <algorithm>
#include <memory>
#include <vector>

namespace heliostat {

void prepare_huge_pages(std::size_t bytes) {
  constexpr std::size_t kHugePage = 2 << 20;
  constexpr std::size_t kLargestBlock =
      14 << 20;  // A larger one would not share its stretch with later objects.
  std::vector<std::vector<char>> blocks;
  while (bytes >= 2 * kHugePage) {
    std::size_t length = std::min(bytes, kLargestBlock);
    bytes -= length;
    blocks.emplace_back(1).reserve(length);
    void* start = blocks.back().data();
    std::align(kHugePage, kHugePage, start, length);
    length -= length % kHugePage;
    if (madvise(start, length, MADV_HUGEPAGE) != 0) return;
    blocks.back().resize(blocks.back().capacity());
  }
}

}  // namespace heliostat
