#include "control/planner/bars.h"

#include "control/planner/effort.h"

namespace heliostat::planning {
namespace {

// Paths are never loaded evenly, so queues build before the mean load reaches their capacity.
constexpr std::int64_t kUsablePercent = 85;
// A bar moves only when the fill has changed by this fraction, so that noise starts no review.
constexpr std::int64_t kFillSteps = 32;
// A pair's own rotor slots cost no detour, and count in full until this fraction of the room is left.
constexpr std::int64_t kSlotsScarceAt = 4;

}  // namespace

Bars::Bars(const Fabric& fabric)
    : paths_(fabric),
      threshold_(fabric.planner.threshold(fabric.link)),
      lowest_(fabric.planner.lowest_bar(fabric.link)),
      beside_guesses_(std::min(fabric.link / 8, threshold_)),
      expecting_(fabric.tors),
      bars_(2 * fabric.tors, threshold_),
      fills_(2 * fabric.tors) {}

Rate Bars::bar_at_fill(std::int64_t fill) const {
  const std::int64_t room = kFull - fill;
  const Rate bar = (threshold_ * room + paths_.direct * std::min(kSlotsScarceAt * room, kFull)) / kFull;
  return std::clamp(bar, lowest_, threshold_);
}

std::int64_t Bars::update(Time now, DemandBook& demand, std::vector<TorId>& to_review) {
  if (now >= next_second_) {
    next_second_ = now + 1s;
    for (const TorId tor : expecting_.ids()) {
      if (expecting_[tor] == 1) to_review.push_back(tor);
      if (expecting_[tor] > 0) --expecting_[tor];
    }
  }
  const auto fill_of = [](Rate load, Rate capacity) {
    const Rate usable = capacity * kUsablePercent / 100;
    return load >= usable ? kFull : load * kFull / usable;
  };
  // The fabric's load is counted in rotor hops. A byte on a static path saves the two of a detour.
  const auto tors = static_cast<std::int64_t>(bars_.size() / 2);
  const Rate spread = demand.total_remainder() / tors;
  const Rate relayed = demand.total_detoured() / tors;
  const std::int64_t fabric_fill = fill_of(spread + demand.total_unplanned() / tors + relayed,
                                           paths_.rotors + paths_.statics * 200 / paths_.static_hops_percent);
  const Rate uplinks = paths_.rotors + paths_.statics;
  const Rate as_full_as_fabric = uplinks * kUsablePercent / 100 * fabric_fill / kFull;

  const std::int64_t shared_fill = fill_of(spread + relayed, uplinks);
  const bool all = std::max(std::abs(fabric_fill - fabric_fill_), std::abs(shared_fill - shared_fill_)) >=
                       kFull / kFillSteps / 2 ||
                   (fabric_fill == kFull && fabric_fill_ != kFull);
  if (all) {
    fabric_fill_ = fabric_fill;
    shared_fill_ = shared_fill;
  }
  std::int64_t looked_at = 0;
  const auto due = [&](End end) {
    const bool changed = demand.take_changed(end) || all;
    looked_at += changed ? 1 : 0;
    return changed;
  };

  // Returns the end's bar if that has fallen.
  const auto follow = [&](End end, Rate load, bool congested) {
    const std::int64_t fill = congested                  ? kFull
                              : load > as_full_as_fabric ? fill_of(load, uplinks)
                                                         : fabric_fill;
    const std::int64_t change = std::abs(fill - fills_[end]);
    if (change == 0 || (change < kFull / kFillSteps && fill != kFull)) return kMaxDemand;
    fills_[end] = static_cast<std::int16_t>(fill);
    const Rate before = std::exchange(bars_[end], bar_at_fill(fill));
    return at(end) < before ? at(end) : kMaxDemand;
  };
  // Rows do not say where their remainders go, so a receiver is taken to get the mean.
  Rate at_receivers = kMaxDemand;
  for (const TorId tor : id_range<TorId>(0, tors)) {
    const End end = receiver(tor);
    if (due(end))
      at_receivers = std::min(at_receivers, follow(end, spread + relayed + demand.unplanned(end), false));
  }
  for (const TorId tor : id_range<TorId>(0, tors)) {
    const End end = sender(tor);
    if (!due(end) && at_receivers == kMaxDemand) continue;
    const Rate load = demand.remainder(tor) + relayed + demand.unplanned(end);
    if (demand.heaviest_unwanted(tor) >= std::min(at_receivers, follow(end, load, demand.congested(tor))))
      to_review.push_back(tor);
  }
  return (looked_at + (tors / kNotesPerWork)) / kNotesPerWork;
}

}  // namespace heliostat::planning
