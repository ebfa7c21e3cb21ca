// Reads and writes fabric files (TOML).
#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "base/result.h"
#include "fabric/fabric.h"

namespace heliostat {

inline constexpr std::int64_t kFabricFileVersion = 1;

// An empty path gives the defaults. `tors` overrides the file's size. Refuses unknown keys, values out of
// range, settings that contradict each other, and a fabric in which some pair has no static or rotor path.
// Adds to `notes` a line for each retired key that the file holds.
Result<Fabric> load_fabric(const std::filesystem::path& path, std::optional<std::int64_t> tors = {},
                           std::vector<std::string>* notes = nullptr);
// The same for text in memory. `name` stands for the file in errors. Only with a `folder` to look in may the
// text name a file of fibres, so text from a network cannot make us read one.
Result<Fabric> parse_fabric(std::string_view text, std::string name,
                            const std::optional<std::filesystem::path>& folder = {});
// The same for a file that is to replace `current`, whose number of ToRs it keeps unless it gives one.
struct NextFabric {
  Fabric fabric;
  bool keeps_size = false;
};
Result<NextFabric> load_next_fabric(const std::filesystem::path& path, const Fabric& current);
Result<NextFabric> parse_next_fabric(std::string_view text, std::string name, const Fabric& current);

// Every setting in force, as a file that loads back to the same fabric.
std::string to_toml(const Fabric& fabric);
// The same, with each key's meaning and range in a comment.
std::string to_annotated_toml(const Fabric& fabric);

}  // namespace heliostat
