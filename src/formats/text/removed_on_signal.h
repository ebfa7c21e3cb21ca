#pragma once

#include <filesystem>

namespace heliostat {

// While this lives, a signal that stops the process, such as Ctrl-C's, first removes a file. Destructors
// cannot, as they do not run then. Signals that the program ignores or handles itself are left to it.
// Any thread may make one.
class RemovedOnSignal {
 public:
  explicit RemovedOnSignal(const std::filesystem::path& file);
  RemovedOnSignal(const RemovedOnSignal&) = delete;
  ~RemovedOnSignal();

 private:
  std::size_t slot_ = 0;
};

}  // namespace heliostat
