#include "experiment/trace/import/time_grain.h"

namespace heliostat {

void TimeGrain::add(const TraceRow& row) {
  while (row.start % tick_ != 0s) tick_ /= 10;
  const auto bytes = static_cast<double>(row.bytes.value);
  bytes_ += bytes;
  if (row.duration >= 1s) averaged_bytes_ += bytes;
  if (row.duration == 0s) instant_bytes_ += bytes;
}

void TimeGrain::merge(const TimeGrain& other) {
  tick_ = std::min(tick_, other.tick_);
  bytes_ += other.bytes_;
  averaged_bytes_ += other.averaged_bytes_;
  instant_bytes_ += other.instant_bytes_;
}

std::vector<std::string> TimeGrain::warnings() const {
  std::vector<std::string> found;
  const auto too_coarse = [&](const std::string& because) {
    found.push_back(
        fmt::format("the recording is too coarse in time to judge a {} ms loop: {}", in_ms(kLoop), because));
  };
  if (tick_ >= kLoop) {
    too_coarse(tick_ == 1s ? "its records start on whole seconds"
                           : fmt::format("its records start on multiples of {} ms", in_ms(tick_)));
  }
  if (averaged_bytes_ > bytes_ / 2) {
    too_coarse(fmt::format(
        "{:.0f}% of its bytes are in records of a second or more, which hide any change within them",
        100 * averaged_bytes_ / bytes_));
  }
  if (instant_bytes_ > bytes_ / 2) {
    too_coarse(
        fmt::format("{:.0f}% of its bytes are in samples or records with no duration, each spread over {} ms",
                    100 * instant_bytes_ / bytes_, in_ms(instant())));
  }
  return found;
}

}  // namespace heliostat
