// Parses a long text file on several threads.
#pragma once

#include <functional>

#include "formats/text/line_reader.h"

namespace heliostat {

// Hands over what a chunk held, and then its error if it had one.
using ChunkDelivery = std::move_only_function<Result<>()>;

// Parses chunks of `lines` side by side, and makes their deliveries one at a time in file order, up to the
// first error. With `stop_at`, it leaves unread the first chunk that holds that character, and all that
// follows.
Result<> read_chunks(LineReader& lines, const std::function<ChunkDelivery(LineReader chunk)>& parse,
                     std::optional<char> stop_at = {});

}  // namespace heliostat
