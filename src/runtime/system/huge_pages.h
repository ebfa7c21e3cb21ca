#pragma once

#include <cstddef>

namespace heliostat {

// Has about the next `bytes` that the calling thread allocates come from huge pages, if the kernel has any.
// That rests on an allocator which gives each thread one stretch of memory and keeps it, as a node's does
// after warm_heap(). Clearing a huge page can take milliseconds, so this touches them all now.
void prepare_huge_pages(std::size_t bytes);

}  // namespace heliostat
