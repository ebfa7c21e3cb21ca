#pragma once

#include "agents/tor/demand_meter.h"
#include "agents/tor/drain_guard.h"
#include "agents/tor/spine_sessions.h"
#include "protocol/node.h"
#include "protocol/report_routes.h"

namespace heliostat {

// Sends a host's demand rows to a collector, each period and whenever a need changes. An idle host reports
// less often. It moves to another collector when its own fails, or has lost the leader and the other has not.
class Reporter {
 public:
  // The arguments outlive this.
  Reporter(const Site& site, HostId host, const Boot& boot, DemandMeter& meter, const TorDriver& queues,
           DrainGuard& drains, const SpineSessions& sessions);

  void heard_by(Time now, std::uint32_t collector, const ReportsHeard& heard);
  void follow(const HostOrders& orders);
  void disconnected(Time now, NodeId peer);
  Time advance(Time now, Outbox& out);

  [[nodiscard]] bool connected() const { return connected_; }

 private:
  // While our collector is cut off from the leader, the search for one that is not.
  struct Search {
    Time ask_at;
    Duration pause{};
    std::size_t asked = 0;
    std::optional<std::uint32_t> found;
    Time found_at;
  };

  // All that a report of a host with no traffic tells.
  struct Idle {
    std::optional<OrderProgress> progress;
    Overflow overflow;

    friend bool operator==(const Idle&, const Idle&) = default;
  };

  void set_in_rounds(bool in_rounds);
  void consider_leaving(Time now, bool cut_off);
  void probe(Time now, Outbox& out);
  void search(Time now, Outbox& out);
  [[nodiscard]] std::uint32_t next_collector() const;
  void move_to(Time now, std::uint32_t collector);
  void report_periodic(Time now, Outbox& out);
  bool may_keep_back(Time now, const Reports& reports);
  void report_changes(Time now, Outbox& out);
  std::optional<OrderProgress> progress();
  void send_held(Outbox& out);
  void send(Reports reports, std::uint32_t collector, Outbox& out);

  const Site& site_;
  const ControlSettings& control_;
  HostId host_;
  bool always_to_leader_;  // Not only in a burst.
  DemandMeter& meter_;
  const TorDriver& queues_;
  DrainGuard& drains_;
  const SpineSessions& sessions_;
  bool in_rounds_ = false;
  ReportSlices slices_;
  std::uint32_t home_;
  std::uint32_t collector_;
  bool connected_ = false;
  std::optional<ReplicaId> leader_;  // Only if hosts may report to it.
  std::vector<PeerClock> clocks_;    // By collector.
  ReportStamp stamp_;
  std::uint64_t told_others_ = 0;
  bool has_sent_ = false;           // As in Overflow.
  std::vector<Reports> held_;       // Sent to the leader, and not yet to the collector.
  std::optional<Idle> idle_;        // If the last report to its collector was so.
  Time idle_report_at_ = kLongAgo;  // Another that tells the same waits until then.
  std::size_t next_slice_ = 0;
  Time slice_due_;
  Time changes_due_ = kLongAgo;
  Time give_up_at_;
  Time moved_at_ = kLongAgo;
  Duration extra_patience_{};
  Duration unanswered_{};  // The time that the periodic reports since the last answer stand for.
  Duration trip_{};        // Of the last answer, from whichever collector.
  Time searched_at_ = kLongAgo;
  Time probe_at_;
  std::optional<Search> search_;
};

}  // namespace heliostat
