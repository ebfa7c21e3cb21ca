// The clients that a seed adds to the cluster, besides the feeders and the prober. They keep true time.
#pragma once

#include <map>

#include "base/random.h"
#include "faults/checks/log_check.h"
#include "faults/scenario.h"

namespace heliostat::faults {

inline constexpr NodeId kOperator{Role::kClient, 0};
inline constexpr NodeId kInspector{Role::kClient, 1};
inline constexpr NodeId kProber{Role::kClient, 2};
constexpr NodeId feeder_of(HostId host) { return {Role::kClient, 3U + host.value}; }

Circuit draw_circuit(Random& random, const Fabric& fabric);
ApplySchedule draw_schedule(Random& random, const Fabric& fabric);

// Applies schedules, pins circuits, drains, pauses planning and changes the membership, at random. It repeats
// a request, at any replica, until it has a final answer or tires of it.
class Operator : public Node {
 public:
  Operator(const Site& site, Staffing staffing, const LogCheck& log, const History& history, Random& random,
           Time stop_at);

  void receive(Time now, NodeId from, Message message, Outbox& out) override;
  Time tick(Time now, Outbox& out) override;

  // Starts one more schedule, after `stop_at`. It clashes with no pin, and is never given up.
  void apply_last_schedule();
  // If it was found invalid, and clashes with a pin that has committed since, sends it again without that
  // part.
  void yield_to_late_pins();
  [[nodiscard]] std::optional<Outcome> last_outcome() const { return last_outcome_; }

 private:
  void start(decltype(OperatorRequest::body) body, Time give_up_at);
  // Drops the changes of the last schedule that touch a committed pin or drain. Returns whether there were
  // any.
  bool spare_pins();
  std::size_t spare_fibres();
  decltype(OperatorRequest::body) draw_request();
  SetDrained draw_drain();
  decltype(OperatorRequest::body) draw_membership_change();

  const Site& site_;
  Staffing staffing_;
  const LogCheck& log_;
  const History& history_;
  Random& random_;
  Time stop_at_;
  Duration longest_rest_;
  bool changes_members_;
  bool drains_;
  ReplicaSet removed_;
  std::optional<OperatorRequest> request_;
  ApplySchedule last_schedule_;
  RequestId last_id_;
  std::optional<Outcome> last_outcome_;
  std::optional<ReplicaId> leader_;
  Time act_at_;
  Time give_up_at_;
};

// Ends a wait for a fibre in either way that the manual offers: it resumes planning, or repeats the schedule
// and the pins with --force.
class Unblocker : public Node {
 public:
  Unblocker(std::size_t controllers, const History& history, bool resumes, RequestId resume_id)
      : controllers_(controllers), history_(history), resumes_(resumes), resume_id_(resume_id) {}

  void receive(Time /*now*/, NodeId /*from*/, Message /*message*/, Outbox& /*out*/) override {}
  Time tick(Time now, Outbox& out) override;

 private:
  std::size_t controllers_;
  const History& history_;
  bool resumes_;
  RequestId resume_id_;
  Time send_at_;
};

// Asks every node what it holds, so that the witnesses see the answers.
class Inspector : public Node {
 public:
  static constexpr Duration kPeriod = 20ms;

  Inspector(const Site& site, std::vector<NodeId> nodes) : site_(site), nodes_(std::move(nodes)) {}

  void receive(Time now, NodeId from, Message message, Outbox& out) override;
  Time tick(Time now, Outbox& out) override;

 private:
  const Site& site_;
  std::vector<NodeId> nodes_;
  std::map<NodeId, RecordRequest> cursors_;
  Time ask_at_;
};

}  // namespace heliostat::faults
