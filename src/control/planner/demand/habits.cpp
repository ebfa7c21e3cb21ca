#include "control/planner/demand/habits.h"

namespace heliostat::planning {
namespace {

// How many needs each moving average remembers.
constexpr int kTorMemory = 8;
constexpr int kFabricMemory = 256;

}  // namespace

void HoldDown::need_began(Time now) {
  if (now >= cohorts_[0].from + flight_) cohorts_ = {Cohort{.from = now}, cohorts_[0]};
  ++cohorts_[0].needs;
  if (least_brief_share_ > 0) update_least_share();
}

void HoldDown::update_least_share() {
  constexpr std::int64_t kTakenForLasting = 2;  // So that one fleeting need is no habit.
  const std::int64_t needs = cohorts_[0].needs + cohorts_[1].needs + kTakenForLasting;
  const std::int64_t fleeting = cohorts_[0].fleeting + cohorts_[1].fleeting;
  least_brief_share_ = 2 * fleeting > needs ? kOne * fleeting / needs : 0;
}

void HoldDown::need_ended(TorId src, Time began, Time now) {
  const Duration lasted = now - began;
  if (4 * lasted < flight_) {
    Cohort& cohort = cohorts_[began >= cohorts_[0].from ? 0 : 1];
    cohort.fleeting = std::min(cohort.fleeting + 1, cohort.needs);  // A need may end in several steps.
    update_least_share();
  }
  const bool brief = lasted < flight_;
  const std::int64_t sample = brief ? kOne : 0;
  brief_share_[src] += static_cast<std::int32_t>((sample - brief_share_[src]) / kTorMemory);
  fabric_brief_share_ += (sample - fabric_brief_share_) / kFabricMemory;
  if (brief) brief_length_ += (lasted - brief_length_) / kTorMemory;
  // Twice the mean outlasts most brief needs, and a longer wait would tell little more.
  longest_ = std::min(2 * brief_length_, flight_);
}

void HoldDown::heavy_pair_ended(TorId src, Duration lasted) {
  constexpr int kPairsRemembered = 4;
  lasted = std::min(lasted, kIdleMemoryFlights * flight_);
  Duration& usual = usual_length_[src];
  usual = usual == 0s ? lasted : usual + ((lasted - usual) / kPairsRemembered);
}

// A filler carries less than the need would, so waiting pays only if that is more likely brief than not.
Duration HoldDown::to_take_filler(TorId src) const { return 2 * share_at(src) > kOne ? to_swap(src, 0) : 0s; }

Duration HoldDown::to_repay(TorId src, Worth worth, Worth cost) const {
  const Duration usual = usual_length_[src];
  const Duration needed = flight_ * (worth + cost) / std::max(worth - cost, 1);
  return usual >= needed ? 0s : usual * 3 / 2;
}

void Margins::scale(int divisor) {
  divisor_ = divisor;
  set(kGainPercent / divisor, kChargePercent / divisor);
}

void Margins::set(int gain_percent, int charge_percent) {
  gain_percent_ = gain_percent;
  budget_scale_ = (100 << kScaleBits) / (100 + gain_percent);
  charge_percent_ = charge_percent;
}

// A new circuit has what is left after its flight time to repay the dark times that it causes.
void Margins::widen_for(Duration holds) {
  // These hold if one flight time is left, or less, and fall in proportion as more is.
  constexpr int kMostGainPercent = 500;
  constexpr int kMostChargePercent = 300;
  const Duration left = std::max(holds - flight_, flight_);
  set(std::max(static_cast<int>(kMostGainPercent * flight_ / left), gain_percent_),
      std::clamp(static_cast<int>(kMostChargePercent * flight_ / left), charge_percent_, 100));
}

void Margins::heavy_pair_ended(Duration lasted) {
  constexpr int kPairsRemembered = 32;
  usual_length_ += (std::min(lasted, kUsualFlights * flight_) - usual_length_) / kPairsRemembered;
}

bool Margins::update(Time now) {
  constexpr std::int64_t kOne = 1 << 16;
  constexpr int kMemoryFlights = 8;
  constexpr int kScarceAtOneIn = 8;
  constexpr int kScarceChargePercent = 30;
  if (now < due_) return false;
  due_ = now + flight_ / 4;
  const Duration span = std::min(now - std::exchange(counted_until_, now), kMemoryFlights * flight_);
  held_ += mul_div(std::exchange(wanted_before_, wanted_) * kOne, span.count(), flight_.count());
  falls_ += std::exchange(new_falls_, 0) * kOne;
  remembered_ += span;
  if (remembered_ >= kMemoryFlights * flight_) {
    remembered_ /= 2;
    held_ /= 2;
    falls_ /= 2;
  }
  const std::int64_t tenths = 10 * held_ / (falls_ + (kOne / kUsualFlights));
  const std::int64_t flights = tenths / 10;
  demand_holds_ = falls_ == 0 ? Duration::max() : flight_ * tenths / 10;
  scale(flights < 2 * kUsualFlights ? 1 : flights < 4 * kUsualFlights ? 2 : kLargestDivisor);
  const bool scarce = lacking_ * kScarceAtOneIn > wanted_;
  // The other paths are then full of the pairs that wait, so what a shift takes dark is likely to be dropped.
  if (scarce && divisor_ == 1) charge_percent_ = kScarceChargePercent;
  // Lasting pairs that end together make demand look brief for a while, but their own lengths do not.
  if (falls_ > 0 && flights < kUsualFlights && scarce) widen_for(std::max(demand_holds_, usual_length_));
  // Wide margins shrink a little at a time, which is worth telling once it has added up.
  widest_percent_ = std::max(widest_percent_, gain_percent_);
  const bool shrunk =
      gain_percent_ < widest_percent_ && gain_percent_ <= std::max(widest_percent_ * 3 / 4, kGainPercent);
  if (shrunk) widest_percent_ = gain_percent_;
  return shrunk;
}

// Shifting a circuit that is not lit yet loses only the time it has waited so far. But from part of the way
// through its dark time until it has been of some use, a shift would double its pair's wait, and is dearer.
Worth Margins::shift_charge(Worth worth, Duration age) const {
  constexpr int kSettlingFactor = 2;
  if (age == 0s) return 0;
  const Worth charge = shift_charge(worth);
  if (age >= 2 * flight_) return charge;
  return 1 + static_cast<Worth>(kSettlingFactor * charge * std::min(2 * age, flight_) / flight_);
}

std::uint8_t Returns::started(Time now, TorPair pair) {
  constexpr int kMostCounted = 3;
  Sender& sender = senders_[pair.src];
  int returns = 0;
  if (const std::uint64_t found = sender.find(pair.dst); found != 0) {
    const Stamped<std::uint16_t> last = sender.ends[std::countr_zero(found)];
    sender.peers[std::countr_zero(found)] = kNoTor;
    if (now - last.time() <= memory_) returns = std::min(last.value() + 1, kMostCounted);
  }
  returning_share_ += ((returns > 0 ? kOne : 0) - returning_share_) / kFabricMemory;
  return static_cast<std::uint8_t>(returns);
}

void Returns::ended(Time now, TorPair pair, std::uint8_t returns) {
  Sender& sender = senders_[pair.src];
  const std::size_t place = next_[pair.src]++ % kRemembered;
  sender.peers[place] = pair.dst;
  sender.ends[place] = {returns, now};
}

Time Returns::ended_at(TorPair pair, int least_returns) const {
  const Sender& sender = senders_[pair.src];
  const std::uint64_t found = sender.find(pair.dst);
  if (found == 0) return kLongAgo;
  const Stamped<std::uint16_t> last = sender.ends[std::countr_zero(found)];
  return last.value() >= least_returns ? last.time() : kLongAgo;
}

}  // namespace heliostat::planning
