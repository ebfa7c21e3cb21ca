// One rank's execution trace, in the format that api/chakra.proto describes.
#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "base/result.h"

namespace heliostat {

struct ChakraNode {
  enum class Type : std::uint8_t {
    kInvalid,
    kMetadata,
    kLoad,
    kStore,
    kCompute,
    kSend,
    kReceive,
    kCollective,
    kStorage,
    kData
  };

  std::uint64_t id = 0;
  std::string name;
  Type type = Type::kInvalid;
  std::vector<std::uint64_t> control_parents;
  std::vector<std::uint64_t> data_parents;
  std::uint64_t duration_us = 0;
  std::string inputs;  // Only of metadata.

  // Attributes.
  std::optional<std::int64_t> comm_type;
  std::optional<std::int64_t> comm_size;
  std::optional<std::int64_t> comm_src;
  std::optional<std::int64_t> comm_dst;
  std::optional<std::int64_t> comm_tag;
  std::optional<std::int64_t> is_cpu_op;
  std::optional<std::int64_t> stream;
  bool has_num_ops = false;
  bool leaves_out_dimension = false;
  std::string pg_name;  // Or its comm_group.
};

// The files of ranks 0 and up. `input` is one of them, their folder, or their names' common start.
Result<std::vector<std::filesystem::path>> find_chakra_files(const std::filesystem::path& input);
// What their names share.
std::string chakra_job_name(const std::filesystem::path& file);

// Each node comes after its parents, and otherwise in order of id. All its parents are in `data_parents`,
// with the node before it on its GPU's stream.
Result<std::vector<ChakraNode>> read_chakra_file(const std::filesystem::path& path);

}  // namespace heliostat
