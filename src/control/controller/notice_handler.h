#pragma once

#include <deque>
#include <map>

#include "control/controller/notice_journal.h"
#include "control/controller/switch_links.h"
#include "control/forecast/forecasts.h"

namespace heliostat {

// Serves job schedulers, on every replica: hands their notices to the forecaster once each, and on the leader
// says whether their circuits are lit. It asks the other replicas in turn for requests that it has missed.
class NoticeHandler {
 public:
  // How many of the latest announcements and withdrawals are known again if they are repeated.
  static constexpr std::size_t kRemembered = 1 << 16;

  // The arguments outlive this.
  NoticeHandler(const Fabric& fabric, const CommittedState& state, Forecasts& forecasts, Incarnation boot);

  // `switches` is null unless this replica leads.
  OperatorReply serve(Time now, RequestId id, NoticeRequest request, const SwitchLinks* switches);

  void receive(Time now, ReplicaId from, NoticeSync message, Outbox& out);
  // Once this time has come, call ask_next() with the other replicas.
  [[nodiscard]] Time ask_at() const { return ask_at_; }
  void ask_next(Time now, std::span<const ReplicaId> others, Outbox& out);

  // Call these right after the state has applied a stage, or taken a snapshot's contents.
  void committed(Epoch epoch, const Stage& stage);
  void restored();

 private:
  // Returns how many notices it withdrew.
  Result<std::uint64_t> change(Time now, RequestId id, NoticeRequest request, bool fetched);
  void ask(Time now, bool wants_request, Outbox& out);
  void catch_up(Time now, NoticeList list, Outbox& out);
  [[nodiscard]] bool lacks(RequestId id) const;
  [[nodiscard]] std::span<const RequestId> withdrawals_of(const std::string& job) const;
  [[nodiscard]] JobReadiness readiness(std::string_view job, const SwitchLinks& switches) const;

  const CommittedState& state_;
  Forecasts& forecasts_;
  std::map<RequestId, std::uint64_t> done_;  // With what change() returned. A rehash would stall the loop.
  std::deque<std::pair<RequestId, std::string>> done_in_order_;  // A withdrawal comes with its job.
  std::map<std::string, std::vector<RequestId>> withdrawals_;    // The latest of those, in order.
  Incarnation boot_;
  NoticeJournal journal_;
  // What a withdrawal that was fetched late has swept away. Another replica lists those that came after it.
  std::set<RequestId> undone_;
  std::map<ReplicaId, NoticeQuery> queries_;  // The latest to each replica.
  ReplicaId asked_;
  Time ask_at_;
  IdVector<SpineId, IdVector<TorId, Epoch>> changed_in_;  // Each transmit port's last change, or later.
};

}  // namespace heliostat
