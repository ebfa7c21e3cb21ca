// A file with no name under $TMPDIR, which the system reclaims however the process ends.
#pragma once

#include <cstdint>
#include <span>
#include <utility>

#include "base/result.h"

namespace heliostat {

// Holds trivially copyable items. Once appending is over, any number of threads may read.
class ScratchFile {
 public:
  ScratchFile() = default;  // The first append creates the file.
  ScratchFile(const ScratchFile&) = delete;
  ~ScratchFile();

  template <class T>
  Result<> append(std::span<T> items) {
    return append_bytes(std::as_bytes(items));
  }
  // The items must have been appended before.
  template <class T>
  void read(std::uint64_t offset_bytes, std::span<T> items) const {
    read_bytes(offset_bytes, std::as_writable_bytes(items));
  }
  [[nodiscard]] std::uint64_t size_bytes() const { return size_bytes_; }

 private:
  Result<> append_bytes(std::span<const std::byte> bytes);
  void read_bytes(std::uint64_t offset, std::span<std::byte> bytes) const;

  int descriptor_ = -1;
  std::uint64_t size_bytes_ = 0;
};

}  // namespace heliostat
