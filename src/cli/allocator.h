#pragma once

#include <cstddef>

namespace heliostat {

// From now on the heap grows by huge pages, where the system has them, and keeps them. A rehearsal then
// misses the TLB far less. Live nodes do not ask, as touching a fresh huge page can stall one for
// milliseconds.
void prefer_huge_pages();

// Touches so much of the calling thread's heap, and makes the process keep the pages that it frees. Otherwise
// a burst waits for hundreds of page faults in each process that it passes through.
void warm_heap(std::size_t bytes);

}  // namespace heliostat
