#pragma once

#include "agents/switch/end_watch.h"
#include "agents/switch/epoch_gate.h"
#include "agents/switch/mover.h"
#include "protocol/event_log.h"

namespace heliostat {

// The agent of a demand-aware spine: it obeys the leader and reports to it. After a boot it leaves the
// devices alone until the log has admitted it, and moves nothing until the leases of earlier boots have run
// out.
class SwitchAgent final : public Node {
 public:
  // The site outlives this.
  SwitchAgent(const Site& site, SpineId spine, const Boot& boot, SwitchDrivers drivers);

  void receive(Time now, NodeId from, Message message, Outbox& out) override;
  void disconnected(Time now, NodeId peer) override;
  void kept(Time now, KeptPart part, std::string_view bytes) override;
  void keyring_changed(const HeldKeyring& held) override { gate_.set_revoked(held.revoked_replicas()); }
  Time tick(Time now, Outbox& out) override;
  void measure(Time now, std::vector<Metric>& metrics) const override;

  // The two halves of tick(), between which the outbox is flushed. Only the first is on a need's path.
  void tell_hosts(Time now, Outbox& out);
  Time finish_tick(Time now, Outbox& out);

  // The answer to an observer. Its events are the last commands applied, in case no replica reports them.
  [[nodiscard]] Record record(Time now, const RecordRequest& request) const;
  static Metric quiet_hosts_metric(std::size_t hosts) {
    return Metric::gauge("switch_quiet_hosts", "ToR hosts that this spine cannot reach", hosts);
  }

 private:
  void take_twins(std::span<const DeviceIdentity> twinned);
  [[nodiscard]] std::vector<DeviceIdentity> identities() const;
  void obey(Time now, NodeId from, SwitchCommand command, Outbox& out);
  void prepare(Time now, const SwitchPrepare& prepare);
  void rest(Time now, const SwitchRest& rest);
  void take(Time now, HostId host, const Uplink& uplink, Outbox& out);
  Time report(Time now, Outbox& out);
  void answer_observers(Time now, Outbox& out);
  [[nodiscard]] bool serving(Time now) const { return mover_.can_move(now) && !device_quiet(now); }
  [[nodiscard]] bool device_quiet(Time now) const {
    return mover_.device_silent_since() <= now - control_.quiet_after;
  }
  [[nodiscard]] Epoch applied() const { return gate_.applied().epoch; }
  [[nodiscard]] SwitchStatus status(Time now) const;
  void remember(Time began, SwitchCommand command);

  const ControlSettings& control_;
  const Layout& layout_;
  SpineId spine_;
  Incarnation boot_;
  Time booted_at_;
  SwitchDrivers drivers_;
  std::vector<DeviceIdentity> devices_;  // One for each driver, without its hash.
  Mover mover_;
  HostSessions sessions_;
  EndWatch ends_{layout_, sessions_};
  EpochGate gate_;
  EventLog events_;
  Authority authority_;
  std::optional<NodeId> leader_;
  bool owes_answer_ = false;
  bool said_serving_ = false;
  bool said_silent_ = false;
  Time led_at_ = kLongAgo;  // When a leader last showed that the wiring is the newest.
  Time reported_at_ = kLongAgo;
  std::uint64_t reports_ = 0;
  std::uint64_t fenced_ = 0;
  std::vector<std::pair<NodeId, RecordRequest>> observers_;
  std::vector<NodeId> optics_readers_;
};

}  // namespace heliostat
