#include "experiment/results/pairs/loss_shares.h"

#include <cmath>
#include <numeric>

namespace heliostat {
namespace {

constexpr std::int64_t kBinsInAll = 1 << 21;
constexpr std::int64_t kFewestBins = 32;
constexpr std::int64_t kMostBins = 1 << 17;

// Bytes for all ToRs that go direct are in frames for no one ToR.
bool is_hit(const Passage::Way& loss, Path path, bool to_all) {
  if (loss.second) return loss.second == path;
  const bool for_no_one = to_all && (path == Path::kRotorDirect || path == Path::kPacket);
  return path != Path::kCircuit && for_no_one == (loss.first == kAllTors);
}

void sum_up(auto& values) { std::partial_sum(values.begin(), values.end(), values.begin()); }

double sum_before(const std::vector<double>& sums, double at) {
  at = std::clamp(at, 0.0, static_cast<double>(sums.size() - 1));
  const std::size_t bin = std::min(static_cast<std::size_t>(at), sums.size() - 2);
  return std::lerp(sums[bin], sums[bin + 1], at - static_cast<double>(bin));
}

}  // namespace

void LossShares::survey(const Passage& passage) {
  if (!passage.is_loss()) return;
  ways_.try_emplace(passage.way());
  first_ = std::min(first_, passage.from);
  last_ = std::max(last_, passage.until);
  const std::int64_t most = std::clamp(kBinsInAll / std::ssize(ways_), kFewestBins, kMostBins);
  bin_ = kWindow * ((last_ - first_) / kWindow / most + 1);
  count_ = static_cast<std::size_t>((last_ - first_) / bin_) + 1;
}

void LossShares::count(const Passage& passage) {
  if (passage.is_loss()) {
    std::vector<std::int64_t>& lost = ways_.at(passage.way()).lost;
    lost.resize(count_);
    lost[static_cast<std::size_t>((passage.from - first_) / bin_)] += passage.bytes.value;
    return;
  }
  const Path path = passage.path.value();
  if (passage.dst == kAllTors) return add(to_all_[path].sent, passage);
  for (const std::optional<Path> loss : {passage.path, {}}) {
    const auto way = ways_.find({passage.dst, loss});
    if (way != ways_.end() && is_hit(way->first, path, false)) add(way->second.sent, passage);
  }
}

std::pair<double, double> LossShares::span_of(const Passage& passage) const {
  const auto place = [&](Time time) { return in_ms(time - first_) / in_ms(bin_); };
  constexpr double kLeast = 1e-3;
  return {place(passage.from), std::max(place(passage.until), place(passage.from) + kLeast)};
}

// Whole numbers add up alike in any order.
void LossShares::add(std::vector<std::int64_t>& steps, const Passage& passage) const {
  steps.resize(count_ + 2);
  const auto [from, until] = span_of(passage);
  const std::int64_t each =
      std::llround(std::min(static_cast<double>(passage.bytes.value) / (until - from), 0x1p56));
  for (const auto& [edge, sign] : {std::pair(from, 1), {until, -1}}) {
    const double at = std::clamp(edge, 0.0, static_cast<double>(count_));
    const std::int64_t later = std::llround(static_cast<double>(each) * (at - std::floor(at)));
    steps[static_cast<std::size_t>(at)] += sign * (each - later);
    steps[static_cast<std::size_t>(at) + 1] += sign * later;
  }
}

void LossShares::settle() {
  const auto prepare = [&](Bins& bins) {
    bins.sent.resize(count_);
    sum_up(bins.sent);
    bins.lost_share.resize(count_ + 1);
    bins.crowded_share.resize(count_ + 1);
  };
  const auto finish = [](Bins& bins) {
    sum_up(bins.lost_share);
    sum_up(bins.crowded_share);
    bins.sent = std::vector<std::int64_t>();
    bins.lost = std::vector<std::int64_t>();
  };
  std::ranges::for_each(to_all_.items, prepare);
  for (auto& [way, bins] : ways_) {
    prepare(bins);
    settle(way, bins);
    finish(bins);
  }
  std::ranges::for_each(to_all_.items, finish);
}

// Losses are dated only roughly, so what a bin's traffic cannot explain passes to the next.
void LossShares::settle(Passage::Way way, Bins& bins) {
  const double parts = way.first == kAllTors ? 1 : others_;
  double unexplained = 0;
  for (std::size_t bin = 0; bin < count_; ++bin) {
    const auto own = static_cast<double>(bins.lost[bin]);
    const double lost = own + std::exchange(unexplained, 0);
    if (lost <= 0) continue;
    auto sent = static_cast<double>(bins.sent[bin]);
    for (const Path each : all_values<Path>()) {
      if (is_hit(way, each, true)) sent += static_cast<double>(to_all_[each].sent[bin]) / parts;
    }
    unexplained = std::clamp(lost - sent, 0.0, std::max(own, 0.0));
    bins.lost_share[bin + 1] = lost / std::max(lost, sent);
    bins.crowded_share[bin + 1] = 1;
    for (const Path each : all_values<Path>()) {
      if (!is_hit(way, each, true)) continue;
      to_all_[each].lost_share[bin + 1] += bins.lost_share[bin + 1] / parts;
      to_all_[each].crowded_share[bin + 1] += 1 / parts;
    }
  }
}

LossShares::Share LossShares::share_of(const Passage& sent) const {
  Share share;
  const auto take = [&, span = span_of(sent)](const Bins& bins) {
    const auto part = [&](const std::vector<double>& sums) {
      const double mean =
          (sum_before(sums, span.second) - sum_before(sums, span.first)) / (span.second - span.first);
      return Bytes(std::llround(static_cast<double>(sent.bytes.value) * mean));
    };
    share = {std::min(share.lost + part(bins.lost_share), sent.bytes),
             std::max(share.crowded, part(bins.crowded_share))};
  };
  const Path path = sent.path.value();
  if (sent.dst == kAllTors) take(to_all_[path]);
  for (const std::optional<Path> loss : {sent.path, {}}) {
    const auto way = ways_.find({sent.dst, loss});
    if (way != ways_.end() && sent.dst != kAllTors && is_hit(way->first, path, false)) take(way->second);
  }
  return share;
}

}  // namespace heliostat
