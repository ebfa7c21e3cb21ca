#include "runtime/system/home_cores.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>

#include "runtime/system/process.h"

namespace heliostat {
namespace {

constexpr Duration kReviewEvery = 10ms;
// A pool's own threads crowd it for a moment in each burst, and would then get in the way of urgent ones.
constexpr Duration kReviewPoolEvery = 50ms;
constexpr int kCrowdedPercent = 60;  // Of the time, spent waiting for a core.
constexpr Duration kShortestAbsence = 400ms;
constexpr Duration kLongestAbsence = 6400ms;

}  // namespace

// A thread that could not tell that it is crowded stays free.
HomeCores::HomeCores(CoreChoice cores) : cores_(std::move(cores)), watched_from_(clock_now()) {
  if (cores_.home.empty()) return;
  Result<Descriptor> statistics = open_file("/proc/thread-self/schedstat", O_RDONLY);
  if (!statistics) {
    keep_to_cores(cores_.all);
    return;
  }
  statistics_ = *std::move(statistics);
  away_ = true;
  decide(clock_now());
}

void HomeCores::decide(Time now) {
  const Duration waited = total_wait();
  const bool crowded = (waited - std::exchange(waited_before_, waited)) * 100 >
                       (now - std::exchange(watched_from_, now)) * kCrowdedPercent;
  const Duration period = cores_.home.size() > 1 ? kReviewPoolEvery : kReviewEvery;
  review_at_ = now + period;
  if (std::exchange(away_, false)) {
    keep_to_cores(cores_.home);
  } else if (crowded) {
    keep_to_cores(cores_.all);
    away_ = true;
    absence_ = std::clamp(4 * absence_, kShortestAbsence, kLongestAbsence);
    review_at_ = now + absence_;
  } else {
    absence_ -= std::min(absence_, period);
  }
}

// The second of the file's numbers: nanoseconds for which the thread could have run, and did not.
Duration HomeCores::total_wait() const {
  std::array<char, 64> text{};
  const ssize_t length = std::max<ssize_t>(pread(statistics_.get(), text.data(), text.size() - 1, 0), 0);
  const char* const end = text.data() + length;
  std::int64_t nanoseconds = 0;
  std::from_chars(std::min<const char*>(std::ranges::find(text, ' ') + 1, end), end, nanoseconds);
  return Duration(nanoseconds);
}

}  // namespace heliostat
