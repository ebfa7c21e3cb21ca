#pragma once

#include "drivers/linux/firewall_counts.h"
#include "drivers/linux/grace_period.h"
#include "drivers/linux/ipsec_offloads.h"
#include "drivers/linux/route_watch.h"
#include "drivers/linux/stand_ins.h"
#include "drivers/linux/steering_rules.h"

namespace heliostat {

// Unix time, as the kernel has it. It may step.
Duration read_date();

struct TorClocks {
  std::function<Time()> agent;
  std::function<Duration()> date = read_date;
  Duration counter_life = CounterRule().life;
  std::function<std::shared_future<void>()> grace_period = start_grace_period;
};

// Keeps the kernel's rules as one Linux ToR's circuits and leases need them, whatever others do to the table
// or to the interfaces. Uplinks are numbered as in RealTor::circuit_interfaces. If the kernel refuses a
// change, the whole table is loaded again, as often as that takes.
class Steering {
 public:
  // Starts with no circuits. Fails if the rules cannot be loaded, or the ToR has none of its interfaces.
  static Result<Steering> create(const RealTors& tors, TorId self, TorClocks clocks, CounterRule counting);

  // Holds from the next aim() on.
  void expect_receiver(std::uint32_t uplink, Intake intake) { uplinks_[uplink].receiver = intake; }
  // Gives the uplink a share of the flows to `dst`, or none if that is kNoTor.
  void aim(std::uint32_t uplink, TorId dst);
  // One for each uplink. No two have the same bucket of one destination. A loan ends with its circuit.
  void lend(std::span<const Loan> loans);
  // Where the uplink leads, if it works, and whether that ToR relays.
  [[nodiscard]] TorId far_end(std::uint32_t uplink) const {
    return links_.can_send(uplink) ? uplinks_[uplink].dst : kNoTor;
  }
  [[nodiscard]] bool leads_to_relay(std::uint32_t uplink) const {
    return far_end(uplink) != kNoTor && uplinks_[uplink].receiver.transit;
  }
  [[nodiscard]] std::uint64_t unrouted_beyond(std::uint32_t uplink) const {
    return uplinks_[uplink].receiver.unrouted;
  }
  // The ToRs for which the rack's own packets have come back to it within the last second.
  std::vector<TorId> read_returned();
  // The kernel diverts nothing to the uplink after `end`. It is told only when that gains `least_gain`.
  void lease(std::uint32_t uplink, Time end, Duration least_gain);
  // Follows what has happened to the table and the interfaces. It mostly costs three system calls if nothing
  // has.
  void mend();
  // Passes on the bytes sent since the last call, by any path, to each ToR that has a counter, and to
  // kAllTors.
  void read_counters(const std::function<void(TorId, Bytes)>& each);
  // kNever while it has no rules.
  [[nodiscard]] Time counting_since() const { return failure_ ? kNever : loaded_at_; }

  // Whether the kernel may still divert to the uplink by rules that could not be changed.
  [[nodiscard]] bool out_of_hand(std::uint32_t uplink) const {
    return failure_ && clocks_.agent() < uplinks_[uplink].written_end;
  }
  [[nodiscard]] Intake intake(std::uint32_t uplink) const;
  [[nodiscard]] const TorLinks& links() const { return links_; }
  [[nodiscard]] std::vector<std::string> faults() const;
  // Why some traffic stays off the circuits, a clause each.
  [[nodiscard]] std::vector<std::string> limits() const;
  [[nodiscard]] std::optional<std::string> fault(std::uint32_t uplink) const;
  std::vector<std::string> take_notes() { return std::exchange(notes_, {}); }

 private:
  struct Uplink {
    TorId dst = kNoTor;
    Intake receiver;
    Time lease_end = kLongAgo;
    Time written_end = kLongAgo;  // No lease that the kernel was given ends later.
    std::int64_t slots_end = 0;   // The kernel has the lease's slots before this one.
  };
  using Shares = std::map<std::uint32_t, std::uint32_t>;  // The uplink of each bucket that has one.
  struct Counter {
    ByteCounter bytes;
    Time changed_at = kLongAgo;
    std::uint64_t seen_in = 0;  // A read's number.
  };

  Steering(const RealTors& tors, TorId self, TorClocks clocks, CounterRule counting);
  void follow_links();
  bool take_new_endpoints();
  Result<TorLinks> read_tor_links();
  void check_routes();
  void review_stand_ins();
  void watch_firewall();
  [[nodiscard]] std::optional<std::string> firewall_clause(std::uint32_t uplink, bool certain) const;
  Result<> load();
  void reload();
  void check(const Result<>& outcome);
  // Those that work.
  [[nodiscard]] std::vector<std::uint32_t> uplinks_to(TorId dst) const;
  [[nodiscard]] Shares share_out(TorId dst) const;
  Result<> limit();
  void steer(TorId dst);
  void change_loan(std::uint32_t uplink, const Loan& loan);
  void add_slots(std::uint32_t uplink, Duration least_gain);

  RealTors tors_;
  TorId self_;
  TorClocks clocks_;
  CounterRule counting_;
  NftTable table_;
  Netlink route_;
  Netlink link_events_;
  EgressFilters filters_;
  IpsecOffloads offloads_;
  RouteWatch routes_;
  StandIns stand_ins_;
  std::optional<FirewallCounts> firewall_counts_;
  std::optional<Error> firewall_failure_;  // Of the last load of its table.
  FirewallWatch firewall_;
  Time firewall_due_ = kLongAgo;
  TorLinks links_;
  Time links_due_ = kLongAgo;
  std::optional<Error> failure_;  // Of the last load. The rules are then unknown.
  Time loaded_at_;
  Time reload_at_ = kNever;
  std::vector<Uplink> uplinks_;
  std::vector<std::optional<Intake>> limits_;  // As the kernel has them.
  std::map<TorId, Shares> steered_;            // As the kernel has it.
  std::vector<Loan> loans_;                    // Likewise.
  IdVector<TorId, Counter> counters_;          // The last is the shared one.
  std::uint64_t reads_ = 0;

  std::vector<std::string> notes_;
};

}  // namespace heliostat
