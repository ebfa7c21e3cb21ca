#include "agents/tor/step_rates.h"

#include "fabric/demand.h"

namespace heliostat {

StepRates::StepRates(const Site& site, HostId host, CounterListener& listener)
    : listener_(listener),
      period_(site.fabric.data_plane.counter_period()),
      longest_gap_(longest_counter_gap(site.fabric)),
      first_(site.layout.first_tor(host)),
      sources_(site.layout.tors_of(host).size()) {}

void StepRates::arrived(TorId src, Time start, Time end, std::span<const ArrivalRun> runs) {
  Source& source = sources_[src.value - first_.value];
  if (std::exchange(source.end, end) != start || runs.empty()) {
    source.start = start;
    source.runs.clear();
  }
  add_runs(source.runs, runs, merged_);
  if (runs.empty() || end - source.start >= period_) tell(src, source);
  expire_at_ = std::min(expire_at_, end + longest_gap_);
}

void StepRates::expire(Time now) {
  if (now < expire_at_) return;
  expire_at_ = kNever;
  for (TorId src = first_; Source & source : sources_) {
    if (now - source.end >= longest_gap_) arrived(src, now, now, {});
    expire_at_ = std::min(expire_at_, source.end + longest_gap_);
    src = src.next();
  }
}

void StepRates::tell(TorId src, Source& source) {
  const Duration span = source.end - std::exchange(source.start, source.end);
  rates_.clear();
  changes_.clear();
  const auto note = [&](TorId dst, ShortRate before, ShortRate after) {
    if (before != after) changes_.push_back({src, dst, before, after});
  };
  auto old = source.rates.begin();
  for (const ArrivalRun& run : source.runs) {
    for (; old != source.rates.end() && old->first < run.dst; ++old) note(old->first, old->second, {});
    const ShortRate before =
        old != source.rates.end() && old->first == run.dst ? (old++)->second : ShortRate();
    note(run.dst, before, rates_.emplace_back(run.dst, std::min(run.bytes / span, kMaxDemand)).second);
  }
  for (; old != source.rates.end(); ++old) note(old->first, old->second, {});
  source.rates.swap(rates_);
  source.runs.clear();
  if (!changes_.empty()) listener_.read_since(source.end - span, source.end, changes_);
}

}  // namespace heliostat
