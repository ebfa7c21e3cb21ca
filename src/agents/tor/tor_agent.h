#pragma once

#include <functional>
#include <map>
#include <memory>

#include "agents/tor/bad_packet_watch.h"
#include "agents/tor/circuit_table.h"
#include "agents/tor/counter_tap.h"
#include "agents/tor/drain_guard.h"
#include "agents/tor/drop_history.h"
#include "agents/tor/reporter.h"
#include "agents/tor/spine_sessions.h"
#include "agents/tor/step_rates.h"

namespace heliostat {

// The parts of an agent that its driver may use. They outlive the driver.
struct TorAgentParts {
  CounterListener& counters;
  ArrivalListener& arrivals;
  EventLog& events;
};
using MakeTorDriver = std::function<std::unique_ptr<TorDriver>(const TorAgentParts&)>;

// Reports the demand of one process's range of ToRs, and holds their leases and circuits.
class TorAgent final : public Node, private LeaseListener {
 public:
  // The site outlives this.
  TorAgent(const Site& site, HostId host, const Boot& boot, const MakeTorDriver& make_driver);

  void receive(Time now, NodeId from, Message message, Outbox& out) override;
  void disconnected(Time now, NodeId peer) override;
  void kept(Time now, KeptPart part, std::string_view bytes) override;
  Time tick(Time now, Outbox& out) override;
  void measure(Time now, std::vector<Metric>& metrics) const override;

  // Adds an event of its driver to those that observers are told.
  void log(Event event) { events_.add(std::move(event)); }
  // The answer to an observer.
  Record record(Time now, NodeId observer, const RecordRequest& request);

 private:
  void lease_extended(SpineId spine, Time end, Duration length) override {
    driver_->extend_lease(spine, end, length);
  }
  void lease_ended(Time at, SpineId spine) override;
  [[nodiscard]] bool draining(SpineId spine) const override;
  [[nodiscard]] bool is_demand_aware_switch(NodeId node) const;
  void read_intakes();
  void answer_recorders(Time now, Outbox& out);
  void follow_orders(Time now);
  void take(Time now, SpineId spine, const Downlink& downlink);
  // Returns false if it is too early.
  bool release(SpineId spine, PortGrant port);

  const Site& site_;
  HostId host_;
  Incarnation boot_;
  EventLog events_;
  SpineSessions sessions_;
  DemandMeter meter_;
  CounterTap tap_{site_.fabric, boot_, meter_};
  StepRates steps_;
  std::unique_ptr<TorDriver> driver_;
  CircuitTable circuits_;
  OrderKeeper orders_;
  DrainGuard drains_;  // Every change of `circuits_` goes through it.
  Reporter reporter_;
  BadPacketWatch bad_packets_;
  DropHistory drops_;
  std::vector<std::pair<NodeId, RecordRequest>> observers_;
  std::map<NodeId, ReadCounters> recorders_;               // The last question of each, until it is answered.
  std::uint64_t counter_gaps_ = 0;                         // That the tap has been told of.
  std::vector<std::pair<SpineId, PortGrant>> unreleased_;  // Asked for, and still draining.
  std::vector<SpineId> lost_spines_;                       // As in the last such event.
  Time due_ = kNever;                                      // Of the next tick.
};

inline std::unique_ptr<Node> make_tor_agent(const Site& site, HostId host, const Boot& boot,
                                            const MakeTorDriver& make_driver) {
  return std::make_unique<TorAgent>(site, host, boot, make_driver);
}

}  // namespace heliostat
