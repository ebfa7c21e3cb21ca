#pragma once

#include "agents/tor/uplink_ports.h"
#include "base/work_list.h"
#include "protocol/link_accounts.h"

namespace heliostat {

class LeaseListener {
 public:
  virtual ~LeaseListener() = default;

  virtual void lease_extended(SpineId spine, Time end) = 0;
  // No circuit of the spine may be used after `at`, which can be in the past.
  virtual void lease_ended(Time at, SpineId spine) = 0;
  // A switch takes a request for a session as the release of every port, so none is sent while this holds.
  [[nodiscard]] virtual bool draining(SpineId spine) const = 0;
};

// A ToR host's end of its sessions with the switches: order, leases, heartbeats, and what is reachable.
class SpineSessions : public UplinkPorts {
 public:
  // The arguments outlive this.
  SpineSessions(const Site& site, HostId host, Incarnation boot, LeaseListener& listener, Ledger& ledger);

  // Closes the sessions whose lease has run out. Must come before anything else that happens at `now`.
  void expire(Time now);
  // Returns true if the downlink is the next of an open session, and so may be acted on. If not, its
  // traffic has been counted as dropped.
  bool admit(Time now, SpineId spine, Downlink& downlink);
  void disconnected(Time now, SpineId spine);
  // Asks for missing sessions and queues heartbeats. Returns whether outages() has changed.
  bool sweep(Time now, Outbox& out);
  // Sends what is pending, and returns when there is next something to do.
  Time flush(Time now, Outbox& out);

  // The message that the switch gets at the next flush.
  Uplink& pending(SpineId spine);
  Traffic& traffic_for(SpineId spine) override { return pending(spine).traffic; }
  [[nodiscard]] const Outages& outages() const override { return outages_; }
  [[nodiscard]] std::vector<SpineId> unusable_spines() const;
  // Whether every spine is usable and reaches every host.
  [[nodiscard]] bool whole() const;
  [[nodiscard]] const LinkAccounts& accounts() const { return accounts_; }

 private:
  struct Session {
    bool open = false;
    Incarnation spine_boot;
    std::uint64_t number = 0;  // Of the open session, or of the one being asked for.
    std::uint64_t next_in = 0;
    std::uint64_t next_out = 0;
    Time lease_end = kNever;
    Time heard_at = kLongAgo;
    Time sent_at = kLongAgo;
    Time ask_at = kLongAgo;  // When to ask again, if not open.
    Duration patience{};
    std::vector<HostId> quiet_hosts;
    Uplink pending;
  };

  void ask(Time now, SpineId spine, Outbox& out);
  void close(Time at, SpineId spine);
  void send(Time now, SpineId spine, Outbox& out);
  bool find_outages(Time now);

  const Site& site_;
  const ControlSettings& control_;
  HostId host_;
  Incarnation boot_;
  LeaseListener& listener_;
  Ledger& ledger_;
  LinkAccounts accounts_;
  IdVector<SpineId, Session> sessions_;
  WorkList<SpineId> to_send_;
  Outages outages_;
  bool reach_changed_ = true;
  Time next_sweep_ = kLongAgo;
  Time earliest_lease_end_ = kNever;  // No lease ends before this.
};

}  // namespace heliostat
