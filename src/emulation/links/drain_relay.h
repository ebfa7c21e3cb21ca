#pragma once

#include <vector>

#include "protocol/traffic.h"

namespace heliostat {

// Brings the drains to a host that has no orders, as after the loss of its folder. Hosts that have orders
// tell the spines, and the spines tell those that have none, so it needs no more than traffic does. The
// drains go only to a peer whose last message showed older ones.
class DrainRelay {
 public:
  DrainRelay(bool is_host, std::size_t peers) : is_host_(is_host), peers_(peers) {}

  // A host's own orders, after which it takes no drains from spines.
  void follow(const HostOrders& orders);
  // Returns whether it has taken newer drains.
  bool hear(std::size_t peer, DrainNews& news);
  void forget(std::size_t peer) { peers_[peer].asks = false; }
  [[nodiscard]] DrainNews news_for(std::size_t peer) const;

  [[nodiscard]] const DrainSet& drains() const { return drains_; }
  // Whether the peer has newer drains that have yet to come.
  [[nodiscard]] bool awaits(std::size_t peer) const { return asks_ && version_ < peers_[peer].version; }

 private:
  struct RelayPeer {
    DrainsVersion version;
    bool asks = false;
  };

  bool is_host_;
  bool asks_ = true;
  DrainsVersion version_;
  DrainSet drains_;
  std::vector<RelayPeer> peers_;
};

}  // namespace heliostat
