// The files and folders of a cluster.
#pragma once

#include <functional>

#include "base/files.h"

namespace heliostat {

// What replace_whole_file() adds to a name while it writes.
inline constexpr std::string_view kUnfinishedSuffix = ".unfinished";
// Readers, and a power loss, find the old contents or the new. Durable once the folder is synced. A link at
// `path` is replaced, not followed.
Result<> replace_whole_file(const std::filesystem::path& path, std::string_view bytes, mode_t mode);
// Replaces a file that belongs to the user with what `edit` makes of it, as atomically, and durably. Follows
// links, keeps the mode and owner, and refuses a read-only file. Edits of one file take turns.
Result<> edit_whole_file(const std::filesystem::path& path,
                         const std::function<Result<std::string>(const std::string&)>& edit);
// The same with given bytes, for a file that need not exist yet. A new one gets `mode`. `may_replace` is
// shown what the file holds, and can refuse.
Result<> save_whole_file(const std::filesystem::path& path, std::string_view bytes, mode_t mode,
                         const std::function<Result<>(const std::string&)>& may_replace = nullptr);

// Creates the folder and its parents, durably, if they are missing. Only the owner may enter a new one.
Result<> make_private_folder(const std::filesystem::path& path);

}  // namespace heliostat
