// Settles a comparison that the rate model leaves in doubt, by playing its candidates packet by packet.
#pragma once

#include <span>

#include "experiment/results/experiment.h"
#include "experiment/results/present/comparison.h"

namespace heliostat::packet {

// Of all candidates together. One core takes about half a minute for so many.
inline constexpr std::int64_t kMostPacketsToSettle = 100'000'000;

// Sets `by_packets` in every candidate that passes, or in none if the packet engine cannot take them all.
// Each experiment is that of the candidate in its place, and its `out` holds the results. `announce` is
// called once it is known that packets will be played.
Result<> settle(std::span<Candidate> candidates, std::span<const Experiment> experiments, std::size_t threads,
                const std::function<void()>& announce);

}  // namespace heliostat::packet
