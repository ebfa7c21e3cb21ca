#include "agents/tor/spare_collectors.h"

namespace heliostat {
namespace {

constexpr std::size_t kMostSpares = 3;
constexpr Duration kCallIdleEvery = 1s;
constexpr Duration kCallInUseEvery = 200ms;
constexpr int kTripsBetweenCalls = 16;
constexpr Duration kLongestCountedTrip = 500ms;
constexpr Duration kCalmLag = 4ms;
constexpr Duration kLagMemory = 2s;

std::size_t count_spares(const Layout& layout) { return std::min(layout.collectors - 1, kMostSpares); }

}  // namespace

// The hosts of one collector have different spares, so that its load spreads over all the others.
SpareCollectors::SpareCollectors(const Layout& layout, HostId host, Time now)
    : spares_(count_spares(layout)),
      ranking_(count_spares(layout), kCalmLag, kLagMemory),
      called_at_(now - kCallIdleEvery / 2 + layout.stagger(host, kCallIdleEvery / 2)) {
  for (std::size_t index = 0; index < spares_.size(); ++index) {
    const std::size_t step = 1 + ((host.value / layout.collectors + index) % (layout.collectors - 1));
    spares_[index].collector = static_cast<std::uint32_t>((host.value + step) % layout.collectors);
    set_usable(index, false);
  }
}

std::vector<std::uint32_t> SpareCollectors::call(Time now, std::uint32_t own) {
  const Duration usual = now < used_at_ + kCallIdleEvery ? kCallInUseEvery : kCallIdleEvery;
  // One long trip may have been this host's own stall.
  const Duration trip = std::min({trip_, earlier_trip_, kLongestCountedTrip});
  if (now < called_at_ + std::max(usual, kTripsBetweenCalls * trip)) return {};
  introduced_ = std::min(introduced_ + 1, spares_.size());
  rank(now);
  called_at_ = now;
  first_answer_at_ = kNever;
  std::vector<std::uint32_t> called;
  for (std::size_t index = 0; index < introduced_; ++index) {
    Spare& spare = spares_[index];
    if (std::exchange(spare.owes_answer, spare.collector != own)) set_usable(index, false);
    if (spare.owes_answer) called.push_back(spare.collector);
  }
  return called;
}

void SpareCollectors::heard(Time now, std::uint32_t collector, const ReportsHeard& heard) {
  const auto spare = std::ranges::find(spares_, collector, &Spare::collector);
  if (spare == spares_.end()) return;
  const auto index = static_cast<std::size_t>(spare - spares_.begin());
  set_usable(index, !heard.cut_off);
  if (!std::exchange(spare->owes_answer, false)) return;
  if (first_answer_at_ == kNever) {
    first_answer_at_ = now;
    earlier_trip_ = std::exchange(trip_, now - called_at_);
  }
  ranking_.note(index, now - first_answer_at_);
}

void SpareCollectors::disconnected(std::uint32_t collector) {
  const auto spare = std::ranges::find(spares_, collector, &Spare::collector);
  if (spare != spares_.end()) set_usable(static_cast<std::size_t>(spare - spares_.begin()), false);
}

std::optional<std::uint32_t> SpareCollectors::choose(Time now, std::uint32_t own) {
  rank(now);
  for (const std::size_t index : ranking_.order()) {
    if (spares_[index].usable && spares_[index].collector != own) return spares_[index].collector;
  }
  return std::nullopt;
}

void SpareCollectors::set_usable(std::size_t index, bool usable) {
  spares_[index].usable = usable;
  ranking_.set_usable(index, usable);
}

void SpareCollectors::rank(Time now) {
  for (std::size_t index = 0; index < spares_.size(); ++index) {
    if (spares_[index].owes_answer && now > first_answer_at_) ranking_.note(index, now - first_answer_at_);
  }
  ranking_.rank(now);
}

}  // namespace heliostat
