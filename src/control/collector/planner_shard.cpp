#include "control/collector/planner_shard.h"

#include <bit>

#include "base/search.h"

namespace heliostat {

PlannerShard::PlannerShard(const Fabric& fabric, std::uint32_t collector)
    : fabric_(fabric),
      first_spine_(fabric.first_spine(SpineKind::kDemandAware)),
      spines_(fabric.demand_aware.spines),
      collector_(collector) {}

void PlannerShard::take(Time now, const WiringNews& news) {
  if (std::pair(news.token, news.sequence) <= std::pair(token_, sequence_)) return;
  informed_ = news.whole || (informed_ && news.token == token_ && news.sequence == sequence_ + 1);
  token_ = news.token;
  sequence_ = news.sequence;
  if (!informed_) return;
  if (news.whole) {
    senders_ =
        receivers_ = {IdVector<TorId, SpineSet>(fabric_.tors), std::vector(fabric_.tors * spines_, kNoTor)};
    unconfirmed_.assign(fabric_.tors, 0);
    choices_.clear();
  }
  open_ = 0;
  for (const SpineId spine : news.open) open_ |= offset(spine) < spines_ ? bit(spine) : 0;
  for (const Change& change : news.changes) {
    if (offset(change.spine) < spines_) connect(change);
  }
  expire(now);
}

void PlannerShard::connect(const Change& change) {
  const auto [spine, src, dst] = change;
  vacate(senders_, receivers_, src, spine);
  unconfirmed_[src] &= ~bit(spine);
  if (dst == kNoTor) return;
  vacate(receivers_, senders_, dst, spine);
  peer(senders_, src, spine) = dst;
  peer(receivers_, dst, spine) = src;
  senders_.taken[src] |= bit(spine);
  receivers_.taken[dst] |= bit(spine);
}

void PlannerShard::vacate(Side& near, Side& far, TorId tor, SpineId spine) {
  if ((near.taken[tor] & bit(spine)) == 0) return;
  const TorId other = std::exchange(peer(near, tor, spine), kNoTor);
  peer(far, other, spine) = kNoTor;
  near.taken[tor] &= ~bit(spine);
  far.taken[other] &= ~bit(spine);
}

// The switch forgets a prepare after the same time.
void PlannerShard::expire(Time now) {
  for (; !choices_.empty() && choices_.front().at + fabric_.control.stuck_after <= now;
       choices_.pop_front()) {
    const auto [spine, src, dst] = choices_.front().circuit;
    if ((unconfirmed_[src] & bit(spine)) != 0 && peer(senders_, src, spine) == dst)
      connect({spine, src, kNoTor});
  }
}

void PlannerShard::place(Time now, const RowView& before, const RowView& after) {
  if (!informed_ || open_ == 0) return;
  expire(now);
  const auto wanted = [&](const PairDemand& pair) {
    return pair.demand().circuits_wanted(fabric_.link, fabric_.planner.threshold(fabric_.link));
  };
  const TorId src = after.src;
  for (const PairDemand& pair : after.pairs) {
    const int wants = wanted(pair);
    if (wants == 0) continue;
    const auto old = first_from(before.pairs, pair.dst, &PairDemand::dst);
    if (old != before.pairs.end() && old->dst == pair.dst && wanted(*old) >= wants) continue;
    for (std::int64_t lacks = wants - circuits(src, pair.dst); lacks > 0; --lacks) {
      const SpineSet free = open_ & ~senders_.taken[src] & ~receivers_.taken[pair.dst];
      if (free == 0) {
        ++left_;
        break;
      }
      const SpineId spine = preferred(free);
      connect({spine, src, pair.dst});
      unconfirmed_[src] |= bit(spine);
      choices_.push_back({now, {spine, src, pair.dst}});
      unsent_.push_back({spine, src, pair.dst});
      ++placed_;
    }
  }
}

std::int64_t PlannerShard::circuits(TorId src, TorId dst) const {
  return std::ranges::count(std::span(senders_.peers).subspan(src.value * spines_, spines_), dst);
}

// Low spines come first, which keeps the high ones free at both ends of later pairs. Shards pass over
// different numbers of them, so that two seldom take one receive port.
SpineId PlannerShard::preferred(SpineSet free) const {
  constexpr int kSpread = 4;
  for (int skips = static_cast<int>(collector_) % std::min(kSpread, std::popcount(free)); skips > 0; --skips)
    free &= free - 1;
  return SpineId(first_spine_ + static_cast<std::size_t>(std::countr_zero(free)));
}

void PlannerShard::flush(Outbox& out, std::vector<Circuit>& chosen) {
  std::ranges::sort(unsent_);
  for (auto first = unsent_.begin(); first != unsent_.end();) {
    const auto last = std::ranges::upper_bound(first, unsent_.end(), first->spine, {}, &Circuit::spine);
    out.send(node_of(first->spine), SwitchPrepare{.token = token_, .circuits = {first, last}});
    first = last;
  }
  chosen.insert(chosen.end(), unsent_.begin(), unsent_.end());
  unsent_.clear();
}

void PlannerShard::measure(std::vector<Metric>& metrics) const {
  metrics.push_back(
      Metric::counter("collector_prepares_total", "Circuits that the planner shard prepared", placed_));
  metrics.push_back(Metric::counter("collector_unplaced_total",
                                    "New needs for which it knew no spine that is free at both ends", left_));
}

}  // namespace heliostat
