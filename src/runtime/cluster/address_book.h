#pragma once

#include <filesystem>
#include <memory>
#include <optional>

#include "protocol/node.h"
#include "runtime/system/address.h"

namespace heliostat {

// Where a cluster file says that each process is by now, so that one which runs finds a peer that has moved.
// Any thread may call it.
class AddressBook {
 public:
  explicit AddressBook(std::filesystem::path cluster_file);

  // Answers from memory, and at most once a second looks at the file in the background, so a disk that hangs
  // holds up no caller. Empty until the file has been read. One that cannot be read changes nothing.
  [[nodiscard]] std::optional<Address> find(NodeId id) const;
  // For a caller that will not ask twice: waits until memory is at most a second old, unless the disk hangs.
  void refresh() const;

 private:
  struct Shared;  // With the thread that reads.
  std::shared_ptr<Shared> shared_;
};

}  // namespace heliostat
