#pragma once

#include "base/work_list.h"
#include "protocol/link_accounts.h"
#include "protocol/node.h"

namespace heliostat {

class SessionListener {
 public:
  virtual ~SessionListener() = default;

  virtual void session_opened(HostId host) = 0;
  // The host can no longer send on any circuit that was confirmed to it.
  virtual void session_voided(HostId host) = 0;
};

// A switch's end of its sessions with the ToR hosts: order, leases and heartbeats.
class HostSessions {
 public:
  // The arguments outlive this.
  HostSessions(const Site& site, Incarnation boot, Ledger& ledger);
  // For a demand-aware spine, whose sessions are also leases on circuits.
  void lease_circuits(SessionListener& listener) { listener_ = &listener; }

  // Returns true if the uplink is the next of an open session, and so may be acted on. If not, its traffic
  // has been counted as dropped.
  bool admit(Time now, HostId host, const Uplink& uplink, Outbox& out);
  void disconnected(HostId host);
  // Ends the leases that have run out, and queues heartbeats.
  void sweep(Time now);
  // Sends what is pending, and returns when to sweep next.
  Time flush(Time now, Outbox& out);

  // Whether the open session is the one that holds the host's circuits, and so may be given or asked for one.
  [[nodiscard]] bool speaks_for_circuits(HostId host) const {
    return is_open(host) && !sessions_[host].predecessor_until;
  }
  // The message that the host gets at the next flush.
  Downlink& pending(HostId host);
  [[nodiscard]] const std::vector<HostId>& pending_hosts() const { return to_send_.ids(); }

  [[nodiscard]] std::size_t quiet_hosts() const { return quiet_.size(); }
  [[nodiscard]] const LinkAccounts& accounts() const { return accounts_; }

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
    Time sent_at = kLongAgo;
    Time asked_at;                          // By the host's clock: the newest uplink.
    Time granted_at;                        // By the host's clock: the newest that we have echoed.
    std::optional<Time> predecessor_until;  // While an earlier incarnation may hold the host's circuits.
    std::uint64_t quiet_version_told = 0;
    Downlink pending;
  };

  void open(Time now, HostId host, const LinkHeader& header);
  void void_session(HostId host);
  void end_leases(Time now, HostId host);
  void refuse(HostId host, const LinkHeader& header, Outbox& out);
  void count_lapsed(const Traffic& traffic);
  void find_quiet_hosts(Time now);
  void send(Time now, HostId host, Outbox& out);
  [[nodiscard]] bool is_open(HostId host) const { return sessions_[host].state == State::kOpen; }
  [[nodiscard]] Time lease_end(const Session& session) const {
    return session.heard_at + control_.lease_at_switch();
  }

  const ControlSettings& control_;
  Bytes packet_;
  Incarnation boot_;
  SessionListener* listener_ = nullptr;
  Ledger& ledger_;
  LinkAccounts accounts_;
  IdVector<HostId, Session> sessions_;
  WorkList<HostId> to_send_;
  std::vector<HostId> quiet_;
  std::uint64_t quiet_version_ = 1;
  Time next_sweep_ = kLongAgo;
};

}  // namespace heliostat
