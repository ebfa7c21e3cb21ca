#include "runtime/cluster/address_book.h"

#include <condition_variable>
#include <mutex>
#include <thread>

#include "runtime/cluster/cluster.h"
#include "runtime/system/clock.h"
#include "runtime/system/files.h"

namespace heliostat {

struct AddressBook::Shared {
  static constexpr Duration kReadAgainAfter = 1s;
  static constexpr Duration kHungAfter = 500ms;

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
    was_read.notify_all();
  }

  const std::filesystem::path file;
  std::string text;  // Only the thread that reads uses it.
  std::mutex mutex;
  std::condition_variable was_read;
  Roster roster;
  Time hung_at = kLongAgo;                       // Of the last read.
  Time read_at = clock_now() + kReadAgainAfter;  // kNever while a thread reads.
};

AddressBook::AddressBook(std::filesystem::path cluster_file)
    : shared_(std::make_shared<Shared>(std::move(cluster_file))) {}

std::optional<Address> AddressBook::find(NodeId id) const {
  const std::scoped_lock lock(shared_->mutex);
  if (const Time now = clock_now(); now >= shared_->read_at) {
    try {
      std::thread([shared = shared_] { shared->read(); }).detach();
      shared_->read_at = kNever;
      shared_->hung_at = now + Shared::kHungAfter;
    } catch (const std::system_error&) {
      shared_->read_at = now + Shared::kReadAgainAfter;
    }
  }
  const Member* member = shared_->roster.find(id);
  return member != nullptr ? std::optional(member->address) : std::nullopt;
}

void AddressBook::refresh() const {
  std::ignore = find({});
  std::unique_lock lock(shared_->mutex);
  if (const Time now = clock_now(); now < shared_->hung_at)
    shared_->was_read.wait_for(lock, shared_->hung_at - now, [&] { return shared_->read_at != kNever; });
}

}  // namespace heliostat
