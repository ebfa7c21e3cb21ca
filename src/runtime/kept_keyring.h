#pragma once

#include <filesystem>
#include <memory>
#include <mutex>

#include "base/disk.h"
#include "protocol/access.h"

namespace heliostat {

// The latest keyring that a replica has applied. It has a file of its own in the data folder, because after a
// restart the log is not applied until there is a leader, and it may take an operator to get one. Any thread
// may call it.
class KeptKeyring {
 public:
  static constexpr const char* kFileName = "keyring";

  // Takes its file out of `image`. If that is damaged, only the folder's viewer gets in until the log is
  // applied.
  void open(const std::filesystem::path& folder, DiskImage& image);
  // Takes it if it is later than the present one, and says so. Never waits for the disk.
  bool offer(Keyring keyring);
  [[nodiscard]] std::shared_ptr<const Keyring> current() const;

 private:
  // Shared with the threads that write, which a hung disk may keep beyond the runtime's end.
  struct Shared {
    std::mutex mutex;
    std::shared_ptr<const Keyring> keyring = std::make_shared<const Keyring>();
    std::mutex writing;
    std::filesystem::path folder;
  };

  static void write(Shared& shared);

  std::shared_ptr<Shared> shared_ = std::make_shared<Shared>();
};

}  // namespace heliostat
