#pragma once

#include "agents/tor/step_rates.h"
#include "agents/tor/tor_agent.h"
#include "emulation/data_plane/data_plane.h"
#include "emulation/data_plane/spine_links.h"
#include "emulation/host/early_batches.h"
#include "emulation/host/flow_outlook.h"
#include "emulation/host/host_channel.h"
#include "emulation/host/tor_host.h"

namespace heliostat {

// How an emulator reaches its host's agent, on whichever thread that runs.
class AgentAccess {
 public:
  virtual ~AgentAccess() = default;

  // The agent has something to do by then.
  virtual void wake_by(Time time) = 0;
  // Returns once the work has run where the agent may be used.
  virtual void call(Time now, const std::function<void(Time, TorAgent&)>& work) = 0;
};

// The traffic of one emulated host: its feeds, queues and links. It follows what the agent has done to the
// circuits, and may fall behind, which ages only the queue depths that the agent sees. It
// answers observers for both.
class Emulator final : public Node, private CounterListener {
 public:
  // The references outlive this. It aims to stay `lag` behind the agent.
  Emulator(const Site& site, HostId host, const Boot& boot, HostChannel& channel, AgentAccess& agent,
           Duration lag, Timing timing);

  static bool handles(const Message& message);

  void receive(Time now, NodeId from, Message message, Outbox& out) override;
  void disconnected(Time now, NodeId peer) override;
  void prepare_to_restart() override { links_.leave(); }
  [[nodiscard]] bool ready_to_stop() const override { return links_.has_left(); }
  Time tick(Time now, Outbox& out) override;
  void measure(Time now, std::vector<Metric>& metrics) const override;

 private:
  void read(Time end, std::span<const RateChange> changes) override;
  CounterLog counted(Time now, const ReadCounters& request);
  // Returns the horizon.
  Time follow_agent();
  void follow_orders(Time now);
  void show_queues(Time now);
  void show_drops(Time now);
  void answer(Time now, NodeId observer, const RecordRequest& request, Outbox& out);
  [[nodiscard]] bool is_spine(NodeId node) const;

  const Site& site_;
  HostId host_;
  HostChannel& channel_;
  AgentAccess& agent_;
  Duration lag_;
  Ledger ledger_;
  EventLog events_{EventLog::kMostUnread};
  SpineLinks links_;
  Time feeders_stay_until_ = kNever;
  Duration missed_{};
  StepRates flows_;
  std::unique_ptr<FlowOutlook> outlook_;  // Null in virtual time.
  DataPlane plane_;
  CounterTap tap_;  // The agent's would count what a flow offers, again and again, and not what it sends.
  EarlyBatches early_;
  std::vector<std::pair<NodeId, RecordRequest>> observers_;
  Time show_queues_at_ = kLongAgo;
  Time show_drops_at_ = kLongAgo;
  OrderProgress progress_;
};

}  // namespace heliostat
