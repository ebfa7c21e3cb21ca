#pragma once

#include "agents/switch/epoch_gate.h"
#include "agents/switch/mover.h"
#include "protocol/event_log.h"

namespace heliostat {

// The agent of a demand-aware switch: it obeys the leader and reports to it. After a boot it leaves the
// device alone until the log has admitted it, and moves nothing until the leases of the boot before have run
// out.
class Agent {
 public:
  // The arguments outlive this.
  Agent(const Site& site, SpineId spine, const Boot& boot, SwitchDriver& driver, HostSessions& sessions);

  void obey(Time now, NodeId from, SwitchCommand command, Outbox& out);
  void prepare(Time now, NodeId from, const SwitchPrepare& prepare);
  Time advance(Time now, Outbox& out);

  [[nodiscard]] bool serving(Time now) const { return mover_.can_move(now); }
  [[nodiscard]] Mover& mover() { return mover_; }
  [[nodiscard]] Epoch applied() const { return gate_.applied().epoch; }
  // The last commands applied, for an observer to whom no replica has reported their stages.
  [[nodiscard]] const EventLog& events() const { return events_; }
  void measure(Time now, std::vector<Metric>& metrics) const;

 private:
  [[nodiscard]] SwitchStatus status(Time now) const;
  void remember(Time began, SwitchCommand command);

  const ControlSettings& control_;
  std::size_t tors_;
  SpineId spine_;
  Incarnation boot_;
  Time moves_from_;  // Leases from the boot before this one may run until then.
  Mover mover_;
  EpochGate gate_;
  EventLog events_;
  Epoch admitted_;
  std::optional<NodeId> leader_;
  bool owes_answer_ = false;
  bool said_serving_ = false;
  Time reported_at_ = kLongAgo;
  std::uint64_t reports_ = 0;
  std::uint64_t fenced_ = 0;
};

}  // namespace heliostat
