// Finds the network cards that do IPsec themselves. A packet for such a card is still in the clear when it
// passes the steering rules. IPsec that the kernel does comes before the rules, and needs no care.
#pragma once

#include <optional>
#include <set>

#include "drivers/linux/netlink.h"

namespace heliostat {

// The index of the card that has been given the IPsec state or policy in a message of the kernel, or 0.
unsigned offloading_card(const nlmsghdr& message);

// One thread at a time.
class IpsecOffloads {
 public:
  // A kernel without IPsec has none.
  static Result<IpsecOffloads> open();

  // Whether cards() may have another answer than last time.
  bool changed();
  // By their indexes.
  Result<std::set<unsigned>> cards();

 private:
  Netlink link_;
  std::optional<Netlink> events_;
  std::optional<std::set<unsigned>> cards_{std::in_place};  // Empty while they need to be read.
};

}  // namespace heliostat
