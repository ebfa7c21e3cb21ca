#include "drivers/linux/steering.h"

#include <linux/rtnetlink.h>

namespace heliostat {
namespace {

constexpr Duration kLongestKernelTick = 10ms;  // By which a timeout may be early or late.
constexpr Duration kLongestKernelLease = 1024 * kLeaseSlot;

}  // namespace

Duration read_date() { return std::chrono::system_clock::now().time_since_epoch(); }

Steering::Steering(const RealTors& tors, TorId self, TorClocks clocks, CounterRule counting)
    : tors_(tors),
      self_(self),
      clocks_(std::move(clocks)),
      counting_(counting),
      uplinks_(tors[self].circuit_interfaces.size()),
      counters_(tors.size() + 1) {}

Result<Steering> Steering::create(const RealTors& tors, TorId self, TorClocks clocks, CounterRule counting) {
  for (const auto* names : {&tors[self].static_interfaces, &tors[self].circuit_interfaces}) {
    for (const std::string& name : *names) HELIO_TRY(interface_index(name));
  }
  Steering steering(tors, self, std::move(clocks), counting);
  steering.route_ = HELIO_TRY(Netlink::open(NETLINK_ROUTE));
  steering.link_events_ = HELIO_TRY(Netlink::open(NETLINK_ROUTE, RTNLGRP_LINK));
  HELIO_TRY(steering.follow_links());
  return steering;
}

Result<> Steering::aim(std::uint32_t uplink, TorId dst) {
  steer(std::exchange(uplinks_[uplink].dst, dst));
  steer(dst);
  return commit();
}

Result<> Steering::lease(std::uint32_t uplink, Time end, Duration least_gain) {
  uplinks_[uplink].lease_end = end;
  add_slots(uplink, std::min(least_gain, kLongestKernelLease / 8));
  return commit();
}

Result<> Steering::mend() {
  bool links_changed = false;
  if (!link_events_.take_events([&](const nlmsghdr&) { links_changed = true; }) || links_changed)
    HELIO_TRY(follow_links());
  if (!table_.disturbed()) return {};
  notes_.emplace_back("another program has changed its nftables table, so it loads the table again");
  return reload();
}

// The table names interfaces by their indexes, so one that is made anew needs a new table.
Result<> Steering::follow_links() {
  links_ = HELIO_TRY(read_links(route_));
  const auto state_of = [&](const std::string& name) {
    return links_.contains(name) ? links_[name] : LinkState();
  };
  std::vector<unsigned> statics;
  for (const std::string& name : tors_[self_].static_interfaces) statics.push_back(state_of(name).index);
  bool renumbered = std::exchange(statics_, statics) != statics;
  for (std::size_t uplink = 0; uplink < uplinks_.size(); ++uplink) {
    const LinkState state = state_of(tors_[self_].circuit_interfaces[uplink]);
    renumbered |= std::exchange(uplinks_[uplink].link, state).index != state.index;
  }
  if (renumbered) return reload();
  for (const Uplink& uplink : uplinks_) {
    steer(uplink.dst);
    HELIO_TRY(commit());
  }
  return {};
}

Result<> Steering::reload() {
  links_ = HELIO_TRY(read_links(route_));
  table_ = HELIO_TRY(load_steering_rules(tors_, self_, links_, counting_));
  steered_.clear();
  counters_.assign(counters_.size(), {});
  for (std::uint32_t uplink = 0; uplink < uplinks_.size(); ++uplink) {
    uplinks_[uplink].slots_end = 0;
    add_slots(uplink, {});
    steer(uplinks_[uplink].dst);
    // If someone has been at the table already, the next mend() starts again.
    if (Result<> done = table_.commit(); !done) return table_.disturbed() ? Result<>() : done;
  }
  return {};
}

Result<> Steering::commit() {
  const Result<> done = table_.commit();
  if (done) return {};
  notes_.push_back(done.error().message + "; it loads the table again");
  return reload();
}

std::vector<std::uint32_t> Steering::uplinks_to(TorId dst) const {
  std::vector<std::uint32_t> found;
  for (std::uint32_t uplink = 0; uplink < uplinks_.size(); ++uplink) {
    if (uplinks_[uplink].dst == dst && uplinks_[uplink].link.carrier) found.push_back(uplink);
  }
  return found;
}

void Steering::steer(TorId dst) {
  if (dst == kNoTor) return;
  const std::vector<std::uint32_t> wanted = uplinks_to(dst);
  const std::vector<std::uint32_t> before = std::exchange(steered_[dst], wanted);
  const auto share = [](const std::vector<std::uint32_t>& uplinks, std::uint32_t bucket) {
    const bool used = bucket == kAllFlows ? uplinks.size() == 1 : uplinks.size() > 1;
    return used ? std::optional(uplinks[bucket % uplinks.size()]) : std::nullopt;
  };
  for (std::uint32_t bucket = 0; bucket <= kAllFlows; ++bucket) {
    const std::optional<std::uint32_t> from = share(before, bucket);
    const std::optional<std::uint32_t> to = share(wanted, bucket);
    if (from && from != to) table_.remove(kCircuitsMap, circuit_element(dst, bucket, *from));
    if (to && from != to) table_.add(kCircuitsMap, circuit_element(dst, bucket, *to));
  }
}

// Neither of the kernel's clocks will do alone. A timeout stands still in a suspend, and runs from when the
// kernel gets it, however late. The date can be set back. So a slot counts only at its date, and until its
// timeout.
void Steering::add_slots(std::uint32_t uplink, Duration least_gain) {
  Uplink& leased = uplinks_[uplink];
  const Duration date = clocks_.date();
  const Time now = clocks_.agent();
  if (leased.lease_end <= now + 2 * kLongestKernelTick) return;
  const Duration timeout = std::min(leased.lease_end - now - kLongestKernelTick, kLongestKernelLease);
  const std::int64_t end = (date + timeout - kLongestKernelTick) / kLeaseSlot;
  if (leased.slots_end > end + 1) leased.slots_end = 0;  // The date has gone back.
  const std::int64_t first = std::max(leased.slots_end, date / kLeaseSlot);
  if (first == leased.slots_end && (end - first) * kLeaseSlot < least_gain) return;
  for (std::int64_t slot = first; slot < end; ++slot)
    table_.add(kLeasesSet, lease_element(slot, uplink, timeout));
  leased.slots_end = end;
}

// A counter that has been idle goes, and starts again from zero. But a read may also miss one while the set
// grows.
Result<> Steering::read_counters(const std::function<void(TorId, Bytes)>& each) {
  const Time now = clocks_.agent();
  ++reads_;
  const Result<> read = table_.read_counters(kCountersSet, [&](std::uint32_t dst, ByteCounter bytes) {
    if (dst >= tors_.size() && dst != kAllTors.value) return;
    Counter& counter = counters_[TorId(std::min<std::size_t>(dst, tors_.size()))];
    const bool was_gone =
        std::exchange(counter.seen_in, reads_) + 1 < reads_ && now > counter.changed_at + counting_.life / 2;
    if (was_gone || bytes - counter.bytes < Bytes()) counter.bytes = {};
    const Bytes sent = bytes - std::exchange(counter.bytes, bytes);
    if (sent > Bytes()) counter.changed_at = now;
    each(TorId(dst), sent);
  });
  return read || table_.disturbed() ? Result<>() : read;
}

// A port with no circuit may well have no carrier.
std::vector<std::string> Steering::faults() const {
  std::vector<std::string> found;
  for (std::size_t uplink = 0; uplink < uplinks_.size(); ++uplink) {
    const LinkState& link = uplinks_[uplink].link;
    if (link.carrier || (link.up && uplinks_[uplink].dst == kNoTor)) continue;
    std::string_view fault = link.up ? "has no carrier" : "is down";
    if (link.index == 0) fault = "is missing";
    found.push_back(fmt::format("circuit interface {} of ToR {} {}", tors_[self_].circuit_interfaces[uplink],
                                self_, fault));
  }
  return found;
}

}  // namespace heliostat
