#include "formats/store/scratch_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <cstring>

#include "base/check.h"

namespace heliostat {
namespace {

std::string scratch_folder() {
  const char* chosen = std::getenv("TMPDIR");
  return chosen != nullptr && *chosen != '\0' ? chosen : "/tmp";
}

std::unexpected<Error> scratch_error() {
  const char* cause = std::strerror(errno);
  return failed("cannot write a temporary file in {}: {}; TMPDIR chooses the folder", scratch_folder(),
                cause);
}

}  // namespace

ScratchFile::~ScratchFile() {
  if (descriptor_ >= 0) close(descriptor_);
}

Result<> ScratchFile::append_bytes(std::span<const std::byte> bytes) {
  if (descriptor_ < 0) {
    std::string name = scratch_folder() + "/heliostat-XXXXXX";
    descriptor_ = mkostemp(name.data(), O_CLOEXEC);
    if (descriptor_ < 0) return scratch_error();
    unlink(name.c_str());
  }
  while (!bytes.empty()) {
    const ssize_t count = write(descriptor_, bytes.data(), bytes.size());
    if (count < 0 && errno == EINTR) continue;
    if (count < 0) return scratch_error();
    bytes = bytes.subspan(count);
    size_bytes_ += count;
  }
  return {};
}

void ScratchFile::read_bytes(std::uint64_t offset, std::span<std::byte> bytes) const {
  while (!bytes.empty()) {
    const ssize_t count = pread(descriptor_, bytes.data(), bytes.size(), static_cast<off_t>(offset));
    if (count < 0 && errno == EINTR) continue;
    HELIO_CHECK(count > 0);
    bytes = bytes.subspan(count);
    offset += count;
  }
}

}  // namespace heliostat
