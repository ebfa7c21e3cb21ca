#include "experiment/recording/demand_trace.h"

namespace heliostat {
namespace {

// A rate that has held for this long gets a row of its own. In a mean with others, one that just earns a
// circuit might not.
constexpr Duration kSteadyAfter = 20ms;
constexpr std::int64_t kTolerancesInBuffer = 256;

}  // namespace

DemandTrace::DemandTrace(const Fabric& fabric, RowSink sink)
    : read_period_(std::chrono::ceil<std::chrono::microseconds>(fabric.data_plane.counter_period())),
      tolerance_(fabric.buffer / kTolerancesInBuffer),
      pairs_(fabric.tors),
      sink_(std::move(sink)) {}

Result<> DemandTrace::take(Duration at, const CountedChange& change) {
  at = std::chrono::round<std::chrono::microseconds>(at);
  if (change.flow > Bytes()) return write(change.src, change.dst, {at, at, change.flow}, change.servers);
  const auto rate_of = [&](TorId dst) {
    const auto found = pairs_[change.src].find(dst);
    return found == pairs_[change.src].end() ? Rate() : found->second.present.rate;
  };
  // A light pair is part of the sum until its first change names it.
  const Rate of_other_counters = rate_of(change.dst) - change.before;
  if (of_other_counters < Rate())
    HELIO_TRY(set_rate(at, change.src, kNoTor, std::max(rate_of(kNoTor) + of_other_counters, Rate())));
  return set_rate(at, change.src, change.dst, std::max(of_other_counters, Rate()) + change.after);
}

Result<> DemandTrace::silence(Duration at, TorId src) {
  std::vector<TorId> peers;
  for (const auto& [dst, pair] : pairs_[src]) peers.push_back(dst);
  for (const TorId dst : peers)
    HELIO_TRY(set_rate(std::chrono::round<std::chrono::microseconds>(at), src, dst, Rate()));
  return {};
}

Result<> DemandTrace::set_rate(Duration at, TorId src, TorId dst, Rate rate) {
  auto& [row, earlier, present] =
      pairs_[src].try_emplace(dst, Pair{.earlier = {at}, .present = {at}}).first->second;
  at = std::max(at, present.since);
  const Duration held = at - present.since;
  const bool between =
      std::min(earlier.rate, rate) < present.rate && present.rate < std::max(earlier.rate, rate);
  if (between && held <= read_period_ * 3 / 2) {
    const Duration late(mul_div(held.count(), (rate - present.rate).value, (rate - earlier.rate).value));
    at = present.since + std::chrono::round<std::chrono::microseconds>(late);
  } else if (held > 0s) {
    HELIO_TRY(extend(src, dst, row, std::exchange(earlier, present), present.since));
  }
  present = {at, rate};
  if (rate > Rate()) return {};
  HELIO_TRY(extend(src, dst, row, earlier, at));
  HELIO_TRY(write(src, dst, row));
  pairs_[src].erase(dst);
  return {};
}

Result<> DemandTrace::extend(TorId src, TorId dst, OpenRow& row, Level level, Duration until) {
  if (level.rate == Rate() || until == level.since) return {};
  const Bytes bytes = level.rate * (until - level.since);
  const auto mean_with = [&](Bytes more) {
    return static_cast<double>((row.bytes + more).value) / static_cast<double>((until - row.start).count());
  };
  const bool steady = until - level.since >= kSteadyAfter;
  if (steady || row.bytes == Bytes() || mean_with(bytes) < row.lowest_mean ||
      mean_with(bytes) > row.highest_mean)
    HELIO_TRY(write(src, dst, std::exchange(row, {.start = level.since})));
  row.end = until;
  row.bytes += bytes;
  row.lowest_mean = std::max(row.lowest_mean, mean_with(Bytes() - tolerance_));
  row.highest_mean = std::min(row.highest_mean, mean_with(tolerance_));
  return steady ? write(src, dst, std::exchange(row, {})) : Result<>();
}

// A day of one ToR's whole traffic is more than one row of a trace may hold.
Result<> DemandTrace::write(TorId src, TorId dst, OpenRow row, ServerEnds servers) {
  if (row.bytes == Bytes()) return {};
  written_ += row.bytes;
  if (!is_tor(dst)) spread_bytes_ += row.bytes;
  for (std::int64_t parts = 1 + (row.bytes.value / (kMaxRowBytes.value / 2)); parts > 0; --parts) {
    const TraceRow part{
        .start = row.start,
        .duration = std::chrono::floor<std::chrono::microseconds>((row.end - row.start) / parts),
        .bytes = row.bytes / parts,
        .src = src,
        .dst = is_tor(dst) ? dst : kAllTors,
        .servers = servers};
    HELIO_TRY(sink_(part));
    row.start += part.duration;
    row.bytes -= part.bytes;
  }
  return {};
}

Bytes DemandTrace::bytes_until(Duration at) const {
  Bytes bytes = written_;
  for (const auto& of_sender : pairs_) {
    for (const auto& [dst, pair] : of_sender) {
      bytes += pair.row.bytes + pair.earlier.rate * (pair.present.since - pair.earlier.since) +
               pair.present.rate * (at - pair.present.since);
    }
  }
  return bytes;
}

}  // namespace heliostat
