#include "forecast/burst_history.h"

namespace heliostat::forecasting {
namespace {

constexpr std::ptrdiff_t kForgottenAtOnce = 32;

}  // namespace

std::uint8_t circuits_for(const Fabric& fabric, Rate rate) {
  const int wanted =
      Demand{std::min(rate, kMaxDemand)}.circuits_wanted(fabric.link, fabric.planner.threshold(fabric.link));
  return static_cast<std::uint8_t>(std::min(wanted, static_cast<int>(fabric.demand_aware.spines)));
}

bool BurstHistory::take(const Fabric& fabric, Time now, const RowView& row, PairList& rises) {
  const Rate threshold = fabric.planner.threshold(fabric.link);
  PairList sending;
  for (const PairDemand& pair : row.pairs) {
    // A pair with a lesser share is in a pause, or pauses so often that its circuits simply stay.
    if (pair.share == kAlways && Rate(pair.rate) >= threshold)
      sending.push_back({pair.dst, circuits_for(fabric, pair.rate)});
  }
  if (sending == sending_) return false;
  if (now - std::exchange(changed_at_, now) > kLongestPause && sending_.empty()) bursts_.clear();

  bool changed = false;
  for (const PairCircuits& before : sending_) {
    if (std::ranges::find(sending, before.dst, &PairCircuits::dst) != sending.end()) continue;
    if (Burst* burst = latest(before.dst)) burst->end = now;
    changed = true;
  }
  for (const PairCircuits& pair : sending) {
    if (pair.circuits <= circuits(pair.dst)) continue;
    rise(now, pair, fabric.flight_time());
    rises.push_back(pair);
    changed = true;
  }
  sending_ = sending;
  return changed;
}

void BurstHistory::rise(Time now, PairCircuits pair, Duration ramp) {
  Burst* before = latest(pair.dst);
  if (before != nullptr && before->end == kNever) {
    if (now - before->start <= ramp) {
      before->circuits = std::max(before->circuits, pair.circuits);
      return;
    }
    before->end = now;
  }
  const std::ptrdiff_t back = before != nullptr ? bursts_.data() + size() - before : 0;
  if (bursts_.size() == kMostBursts) bursts_.erase(bursts_.begin(), bursts_.begin() + kForgottenAtOnce);
  bursts_.push_back({now, kNever, pair.dst, pair.circuits, static_cast<std::uint8_t>(back)});
}

Burst* BurstHistory::latest(TorId dst) {
  const auto found = std::ranges::find(bursts_.rbegin(), bursts_.rend(), dst, &Burst::dst);
  return found != bursts_.rend() ? &*found : nullptr;
}

std::uint8_t BurstHistory::circuits(TorId dst) const {
  const auto found = std::ranges::find(sending_, dst, &PairCircuits::dst);
  return found != sending_.end() ? found->circuits : 0;
}

}  // namespace heliostat::forecasting
