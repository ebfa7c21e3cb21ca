#pragma once

#include "agents/tor/demand_meter.h"
#include "agents/tor/drain_guard.h"
#include "agents/tor/spare_collectors.h"
#include "agents/tor/spine_sessions.h"
#include "protocol/node.h"
#include "protocol/report_routes.h"

namespace heliostat {

// Sends a host's demand rows to its collector in each period that has news, and otherwise often enough to
// keep them fresh. When a need changes, it tells the leader at once: itself, or else through two collectors.
// It moves to another collector when its own fails, or has lost the leader and the other has not.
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

  // All that a periodic report tells beside its rows.
  struct State {
    std::optional<OrderProgress> progress;
    Overflow overflow;

    friend bool operator==(const State&, const State&) = default;
  };

  void set_in_rounds(bool in_rounds);
  void consider_leaving(Time now, bool cut_off);
  void call_others(Time now, Outbox& out);
  void search(Time now, Outbox& out);
  [[nodiscard]] std::uint32_t next_collector() const;
  void move_to(Time now, std::uint32_t collector);
  void report_periodic(Time now, Outbox& out);
  bool may_keep_back(Time now, const Reports& reports);
  [[nodiscard]] bool is_news(const RowView& row) const;
  void note_told(const DemandRows& rows);
  void report_changes(Time now, Outbox& out);
  std::optional<OrderProgress> progress();
  void send_held(Outbox& out);
  void send(Reports reports, std::uint32_t collector, Outbox& out);
  void send_twin(Reports& reports, Outbox& out);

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
  SpareCollectors spares_;
  bool connected_ = false;
  std::optional<ReplicaId> leader_;  // Only if hosts may report to it.
  std::vector<PeerClock> clocks_;    // By collector.
  ReportStamp stamp_;
  std::uint64_t told_others_ = 0;
  bool has_sent_ = false;      // As in Overflow.
  std::vector<Reports> held_;  // Sent to the leader, and not yet to the collector.
  // What its collector was last told, if reports may be kept back. The rows count from the host's first ToR.
  std::vector<DemandRow> told_rows_;
  State told_;
  Time keep_alive_at_ = kLongAgo;  // A report with no news waits until then.
  std::size_t next_slice_ = 0;
  Time slice_due_;
  Time changes_due_ = kLongAgo;
  Time give_up_at_;
  Time moved_at_ = kLongAgo;
  Duration extra_patience_{};
  Duration unanswered_{};  // The time that the periodic reports since the last answer stand for.
  Duration kept_back_{};   // And those that were not sent.
  Duration trip_{};        // Of the last answer, from whichever collector.
  Time searched_at_ = kLongAgo;
  Time call_home_at_;
  std::optional<Search> search_;
};

}  // namespace heliostat
