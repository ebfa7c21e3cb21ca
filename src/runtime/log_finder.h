#pragma once

#include <filesystem>
#include <functional>
#include <future>
#include <optional>

#include "protocol/membership.h"

namespace heliostat {

// Finds out which replicas have a log in the folders beside a node's own. Belongs to one thread.
class LogFinder {
 public:
  // Called on another thread, since a disk may hang. Empty if a folder could not be read.
  using OnFound = std::function<void(std::optional<ReplicaSet>)>;

  explicit LogFinder(const std::filesystem::path& own_folder);

  // Does nothing while an earlier search is under way.
  void search(OnFound on_found);

 private:
  std::filesystem::path parent_;
  std::future<void> search_;
};

}  // namespace heliostat
