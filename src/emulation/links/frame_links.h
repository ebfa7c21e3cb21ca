#pragma once

#include <vector>

#include "base/work_list.h"
#include "protocol/node.h"
#include "protocol/recent_ledger.h"

namespace heliostat {

// One end of the emulated links between ToR hosts and spines: who is at the other end, whether it is alive,
// and the bytes exchanged with each of its boots. Since each message says how many went before it, a receiver
// counts exactly what the network lost.
class FrameLinks {
 public:
  using Peer = Id<struct FramePeerTag, std::uint16_t>;  // A host or a spine.

  // The arguments outlive this.
  FrameLinks(const Site& site, Role peer_role, Incarnation boot, Ledger& ledger);

  // Returns false if the message is a repeat, or so late that its bytes have been counted as lost. Empties
  // the traffic if it was sent to an earlier boot, to which its bytes are charged.
  bool admit(Time now, Peer peer, Frames& frames);
  void close(Peer peer);
  // Closes the link if it has been silent for a lease, and queues a heartbeat if one is due.
  void sweep(Time now, Peer peer);
  // Call before a sweep that was due at `due`. Time in which this node did not run is no peer's silence.
  // Returns how long that was.
  Duration excuse_stall(Time now, Time due);
  // The time between two sweeps.
  [[nodiscard]] Duration sweep_period() const { return control_.heartbeat() / 2; }

  // What the peer gets at the next flush. If the link is closed by then, it is counted as dropped.
  Traffic& pending(Peer peer) {
    to_send_.add(peer);
    return links_[peer].pending;
  }
  void flush(Time now, std::span<const HostId> quiet_hosts, Outbox& out);

  [[nodiscard]] bool is_open(Peer peer) const { return links_[peer].peer != Incarnation(); }
  [[nodiscard]] bool is_quiet(Time now, Peer peer) const {
    return now >= links_[peer].heard_at + control_.quiet_after;
  }

  // Sets what the record says of bytes, but for those held.
  void describe(Record& record) const;
  void measure(std::vector<Metric>& metrics) const;

 private:
  struct Account : PeerBytes {
    std::uint64_t last_sequence = 0;
  };
  struct Link {
    Incarnation peer;  // The boot that spoke last, or 0 while the link is closed.
    std::uint64_t last_sequence = 0;
    Time heard_at = kLongAgo;
    Time sent_at = kLongAgo;
    Traffic pending;
    std::vector<Account> accounts;  // Newest boot last.
  };

  Account& account(Peer peer, Incarnation incarnation);
  void drop_pending(Link& link);
  // Hosts call spines, and spines only answer.
  [[nodiscard]] bool calls() const { return peer_role_ == Role::kSwitch; }

  const ControlSettings& control_;
  Role peer_role_;
  Incarnation boot_;
  Ledger& ledger_;
  RecentLedger recent_;
  IdVector<Peer, Link> links_;
  WorkList<Peer> to_send_;
};

}  // namespace heliostat
