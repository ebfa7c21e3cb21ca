#include "experiment/fast/outlook.h"

namespace heliostat::fast {
namespace {

constexpr Duration kMoment = 10ms;
constexpr std::size_t kMostChangesAhead = 1 << 12;

}  // namespace

Outlook::Outlook(const Site& site, HostId host, const Trace& trace)
    : rows_(trace, site.layout.first_tor(host), site.layout.end_tor(host)),
      first_(site.layout.first_tor(host)),
      fading_(2 * site.fabric.flight_time()),
      tors_(site.layout.tors_of(host).size()) {}

Result<> Outlook::read_ahead(Time until) {
  while (rows_.next_due() < until && ahead().size() < kMostChangesAhead)
    HELIO_TRY(read(std::min(until, rows_.next_due() + kMoment)));
  return {};
}

Result<> Outlook::take(Time until, std::vector<TrafficChange>& changes) {
  changes.clear();
  if (next_due() >= until) return {};
  HELIO_TRY(read(until));
  changes.assign(ahead().begin(), std::ranges::lower_bound(ahead(), until, {}, &TrafficChange::at));
  for (const TrafficChange& change : changes)
    under_way_ += int{change.rate > BitRate()} - int{change.rate < BitRate()};
  taken_ += changes.size();
  if (2 * taken_ >= changes_.size())
    changes_.erase(changes_.begin(), changes_.begin() + std::ptrdiff_t(std::exchange(taken_, 0)));
  return {};
}

Result<> Outlook::read(Time until) {
  const std::size_t known = changes_.size();
  HELIO_TRY(rows_.play(until, changes_));
  for (const TrafficChange& change : changes_ | std::views::drop(known)) {
    const auto by = static_cast<float>(change.rate.value);
    const float at_tor = tors_[change.src.value - first_.value].change(change.at, by, fading_);
    const float at_host = host_.change(change.at, by, fading_);
    if (by < 0) continue;
    if (pressures_.empty() || change.at >= pressures_.back().from + kMoment)
      pressures_.push_back({change.at});
    Pressure& most = pressures_.back();
    most = {most.from, std::max(most.at_tor, at_tor), std::max(most.at_host, at_host),
            most.flows || change.is_flow()};
  }
  return {};
}

float Outlook::Load::change(Time now, float by, Duration fading) {
  const Duration passed = std::min(now - std::exchange(at, now), fading);
  fresh *= 1 - static_cast<float>(passed.count()) / static_cast<float>(fading.count());
  fresh += std::max(by, 0.0F);
  rate = std::max(rate + by, 0.0F);
  return rate + fresh;
}

}  // namespace heliostat::fast
