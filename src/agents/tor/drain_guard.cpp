#include "agents/tor/drain_guard.h"

#include <algorithm>
#include <utility>

namespace heliostat {

void DrainGuard::follow(Time now) {
  const DrainSet added = keeper_.closed().without(closed_);
  closed_ = keeper_.closed();
  std::erase_if(users_, [&](const auto& user) { return !closed_.has(user.first); });
  if (!added.empty()) find_users(added);
  leaderless_.clear();
  install_withheld(now);
  driver_.follow(keeper_.orders());
}

bool DrainGuard::note_leaderless(SpineId spine, bool leaderless) {
  if (!leaderless) return leaderless_.erase(spine) > 0;
  if (keeper_.blank()) leaderless_.insert(spine);
  return false;
}

void DrainGuard::install_withheld(Time now) {
  for (const auto& [port, confirmation] : std::exchange(withheld_, {}))
    install(now, port.first, confirmation);
}

void DrainGuard::find_users(const DrainSet& added) {
  for (const SpineId spine : site_.fabric.spines(SpineKind::kDemandAware)) {
    for (const TorId src : site_.layout.tors_of(host_)) {
      const Circuit circuit{spine, src, circuits_.dst_of(spine, src)};
      const bool stopping = driver_.draining(spine, src);
      if (!stopping && (circuit.dst == kNoTor || !added.covering(site_.cabling, circuit))) continue;
      for (const Drain& part : added.parts) {
        if (circuit.dst != kNoTor && part.covers(site_.cabling, circuit)) {
          users_.emplace_back(part, circuit);
        } else if (stopping && part.spine.value_or(spine) == spine) {
          users_.emplace_back(part, Circuit{spine, src, kNoTor});
        }
      }
    }
  }
}

void DrainGuard::install(Time now, SpineId spine, const Confirmation& confirmation) {
  if (keeper_.known() && !leaderless_.contains(spine) &&
      !closed_.covering(site_.cabling, {spine, confirmation.src, confirmation.dst})) {
    withheld_.erase({spine, confirmation.src});
    return circuits_.install(now, spine, confirmation);
  }
  circuits_.remove(now, spine, confirmation.src);
  withheld_.insert_or_assign({spine, confirmation.src}, confirmation);
}

void DrainGuard::remove(Time at, SpineId spine, TorId src) {
  circuits_.remove(at, spine, src);
  withheld_.erase({spine, src});
}

void DrainGuard::remove_all(Time at, SpineId spine) {
  circuits_.remove_all(at, spine);
  std::erase_if(withheld_, [&](const auto& entry) { return entry.first.first == spine; });
}

std::optional<OrderProgress> DrainGuard::progress() {
  const HostOrders& orders = keeper_.orders();
  if (orders.id == RequestId()) return std::nullopt;
  std::erase_if(users_, [&](const auto& user) {
    const auto [spine, src, dst] = user.second;
    return (dst == kNoTor || circuits_.dst_of(spine, src) != dst) && !driver_.draining(spine, src);
  });
  if (std::optional<DrainBits> in_use = driver_.drains_in_use()) {
    for (const auto& [part, circuit] : users_) in_use->add(orders.drains.index_of(part).value_or(0));
    in_use->add(keeper_.unkept());
    const std::optional<std::vector<HostId>> off = driver_.hosts_off();
    progress_ = {.orders = orders.id,
                 .drains_in_use = *std::move(in_use),
                 .hosts_off = off.value_or(std::vector<HostId>()),
                 .circuits_only = !off,
                 .waiting = static_cast<std::uint32_t>(orders.waiting.parts.size()),
                 .unwritten = keeper_.unwritten()};
  }
  return progress_;
}

}  // namespace heliostat
