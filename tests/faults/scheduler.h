#pragma once

#include <map>

#include "control/operator/notice_sender.h"
#include "faults/coverage.h"
#include "faults/scenario.h"
#include "protocol/node.h"

namespace heliostat::faults {

// A job scheduler. It announces the trace's rows, mixes in false notices, and now and then withdraws them
// all. It also asks the replicas what they have guessed. For one more job it repeats each call until that is
// done, and then requires that the leader holds exactly what the calls add up to.
class Scheduler : public Node {
 public:
  static constexpr NodeId kNode{Role::kClient, 99};

  Scheduler(const Fabric& fabric, std::size_t controllers, std::vector<TraceRow> rows, Coverage& coverage,
            const Boot& boot);

  void receive(Time now, NodeId from, Message message, Outbox& out) override;
  void disconnected(Time now, NodeId peer) override { sender_.disconnected(now, peer); }
  Time tick(Time now, Outbox& out) override;

 private:
  void announce(Time now, Outbox& out);
  void go_on_counting(Time now);
  void take_count(const NoticeResult& result);
  std::vector<Notice> draw_notices(Time now);
  void count_guesses(NodeId replica, const GuessTotals& totals);

  const Fabric& fabric_;
  std::size_t controllers_;
  std::vector<TraceRow> rows_;  // Yet to be announced.
  Coverage& coverage_;
  Random random_;
  double false_share_;
  Time trace_start_;
  Time next_;
  RequestId last_id_{std::uint64_t{1} << 40};  // Clear of the operator's.
  NoticeSender sender_;
  NoticeCall counted_call_;  // Of the job that is counted. It is repeated until it is done.
  bool calling_ = false;
  bool call_done_ = true;
  std::size_t held_ = 0;
  std::map<std::pair<NodeId, Rare>, std::uint64_t> counted_;
};

// Each ToR sends to three others in turn, all through the traffic.
std::vector<TraceRow> draw_recurring_traffic(Random& random, const Fabric& fabric);

}  // namespace heliostat::faults
