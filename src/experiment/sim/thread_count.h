// How many threads a rehearsal uses.
#pragma once

#include <filesystem>

#include "fabric/layout.h"

namespace heliostat {

// The cores that this process may run on, or fewer if the quota of its control group, or of one above that,
// pays for fewer.
std::size_t usable_cores(const std::filesystem::path& control_groups = "/sys/fs/cgroup",
                         const std::filesystem::path& membership = "/proc/self/cgroup");

// With `asked` zero, as many as the fabric has work for. Never more than `cores`, as waiting threads spin.
std::size_t thread_count(const Layout& layout, std::size_t asked, std::size_t cores);

}  // namespace heliostat
