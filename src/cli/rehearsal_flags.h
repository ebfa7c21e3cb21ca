// The options that `rehearse`, `compare` and `capacity` share.
#pragma once

#include "cli/command.h"
#include "experiment/sim/rehearsal.h"

namespace heliostat {

struct RehearsalFlags {
  std::int64_t seed = 1;
  std::optional<std::int64_t> threads;
  std::string engine;

  // Bound to the members above.
  void append_to(std::vector<Option>& options,
                 std::string_view default_threads = "one for each 128 ToRs, up to 20",
                 std::string_view default_engine = "`full`, unless rows wait for others") {
    options.push_back({"--engine",
                       &engine,
                       fmt::format("`full` runs every process, and tests the promises; `fast` has delays in "
                                   "their place. By default {}",
                                   default_engine),
                       false,
                       {"full", "fast"}});
    options.push_back({"--seed", &seed, "Seeds boot nonces and election timers", false, {}, {{0, 0x1p53}}});
    options.push_back(
        {"--threads",
         &threads,
         fmt::format("Most threads to use; by default {}. Results do not depend on it", default_threads),
         false,
         {},
         {{1, 1024}}});
  }

  [[nodiscard]] std::optional<Engine> named_engine() const {
    const Result<Engine> named = parse_enum<Engine>(engine);
    return named ? std::optional(*named) : std::nullopt;
  }

  // Before anything is rehearsed.
  [[nodiscard]] Result<> check(const Experiment& experiment) const {
    HELIO_TRY(choose_engine(experiment, named_engine()));
    return {};
  }

  [[nodiscard]] RehearsalOptions chosen() const {
    return {static_cast<std::uint64_t>(seed), static_cast<std::size_t>(threads.value_or(0)), named_engine()};
  }
};

}  // namespace heliostat
