// How `compare` and `capacity` choose and name their candidates.
#pragma once

#include <algorithm>
#include <filesystem>
#include <string>
#include <vector>

#include "fabric/fabric.h"

namespace heliostat {

inline std::vector<std::string> all_policy_names() {
  const auto names = enum_names(Policy{});
  return {names.begin(), names.end()};
}

// The shortest name that tells a file from the others.
inline std::string short_name(const std::string& file, const std::vector<std::string>& files) {
  const auto stem = [](const std::string& path) { return std::filesystem::path(path).stem().string(); };
  return std::ranges::count(files, stem(file), stem) == 1 ? stem(file) : file;
}

// What follows a policy's or schedule's name.
inline std::string on_fabric(const std::string& fabric, const std::vector<std::string>& fabrics) {
  return fabrics.size() > 1 ? " on " + short_name(fabric, fabrics) : "";
}

}  // namespace heliostat
