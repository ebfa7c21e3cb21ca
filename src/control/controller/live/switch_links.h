#pragma once

#include <deque>

#include "control/controller/live/cut_hosts.h"
#include "control/controller/live/mute_senders.h"
#include "control/controller/live/port_epochs.h"
#include "control/controller/live/stall_watch.h"
#include "control/controller/state/committed_state.h"
#include "control/planner/planner.h"
#include "protocol/node.h"

namespace heliostat {

// One leader's dealings with the demand-aware switches: it admits their boots, checks their history against
// the log, prepares each stage, and commands what has committed and nothing else.
class SwitchLinks {
 public:
  // The arguments outlive this.
  SwitchLinks(const Site& site, Time now, Token token, const CommittedState& state, Proposer& proposer);

  // The status must carry no token above ours.
  void set_origin(const Origin& origin, const Branches& branches) {
    origin_ = origin;
    branches_ = branches;
  }
  void set_round_trip(Duration usual) { stalls_.set_round_trip(usual); }
  void take(Time now, SpineId spine, const SwitchStatus& status);
  void disconnected(Time now, SpineId spine);
  // Call both for every stage of this term, which must be in order of spine.
  void proposed(Time now, const Stage& stage, Outbox& out);
  // Call right after the state has applied the stage.
  void committed(const Stage& stage, Outbox& out);
  Time advance(Time now, Outbox& out);
  // And the senders that lack carrier. Looks once a report period.
  void find_cut_hosts(Time now, const CutHosts::IsFresh& fresh);
  // Gives, for the spines that the leader does not hear, the word of the hosts that it does. Once a period.
  void hear_hosts(Time now, const std::function<bool(HostId, SpineId)>& has_lost);
  // Whether some serving switch reaches the host. Empty if none serves.
  [[nodiscard]] std::optional<bool> reach(HostId host) const;
  // Whether a switch has the host's own word that it takes no circuits, which shows that it runs.
  [[nodiscard]] bool shut(HostId host) const;

  // Tells the planner all that is known, and from then on every change. Null detaches it.
  void feed(Time now, Planner* planner);

  // Whether every switch has answered this leader, or has had time to.
  [[nodiscard]] bool surveyed(Time now) const;
  // The same, and a halt that the answers called for has committed. Until then the log may not be the true
  // one.
  [[nodiscard]] bool checked(Time now) const { return surveyed(now) && !halting_; }
  [[nodiscard]] Time survey_deadline() const { return survey_deadline_; }
  [[nodiscard]] Time began_at() const { return survey_deadline_ - control_.stuck_after; }
  // Whether the circuit is in the committed wiring, and its switch vouches that it has light now, and that
  // both ends can use it. If its only fault is an end that is off, light is enough.
  [[nodiscard]] bool lit(const Circuit& circuit) const;
  // The same, with no such excuse.
  [[nodiscard]] bool carries(const Circuit& circuit) const {
    return lit(circuit) && !std::ranges::binary_search(links_[circuit.spine].status.unusable, circuit.src);
  }
  // The ToRs whose circuits there take only some of the packets that their always-on network does. Sorted.
  [[nodiscard]] std::span<const TorId> narrow_ends(SpineId spine) const {
    return links_[spine].status.narrow;
  }
  // Includes the sender of every circuit that has been lit(), has not been moved since, and is not lit() now.
  [[nodiscard]] std::vector<TorId> doubtful_senders(SpineId spine) const;
  // Whether one of its ports or devices has failed, no fibre is left for it, or it is of a ToR that waiting
  // will not help.
  [[nodiscard]] bool failed(const Circuit& circuit) const;
  [[nodiscard]] std::span<const FailedFibres> failed_fibres(SpineId spine) const {
    return links_[spine].status.failed_fibres;
  }
  // Whether the switch has no move left to make for `epoch`. It makes none on a failed port.
  [[nodiscard]] bool finished(SpineId spine, Epoch epoch) const;
  // The senders that may still have an earlier circuit. Null unless it serves, and has taken that epoch.
  [[nodiscard]] const std::vector<TorId>* uncleared(SpineId spine, Epoch epoch) const;
  // Whether it has lost its device, knows the committed wiring, and says that no ToR can send on a circuit.
  [[nodiscard]] bool stopped(SpineId spine) const;
  // Whether it has been silent for `quiet_after`, or has stopped. A broken connection may be back sooner.
  [[nodiscard]] bool down(Time now, SpineId spine) const;
  // Whether it is silent with its connection whole, and so may wake to the commands that any leader sent it.
  [[nodiscard]] bool frozen(Time now, SpineId spine) const {
    return !links_[spine].broken && now >= links_[spine].heard_at + control_.quiet_after;
  }
  // When it last said that it makes moves as they come, or kLongAgo. A connection that breaks in use counts
  // as its last word.
  [[nodiscard]] Time moving_at(SpineId spine) const { return links_[spine].moving_at; }
  // Whether it has said since then that it holds that epoch, and still makes moves as they come.
  [[nodiscard]] bool acts_on(SpineId spine, Time since, Epoch epoch) const;
  // How long a boot that has yet to serve must wait for earlier leases. Zero for any other.
  [[nodiscard]] Duration time_to_start(SpineId spine) const;
  // The highest epoch that any switch holds.
  [[nodiscard]] Epoch highest_epoch() const;
  [[nodiscard]] std::vector<SwitchView> views() const;
  // The switches' newest statuses, but with what the leader has concluded about their spines and ports.
  [[nodiscard]] std::vector<SwitchStatus> as_planned_by() const;
  [[nodiscard]] bool usable(SpineId spine) const { return links_[spine].usable; }
  struct RestWord {
    std::uint64_t in_force = 0;  // These two are as in SwitchStatus.
    std::uint64_t lapsed = 0;
    Time heard_at = kLongAgo;
  };
  // Empty unless the switch serves this leader.
  [[nodiscard]] std::optional<RestWord> rests_at(SpineId spine) const {
    const Link& link = links_[spine];
    if (!link.usable || link.status.token != token_) return std::nullopt;
    return RestWord{link.status.rested, link.status.rest_lapsed, link.heard_at};
  }
  [[nodiscard]] Token token() const { return token_; }

