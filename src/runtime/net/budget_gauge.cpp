#include "runtime/net/budget_gauge.h"

#include <algorithm>
#include <utility>

namespace heliostat {
namespace {

constexpr std::int64_t kPartsOfPacket = 1000;
constexpr std::int64_t kAimedPercent = 90;
constexpr std::int64_t kMostDebtPercent = 5;

}  // namespace

void BudgetGauge::count(Time now, PacketCounts total) {
  const Duration span = std::min<Duration>(now - std::exchange(counted_at_, now), 1s);
  const std::int64_t percent = per_second_ * kPartsOfPacket / 100;
  const std::int64_t allowed = mul_div(kAimedPercent * percent, span.count(), Duration(1s).count());
  const std::int64_t most_debt = kMostDebtPercent * percent;
  const auto book = [&](std::int64_t& debt, std::uint64_t packets) {
    debt = std::clamp<std::int64_t>(debt + (static_cast<std::int64_t>(packets) * kPartsOfPacket) - allowed, 0,
                                    most_debt);
  };
  book(debt_in_, total.in - counted_.in);
  book(debt_out_, total.out - counted_.out);
  counted_ = total;
  restraint_percent_ = 100 * std::max(debt_in_, debt_out_) / most_debt;
}

}  // namespace heliostat
