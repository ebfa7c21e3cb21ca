#pragma once

#include <deque>
#include <vector>

#include "base/work_list.h"
#include "emulation/links/drain_relay.h"
#include "protocol/node.h"
#include "protocol/recent_ledger.h"

namespace heliostat {

// The hosts that a spine cannot reach, as in Frames.
struct QuietHosts {
  std::vector<HostId> all;
  std::vector<HostId> awaited;

  friend bool operator==(const QuietHosts&, const QuietHosts&) = default;
};

// One end of the emulated links between ToR hosts and spines: who is at the other end, whether it is alive,
// and the bytes exchanged with each of its boots. Since each message says how many went before it, a receiver
// counts exactly what the network lost. A peer that dies counts nothing, so what it had not passed on is
// written off at this end. That shows in the metrics and the recent drops, and not in the ledger, since an
// observer of all processes can work it out exactly. Silence writes nothing off, as the peer may yet pass it
// on.
//
// Each Frames message tells the sender's whole state, and heartbeats repeat it until the peer has
// acknowledged it. From then on a heartbeat is a bare LinkBeat.
class FrameLinks {
 public:
  using Peer = Id<struct FramePeerTag, std::uint16_t>;  // A host or a spine.

  // The arguments outlive this.
  FrameLinks(const Site& site, Role peer_role, Incarnation boot, Ledger& ledger);

  // Returns false if the message is a repeat, or later than one that has shown its bytes as lost. Empties
  // the traffic if it was sent to an earlier boot, to which its bytes are charged.
  bool admit(Time now, Peer peer, Frames& frames);
  // Returns whether the beat shows that the peer's last Frames still hold. It does not on a closed link.
  bool admit_beat(Time now, Peer peer);
  // Its connection has closed, so it is taken for dead.
  void close(Peer peer);
  // All traffic that came by `until` has been passed on. A host holds none for its spines.
  void pass_on(Time until);
  // Closes the link if it has been silent for a lease, and queues a heartbeat if one is due.
  void sweep(Time now, Peer peer);
  // Call before a sweep that was due at `due`. Time in which this node did not run is no peer's silence.
  // But each further stall in one silence counts for up to a heartbeat, or a node that seldom runs would go
  // on sending to a dead peer for seconds. Returns how long the stall was.
  Duration excuse_stall(Time now, Time due);
  // How much of the last stall was not counted against the peer.
  [[nodiscard]] Duration excused(Peer peer) const { return links_[peer].excused.value_or(0s); }
  // The time between two sweeps.
  static Duration sweep_period(const ControlSettings& control) { return control.heartbeat() / 2; }
  [[nodiscard]] Duration sweep_period() const { return sweep_period(control_); }

  // What the peer gets at the next flush. If the link is closed by then, it is counted as dropped.
  Traffic& pending(Peer peer) {
    to_send_.add(peer);
    return links_[peer].pending;
  }
  void flush(Time now, const QuietHosts& quiet_hosts, std::span<const SpineId> silent_spines, Outbox& out);

  // As in Frames. Every peer hears of a change at the next flush.
  void set_leaving(DrainSet leaving);

  [[nodiscard]] bool is_open(Peer peer) const { return links_[peer].peer != Incarnation(); }
  [[nodiscard]] bool is_quiet(Time now, Peer peer) const {
    return now >= links_[peer].heard_at + control_.quiet_after;
  }

  // How often messages from the peer were lost. A link that was silent and shows no gap was only late.
  [[nodiscard]] std::uint32_t gaps(Peer peer) const { return links_[peer].gaps; }

  // Whether the spine has left out a list of quiet hosts that was forgotten here when the link closed.
  [[nodiscard]] bool lacks_quiet_hosts(Peer peer) const { return links_[peer].lacks_quiet_hosts; }

  DrainRelay& relay() { return relay_; }

  // Sets what the record says of bytes, but for those held.
  void describe(Record& record) const;
  void measure(std::vector<Metric>& metrics) const;

 private:
  struct Account : PeerBytes {
    std::uint64_t last_sequence = 0;
    ByteCounter passed_on;    // Of what was received.
    ByteCounter settled;      // Of what was sent: the peer has passed it on, or it has been written off.
    ByteCounter written_off;  // As in a message.
  };
  // What had come from one boot of a peer by some time.
  struct Arrival {
    Time at;
    Peer peer;
    Incarnation incarnation;
    ByteCounter received;
  };
  // The fields of Frames whose change the peer must acknowledge.
  struct Standing {
    Incarnation receiver;
    bool unheard = false;
    ByteCounter passed_on;
    ByteCounter written_off;
    std::vector<SpineId> silent_spines;
    DrainNews drain_news;
    DrainSet leaving;
    std::uint64_t quiet_version = 0;

    friend bool operator==(const Standing&, const Standing&) = default;
  };
  struct Link {
    Incarnation peer;    // The boot that spoke last, or 0 while the link is closed.
    Incarnation living;  // The same, but a link that closes for silence keeps it.
    std::uint64_t last_sequence = 0;
    Time heard_at = kLongAgo;
    Time sent_at = kLongAgo;
    std::optional<Duration> excused;  // Of our last stall, unless the peer has been heard since.
    Standing told;                    // In our last Frames.
    Time told_at = kLongAgo;          // When those were sent. `sent_at` counts beats too.
    std::uint64_t last_news = 0;      // The sequence of the last that the peer must acknowledge,
    std::uint64_t acknowledged = 0;   // and of the last that it has.
    bool owes_answer = false;         // Our next message must be Frames.
    Time unsettled_at = kLongAgo;     // When it opened, or we last woke from a long stall.
    std::uint64_t quiet_version = 0;  // Of the list that the host at one end holds.
    bool lacks_quiet_hosts = false;
    std::uint32_t gaps = 0;
    Traffic pending;
    std::vector<Account> accounts;  // Newest boot last.
  };

  Account& account(Peer peer, Incarnation incarnation);
  void stop_using(Peer peer);
  void answer(Peer peer);
  void note_heard(Time now, Peer peer);
  void note_acknowledgements(Peer peer, const Frames& frames);
  [[nodiscard]] bool heartbeat_is_due(Time now, Peer peer) const;
  [[nodiscard]] bool refresh_is_due(Time now, Peer peer) const;
  void send(Time now, Peer peer, std::span<const SpineId> silent_spines, Outbox& out);
  void drop_pending(Time now, Link& link);
  [[nodiscard]] DropCause peer_gone() const { return calls() ? DropCause::kSwitchDown : DropCause::kTorDown; }
  // The ledger, with what has been written off.
  [[nodiscard]] Ledger shown() const;
  // Hosts call spines, and spines only answer.
  [[nodiscard]] bool calls() const { return peer_role_ == Role::kSwitch; }

  PairBook* pairs_;
  const ControlSettings& control_;
  Role peer_role_;
  Incarnation boot_;
  Ledger& ledger_;
  ByteCounter written_off_;
  ByteCounter written_off_by_peers_;  // And then found to be lost here.
  std::deque<Arrival> arrivals_;      // That have yet to be passed on.
  RecentLedger recent_;
  IdVector<Peer, Link> links_;
  WorkList<Peer> to_send_;
  DrainRelay relay_;
  DrainSet leaving_;
  QuietHosts quiet_hosts_;
  std::uint64_t quiet_version_ = 1;
};

}  // namespace heliostat
