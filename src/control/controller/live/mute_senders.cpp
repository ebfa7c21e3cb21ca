#include "control/controller/live/mute_senders.h"

#include <algorithm>

namespace heliostat {

void MuteSenders::update(Time now, std::span<const SpineEnds> spines, const DrainSet& drains,
                         std::set<SpineId>& changed) {
  std::erase_if(confined_until_, [&](const auto& entry) {
    return now >= entry.second || !can_send_somewhere(entry.first, spines, drains);
  });
  find_waiting(now, spines);
  std::set<TorId> visited;
  for (const auto& [tor, since] : waiting_since_) {
    if (now < since + kPatience || !can_send_somewhere(tor, spines, drains)) continue;
    confined_until_[tor] = now + kConfinement;
    hold_sources_of(now, tor, spines, visited);
  }

  const auto before = std::exchange(mute_, {});
  for (const SpineEnds& ends : spines) {
    for (const TorId tor : confined_until_ | std::views::keys) {
      if (ends.stays_without_carrier(tor)) mute_.emplace(ends.spine, tor);
    }
  }
  std::vector<std::pair<SpineId, TorId>> flipped;
  std::ranges::set_symmetric_difference(before, mute_, std::back_inserter(flipped));
  for (const SpineId spine : flipped | std::views::keys) changed.insert(spine);
}

void MuteSenders::find_waiting(Time now, std::span<const SpineEnds> spines) {
  const std::map<TorId, Time> before = std::exchange(waiting_since_, {});
  for (const SpineEnds& ends : spines) {
    for (const TorId tor : ends.status->unusable) {
      if (ends.stays_without_carrier(tor) && !confined_until_.contains(tor))
        waiting_since_[tor] = before.contains(tor) ? before.at(tor) : now;
    }
  }
}

bool MuteSenders::can_send_somewhere(TorId tor, std::span<const SpineEnds> spines,
                                     const DrainSet& drains) const {
  return std::ranges::any_of(spines, [&](const SpineEnds& ends) {
    return !ends.stays_without_carrier(tor) && !drains.covering(cabling_, {ends.spine, tor, tor}) &&
           !std::ranges::binary_search(ends.status->unreached, layout_.host_of(tor)) &&
           !std::ranges::binary_search(ends.status->failed, SwitchPort{tor, false});
  });
}

// A source that is confined follows its own sources, so those are held too.
void MuteSenders::hold_sources_of(Time now, TorId tor, std::span<const SpineEnds> spines,
                                  std::set<TorId>& visited) {
  for (std::vector<TorId> followers{tor}; !followers.empty();) {
    const TorId follower = followers.back();
    followers.pop_back();
    if (!visited.insert(follower).second) continue;
    for (const SpineEnds& ends : spines) {
      const TorId source = ends.wiring->src_of(follower);
      if (confined_until_.contains(source)) {
        followers.push_back(source);
      } else if (const auto waiting = waiting_since_.find(source); waiting != waiting_since_.end()) {
        waiting->second = now;
      }
    }
  }
}

void MuteSenders::add_ports(SpineId spine, std::vector<SwitchPort>& ports) const {
  for (auto each = mute_.lower_bound({spine, TorId(0)}); each != mute_.end() && each->first == spine; ++each)
    ports.push_back({each->second, false});
}

}  // namespace heliostat
