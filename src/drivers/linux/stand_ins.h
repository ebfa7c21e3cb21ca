#pragma once

#include "drivers/linux/neighbours.h"
#include "drivers/linux/tor_links.h"

namespace heliostat {

// Lets packets reach a Linux ToR's rules though their next hop on a static interface is dead. The kernel
// holds a packet back until it has that hop's link address, so this enters one that stands in for it. The
// packet then passes the host's firewall as ever, and takes a circuit if it has one. If not, the rules drop
// it.
//
// A gateway that the kernel would avoid for another gets no stand-in, which would make it look alive, unless
// all those others are dead too.
class StandIns {
 public:
  static Result<StandIns> open();

  // `answered` gives the IPv4 addresses that have lately answered ARP. The kernel ignores an answer that
  // comes within a second of a change to its entry, so the stand-in must make way. IPv6 replaces it by
  // itself.
  void review(Time now, const TorLinks& links, const std::function<std::set<std::string>()>& answered);

 private:
  struct Silent {
    Time since;
    bool carrier = false;  // Of its interface, at the last review.
    Time renew_at = kLongAgo;

    [[nodiscard]] bool is_dead(Time now) const { return !carrier || now >= since + kTimeToResolve; }
  };

  bool is_needed(Time now, const KernelRoute& way, const Silent& silent,
                 const std::map<KernelRoute, Silent>& all_silent);
  void renew(const KernelRoute& way, bool asks);

  Netlink route_;
  Netlink route_events_;
  std::map<KernelRoute, Silent> silent_;
  Gateways gateways_;
  bool gateways_stale_ = true;
  Time gateways_due_ = kLongAgo;
};

}  // namespace heliostat
