// Demand rows as collectors send them: each says only how it differs from an earlier row of its ToR.
//
// A row is named by its ToR and the stamp of the report that brought it, whichever way it has travelled. A
// change names the row that it makes and the one that it starts from. So a reader can pass over a change that
// it has had some other way, and can never apply one to the wrong row.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "fabric/demand.h"

namespace heliostat {

struct RowPatch {
  TorId src;
  std::uint64_t sequence = 0;  // Of the report that brought the new row.
  // How many reports earlier the old row came, from the same boot. If 0, the change starts from an empty row.
  std::uint64_t since = 0;
  std::string_view body;

  [[nodiscard]] bool whole() const { return since == 0; }
};

// A step in the free buffer takes about two bytes fewer if it is a multiple of this.
inline constexpr std::int64_t kBufferGrain = 64 << 10;

// Both append one change to `out`.
void put_row_change(const RowView& before, std::uint64_t earlier, const RowView& after,
                    std::uint64_t sequence, std::string& out);
void put_whole_row(const RowView& row, std::uint64_t sequence, std::string& out);
// About what the second appends for a row of so many pairs, if none pauses.
std::size_t whole_row_bytes(std::size_t pairs);

// The changes in `bytes`, which they refer to. Empty if they are malformed, or not of so many ToRs.
std::optional<std::vector<RowPatch>> split_row_changes(std::string_view bytes, std::size_t tors);
// Makes the new row in `after`. False if the change is malformed, or does not make a well-formed row.
bool apply_row_change(const RowPatch& change, const RowView& before, std::size_t tors, DemandRow& after);

}  // namespace heliostat
