// Memory that processes of one machine share, and the passing of it over a Unix socket.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "runtime/system/files.h"

namespace heliostat {

// A mapping of a file that has no name, and whose size nobody can change. It outlasts the file's descriptor.
class SharedMemory {
 public:
  // The file is full of zeros, and takes memory only where it is touched.
  static Result<Descriptor> make_file(std::size_t bytes);
  // Refuses any file that make_file() did not make with that size.
  static Result<SharedMemory> map(const Descriptor& file, std::size_t bytes);

  template <class T>
  [[nodiscard]] T& as() const {
    return *static_cast<T*>(start_.get());
  }

 private:
  struct Unmap {
    std::size_t bytes;
    void operator()(void* start) const;
  };

  SharedMemory(void* start, std::size_t bytes) : start_(start, Unmap{bytes}) {}

  std::unique_ptr<void, Unmap> start_;
};

inline constexpr std::size_t kMostPassedDescriptors = 4;

// Sends one byte, which carries the descriptors. False if nothing was sent.
bool send_descriptors(int socket, std::span<const int> descriptors);
// Reads one byte, and returns the descriptors that it carried. Empty if the byte has yet to come. If there
// was no room for them all, it returns a single one that is not open.
Result<std::optional<std::vector<Descriptor>>> receive_descriptors(int socket);

}  // namespace heliostat
