#pragma once

#include <vector>

#include "base/disk.h"
#include "protocol/kept.h"

namespace heliostat {

// Keeps a node's records as files on its virtual disk, for one boot.
class VirtualStore {
 public:
  // Moves the records out of `image`.
  static KeptRecords extract(DiskImage& image) {
    KeptRecords records;
    for (const KeptPart part : all_values<KeptPart>()) {
      if (const auto file = image.extract(std::string(name_of(part)))) records[part].bytes = file.mapped();
    }
    return records;
  }

  // Empties `changes`, and adds the operations to start now.
  void write(KeptChanges& changes, std::vector<DiskOp>& ops) {
    for (const KeptPart part : all_values<KeptPart>()) {
      if (changes[part]) wanted_[part] = std::exchange(changes[part], std::nullopt);
      if (writing_[part] || !wanted_[part]) continue;
      writing_[part] = std::exchange(wanted_[part], std::nullopt);
      ops.push_back({.id = kFirstId + static_cast<std::uint64_t>(part),
                     .kind = DiskOp::Kind::kReplace,
                     .lane = DiskOp::Lane::kBackground,
                     .file = std::string(name_of(part)),
                     .bytes = *writing_[part]});
    }
  }

  // The part that an operation wrote, if it was one of the store's.
  static std::optional<KeptPart> part_of(std::uint64_t id) {
    return id < kFirstId ? std::nullopt : std::optional(static_cast<KeptPart>(id - kFirstId));
  }

  // Returns the bytes that have become durable. After an error, the next write() tries again.
  std::optional<std::string> finish(KeptPart part, bool succeeded) {
    std::optional<std::string> bytes = std::exchange(writing_[part], std::nullopt);
    if (succeeded) return bytes;
    if (!wanted_[part]) wanted_[part] = std::move(bytes);
    return std::nullopt;
  }

 private:
  static constexpr std::uint64_t kFirstId = UINT64_MAX - kEnumCount<KeptPart>;

  KeptChanges wanted_;
  KeptChanges writing_;
};

}  // namespace heliostat
