// The log of a process. A thread of its own writes it, so that a reader that has stopped holds up nothing
// else.
#pragma once

#include <cstdint>
#include <string_view>

namespace heliostat {

// Queues "TIME NODE: TEXT" for standard error. It is written in one piece, so that processes can share a log.
// If 256 KiB are waiting already, or nobody reads the log any more, the line is dropped. Any thread may call
// it.
void log_line(std::string_view source, std::string_view text);

// Waits a quarter of a second at most for the queue to empty. exit() does so too.
void flush_log();

std::uint64_t dropped_log_lines();

}  // namespace heliostat
