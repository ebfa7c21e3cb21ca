#pragma once

#include "base/work_list.h"
#include "protocol/node.h"

namespace heliostat {

class LeaseListener {
 public:
  virtual ~LeaseListener() = default;

  virtual void lease_extended(SpineId spine, Time end, Duration length) = 0;
  // No circuit of the spine may be used after `at`, which can be in the past.
  virtual void lease_ended(Time at, SpineId spine) = 0;
  // A switch takes a request for a session as the release of every port, so none is sent while this holds.
  [[nodiscard]] virtual bool draining(SpineId spine) const = 0;
};

// A ToR host's end of its sessions with the demand-aware switches: order, leases and heartbeats.
class SpineSessions {
 public:
  // The arguments outlive this.
  SpineSessions(const Site& site, HostId host, Incarnation boot, LeaseListener& listener);

  // Closes the sessions whose lease has run out. Must come before anything else that happens at `now`.
  void expire(Time now);
  // Returns true if the downlink is the next of an open session, and so may be acted on.
  bool admit(Time now, SpineId spine, const Downlink& downlink);
  void disconnected(Time now, SpineId spine) { close(now, spine); }
  // Asks for missing sessions and queues heartbeats.
  void sweep(Time now, Outbox& out);
  // Sends what is pending, and returns when there is next something to do.
  Time flush(Time now, Outbox& out);

  // Tells the switch at the next flush if this is news, and in every message from then on.
  void set_intake(SpineId spine, Intake intake) {
    if (std::exchange(intakes_[spine], intake) != intake) to_send_.add(spine);
  }
  // The message that the switch gets at the next flush.
  Uplink& pending(SpineId spine) {
    to_send_.add(spine);
    return sessions_[spine].pending;
  }
  // The earliest that the switch's clock can have shown at that time of ours.
  [[nodiscard]] Time switch_time(SpineId spine, Time at) const;
  // Those that have no open session, or have gone quiet.
  [[nodiscard]] std::vector<SpineId> unusable_spines(Time now) const;

 private:
  struct Session {
    bool open = false;
    Incarnation spine_boot;
    std::uint64_t number = 0;  // Of the open session, or of the one being asked for.
    std::uint64_t next_in = 0;
    std::uint64_t next_out = 0;
    Duration lease = Duration::max();  // As the switch has stated it.
    Time lease_end = kNever;
    Time heard_at = kLongAgo;
    Time switch_sent_at = kLongAgo;  // Of what was heard then.
    Time sent_at = kLongAgo;
    Time ask_at = kLongAgo;  // When to ask again, if not open.
    Duration patience{};
    Uplink pending;
  };

  void ask(Time now, SpineId spine, Outbox& out);
  void close(Time at, SpineId spine);
  void send(Time now, SpineId spine, Outbox& out);
  [[nodiscard]] auto spines() const { return site_.fabric.spines(SpineKind::kDemandAware); }

  const Site& site_;
  const ControlSettings& control_;
  HostId host_;
  Incarnation boot_;
  LeaseListener& listener_;
  IdVector<SpineId, Session> sessions_;
  IdVector<SpineId, Intake> intakes_;
  WorkList<SpineId> to_send_;
  Time next_sweep_ = kLongAgo;
  Time earliest_lease_end_ = kNever;  // No lease ends before this.
};

}  // namespace heliostat
