#include "control/controller/wiring_feed.h"

namespace heliostat {

WiringFeed::WiringFeed(const Site& site, Token token, Wiring committed)
    : fabric_(site.fabric), token_(token), wiring_(std::move(committed)), shards_(site.layout.collectors) {}

void WiringFeed::proposed(Time now, const Stage& stage) {
  for (const Change& change : stage.changes) {
    wiring_.apply(change);
    unsent_circuits_ += change.dst != kNoTor ? 1 : 0;
  }
  unsent_.insert(unsent_.end(), stage.changes.begin(), stage.changes.end());
  unsent_since_ = std::min(unsent_since_, now);
}

void WiringFeed::asked(Time now, std::uint32_t collector) {
  // The answer to an earlier request may still be on its way.
  if (collector >= shards_.size() || now < shards_[collector].whole_at + fabric_.control.stale_after / 2)
    return;
  shards_[collector].wants_whole = true;
  unsent_since_ = std::min(unsent_since_, now);
}

Time WiringFeed::advance(Time now, const std::function<bool(SpineId)>& open, Outbox& out) {
  if (auto spines = wiring_.spines() | std::views::filter(open); !std::ranges::equal(spines, open_)) {
    open_.clear();
    std::ranges::copy(spines, std::back_inserter(open_));
    unsent_since_ = std::min(unsent_since_, now);
  }
  if (unsent_since_ == kNever) return kNever;
  // News of a burst waits, as the leader has more urgent things to write.
  const Duration hold = unsent_circuits_ > fabric_.tors / 2 ? fabric_.control.report_period / 2 : 0s;
  const Time due = std::max(unsent_since_ + hold, sent_at_ + fabric_.control.batch * 3 / 4);
  if (now < due) return due;

  ++sequence_;
  for (std::uint32_t index = 0; index < shards_.size(); ++index) {
    Shard& shard = shards_[index];
    const bool whole = std::exchange(shard.wants_whole, false);
    WiringNews news{.token = token_, .sequence = sequence_, .whole = whole, .open = open_};
    if (whole) {
      shard.whole_at = now;
      for (const auto& [spine, src, dst] : wiring_.circuits()) news.changes.push_back({spine, src, dst});
    } else {
      news.changes = unsent_;
    }
    out.send({Role::kCollector, index}, std::move(news));
  }
  unsent_.clear();
  unsent_circuits_ = 0;
  unsent_since_ = kNever;
  sent_at_ = now;
  return kNever;
}

}  // namespace heliostat
