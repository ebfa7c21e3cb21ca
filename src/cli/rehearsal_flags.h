// The options that `rehearse` and `compare` share.
#pragma once

#include "cli/command.h"
#include "sim/rehearsal.h"

namespace heliostat {

struct RehearsalFlags {
  std::int64_t seed = 1;
  std::optional<std::int64_t> threads;

  // Bound to the members above.
  void append_to(std::vector<Option>& options) {
    options.push_back({"--seed", &seed, "Seeds boot nonces and election timers", false, {}, {{0, 0x1p53}}});
    options.push_back(
        {"--threads",
         &threads,
         "Most threads to use; by default one for each 128 ToRs, up to 20. Results do not depend on it",
         false,
         {},
         {{1, 1024}}});
  }

  [[nodiscard]] RehearsalOptions chosen() const {
    return {static_cast<std::uint64_t>(seed), static_cast<std::size_t>(threads.value_or(0))};
  }
};

}  // namespace heliostat
