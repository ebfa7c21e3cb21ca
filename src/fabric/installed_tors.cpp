#include "fabric/installed_tors.h"

namespace heliostat {
namespace {

std::vector<TorRange> still_absent(const Fabric& fabric, const DrainSet& drains) {
  std::vector<TorRange> ranges;
  for (const TorRange& range : fabric.absent) {
    for (const TorId tor : range.tors()) {
      if (drains.has({.tor = tor})) ranges.push_back({tor, tor});
    }
  }
  return ranges;
}

}  // namespace

InstalledTors::InstalledTors(const Fabric& fabric, const DrainSet& drains)
    : InstalledTors(fabric.tors, still_absent(fabric, drains)) {}

InstalledTors::InstalledTors(std::size_t tors, std::span<const TorRange> absent) {
  IdVector<TorId, bool> missing(tors);
  for (const TorRange& range : absent) {
    for (std::size_t tor = range.first.value; tor <= range.last.value && tor < tors; ++tor)
      missing[TorId(tor)] = true;
  }
  const bool enough_left = std::ranges::count(missing, false) >= 2;
  for (const TorId tor : missing.ids()) {
    if (!missing[tor] || !enough_left) {
      ids_.push_back(tor);
    } else if (!absent_.empty() && absent_.back().last.next() == tor) {
      absent_.back().last = tor;
    } else {
      absent_.push_back({tor, tor});
    }
  }
}

}  // namespace heliostat
