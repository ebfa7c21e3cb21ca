#pragma once

#include "emulation/link_model/sharing.h"

namespace heliostat {

// The transit that waits for each link. A link with too much of it drops none until its queue is full.
class RelayQueues {
 public:
  RelayQueues(std::size_t links, Bytes longest) : longest_(in_bits(longest)), queued_(links) {}

  // Set every link's load after this.
  void forget_loads() {
    crowded_.clear();
    dropping_ = in_full_queues_ = 0;
  }
  // Returns the rate that the link drops during `span`. It may stand for so many `copies`, taken together.
  float set_load(std::size_t link, float load, float capacity, Duration span, float copies = 1) {
    const float over = load - capacity;
    if (over <= capacity * kRounding && (over >= 0 || queued_[link] == 0)) return 0;
    if (over > 0 && queued_[link] >= longest_ * copies) {  // It stays full, so there is nothing to follow.
      dropping_ += over;
      in_full_queues_ += queued_[link];
      return over;
    }
    Crowded& crowded = crowded_.emplace_back(link, over, longest_ * copies);
    crowded.dropping = dropped(crowded, span);
    dropping_ += crowded.dropping;
    return crowded.dropping;
  }

  // Some links, and how much too much transit they have in all.
  struct Overloaded {
    float links = 0;
    float over = 0;
  };
  // The same for one queue that stands for those of all these groups, which come from the most overloaded
  // down. They are taken to have filled side by side, so the first drop while the last still have room.
  float set_overload(std::size_t link, std::span<const Overloaded> groups, Duration span) {
    float filling = 0;
    for (const Overloaded& group : groups) filling += group.over;
    float dropping = 0;
    float in_full = 0;   // What waits in the groups that are full.
    float ceiling = -1;  // What will wait when the span is over, or when the next group is full if later.
    float over = 0;
    float end_us = 0;  // Of the span, from when they began to fill.
    for (const Overloaded& group : groups) {
      if (group.links == 0) continue;
      const float full_us = longest_ * group.links / group.over;
      const float then = in_full + (filling * full_us);
      if (ceiling >= 0) {
        ceiling = std::max(ceiling, in_full + (filling * std::min(full_us, end_us)));
      } else if (then > queued_[link] * (1 + kRounding)) {
        end_us = ((queued_[link] - in_full) / filling) + in_us(span);
        ceiling = then;
        over = filling;
      } else {
        dropping += group.over;
      }
      in_full += longest_ * group.links;
      filling -= group.over;
    }
    dropping_ += dropping;
    if (ceiling < 0) in_full_queues_ += queued_[link];
    return dropping + (ceiling < 0 ? 0 : set_load(link, over, 0, span, ceiling / longest_));
  }

  [[nodiscard]] float queued(std::size_t link) const { return queued_[link]; }
  [[nodiscard]] bool holds_any(std::size_t link) const { return queued_[link] > 0; }
  // Whether links drop at other rates over `span` than they were last said to, by more than the share `slack`
  // of all that they drop.
  [[nodiscard]] bool change_within(Duration span, float slack) const {
    float allowed = dropping_ * slack;
    for (const Crowded& crowded : crowded_) {
      const float change = std::abs(dropped(crowded, span) - crowded.dropping);
      if (change > std::abs(crowded.over) * kRounding) allowed -= change;
      if (allowed < 0) return true;
    }
    return false;
  }

  // Returns the area under all queues, in bits times microseconds.
  double pass(Duration span) {
    double area = static_cast<double>(in_full_queues_) * in_us(span);
    for (const Crowded& crowded : crowded_) {
      float& queued = queued_[crowded.link];
      const float after = std::clamp(queued + crowded.over * in_us(span), 0.0F, crowded.longest);
      const float changing_us = std::clamp((after - queued) / crowded.over, 0.0F, in_us(span));
      area += (after * in_us(span)) - ((after - queued) * changing_us / 2);
      queued = after;
    }
    return area;
  }

 private:
  struct Crowded {
    std::size_t link = 0;
    float over = 0;  // Negative while its queue drains.
    float longest = 0;
    float dropping = 0;
  };

  [[nodiscard]] float dropped(const Crowded& crowded, Duration span) const {
    return std::max(crowded.over - (crowded.longest - queued_[crowded.link]) / in_us(span), 0.0F);
  }

  float longest_;
  std::vector<float> queued_;  // In bits.
  std::vector<Crowded> crowded_;
  float dropping_ = 0;  // At all of them.
  float in_full_queues_ = 0;
};

}  // namespace heliostat
