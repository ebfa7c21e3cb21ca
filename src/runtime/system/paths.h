#pragma once

#include <filesystem>

namespace heliostat {

// An absolute path with no "." or "..", for a process that will use it again much later. Unlike
// std::filesystem::canonical() it keeps links, those in the shell's working directory too, since an operator
// may point them elsewhere.
std::filesystem::path absolute_with_links(const std::filesystem::path& path);

}  // namespace heliostat
