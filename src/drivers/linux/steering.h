#pragma once

#include "drivers/linux/nft_table.h"
#include "drivers/tors_file.h"

namespace heliostat {

// The nftables rules of one Linux ToR. They count each packet that is routed to a static interface, and
// divert it to a circuit's interface if its destination has a circuit whose lease the kernel has not timed
// out. Uplinks are numbered as in RealTor::circuit_interfaces.
class Steering {
 public:
  // Starts with no circuits.
  static Result<Steering> create(const RealTors& tors, TorId self);

  // Spreads the flows to `dst` over these uplinks. With none, they follow their routes again.
  Result<> steer(TorId dst, std::span<const std::uint32_t> uplinks);

  // A kernel timeout runs from when the kernel gets it, which may be long after it was worked out. So a lease
  // is first added, and does nothing until the caller has looked at the clock and uses it.
  Result<> add_lease(std::uint32_t uplink, Duration timeout);
  Result<> use_last_lease(std::uint32_t uplink);

  // Sets the bytes that have been sent to each ToR, by any path.
  Result<> read_counters(IdVector<TorId, ByteCounter>& sent);

 private:
  explicit Steering(NftTable table) : table_(std::move(table)) {}

  NftTable table_;
  std::map<TorId, std::vector<std::uint32_t>> steered_;
  std::map<std::uint32_t, std::uint32_t> lease_of_;  // By uplink.
  std::uint32_t last_lease_ = 0;
};

}  // namespace heliostat
