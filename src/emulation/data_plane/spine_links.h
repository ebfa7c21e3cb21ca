#pragma once

#include "emulation/data_plane/cut_off_check.h"
#include "emulation/data_plane/drain_use.h"
#include "emulation/data_plane/uplink_ports.h"
#include "emulation/links/clock_offset.h"
#include "emulation/links/frame_links.h"

namespace heliostat {

// The emulated links from a host's ToRs to the spines, and what can be reached over them.
class SpineLinks final : public UplinkPorts {
 public:
  // The arguments outlive this.
  SpineLinks(const Site& site, HostId host, Incarnation boot, Ledger& ledger);

  // Returns whether the message's traffic may be taken.
  bool admit(Time now, SpineId spine, Frames& frames);
  void admit_beat(Time now, SpineId spine) {
    if (links_.admit_beat(now, FrameLinks::Peer(spine.value))) note_heard(now, spine);
  }
  void disconnected(SpineId spine);
  // Takes effect at the next sweep. Until the first call, the drains are those that the spines tell of.
  void follow(Time now, const HostOrders& orders);
  [[nodiscard]] DrainBits drains_in_use() const {
    return drains_ignored_ || drains_check_.pending() ? DrainBits::every() : drain_use_.in_use();
  }
  [[nodiscard]] const std::vector<HostId>& hosts_off() const { return hosts_off_; }  // As in OrderProgress.
  [[nodiscard]] std::vector<SpineId> lost_spines(Time now) const;  // But no demand-aware ones.
  // Asks the other hosts to relay nothing more through this one, which is about to restart.
  void leave();
  // Whether no transit has come for a while since. True if it is not leaving.
  [[nodiscard]] bool has_left() const { return !leaves_ && transit_.in_use().empty(); }
  // Queues heartbeats. Returns whether anything that UplinkPorts tells of outages has changed. From
  // `held_from` on, the data plane has yet to settle steps that it held back for the awaited spines.
  bool sweep(Time now, Time held_from = kNever);
  // Sends what is pending, and returns when to sweep next.
  Time flush(Time now, Outbox& out);

  Traffic& traffic_for(SpineId spine) override { return links_.pending(FrameLinks::Peer(spine.value)); }
  [[nodiscard]] const Outages& outages() const override { return outages_; }
  [[nodiscard]] const Outages& failures() const override { return failures_; }
  [[nodiscard]] const Outages& failures_but_stalls() const override;
  [[nodiscard]] bool awaits_links() const override { return awaits_spines_ || awaits_others_links_; }
  [[nodiscard]] ClockOffset clock(SpineId spine) const override { return spines_[spine].clock; }
  [[nodiscard]] Stall last_stall() const override { return last_stall_; }
  // Adds the byte accounts and the unusable spines. A host is ready only if every spine reaches every host,
  // apart from those that are drained.
  void describe(Record& record) const;
  void measure(std::vector<Metric>& metrics) const { links_.measure(metrics); }

 private:
  struct Spine {
    Time usable_until = kLongAgo;
    QuietHosts quiet_hosts;
    std::uint32_t gaps = 0;  // That either end has found.
    // When it came back from a silence in which messages were lost. The steps that were held for it meanwhile
    // must be settled without it.
    Time mended_at = kLongAgo;
    std::vector<SpineId> silent_spines;
    DrainSet leaving;
    bool misses_us = false;
    ClockOffset clock;
  };

  void note_heard(Time now, SpineId spine);
  void set_drains(Time now, const DrainSet& drains);
  bool find_failures(Time now, Time held_from);
  bool find_broken_links(Outages& failures, bool with_awaited) const;
  [[nodiscard]] Outages failures_of_fabric() const;
  void announce_leaving(Time now);
  bool choose_parts_to_avoid();

  const Site& site_;
  HostId host_;
  FrameLinks links_;
  IdVector<SpineId, Spine> spines_;
  Outages failures_;
  Outages outages_;
  mutable std::optional<Outages> failures_but_stalls_;  // Worked out when first needed.
  bool awaits_spines_ = false;
  bool awaits_others_links_ = false;
  bool awaited_hosts_changed_ = false;
  CutOffCheck drains_check_{site_};
  CutOffCheck leaving_check_{site_};
  DrainUse drain_use_;
  DrainUse transit_{site_};  // Through this host's ToRs, once it has said that it is leaving.
  bool leaves_ = false;      // It has yet to say so.
  std::vector<HostId> hosts_off_;
  std::vector<SpineId> silent_spines_;  // As in Frames.
  bool recount_ = false;                // The drains have changed, or what the other hosts hear.
  bool drains_ignored_ = false;
  bool reach_changed_ = true;
  Time reach_due_ = kLongAgo;  // When that may next be acted on.
  Time next_sweep_ = kLongAgo;
  Time periodic_sweep_ = kLongAgo;
  Time started_at_ = kNever;
  Time woke_at_ = kLongAgo;
  Time ran_at_ = kLongAgo;
  Stall last_stall_;
};

}  // namespace heliostat
