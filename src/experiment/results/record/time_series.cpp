#include "experiment/results/record/time_series.h"

#include <algorithm>

#include "experiment/results/distribution.h"

namespace heliostat {
namespace {

constexpr std::size_t kMostIntervals = 1000;

}  // namespace

void SampleClock::sampled(Duration at) {
  if (++kept_ > kMostIntervals) {
    kept_ = kMostIntervals / 2 + 1;
    interval_ *= 2;
  }
  next_at_ = interval_ * (at / interval_ + 1);
  if (at < also_at_) next_at_ = std::min(next_at_, also_at_);
}

void TimeSeries::add_dark(Duration from, Duration until) {
  dark_ += until - from;
  for (auto sample = samples_.rbegin(); sample != samples_.rend() && sample->at > from; ++sample)
    sample->dark += std::min(sample->at, until) - from;
}

void TimeSeries::add_moved(const ByteTotals& bytes, Duration from, Duration until) {
  moved_.accepted += bytes.accepted;
  for (const Path path : all_values<Path>()) moved_.delivered[path] += bytes.delivered[path];
  spread(bytes, from, until);
}

// Nothing is put before the first sample, where no row would show it.
void TimeSeries::spread(const ByteTotals& bytes, Duration from, Duration until) {
  if (samples_.empty()) return;
  from = std::max(from, samples_.front().at);
  until = std::max(until, from + 1ns);
  for (auto sample = samples_.rbegin(); sample != samples_.rend() && sample->at > from; ++sample) {
    const auto part = [&](Bytes whole) {
      return Bytes(
          mul_div(whole.value, (std::min(sample->at, until) - from).count(), (until - from).count()));
    };
    sample->bytes.accepted += part(bytes.accepted);
    for (const Path path : all_values<Path>()) sample->bytes.delivered[path] += part(bytes.delivered[path]);
    for (const DropCause cause : all_values<DropCause>())
      sample->bytes.dropped[cause] += part(bytes.dropped[cause]);
  }
}

void TimeSeries::add(Sample sample) {
  sample.dark = dark_;
  sample.bytes.accepted = samples_.empty() ? Bytes() : moved_.accepted;
  sample.bytes.delivered = samples_.empty() ? EnumArray<Path, Bytes>() : moved_.delivered;
  samples_.push_back(sample);
  if (samples_.size() <= kMostIntervals) return;
  for (std::size_t kept = 1; kept <= kMostIntervals / 2; ++kept) {
    const Bytes fullest = std::max(samples_[2 * kept - 1].fullest_buffer, samples_[2 * kept].fullest_buffer);
    samples_[kept] = samples_[2 * kept];
    samples_[kept].fullest_buffer = fullest;
  }
  samples_.resize(kMostIntervals / 2 + 1);
}

void TimeSeries::add_last(Sample sample, Duration least_span) {
  if (!samples_.empty() && sample.at - samples_.back().at < least_span) {
    sample.fullest_buffer = std::max(sample.fullest_buffer, samples_.back().fullest_buffer);
    samples_.pop_back();
  }
  add(sample);
}

Json TimeSeries::columns() const {
  Json columns = Json::object();
  for (std::size_t i = 1; i < samples_.size(); ++i) {
    const Sample& before = samples_[i - 1];
    const Sample& after = samples_[i];
    const Duration span = after.at - before.at;
    const auto add_rate = [&](std::string_view name, Bytes bytes) {
      columns[fmt::format("{}_gbps", name)].push_back(static_cast<double>((bytes / span).value) / 1000);
    };
    columns["time_ms"].push_back(rounded(in_ms(after.at), 1));
    add_rate("accepted", after.bytes.accepted - before.bytes.accepted);
    for (const Path path : all_values<Path>()) {
      add_rate(name_of(path), after.bytes.delivered[path] - before.bytes.delivered[path]);
    }
    for (const DropCause cause : all_values<DropCause>()) {
      add_rate(fmt::format("dropped_{}", name_of(cause)),
               after.bytes.dropped[cause] - before.bytes.dropped[cause]);
    }
    columns["lit_circuits"].push_back(after.lit_circuits);
    columns["dark_circuits"].push_back(rounded(in_ms(after.dark - before.dark) / in_ms(span), 1));
    columns["buffered_bytes"].push_back(after.buffered.value);
    columns["fullest_buffer_bytes"].push_back(after.fullest_buffer.value);
  }
  return columns;
}

std::string to_csv(const Json& columns) {
  std::vector<std::string> lines;
  for (const auto& [name, values] : columns.items()) {
    const char* separator = lines.empty() ? "" : ",";
    lines.resize(values.size() + 1);
    lines[0] += separator + name;
    for (std::size_t row = 0; row < values.size(); ++row) lines[row + 1] += separator + values[row].dump();
  }
  return fmt::format("{}\n", fmt::join(lines, "\n"));
}

}  // namespace heliostat
