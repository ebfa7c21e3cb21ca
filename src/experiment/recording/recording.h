// The folder that `heliostat record` writes.
#pragma once

#include <filesystem>

#include "fabric/fabric_state.h"

namespace heliostat {

struct Recording {
  std::filesystem::path folder;
  Fabric fabric;
  FabricState state;  // As the trace begins.

  // Leaves the trace unread.
  static Result<Recording> load(const std::filesystem::path& folder);
  // Creates the folder. Traffic cannot be recorded twice, so it fails rather than replace any file.
  static Result<> make_room(const std::filesystem::path& folder);
  // Writes all but the trace. The notes become comments.
  [[nodiscard]] Result<> save(const std::vector<std::string>& notes) const;

  [[nodiscard]] std::filesystem::path trace_file() const;
  [[nodiscard]] std::filesystem::path settings_file() const;
};

}  // namespace heliostat
