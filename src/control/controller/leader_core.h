#pragma once

#include "control/controller/requests/request_queue.h"

namespace heliostat {

// All that decides something for one leader, in one term: what is staged, what the hosts are told to avoid,
// which requests are taken, and when they are done. A replica, a dry run and the fast engine each run one.
// They differ only in what they put around it: the log, the switches, the hosts' reports and the clients.
//
// A turn of the leader is plan(), watch() and serve(), in that order. Each returns when it wants the next
// turn. They are separate calls so that a stage can leave for the log before the slower work is done.
class LeaderCore {
 public:
  struct Clocks {
    Time now;
    Time progress_at;        // When the log last said how far a schedule has run.
    DateReader own_date;     // Requests are recorded by this,
    DateReader voters_date;  // and schedules start by this.
  };

  // The references outlive this.
  LeaderCore(const Site& site, const CommittedState& state, DemandTable& demand, SwitchLinks& switches,
             Proposer& proposer, const PlannerMaker& planners, const Clocks& clocks);

  // Call before the first turn. It brings the log into line with this leader's fabric file.
  void take_office(Time now, Outbox& out);
  // Call right after the state has applied an entry of this term. A stage's commands go to `out`.
  void committed(Time now, const Entry& entry, Outbox& out);
  void client_left(NodeId client);
  void step_down(Outbox& out) { rollout_.end_rests(out); }

  // Proposes the stages and steps that are ready.
  Time plan(Time now) { return rollout_.advance(now); }
  // Keeps the trials going, and finds which drained parts are clear. It sends only SwitchRests.
  Time watch(Time now, Outbox& out);
  // Gives each open request its turn.
  Time serve(Time now, RequestFront& front, Outbox& out) { return requests_.advance(now, front, out); }

  [[nodiscard]] const LeaderView& view() const { return view_; }
  [[nodiscard]] RequestQueue& requests() { return requests_; }
  [[nodiscard]] const RequestQueue& requests() const { return requests_; }
  [[nodiscard]] Rollout& rollout() { return rollout_; }
  [[nodiscard]] const Rollout& rollout() const { return rollout_; }
  [[nodiscard]] ReservationKeeper& reservations() { return reservations_; }
  [[nodiscard]] const ReservationKeeper& reservations() const { return reservations_; }
  [[nodiscard]] const DrainWatch& drains() const { return drains_; }

 private:
  void give_orders();

  LeaderView view_;
  DemandTable& demand_;
  SwitchLinks& switches_;
  Rollout rollout_;
  DrainWatch drains_;
  ReservationKeeper reservations_;
  RequestQueue requests_;
  std::uint64_t orders_given_ = 0;  // Their count.
};

}  // namespace heliostat
