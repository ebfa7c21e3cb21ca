// The nftables table of one Linux ToR. It counts each packet that is routed to a static interface, and
// diverts it to a circuit's interface if its destination has a circuit whose lease covers the present moment.
// Some of its own packets may take another pair's circuit first. One that came by a circuit takes only that
// to its destination, so none loops, and is not counted, as it is another ToR's demand.
//
// Circuits and leases have a date in their keys, with its last digits set. nft lists dates in whole seconds,
// so rules that were saved and are loaded again, as by a firewall, divert nothing.
#pragma once

#include <bitset>

#include "drivers/linux/nft_table.h"
#include "drivers/tors_file.h"
#include "protocol/intake.h"

namespace heliostat {

// A pair uses at most so many of its circuits.
inline constexpr std::uint32_t kFlowBuckets = 64;
// The bucket of a destination with one circuit. Each element takes the kernel about 8 us to add.
inline constexpr std::uint32_t kAllFlows = kFlowBuckets;
// From here on, buckets are of flows that take another pair's circuit.
inline constexpr std::uint32_t kFirstLentBucket = kAllFlows + 1;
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

// Uplinks are numbered as in RealTor::circuit_interfaces.
NftTable::Element circuit_element(TorId dst, std::uint32_t bucket, std::uint32_t uplink);
// `slot` is a Unix time divided by kLeaseSlot.
NftTable::Element lease_element(std::int64_t slot, std::uint32_t uplink, Duration timeout);

// From the next commit on, each uplink carries only such packets. The others stay on their static interface.
void limit_uplinks(NftTable& table, std::span<const Intake> limits);

// With no circuits or limits, and without the interfaces that `links` lacks.
Result<NftTable> load_steering_rules(const RealTors& tors, TorId self,
                                     const std::map<std::string, LinkState>& links, CounterRule counting);

}  // namespace heliostat
