// The board's reviews: what each port costs, given its sender's row.
#include "control/planner/board/board.h"

namespace heliostat::planning {

// Up to `most` of a sender's circuits: lit ones before dark ones, then old before new, and low before high. A
// sender that is held up may not be using a new circuit yet, though its switch has lit it.
SpineSet Board::surest_of(TorId src, SpineSet spines, int most) const {
  if (count(spines) <= most) return spines;
  SpineSet best = 0;
  for (; most > 0; --most) {
    const auto rank = [&](Spine spine) {
      const CrossConnect circuit{spine, src, ports_.peer(sender(src), spine)};
      return std::pair{lit(circuit), draft_.age(reviewed_at_, circuit)};
    };
    Spine next = first(spines & ~best);
    for_each_spine(spines & ~best, [&](Spine spine) { next = rank(spine) > rank(next) ? spine : next; });
    best |= only(next);
  }
  return best;
}

// For a pair that has more circuits than it uses, or some that cannot move. Returns those that are not idle.
[[gnu::noinline]] SpineSet Board::price_pair(TorId src, const PairEntry& entry, SpineSet working,
                                             SpineSet open) {
  const TorPair pair{src, entry.dst};
  const Claim claim = scale_.claim(src, entry);
  const SpineSet lit = draft_.lit(src);
  const int in_use = std::min(claim.in_use(), count(working));
  // The traffic goes first to lit circuits that cannot move anyway.
  const int fixed = count(working & ~open & lit);
  const SpineSet busy = surest_of(src, working & open, in_use - fixed);
  const SpineSet surplus = working & open & ~busy;
  set_costs(pair, busy, std::max(claim.worth(in_use), kLeastTraffic));
  // Until the circuits that a pair keeps are known to be lit, any of its others may be carrying the traffic.
  if (in_use > 0 && (unsure_until_ != kLongAgo || count(working & lit) < in_use)) {
    senders_[src].awaits_light = true;
    set_costs(pair, surplus, kLeastTraffic);
    return busy | surplus;
  }
  const SpineSet guessed = surest_of(src, surplus, entry.guessed - std::max(in_use, fixed));
  set_costs(pair, guessed, entry.guess_worth);
  return busy | guessed;
}

// A circuit from or to a ToR that is gone yields to any need, but stays until there is one: the ToR may only
// be unable to report. Returns their spines.
[[gnu::noinline]] SpineSet Board::price_gone(TorId src, SpineSet open) {
  for_each_spine(open, [&](Spine spine) {
    const TorId dst = ports_.peer(sender(src), spine);
    if (conditions_.gone(src) || conditions_.gone(dst))
      return set_costs({src, dst}, only(spine), kLeastTraffic);
    open &= ~only(spine);
  });
  return open;
}

template <std::size_t kMostBlocks>
[[gnu::always_inline]] inline void Board::review(TorId src) {
  const Side from = sender(src);
  Sender& state = senders_[src];
  const SpineSet good = working(src);
  const bool unknown = conditions_.freshness[src] == Freshness::kStale;
  SpineSet open = unknown ? 0 : good & ~state.pinned & ~state.ordered;
  state.awaits_light = (state.ordered | (conditions_.stalled & ~good & ~ports_.empty(from))) != 0;
  for_each_spine(ports_.own_cheaper_than(from, kLocked) & ~ports_.empty(from) & ~open,
                 [&](Spine spine) { set_costs({src, ports_.peer(from, spine)}, only(spine), kLocked); });
  if (conditions_.tors_gone > 0) open &= ~price_gone(src, open);

  SpineSet idle = open & ~ports_.own_cheaper_than(from, kMostSpare + 1);
  // Which pairs have circuits, or lack some, is hard to predict, so neither is a branch here.
  const std::span<const PairEntry> entries(rows_[src].pairs.data(), rows_[src].pairs.size());
  if (lacking_.size() <= entries.size()) lacking_.resize(entries.size() + 1);
  Lack* lacks = lacking_.data();
  PortTable::NewCosts<kMostBlocks> costs(ports_, from);
  const WorthScale scale = scale_;
  const Worth threshold = threshold_;
  SpineSet priced = 0;
  for (const PairEntry& entry : entries) {
    const Claim claim = scale.claim(src, entry);
    const SpineSet spines = costs.spines_to(entry.dst) & good;
    const int circuits = count(spines);
    if ((int{(circuits - 1) * claim.full >= claim.total} | int{(spines & ~open) != 0}) != 0) [[unlikely]] {
      idle &= ~price_pair(src, entry, spines, open);
    } else {
      priced |= spines;
      costs.set(entry.dst, std::max(claim.worth(circuits), kLeastTraffic));
    }
    *lacks = {&entry, circuits};
    lacks += claim.total - (circuits * claim.full) >= threshold ? 1 : 0;
  }
  idle &= ~priced;
  for (SpineSet changed = costs.changed() & priced; changed != 0;) {
    const TorId dst = ports_.peer(from, first(changed));
    const SpineSet spines = costs.spines_to(dst) & good;
    set_costs({src, dst}, spines, costs.cost(first(changed)));
    changed &= ~spines;
  }
  for (const auto [entry, circuits] : std::span(lacking_.data(), lacks)) {
    const Claim claim = scale.claim(src, *entry);
    int wanted = circuits;
    while (std::cmp_less(wanted, spines_) && claim.worth(wanted + 1) >= threshold) ++wanted;
    for (int k = circuits + 1; k <= wanted; ++k) {
      const auto worth = static_cast<std::int16_t>(std::max(claim.worth(k), kLeastTraffic));
      findings_.needs.push_back({{src, entry->dst}, worth, reviews_[src], static_cast<SpineCount>(wanted)});
    }
  }
  for (SpineSet left = idle; left != 0; left = but_first(left)) {
    const Spine spine = first(left);
    const TorId dst = ports_.peer(from, spine);
    findings_.idled.push_back({{spine, src, dst}, ports_.own_cost(from, spine)});
    ports_.set(from, spine, dst, kFreed);
    ports_.set(receiver(dst), spine, src, kFreed);
    wake(receiver(dst));
  }
  if (idle != 0) wake(from);
  findings_.changed.add(src);
}

HELIO_INNER_LOOP void Board::review(Effort& effort) {
  reviewed_at_ = effort.now;
  if (unsure_until_ != kLongAgo) effort.resume_at(unsure_until_);
  if (unsure_until_ != kLongAgo && effort.now >= unsure_until_) {
    unsure_until_ = kLongAgo;
    for (const TorId src : senders_.ids()) {
      if (senders_[src].awaits_light) mark(src);
    }
  }
  std::int64_t pairs = 0;
  const auto load = [&](TorId src) {
    rows_[src].prefetch();
    ports_.prefetch(sender(src));
    draft_.prefetch(src);
    prefetch_line(senders_[src]);
  };
  constexpr std::size_t kAhead = 4;
  const std::vector<TorId>& senders = unreviewed_.ids();
  for (std::size_t at = 0; at < senders.size(); ++at) {
    if (at + kAhead < senders.size()) load(senders[at + kAhead]);
    pairs += std::ssize(rows_[senders[at]].pairs);
    spines_ <= Sixteen::kSize ? review<1>(senders[at]) : review<kSpinesInSet / Sixteen::kSize>(senders[at]);
  }
  effort.add_overhead((kWorkPerRow * std::ssize(unreviewed_)) + (pairs / kItemsPerWork));
  unreviewed_.drain([](TorId) {});
}

}  // namespace heliostat::planning
