#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include "protocol/kept.h"
#include "protocol/membership.h"

namespace heliostat {

// A node's kept records, a file for each. Only read() waits for the disk, so a disk that is full or hangs
// holds up nothing else. Any thread may call it. Stores may share a folder if they write different parts.
class KeptStore {
 public:
  // Called on another thread, and never once the store is destroyed.
  using OnDurable = std::function<void(KeptPart part, std::string bytes)>;

  // The folder is created when there is something to put in it.
  KeptStore(std::filesystem::path folder, ClusterId cluster, OnDurable on_durable);
  KeptStore(const KeptStore&) = delete;
  KeptStore& operator=(const KeptStore&) = delete;
  ~KeptStore();

  // What another cluster has left in the folder counts as nothing. A keyring of 0.5.0 names no cluster, and
  // is taken for this one's if it may be.
  [[nodiscard]] KeptRecords read(bool may_have_run_0_5) const;
  // Tries until the bytes are durable, or later ones take their place.
  void replace(KeptPart part, std::string bytes);

 private:
  struct Shared;  // With the thread that writes, which a hung disk may keep beyond the store's end.
  std::shared_ptr<Shared> shared_;
};

// Takes the keyring out of a data folder. If it names a cluster, that one finds it again on its return, so
// that it keeps its revocations.
Result<> set_keyring_aside(const std::filesystem::path& folder);

}  // namespace heliostat
