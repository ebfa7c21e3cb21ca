// The options that `rehearse`, `compare` and `capacity` share.
#pragma once

#include "cli/command.h"
#include "experiment/sim/rehearsal.h"

namespace heliostat {

struct RehearsalFlags {
  std::int64_t seed = 1;
  std::optional<std::int64_t> threads;

  // Bound to the members above.
  void append_to(std::vector<Option>& options,
                 std::string_view default_threads = "one for each 128 ToRs, up to 20") {
    options.push_back({"--seed", &seed, "Seeds boot nonces and election timers", false, {}, {{0, 0x1p53}}});
    options.push_back(
        {"--threads",
         &threads,
         fmt::format("Most threads to use; by default {}. Results do not depend on it", default_threads),
         false,
         {},
         {{1, 1024}}});
  }

  [[nodiscard]] RehearsalOptions chosen() const {
    return {static_cast<std::uint64_t>(seed), static_cast<std::size_t>(threads.value_or(0))};
  }
};

}  // namespace heliostat
