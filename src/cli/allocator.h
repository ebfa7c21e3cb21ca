#pragma once

namespace heliostat {

// From now on the heap grows by huge pages, where the system has them, and keeps them. A rehearsal then
// misses the TLB far less. Live nodes do not ask, as touching a fresh huge page can stall one for
// milliseconds.
void prefer_huge_pages();

}  // namespace heliostat
