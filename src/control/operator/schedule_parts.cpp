#include "control/operator/schedule_parts.h"

#include <xxhash.h>

#include "base/codec.h"
#include "protocol/final_ports.h"

namespace heliostat {
namespace {

// About 100 kB, and 0.2 ms of the leader's time. A step is never split.
constexpr std::size_t kChangesPerPart = 16'384;
constexpr std::size_t kChangesLikeAStep = 16;  // Each step takes an allocation.

std::uint64_t checksum_of_steps(const Schedule& schedule) {
  std::uint64_t sum = schedule.staged ? 1 : 0;
  for (const ScheduleStep& step : schedule.steps) {
    const std::string bytes = encode(step);
    sum = XXH3_64bits_withSeed(bytes.data(), bytes.size(), sum);
  }
  return sum;
}

}  // namespace

std::vector<OperatorRequest> split_off_parts(OperatorRequest& request) {
  std::vector<OperatorRequest> parts;
  auto* apply = std::get_if<ApplySchedule>(&request.body);
  if (apply == nullptr) return parts;
  std::vector<Change> ends_with = final_ports(apply->schedule);
  apply->checksum = checksum_of_steps(apply->schedule);
  Schedule& rest = apply->schedule;
  std::size_t weight = 0;
  for (ScheduleStep& step : std::exchange(rest.steps, {})) {
    const std::size_t more = step.stage.changes.size() + step.only_named.size() + kChangesLikeAStep;
    if (weight > 0 && weight + more > kChangesPerPart) {
      const std::uint64_t ahead = std::exchange(apply->steps_ahead, apply->steps_ahead + rest.steps.size());
      parts.push_back({id_of_parts(request.id),
                       SchedulePart{request.id, ahead, {rest.staged, std::exchange(rest.steps, {})}},
                       request.by});
      weight = 0;
    }
    weight += more;
    rest.steps.push_back(std::move(step));
  }
  if (!parts.empty()) apply->ends_with = std::move(ends_with);
  return parts;
}

}  // namespace heliostat
