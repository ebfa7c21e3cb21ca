#include "control/planner/steadiness.h"

namespace heliostat::planning {
namespace {

constexpr std::int64_t kOne = 1 << 16;
constexpr int kMemoryFlights = 8;
// The settings suit demand that holds for about this many flight times.
constexpr std::int64_t kUsualFlights = 25;

}  // namespace

void Steadiness::update(Time now, const DemandBook::Churn& churn) {
  const Duration span = std::min(now - std::exchange(counted_until_, now), kMemoryFlights * flight_);
  held_ += mul_div(counted_.wanted * kOne, span.count(), flight_.count());
  falls_ += (churn.falls - counted_.falls) * kOne;
  counted_ = churn;
  remembered_ += span;
  if (remembered_ < kMemoryFlights * flight_) return;
  remembered_ /= 2;
  held_ /= 2;
  falls_ /= 2;
}

int Steadiness::margin_percent() const {
  const std::int64_t flights = held_ / (falls_ + (kOne / kUsualFlights));
  if (flights < 2 * kUsualFlights) return kUsual;
  return flights < 4 * kUsualFlights ? 2 * kSteadiest : kSteadiest;
}

}  // namespace heliostat::planning
