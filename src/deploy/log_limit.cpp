#include "deploy/log_limit.h"

#include <fstream>

namespace heliostat {

Result<> limit_log(const std::filesystem::path& path, std::uintmax_t most) {
  std::error_code error;
  const std::uintmax_t size = file_size(path, error);
  if (error || size <= most) return {};
  const std::string older = path.string() + ".1";
  std::ifstream log(path, std::ios::binary);
  std::ofstream copy(older, std::ios::binary | std::ios::trunc);
  // Lines may still be added, so the copy runs to the end of the file, and the file is emptied at once.
  log.seekg(static_cast<std::streamoff>(size > 2 * most ? size - most : 0));
  copy << log.rdbuf();
  resize_file(path, 0, error);
  copy.close();
  if (error) return failed("cannot empty {}: {}", path.string(), error.message());
  return copy ? Result<>() : failed("cannot write {}, so the older lines of the log are lost", older);
}

}  // namespace heliostat
