#include "agents/tor/pair_lengths.h"

#include <algorithm>
#include <numeric>

namespace heliostat {

// Pairs that begin together often end together, so the memory is long in time as well as in pairs.
void PairLengths::add(Time now, Duration length) {
  constexpr std::int64_t kWeightOfPair = 8;
  constexpr std::int64_t kPairsRemembered = 128;
  if (++added_ > kPairsRemembered && now >= halved_at_ + horizon()) {
    for (std::int64_t& weight : weights_) weight /= 2;
    added_ = 0;
    halved_at_ = now;
  }
  weights_[std::clamp<std::int64_t>(length / step_, 0, kSteps)] += kWeightOfPair;
}

Duration PairLengths::age_to_go_on_for(Duration more) const {
  std::array<std::int64_t, kSteps + 1> reaching{};
  std::partial_sum(weights_.rbegin(), weights_.rend(), reaching.rbegin());
  const std::int64_t steps = more / step_;
  std::int64_t age = 0;
  while (2 * reaching[std::min(age + steps, kSteps)] < reaching[age]) ++age;
  return step_ * age;
}

}  // namespace heliostat
