#include "cli/allocator.h"

#ifdef HELIOSTAT_MIMALLOC
#include <mimalloc.h>
#endif

namespace heliostat {

void prefer_huge_pages() {
#ifdef HELIOSTAT_MIMALLOC
  mi_option_enable(mi_option_large_os_pages);
  mi_option_disable(mi_option_allow_decommit);  // Or the kernel zeroes the same pages over and over.
#endif
}

}  // namespace heliostat
