#include "agents/tor/counter_watch.h"

#include "base/prefetch.h"
#include "base/search.h"

namespace heliostat {
namespace {

// A read is a burst once so many ToRs, and one in so many of the host's, have found a change in it.
constexpr std::size_t kLeastBurst = 4;
constexpr std::size_t kBurstShare = 16;

Bytes bytes_for(std::span<const ArrivalRun> runs, TorId dst) {
  const auto run = first_from(runs, dst, &ArrivalRun::dst);
  return run != runs.end() && run->dst == dst ? run->bytes : Bytes();
}

}  // namespace

CounterWatch::CounterWatch(const Site& site, HostId host, ArrivalListener& samples)
    : samples_(samples),
      finder_(site, host),
      first_(site.layout.first_tor(host)),
      sources_(site.layout.tors_of(host).size()) {}

void CounterWatch::expect(TorId src) const {
  prefetch(std::span(&sources_[src.value - first_.value], 1));
  finder_.prefetch(src);
  samples_.expect(src);
}

bool CounterWatch::arrived(TorId src, Time start, Time end, std::span<const ArrivalRun> runs) {
  Source& source = sources_[src.value - first_.value];
  const ReadSchedule& schedule = finder_.schedule();
  const bool idle = source.silent && source.runs.empty() && !source.follows_change;
  bool news = false;
  if (idle || source.follows_change || start != source.read_until) {
    news = !idle && end_sample(src, source);
    source.sample_start = source.read_until = start;
  }
  changed_.clear();
  if (end - start == schedule.period()) find_changes(src, source, end, runs);
  if (!changed_.empty()) news |= end_sample(src, source);
  source.read_until = end;
  if (!changed_.empty() && !source.follows_change && joins_burst(end)) {
    finder_.take_sample(src, start, end, runs, changed_);
    add_to_sample(source, runs);
    source.follows_change = true;
    return news;
  }

  const bool ends = std::exchange(source.follows_change, !changed_.empty()) || !changed_.empty() ||
                    end - start > schedule.period() || schedule.turn_after(src, start) <= end;
  if (ends && source.runs.empty()) return pass_on(src, source, runs, changed_) || news;
  add_to_sample(source, runs);
  return (ends && end_sample(src, source)) || news;
}

bool CounterWatch::joins_burst(Time read_end) {
  if (std::exchange(newest_change_, read_end) != read_end) tors_changed_ = 0;
  return ++tors_changed_ > std::max(kLeastBurst, sources_.size() / kBurstShare);
}

// Only a pair that is heavy in this read, or was before it, can stand out.
void CounterWatch::find_changes(TorId src, const Source& source, Time end, std::span<const ArrivalRun> runs) {
  const Bytes least = finder_.least_heavy() * finder_.schedule().period();
  const auto check = [&](TorId dst, Bytes newest) {
    if (finder_.stands_out(src, source.sample_start, end, {dst, bytes_for(source.runs, dst), newest}))
      changed_.push_back(dst);
  };
  const auto check_if_light = [&](TorId dst) {
    if (const Bytes newest = bytes_for(runs, dst); newest < least) check(dst, newest);
  };
  for (const ArrivalRun& run : runs) {
    if (run.bytes >= least) check(run.dst, run.bytes);
  }
  for (const ArrivalRun& run : source.runs) {
    if (run.bytes >= least) check_if_light(run.dst);
  }
  if (source.sample_start < source.read_until) return;
  for (const ChangeFinder::Level& level : finder_.levels(src)) check_if_light(level.dst);
}

void CounterWatch::add_to_sample(Source& source, std::span<const ArrivalRun> runs) {
  add_runs(source.runs, runs, merged_);
}

bool CounterWatch::end_sample(TorId src, Source& source) {
  const bool news = source.sample_start < source.read_until && pass_on(src, source, source.runs, {});
  source.runs.clear();
  return news;
}

bool CounterWatch::pass_on(TorId src, Source& source, std::span<const ArrivalRun> runs,
                           std::span<const TorId> changed) {
  const Time start = std::exchange(source.sample_start, source.read_until);
  if (std::exchange(source.silent, runs.empty()) && runs.empty()) return false;
  finder_.take_sample(src, start, source.read_until, runs, changed);
  return samples_.arrived(src, start, source.read_until, runs);
}

}  // namespace heliostat
