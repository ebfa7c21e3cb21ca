// The file that `backup` writes and `restore` reads.
#pragma once

#include "protocol/operator.h"
#include "runtime/system/checked_bytes.h"

namespace heliostat {

inline constexpr std::string_view kBackupMark = "heliostat backup 1";

inline std::string backup_file(const OperatorReply& reply) {
  return with_checksum(kBackupMark, reply.backup);
}

// `name` stands for the file in errors.
inline Result<Restore> restore_request(std::string_view name, std::string_view file, bool undo_later,
                                       bool other_cluster, bool old_tokens) {
  if (const auto body = checked_body(kBackupMark, file))
    return Restore{std::string(*body), undo_later, other_cluster, old_tokens};
  if (file.starts_with(kBackupMark)) return bad_input("{}: the backup is damaged or cut short", name);
  return bad_input("{}: is not a file from `heliostat backup`", name);
}

}  // namespace heliostat
