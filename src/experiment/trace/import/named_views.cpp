#include "experiment/trace/import/named_views.h"

#include <cmath>
#include <limits>
#include <numeric>
#include <utility>

namespace heliostat {
namespace {

constexpr std::size_t kMostViewsCompared = 64;
constexpr Bytes kFullPacket{1500};
constexpr Bytes kLeastPacket{28};
constexpr double kDeviationsByChance = 4;

// Samples differ by chance, and a lone packet is like any other.
bool is_comparable(const Account& account) {
  return std::ranges::all_of(
             account.sightings,
             [](const Sighting& each) { return each.names_exporter() && each.sampling_rate == 1; }) &&
         std::ranges::any_of(account.sightings, [](const Sighting& each) { return each.row.duration > 0s; });
}

// A count of n samples varies by the root of n.
bool differ_by_chance(Bytes a, Bytes b, int sampling_rate) {
  const double variance =
      static_cast<double>((a + b).value) * static_cast<double>(kFullPacket.value * (sampling_rate - 1));
  return std::abs(static_cast<double>((a - b).value)) <= kDeviationsByChance * std::sqrt(variance);
}

TraceRow whole_of(const Account& account) {
  NamedView view;
  for (const Sighting& record : account.sightings) view.add(record, false);
  return view.row;
}

bool within_slack(Duration a, Duration b) { return std::chrono::abs(a - b) <= kClockSlack; }

// One that begins as the other ends is a change of path.
bool is_shifted_copy(const TraceRow& earlier, const TraceRow& later) {
  return later.start - earlier.start > kClockSlack && earlier.duration > 0s &&
         alike(earlier.bytes, later.bytes) &&
         end_together(std::chrono::abs(later.duration - earlier.duration), earlier.duration) &&
         !within_slack(later.start, earlier.start + earlier.duration);
}

}  // namespace

void NamedView::add(const Sighting& record, bool counts) {
  if (counts) counted += record.row.bytes;
  if (std::exchange(observer, record.observer) != record.observer) {
    row = record.row;
    return;
  }
  const Duration end = std::max(row.start + row.duration, record.end());
  row.start = std::min(row.start, record.row.start);
  row.duration = end - row.start;
  row.bytes += record.row.bytes;
}

void UnstatedRate::add(Bytes count) {
  if (count == Bytes()) return;
  divisor_ = std::gcd(divisor_, count.value);
  least_ = std::min(least_, count);
  most_ = std::max(most_, count);
}

std::uint16_t UnstatedRate::highest() const {
  constexpr std::int64_t kHighest = std::numeric_limits<std::uint16_t>::max();
  if (least_ >= most_ || divisor_ > kHighest * kFullPacket.value) return 1;
  // Unsampled packets of one size have a divisor too.
  const bool is_a_packet = divisor_ == kFullPacket.value ||
                           (divisor_ < kFullPacket.value && least_.value < divisor_ * kLeastPacket.value);
  return static_cast<std::uint16_t>(is_a_packet ? 1 : std::min(divisor_, kHighest));
}

const Sighting* sprayed_part(const Accounts& accounts) {
  if (!is_comparable(accounts.front())) return nullptr;
  const TraceRow fullest = whole_of(accounts.front());
  const Sighting* part = nullptr;
  Bytes parts;
  int rate = accounts.front().sightings.front().unstated_rate;
  for (const Account& account : accounts) {
    if (alike(account.bytes, fullest.bytes) || fullest.bytes - account.bytes <= kFullPacket ||
        !is_comparable(account))
      continue;
    const TraceRow own = whole_of(account);
    if (!within_slack(own.start, fullest.start) ||
        !within_slack(own.start + own.duration, fullest.start + fullest.duration))
      continue;
    rate = std::max<int>(rate, account.sightings.front().unstated_rate);
    if (!differ_by_chance(own.bytes, fullest.bytes, rate)) part = &account.sightings.front();
    parts += own.bytes;
  }
  return alike(parts, fullest.bytes) || differ_by_chance(parts, fullest.bytes, rate) ? nullptr : part;
}

void ShiftedViews::add(const Sighting& record, bool counts) {
  if (!record.names_exporter() || !record.has_ports()) return;
  if (std::exchange(flow_, record.flow) != record.flow) end_connection();
  if (const auto view = std::ranges::find(views_, record.observer, &NamedView::observer);
      view != views_.end()) {
    view->add(record, counts);
  } else if (views_.size() < kMostViewsCompared) {
    views_.emplace_back().add(record, counts);
  }
}

BytesInDoubt ShiftedViews::finish() {
  end_connection();
  return doubled_;
}

void ShiftedViews::end_connection() {
  for (const NamedView& later : views_) {
    Bytes twice;
    for (const NamedView& earlier : views_) {
      if (is_shifted_copy(earlier.row, later.row))
        twice =
            std::max(twice, earlier.counted + later.counted - std::max(earlier.row.bytes, later.row.bytes));
    }
    doubled_.add(twice, later.row);
  }
  views_.clear();
}

}  // namespace heliostat
