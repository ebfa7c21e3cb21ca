#include "drivers/linux/first_hops.h"

namespace heliostat {
namespace {

// Longer than a circuit takes to come, and than TCP takes to fill a link that it has just been given.
constexpr Duration kLendingWindow = 50ms;
constexpr std::int64_t kMostBucketsAtOnce = 8;
// Routes change, so a relay that has sent packets back is tried again after this long.
constexpr Duration kBarAfterReturn = 60s;

// Takes back the buckets beyond the first `count`.
void keep_buckets(Loan& loan, std::int64_t count) {
  for (std::size_t bucket = 0; bucket < kFlowBuckets; ++bucket) {
    if (loan.buckets[bucket] && count-- <= 0) loan.buckets.reset(bucket);
  }
  if (loan.buckets.none()) loan = {};
}

}  // namespace

void FirstHops::take_returns(Time now, std::vector<TorId> returned) {
  returned_ = std::move(returned);
  for (const Loan& loan : loans_) {
    if (std::ranges::count(returned_, loan.dst) > 0)
      barred_until_[{loan.relay, loan.dst}] = now + kBarAfterReturn;
  }
}

bool FirstHops::wants_returns() const {
  return !returned_.empty() ||
         std::ranges::any_of(loans_, [](const Loan& loan) { return loan.dst != kNoTor; });
}

bool FirstHops::leads_on(const Uplink& uplink, TorId dst) const {
  return dst != uplink.dst && (uplink.unrouted & Intake::bit_of(dst)) == 0 &&
         std::ranges::count(returned_, dst) == 0 && !barred_until_.contains({uplink.dst, dst});
}

std::span<const Loan> FirstHops::review(Time now, std::span<const Uplink> uplinks, bool statics_queued) {
  std::erase_if(barred_until_, [&](const auto& bar) { return bar.second <= now; });
  stood_.back() = stood_.back() && statics_queued;
  const Duration span = std::max<Duration>(now - since_, 1ms);
  // A sender that backs off would never show how much it wants, so any real use of a full link counts.
  const auto is_free = [&](const Uplink& uplink) {
    return uplink.may_lend && !(uplink.queued && rate_to(uplink.dst, span) > uplink.speed / 16);
  };
  for (std::size_t index = 0; index < uplinks.size(); ++index) {
    const Uplink& uplink = uplinks[index];
    stood_[index] = stood_[index] && uplink.queued;
    if (!is_free(uplink) || uplink.dst != loans_[index].relay || !leads_on(uplink, loans_[index].dst))
      loans_[index] = {};
  }
  if (span < kLendingWindow) return loans_;
  for (std::size_t index = 0; index < uplinks.size(); ++index) {
    if (is_free(uplinks[index])) adjust(index, uplinks, span);
  }
  since_ = now;
  sent_.clear();
  stood_.assign(stood_.size(), true);
  return loans_;
}

void FirstHops::adjust(std::size_t index, std::span<const Uplink> uplinks, Duration span) {
  Loan& loan = loans_[index];
  const TorId dst = loan.dst != kNoTor ? loan.dst : neediest(uplinks[index], uplinks);
  if (!sent_.contains(dst)) return keep_buckets(loan, 0);
  const auto held = static_cast<std::int64_t>(loan.buckets.count());
  const std::int64_t fitting = ((uplinks[index].speed * 7 / 8) - rate_to(uplinks[index].dst, span)) *
                               kFlowBuckets / std::max(rate_to(dst, span), Rate(1));
  if (stood_[index] || !is_short(dst, uplinks)) return keep_buckets(loan, std::min(fitting, held - 1));
  loan.dst = dst;
  loan.relay = uplinks[index].dst;
  const FlowBuckets taken = lent_to(dst);
  std::int64_t more = std::min(fitting - held, kMostBucketsAtOnce);
  for (std::size_t bucket = 0; more > 0 && bucket < kFlowBuckets; ++bucket) {
    if (taken[bucket]) continue;
    loan.buckets.set(bucket);
    --more;
  }
  keep_buckets(loan, fitting);
}

Rate FirstHops::rate_to(TorId dst, Duration span) const {
  const auto found = sent_.find(dst);
  return found == sent_.end() ? Rate() : found->second / span;
}

// A destination that has circuits uses nothing else.
bool FirstHops::is_short(TorId dst, std::span<const Uplink> uplinks) const {
  const auto own = std::ranges::find(uplinks, dst, &Uplink::dst);
  return stood_[static_cast<std::size_t>(own - uplinks.begin())];
}

FlowBuckets FirstHops::lent_to(TorId dst) const {
  FlowBuckets buckets;
  for (const Loan& loan : loans_) {
    if (loan.dst == dst) buckets |= loan.buckets;
  }
  return buckets;
}

TorId FirstHops::neediest(const Uplink& uplink, std::span<const Uplink> uplinks) const {
  std::pair<Bytes, TorId> most{Bytes(), kNoTor};
  for (const auto& [dst, bytes] : sent_) {
    if (dst != kAllTors && leads_on(uplink, dst) && is_short(dst, uplinks))
      most = std::max(most, {bytes * static_cast<std::int64_t>((~lent_to(dst)).count()), dst});
  }
  return most.second;
}

}  // namespace heliostat
