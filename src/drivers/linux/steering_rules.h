// The nftables table of one Linux ToR. It counts each of the rack's packets as it leaves by a static exit,
// after the host's own chains there have passed it. It diverts the packet to a circuit's interface if its
// destination has a circuit whose lease covers the present moment. Some may take another pair's circuit
// first.
//
// Other racks' packets are not counted. One that came by a circuit takes only that to its destination, and
// one that came by a static interface takes none. Nor do the cluster's own connections. A packet that is not
// diverted is not changed in any way.
//
// Circuits and leases have a date in their keys, with its last digits set. nft lists dates in whole seconds,
// so rules that were saved and are loaded again, as by a firewall, divert nothing.
#pragma once

#include <bitset>

#include "drivers/linux/nft_table.h"
#include "drivers/linux/tor_links.h"

namespace heliostat {

// A pair uses at most so many of its circuits.
inline constexpr std::uint32_t kFlowBuckets = 64;
// The bucket of a destination with one circuit. Each element takes the kernel about 8 us to add.
inline constexpr std::uint32_t kAllFlows = kFlowBuckets;
// From here on, buckets are of flows that take another pair's circuit.
inline constexpr std::uint32_t kFirstLentBucket = kAllFlows + 1;
// From here on, of the packets that their flow's circuit refuses: those of IPv4, and then those of IPv6.
inline constexpr std::uint32_t kFirstRefusedBucket = kFirstLentBucket + kFlowBuckets;
using FlowBuckets = std::bitset<kFlowBuckets>;

// The flows that an uplink carries for `relay` to send on to `dst`.
struct Loan {
  TorId relay = kNoTor;
  TorId dst = kNoTor;
  FlowBuckets buckets;

  friend bool operator==(const Loan&, const Loan&) = default;
};

// A lease is one element for each such slot of the date.
inline constexpr Duration kLeaseSlot{1 << 24};

// A destination has a counter of its own while it sends `least` in each `life`. The others share that of
// kAllTors, so a read costs nothing for them.
struct CounterRule {
  Bytes least;
  Duration life = 40ms;
};

inline constexpr const char* kCircuitsMap = "circuits";
inline constexpr const char* kLeasesSet = "leases";
inline constexpr const char* kCountersSet = "sent";  // By ToR.
// The ToRs for which the rack's own packets have just come back to it. The kernel lends no flows to those.
inline constexpr const char* kReturnedSet = "returned";
// The IPv4 addresses that have just answered ARP on a static interface.
inline constexpr const char* kAnsweredSet = "answered";

// Uplinks are numbered as in RealTor::circuit_interfaces.
NftTable::Element circuit_element(TorId dst, std::uint32_t bucket, std::uint32_t uplink);
// `slot` is a Unix time divided by kLeaseSlot.
NftTable::Element lease_element(std::int64_t slot, std::uint32_t uplink, Duration timeout);

// From the next commit on, the uplink carries only such packets. The others take another of their pair's
// circuits, or stay on their static interface.
void limit_uplink(NftTable& table, const RealTor& tor, const TorLinks& links, std::uint32_t uplink,
                  Intake limit);

// Adds only what the ToR needs to take in what circuits bring. That takes far less time than the whole table.
Result<> load_receiving_rules(TorId self, const TorLinks& links);
// With no circuits. No uplink carries anything until it has been given its limit.
Result<NftTable> load_steering_rules(const RealTors& tors, TorId self, const TorLinks& links,
                                     CounterRule counting);

}  // namespace heliostat
