#include "runtime/system/log.h"

#include <fmt/chrono.h>

#include <csignal>
#include <cstdio>

#include "runtime/system/clock.h"

namespace heliostat {

void log_line(std::string_view source, std::string_view text) {
  // Processes that share a log would all die with its reader.
  [[maybe_unused]] static const auto replaced = std::signal(SIGPIPE, SIG_IGN);
  const Duration now = clock_now().time_since_epoch();
  const std::string line = fmt::format("{:%FT%T}.{:06}Z {}: {}\n", fmt::gmtime(std::time_t{now / 1s}),
                                       whole_us(now % 1s), source, text);
  std::fwrite(line.data(), 1, line.size(), stderr);
}

}  // namespace heliostat
