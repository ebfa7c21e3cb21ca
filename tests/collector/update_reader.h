#pragma once

#include <gtest/gtest.h>

#include <map>

#include "protocol/reports.h"
#include "protocol/row_changes.h"

namespace heliostat {

// Follows all that a collector sends to one replica, and expects each change to start from the last row.
class UpdateReader {
 public:
  std::vector<DemandRow> take(const DemandUpdate& update) {
    std::vector<DemandRow> rows;
    const auto changes = split_row_changes(update.changes, kMaxTors);
    EXPECT_TRUE(changes);
    for (const RowPatch& change : changes.value_or(std::vector<RowPatch>())) {
      StampedRow& known = known_[change.src];
      EXPECT_TRUE(change.whole() || known.stamp.sequence == change.sequence - change.since);
      EXPECT_TRUE(apply_row_change(change, known.row.view(), kMaxTors, rows.emplace_back()));
      known = {{.sequence = change.sequence}, rows.back()};
    }
    return rows;
  }

 private:
  std::map<TorId, StampedRow> known_;
};

}  // namespace heliostat
