#include "runtime/system/paths.h"

#include <unistd.h>

#include <cstdlib>
#include <memory>

namespace heliostat {

std::filesystem::path absolute_with_links(const std::filesystem::path& path) {
  const std::unique_ptr<char, decltype(&std::free)> here(get_current_dir_name(), std::free);
  std::filesystem::path result;
  for (const std::filesystem::path& part : here ? here.get() / path : path) {
    if (part == "..") {
      std::error_code ignored;
      result = weakly_canonical(result, ignored).parent_path();  // The parent of what a link leads to.
    } else if (!part.empty() && part != ".") {
      result /= part;
    }
  }
  return result;
}

}  // namespace heliostat
