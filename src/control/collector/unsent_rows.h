#pragma once

#include "base/work_list.h"
#include "protocol/row_changes.h"

namespace heliostat {

// The rows that one replica has yet to be sent. They wait as changes, until those add up to more than the
// newest rows would take whole. So what waits is bounded by the number of ToRs, however long it waits.
class UnsentRows {
 public:
  explicit UnsentRows(std::size_t tors) : tors_(tors) {}

  // `change` makes `row` from the one that was last added for its ToR.
  void add(const RowView& row, std::string_view change) {
    if (!tors_.contains(row.src)) bytes_if_whole_ += whole_row_bytes(row.pairs.size());
    tors_.add(row.src);
    go_whole_ = go_whole_ || changes_.size() + change.size() > std::max(bytes_if_whole_, kSmallUpdateBytes);
    if (!go_whole_) changes_ += change;
  }
  // For a row of which the replica may know nothing.
  void add_whole(TorId tor) {
    tors_.add(tor);
    go_whole_ = true;
  }
  // For when changes that wait could be taken for those of another boot.
  void drop_changes() { go_whole_ = !tors_.empty(); }

  // Returns all that waits, and forgets it. `newest` gives a ToR's StampedRow, or null if it is not to go.
  std::string take(auto&& newest) {
    if (go_whole_) changes_.clear();
    tors_.drain([&](TorId tor) {
      if (const auto* known = go_whole_ ? newest(tor) : nullptr)
        put_whole_row(known->row.view(), known->stamp.sequence, changes_);
    });
    go_whole_ = false;
    bytes_if_whole_ = 0;
    return std::exchange(changes_, {});
  }
  [[nodiscard]] const std::vector<TorId>& tors() const { return tors_.ids(); }

 private:
  // The first few changes say little about the rest, and share a packet anyway.
  static constexpr std::size_t kSmallUpdateBytes = 1024;

  WorkList<TorId> tors_;
  std::string changes_;
  std::size_t bytes_if_whole_ = 0;
  bool go_whole_ = false;
};

}  // namespace heliostat
