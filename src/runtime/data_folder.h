// A node's disk.
#pragma once

#include <array>
#include <filesystem>
#include <functional>
#include <memory>
#include <vector>

#include "base/disk.h"
#include "runtime/system/files.h"

namespace heliostat {

// Carries out disk operations on one thread for each lane. Those that queue up meanwhile share a sync.
class DataFolder {
 public:
  // Called on a lane's thread, with operations in the order of their submission.
  using OnDone = std::function<void(std::vector<DiskDone>)>;

  // Creates the folder if need be, and locks it against other processes.
  static Result<std::unique_ptr<DataFolder>> open(const std::filesystem::path& path, const OnDone& on_done);
  // Finishes the operations under way, and abandons those still queued.
  ~DataFolder();

  // Every file, made durable first: a killed process may have left writes that no sync covered.
  [[nodiscard]] Result<DiskImage> read_image() const;
  // Empties `operations`. After an error, all later operations of that lane fail too.
  void submit(std::vector<DiskOp>& operations);

 private:
  class Lane;
  DataFolder(std::filesystem::path path, Descriptor lock, const OnDone& on_done);

  std::filesystem::path path_;
  Descriptor lock_;
  std::array<std::unique_ptr<Lane>, 2> lanes_;
};

}  // namespace heliostat
