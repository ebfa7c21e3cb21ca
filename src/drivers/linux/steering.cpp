#include "drivers/linux/steering.h"

#include <linux/rtnetlink.h>

#include <algorithm>

namespace heliostat {
namespace {

constexpr Duration kLongestKernelTick = 10ms;  // By which a timeout may be early or late.
constexpr Duration kLongestKernelLease = 1024 * kLeaseSlot;
constexpr Duration kLinksPeriod = 100ms;  // The kernel does not announce every change of a sysctl.
constexpr Duration kTrustInCount = 10s;
constexpr int kLoadsAtOnce = 3;
constexpr Duration kReloadPause = 500ms;
constexpr Duration kFirewallPeriod = 100ms;
constexpr Duration kFirewallReloadPause = 10s;

}  // namespace

Duration read_date() { return std::chrono::system_clock::now().time_since_epoch(); }

Steering::Steering(const RealTors& tors, TorId self, TorClocks clocks, CounterRule counting)
    : tors_(tors),
      self_(self),
      clocks_(std::move(clocks)),
      counting_(counting),
      firewall_(tors[self].circuit_interfaces.size()),
      uplinks_(tors[self].circuit_interfaces.size()),
      counters_(tors.size() + 1) {}

Result<Steering> Steering::create(const RealTors& tors, TorId self, TorClocks clocks, CounterRule counting) {
  Steering steering(tors, self, std::move(clocks), counting);
  steering.route_ = HELIO_TRY(Netlink::open(NETLINK_ROUTE));
  steering.link_events_ = HELIO_TRY(Netlink::open(NETLINK_ROUTE, {RTNLGRP_LINK, RTNLGRP_TC}));
  steering.filters_ = HELIO_TRY(EgressFilters::open());
  steering.routes_ = HELIO_TRY(RouteWatch::open(self, tors[self].relay));
  steering.stand_ins_ = HELIO_TRY(StandIns::open());
  const TorLinks links(tors[self], self, HELIO_TRY(read_links(steering.route_)), {});
  if (std::ranges::max(links.indexes()) == 0)
    HELIO_TRY(interface_index(tors[self].static_interfaces.front()));
  Result<IpsecOffloads> offloads = IpsecOffloads::open();
  if (!offloads)
    return failed("cannot follow the host's IPsec, which needs CAP_NET_ADMIN: {}", offloads.error().message);
  steering.offloads_ = *std::move(offloads);
  steering.take_new_endpoints();
  steering.reload();
  if (steering.failure_) return std::unexpected(*steering.failure_);
  steering.watch_firewall();
  return steering;
}

void Steering::aim(std::uint32_t uplink, TorId dst) {
  const TorId before = std::exchange(uplinks_[uplink].dst, dst);
  if (failure_) return;
  if (const Result<> done = limit(); !done) return check(done);
  change_loan(uplink, {});
  steer(before);
  steer(dst);
  check(table_.commit());
}

void Steering::lend(std::span<const Loan> loans) {
  if (failure_ || std::ranges::equal(loans, loans_)) return;
  // One commit holds only so many changes, and a bucket must be gone before another uplink gets it.
  for (const bool adding : {false, true}) {
    for (std::uint32_t uplink = 0; uplink < loans.size(); ++uplink) {
      Loan loan = loans[uplink];
      if (!adding) loan.buckets &= loan.dst == loans_[uplink].dst ? loans_[uplink].buckets : FlowBuckets();
      change_loan(uplink, loan);
      if (const Result<> done = table_.commit(); !done) return check(done);
    }
  }
}

void Steering::change_loan(std::uint32_t uplink, const Loan& loan) {
  const Loan before = std::exchange(loans_[uplink], loan);
  const FlowBuckets kept = before.dst == loan.dst ? before.buckets & loan.buckets : FlowBuckets();
  for (std::uint32_t bucket = 0; bucket < kFlowBuckets; ++bucket) {
    if (kept[bucket]) continue;
    if (before.buckets[bucket])
      table_.remove(kCircuitsMap, circuit_element(before.dst, kFirstLentBucket + bucket, uplink));
    if (loan.buckets[bucket])
      table_.add(kCircuitsMap, circuit_element(loan.dst, kFirstLentBucket + bucket, uplink));
  }
}

void Steering::lease(std::uint32_t uplink, Time end, Duration least_gain) {
  uplinks_[uplink].lease_end = end;
  if (failure_) return;
  add_slots(uplink, std::min(least_gain, kLongestKernelLease / 8));
  check(table_.commit());
}

void Steering::mend() {
  if (clocks_.agent() >= reload_at_) reload();
  if (failure_) return;
  if (link_events_.take_any_events() || offloads_.changed() || clocks_.agent() >= links_due_) follow_links();
  if (!failure_ && clocks_.agent() >= firewall_due_) watch_firewall();
  if (tors_[self_].relay) routes_.advance(clocks_.agent(), tors_, links_);
  if (!failure_ && table_.disturbed()) check(failed("another program has changed its nftables table"));
}

// The table names interfaces by their indexes, so one that is made anew needs a new table.
void Steering::follow_links() {
  links_due_ = clocks_.agent() + kLinksPeriod;
  Result<TorLinks> links = read_tor_links();
  if (!links) return check(std::unexpected(links.error()));
  if (take_new_endpoints() || !links->same_interfaces(links_)) return reload();
  links_ = *std::move(links);
  check_routes();
  review_stand_ins();
  if (const Result<> done = limit(); !done) return check(done);
  for (const Uplink& uplink : uplinks_) {
    steer(uplink.dst);
    check(table_.commit());
    if (failure_) return;
  }
}

// Returns whether there were any.
bool Steering::take_new_endpoints() {
  RealTor& tor = tors_[self_];
  const std::size_t before = tor.cluster_endpoints.size();
  if (tor.new_endpoints) tor.cluster_endpoints.merge(tor.new_endpoints());
  return tor.cluster_endpoints.size() > before;
}

Result<TorLinks> Steering::read_tor_links() {
  LinkStates found = HELIO_TRY(read_links(route_));
  const std::set<unsigned> enciphering = HELIO_TRY(offloads_.cards());
  Result<StaticExits> exits = choose_exits(tors_[self_], self_, found, enciphering, filters_);
  if (!exits)
    return failed("cannot list the host's filters, which needs CAP_NET_ADMIN: {}", exits.error().message);
  return TorLinks(tors_[self_], self_, std::move(found), *std::move(exits));
}

void Steering::check_routes() {
  const Time now = clocks_.agent();
  std::vector<RouteWatch::CircuitEnd> ends;
  for (const Uplink& uplink : uplinks_) {
    if (uplink.dst != kNoTor)
      ends.push_back({uplink.dst, counters_[uplink.dst].changed_at > now - kTrustInCount});
  }
  routes_.check_ends(now, tors_, links_, ends);
}

void Steering::review_stand_ins() {
  stand_ins_.review(clocks_.agent(), links_, [this] {
    std::set<std::string> addresses;
    // A table that cannot be read is loaded again by whatever uses it next.
    std::ignore = table_.read_keys(
        kAnsweredSet, [&](std::string_view address, ByteCounter /*bytes*/) { addresses.emplace(address); });
    return addresses;
  });
}

// Circuits work without this table. It is loaded a period after it went, so that the agent is not held up by
// two loads at once.
void Steering::watch_firewall() {
  firewall_due_ = clocks_.agent() + kFirewallPeriod;
  if (firewall_counts_) {
    const Result<FirewallCounts::Period> period = firewall_counts_->read(links_);
    if (period) firewall_.take(clocks_.agent(), period->uplinks, period->statics);
    if (!period) firewall_counts_.reset();
    return;
  }
  Result<FirewallCounts> loaded = FirewallCounts::load(tors_[self_], self_, links_);
  if (!loaded && firewall_failure_) firewall_due_ = clocks_.agent() + kFirewallReloadPause;
  firewall_failure_ = loaded ? std::nullopt : std::optional(loaded.error());
  if (loaded) firewall_counts_ = *std::move(loaded);
}

void Steering::check(const Result<>& outcome) {
  if (outcome) return;
  notes_.push_back(outcome.error().message + ", so it loads the table again");
  reload();
}

// An interface may go, or the table be flushed, in the middle of a load.
void Steering::reload() {
  Result<> loaded = load();
  for (int tries = 1; !loaded && !failure_ && tries < kLoadsAtOnce; ++tries) loaded = load();
  if (loaded.has_value() == failure_.has_value())
    notes_.push_back(loaded ? "has loaded its rules" : "cannot load its rules: " + loaded.error().message);
  failure_ = loaded ? std::nullopt : std::optional(loaded.error());
  loaded_at_ = clocks_.agent();
  reload_at_ = loaded ? kNever : clocks_.agent() + kReloadPause;
}

Result<> Steering::load() {
  links_ = HELIO_TRY(read_tor_links());
  // Senders go on while the table loads. If this fails, the load that follows says why.
  std::ignore = load_receiving_rules(self_, links_);
  table_ = HELIO_TRY(load_steering_rules(tors_, self_, links_, counting_));
  steered_.clear();
  loans_.assign(uplinks_.size(), {});
  limits_.assign(uplinks_.size(), {});
  counters_.assign(counters_.size(), {});
  HELIO_TRY(limit());
  for (std::uint32_t uplink = 0; uplink < uplinks_.size(); ++uplink) {
    uplinks_[uplink].slots_end = 0;
    add_slots(uplink, {});
    steer(uplinks_[uplink].dst);
    HELIO_TRY(table_.commit());
  }
  return {};
}

// An uplink keeps its limits between circuits, since the next receiver is mostly like the last.
//
// New limits take a commit of their own. A packet follows the rules that were in force when it reached the
// table, but finds the newest elements in its maps. So it could meet a new circuit under the old limits, if
// one commit brought both.
Result<> Steering::limit() {
  for (std::uint32_t uplink = 0; uplink < uplinks_.size(); ++uplink) {
    if (uplinks_[uplink].dst == kNoTor) continue;
    const Intake sendable = links_.sendable(uplink, uplinks_[uplink].receiver);
    if (std::exchange(limits_[uplink], sendable) == sendable) continue;
    limit_uplink(table_, tors_[self_], links_, uplink, sendable);
    HELIO_TRY(table_.commit());
  }
  return {};
}

std::vector<std::uint32_t> Steering::uplinks_to(TorId dst) const {
  std::vector<std::uint32_t> found;
  for (std::uint32_t uplink = 0; uplink < uplinks_.size(); ++uplink) {
    if (uplinks_[uplink].dst == dst && links_.can_send(uplink)) found.push_back(uplink);
  }
  return found;
}

// Where a pair's circuits have unlike limits, those that take the most of a family get what the others
// refuse.
Steering::Shares Steering::share_out(TorId dst) const {
  const std::vector<std::uint32_t> uplinks = uplinks_to(dst);
  if (uplinks.size() == 1) return {{kAllFlows, uplinks.front()}};
  Shares shares;
  const auto spread = [&](std::uint32_t first, const std::vector<std::uint32_t>& over) {
    for (std::uint32_t bucket = 0; bucket < kFlowBuckets && !over.empty(); ++bucket)
      shares[first + bucket] = over[bucket % over.size()];
  };
  spread(0, uplinks);
  for (const bool six : {false, true}) {
    const auto largest = [&](std::uint32_t uplink) {
      const Intake limit = limits_[uplink].value_or(Intake::nothing());
      return (six ? limit.ipv6 : limit.ipv4) ? limit.mtu : 0;
    };
    std::vector<std::uint32_t> best = uplinks;
    std::erase_if(best, [&](std::uint32_t uplink) {
      return std::ranges::any_of(uplinks,
                                 [&](std::uint32_t other) { return largest(other) > largest(uplink); });
    });
    if (best.size() < uplinks.size()) spread(kFirstRefusedBucket + (six ? kFlowBuckets : 0), best);
  }
  return shares;
}

void Steering::steer(TorId dst) {
  if (dst == kNoTor) return;
  const Shares before = std::exchange(steered_[dst], share_out(dst));
  const Shares& wanted = steered_[dst];
  const auto has = [](const Shares& shares, const auto& share) {
    return shares.contains(share.first) && shares.at(share.first) == share.second;
  };
  for (const auto& share : before) {
    if (!has(wanted, share)) table_.remove(kCircuitsMap, circuit_element(dst, share.first, share.second));
  }
  for (const auto& share : wanted) {
    if (!has(before, share)) table_.add(kCircuitsMap, circuit_element(dst, share.first, share.second));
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
  leased.written_end = std::max(leased.written_end, leased.lease_end);
}

// A counter that has been idle goes, and starts again from zero. But a read may also miss one while the set
// grows.
void Steering::read_counters(const std::function<void(TorId, Bytes)>& each) {
  if (failure_) return;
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
  check(read);
}

std::vector<TorId> Steering::read_returned() {
  std::vector<TorId> found;
  if (failure_) return found;
  check(table_.read_counters(kReturnedSet, [&](std::uint32_t dst, ByteCounter /*bytes*/) {
    if (dst < tors_.size()) found.emplace_back(dst);
  }));
  return found;
}

Intake Steering::intake(std::uint32_t uplink) const {
  Intake intake = failure_ ? Intake::nothing() : links_.intake(uplink);
  const FirewallWatch::Closure closure = firewall_.closure(clocks_.agent(), uplink);
  intake.ipv4 = intake.ipv4 && !closure.ipv4;
  intake.ipv6 = intake.ipv6 && !closure.ipv6;
  intake.transit = intake.transit && !closure.transit;
  if (intake.transit) intake.unrouted = routes_.unrouted(intake);
  return unless_useless(tors_[self_], intake);
}

std::optional<std::string> Steering::firewall_clause(std::uint32_t uplink, bool certain) const {
  const FirewallWatch::Closure closure = firewall_.closure(clocks_.agent(), uplink);
  const bool own = closure.ipv4 || closure.ipv6;
  if (closure.certain != certain || !(own || (closure.transit && tors_[self_].relay))) return std::nullopt;
  const std::string_view family = closure.ipv4 ? "IPv4" : "IPv6";
  return fmt::format("{} brings {} packets that the firewall {}", links_.title(uplink),
                     own ? family : "relayed", certain ? "drops" : "may be dropping");
}

std::optional<std::string> Steering::fault(std::uint32_t uplink) const {
  std::optional<std::string> clause = links_.fault(uplink, uplinks_[uplink].dst != kNoTor);
  return clause ? clause : firewall_clause(uplink, true);
}

std::vector<std::string> Steering::limits() const {
  std::vector<std::string> found = links_.limits();
  std::ranges::copy(routes_.limits(), std::back_inserter(found));
  for (std::uint32_t uplink = 0; uplink < uplinks_.size(); ++uplink) {
    if (std::optional<std::string> clause = firewall_clause(uplink, false))
      found.push_back(*std::move(clause));
  }
  if (firewall_failure_)
    found.push_back(
        fmt::format("ToR {} cannot count what its firewall drops: {}", self_, firewall_failure_->message));
  return found;
}

std::vector<std::string> Steering::faults() const {
  std::vector<std::string> found = links_.missing_statics();
  std::ranges::copy(routes_.faults(), std::back_inserter(found));
  if (failure_) found.push_back(fmt::format("ToR {} cannot load its rules: {}", self_, failure_->message));
  return found;
}

}  // namespace heliostat
