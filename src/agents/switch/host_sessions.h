#pragma once

#include "base/work_list.h"
#include "protocol/node.h"

namespace heliostat {

class SessionListener {
 public:
  virtual ~SessionListener() = default;

  virtual void session_opened(HostId host) = 0;
  // The host can no longer send on any circuit that was confirmed to it.
  virtual void session_voided(HostId host) = 0;
  // HostSessions::intake() may have changed.
  virtual void intake_changed(HostId host) = 0;
};

// A switch's end of its sessions with the ToR hosts: order, leases and heartbeats.
class HostSessions {
 public:
  // The arguments outlive this.
  HostSessions(const Site& site, Incarnation boot, SessionListener& listener);

  // Returns true if the message is the next of an open session, and so may be acted on.
  bool admit(Time now, HostId host, const Uplink& uplink, Outbox& out);
  void disconnected(HostId host);
  // Ends the leases that have run out, and queues heartbeats.
  void sweep(Time now);
  [[nodiscard]] Time next_sweep() const { return next_sweep_; }
  // As in Downlink.
  void set_leaderless(bool leaderless) { leaderless_ = leaderless; }
  // Sends what is pending.
  void flush(Time now, Outbox& out);

  // Whether the open session is the one that holds the host's circuits, and so may be given or asked for one.
  [[nodiscard]] bool speaks_for_circuits(HostId host) const {
    return is_open(host) && !sessions_[host].predecessor_until;
  }
  // What the host's ToRs can receive. Only an open session vouches for that.
  [[nodiscard]] Intake intake(HostId host) const {
    return is_open(host) ? sessions_[host].intake : Intake::nothing();
  }
  // The message that the host gets at the next flush.
  Downlink& pending(HostId host) {
    to_send_.add(host);
    return sessions_[host].pending;
  }
  GrantId new_grant() { return grant_id(boot_, ++grants_); }

  [[nodiscard]] std::size_t quiet_hosts(Time now) const;
  // Whether it has shown within `quiet_after` that it hears this switch.
  [[nodiscard]] bool in_touch(Time now, HostId host) const {
    return now < sessions_[host].followed_at + control_.quiet_after;
  }
  // By its last word, which may be older than the open session.
  [[nodiscard]] bool said_down(HostId host) const {
    return sessions_[host].intake.interface == InterfaceState::kDown;
  }

 private:
  enum class State {
    kVoid,
    kOpen,
    kBroken,  // Carries nothing more, but the host may not know yet, so its circuits stand until the lease
              // ends.
  };

  struct Session {
    State state = State::kVoid;
    Incarnation host;
    std::uint64_t number = 0;
    std::uint64_t next_in = 0;
    std::uint64_t next_out = 0;
    Time heard_at = kLongAgo;
    Time followed_at = kLongAgo;  // The last uplink after the first, which shows that the host hears us.
    Time sent_at = kLongAgo;
    Time asked_at;                          // By the host's clock: the newest uplink.
    Time granted_at;                        // By the host's clock: the newest that we have echoed.
    std::optional<Time> predecessor_until;  // While an earlier incarnation may hold the host's circuits.
    Intake intake;
    Downlink pending;
  };

  // The last session that one boot of a host has opened.
  struct Opened {
    Incarnation boot;
    std::uint64_t session = 0;
  };

  void open(Time now, HostId host, const Uplink& uplink);
  bool is_new_session(HostId host, const LinkHeader& header);
  void void_session(HostId host);
  void end_leases(Time now, HostId host);
  void send(Time now, HostId host, Outbox& out);
  [[nodiscard]] bool heartbeat_is_due(Time now, const Session& session) const;
  [[nodiscard]] Duration sweep_period() const { return renewal_period(control_.lease, control_) / 2; }
  [[nodiscard]] bool is_open(HostId host) const { return sessions_[host].state == State::kOpen; }
  [[nodiscard]] Time lease_end(const Session& session) const {
    return session.heard_at + control_.lease_at_switch();
  }

  const ControlSettings& control_;
  Incarnation boot_;
  SessionListener& listener_;
  IdVector<HostId, Session> sessions_;
  IdVector<HostId, std::vector<Opened>> opened_;  // Newest boot last.
  WorkList<HostId> to_send_;
  Time next_sweep_ = kLongAgo;
  std::uint32_t grants_ = 0;
  bool leaderless_ = false;
};

}  // namespace heliostat