 private:
  struct Link {
    SwitchStatus status;    // The newest, without its lit circuits.
    bool verified = false;  // Its history agrees with the log.
    bool doubted = false;
    bool usable = false;
    bool slow = false;         // It keeps stalling, or its moves are slow.
    bool slow_device = false;  // The second of those.
    bool broken = false;       // Its connection, since it was last heard.
    Epoch sent;
    PortEpochs changed;
    std::vector<SwitchPort> useless;  // Failed, on a lost device, or of a ToR that cannot use them.
    std::vector<TorId> unreached;     // As the planner is told.
    KnownFaults logged;               // Or proposed.
    Incarnation admitting;
    Incarnation last_proposed;  // The last boot that this leader has proposed to admit,
    Incarnation earlier_boot;   // and the one that the log has before it.
    Incarnation served;         // The last boot that said it was serving.
    Time heard_at = kLongAgo;
    Time moving_at = kLongAgo;
    Time probed_at = kLongAgo;
    Time whole_at = kLongAgo;
  };

  void verify(SpineId spine, Link& link);
  [[nodiscard]] bool believable(Epoch epoch) const;
  void update_twins();
  void pass_on_news(Time now, SpineId spine, const SwitchStatus& before, const SwitchStatus& status);
  void update_unreached(SpineId spine);
  void set_unreached(SpineId spine, std::vector<TorId> tors);
  void tell_failed_fibres(SpineId spine, std::span<const FailedFibres> before);
  void update_useless(SpineId spine);
  void add_lost_ports(SpineId spine, std::vector<SwitchPort>& ports) const;
  void update_usable(Time now, SpineId spine);
  void log_faults(SpineId spine);
  Time watch_for_stall(Time now, SpineId spine, Outbox& out);
  void end_stall(SpineId spine);
  // Whether the newest status says how the circuit's ports stand.
  [[nodiscard]] bool speaks_of(const Circuit& circuit) const;
  [[nodiscard]] SpineEnds ends_at(SpineId spine) const;
  [[nodiscard]] bool commandable(SpineId spine) const;
  [[nodiscard]] SwitchCommand command_for(SpineId spine) const;
  void send_whole(Time now, SpineId spine, Outbox& out);

  const ControlSettings& control_;
  const Layout& layout_;
  const Cabling& cabling_;
  bool duplex_;
  Token token_;
  Origin origin_;
  Branches branches_;
  const CommittedState& state_;
  Proposer& proposer_;
  Planner* planner_ = nullptr;
  IdVector<SpineId, Link> links_;
  std::deque<Time> uncommitted_;  // When each stage was proposed.
  StallWatch stalls_;
  CutHosts cut_;
  MuteSenders mute_;
  std::map<DeviceId, DeviceId> twins_;
  Time survey_deadline_;
  Time ends_due_ = kLongAgo;
  Time hosts_due_ = kLongAgo;
  bool halting_ = false;
  std::vector<std::string> notes_;
};

}  // namespace heliostat
