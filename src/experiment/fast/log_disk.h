#pragma once

#include <deque>
#include <optional>
#include <utility>

#include "base/units.h"

namespace heliostat::fast {

// The disk whose sync commits an entry. What is written during one sync shares the next. A lone replica then
// writes a seal for what it has stored, one at a time, and commits only when that has been synced too.
class LogDisk {
 public:
  LogDisk(Duration sync, bool seals) : sync_(sync), seals_(seals) {}

  // The log has so many entries by then. Neither number ever falls.
  void write(Time at, std::uint64_t entries) { writes_.emplace_back(at, entries); }
  // When the next sync ends.
  [[nodiscard]] Time next_due() const {
    return syncing_ ? syncing_->until : writes_.empty() ? kNever : writes_.front().first + sync_;
  }

  // Returns how many have committed by then.
  std::uint64_t advance(Time now) {
    while (next_due() <= now) {
      if (!syncing_) begin_sync(writes_.front().first);
      finish_sync(*std::exchange(syncing_, std::nullopt));
    }
    return committed_;
  }

 private:
  struct Sync {
    Time until;
    std::uint64_t stores = 0;
    std::uint64_t seals = 0;
  };

  void begin_sync(Time at) {
    for (; !writes_.empty() && writes_.front().first <= at; writes_.pop_front())
      written_ = writes_.front().second;
    syncing_ = {at + sync_, written_, sealing_};
  }

  void finish_sync(const Sync& done) {
    committed_ = seals_ ? done.seals : done.stores;
    if (sealing_ > committed_ || (!writes_.empty() && writes_.front().first <= done.until))
      begin_sync(done.until);
    if (sealing_ > committed_ || done.stores == committed_) return;
    sealing_ = done.stores;
    if (!syncing_) begin_sync(done.until);
  }

  Duration sync_;
  bool seals_;
  std::deque<std::pair<Time, std::uint64_t>> writes_;  // That no sync has taken.
  std::optional<Sync> syncing_;
  std::uint64_t written_ = 0;
  std::uint64_t sealing_ = 0;
  std::uint64_t committed_ = 0;
};

}  // namespace heliostat::fast
