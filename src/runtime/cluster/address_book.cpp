#include "runtime/cluster/address_book.h"

#include <mutex>
#include <thread>

#include "runtime/cluster/cluster.h"
#include "runtime/system/clock.h"
#include "runtime/system/files.h"

namespace heliostat {

struct AddressBook::Shared {
  static constexpr Duration kReadAgainAfter = 1s;

  // A copy may keep a file's size and date, so only its text tells whether it has changed.
  void read() {
    std::optional<Roster> changed;
    if (Result<std::string> now = read_whole_file(file); now && *now != text) {
      text = *std::move(now);
      if (Result<Roster> parsed = parse_roster(text, file.string())) changed = *std::move(parsed);
    }
    const std::scoped_lock lock(mutex);
    if (changed) roster = *std::move(changed);
    read_at = clock_now() + kReadAgainAfter;
  }

  const std::filesystem::path file;
  std::string text;  // Only the thread that reads uses it.
  std::mutex mutex;
  Roster roster;
  Time read_at = clock_now() + kReadAgainAfter;  // kNever while a thread reads.
};

AddressBook::AddressBook(std::filesystem::path cluster_file)
    : shared_(new Shared{.file = std::move(cluster_file)}) {}

std::optional<Address> AddressBook::find(NodeId id) const {
  const std::scoped_lock lock(shared_->mutex);
  if (const Time now = clock_now(); now >= shared_->read_at) {
    try {
      std::thread([shared = shared_] { shared->read(); }).detach();
      shared_->read_at = kNever;
    } catch (const std::system_error&) {
      shared_->read_at = now + Shared::kReadAgainAfter;
    }
  }
  const Member* member = shared_->roster.find(id);
  return member != nullptr ? std::optional(member->address) : std::nullopt;
}

}  // namespace heliostat
