// What a replica leaves in its machine's memory for its next boot. No backup holds it, so it cannot go back
// in time with the disk: it is the last word of its machine, or it is gone. If the replica has been trusted
// elsewhere since, the log names a later lineage.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "control/consensus/recovery.h"

namespace heliostat {

// The term and the last entry on the disk, which bound every vote and acknowledgement that has left.
struct DiskMark {
  Token term;
  LogPosition last;
  LogIndex lineage = 0;
  FolderId folder;

  friend bool operator==(const DiskMark&, const DiskMark&) = default;
};

struct Memo {
  std::optional<DiskMark> stored;  // Empty while the replica's own disk is in doubt.
  std::uint8_t voters = 0;         // When it was last not in doubt.

  // One that cannot be read says nothing. That of an earlier release gives only the voters, so the election
  // that names its log is unanimous.
  static Memo read(std::string_view bytes);
  [[nodiscard]] std::string bytes() const;
  // Whether this is the folder that the memo was written for, and it has lost nothing that was promised.
  [[nodiscard]] bool vouches_for(const Recovered& disk) const;

  friend bool operator==(const Memo&, const Memo&) = default;
};

// Whether an earlier release left this memo, and the disk has lost nothing since.
bool fits_earlier_memo(std::string_view bytes, const Recovered& disk);

}  // namespace heliostat
