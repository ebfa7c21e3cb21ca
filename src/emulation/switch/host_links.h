#pragma once

#include <map>

#include "emulation/links/frame_links.h"
#include "emulation/switch/crossbar.h"

namespace heliostat {

// The emulated links from a spine to the ToR hosts. Each host is told which hosts the spine cannot reach.
class HostLinks final : public DownlinkPorts {
 public:
  // The arguments outlive this.
  HostLinks(const Site& site, Incarnation boot, Ledger& ledger)
      : layout_(site.layout),
        quiet_after_(site.fabric.control.quiet_after),
        links_(site, Role::kTor, boot, ledger),
        deaf_(site.layout.hosts),
        hung_up_(site.layout.hosts),
        silent_to_(site.layout.hosts) {}

  // Returns whether the message's traffic may be taken.
  bool admit(Time now, HostId host, Frames& frames);
  void admit_beat(Time now, HostId host) {
    if (links_.admit_beat(now, FrameLinks::Peer(host.value))) note_heard(now, host);
  }
  void disconnected(HostId host);
  void pass_on(Time until) { links_.pass_on(until); }
  // Asks the hosts to send nothing more through this spine, which is about to restart.
  void leave(Time now, SpineId spine);
  // Whether every host has since gone on talking for `quiet_after`, and none has sent a byte in that time.
  [[nodiscard]] bool has_left() const;
  // Sends what is pending, and heartbeats. Returns when to call it next.
  Time flush(Time now, Outbox& out);

  Traffic& traffic_for(HostId host) override { return links_.pending(FrameLinks::Peer(host.value)); }
  [[nodiscard]] std::size_t quiet_hosts() const { return quiet_.all.size(); }
  [[nodiscard]] const FrameLinks& accounts() const { return links_; }

 private:
  void note_heard(Time now, HostId host);
  void sweep(Time now);
  void tell_who_leaves();
  [[nodiscard]] std::vector<SpineId> silent_to_all_but(std::span<const HostId> quiet) const;

  const Layout& layout_;
  Duration quiet_after_;
  FrameLinks links_;
  std::map<HostId, DrainSet> leaving_hosts_;
  DrainSet leaving_;  // This spine, once it is.
  Time carried_at_ = kLongAgo;
  IdVector<HostId, Time> heard_at_ = IdVector<HostId, Time>(layout_.hosts, kLongAgo);
  IdVector<HostId, bool> deaf_;     // They are heard, and say that they hear nothing.
  IdVector<HostId, bool> hung_up_;  // The link is closed at their end.
  IdVector<HostId, std::vector<SpineId>> silent_to_;
  std::vector<SpineId> silent_to_all_;
  QuietHosts quiet_;
  QuietHosts listed_;           // What the hosts are told of that.
  bool quiet_changed_ = false;  // Since all hosts were told.
  Time told_at_ = kLongAgo;
  Time next_sweep_ = kLongAgo;
  Time periodic_sweep_ = kLongAgo;
};

}  // namespace heliostat
