#pragma once

#include <map>
#include <set>

#include "control/controller/reservations/spine_search.h"

namespace heliostat {

// Tells one leader which reserved circuits should move, and when a move is over.
//
// A circuit is *broken* if it is dark, and waiting will not light it. It is *leaving* if it is in the way of
// something planned: a drain, the restart of its switch, or a step of the running schedule. So is
// the new circuit of such a move, while traffic holds it up.
class JobWatch {
 public:
  JobWatch(const LeaderView& view, Time now);

  // Call in every turn. A long schedule takes many to read. Returns whether one has begun or ended.
  bool read_schedule();
  [[nodiscard]] const PortsUsed& scheduled() const { return scheduled_; }
  // A client has asked whether this switch may restart. For a while, its silence is then no fault.
  void note_restart(Time now, SpineId spine);
  void set_forced(DrainSet drains) { forced_ = std::move(drains); }

  // Judges every reserved circuit. Returns the jobs whose moves have ended, wholly or in part.
  ReservationBook look(Time now);
  // Call these two right after a look that returned nothing. The first is for the jobs whose circuits have
  // only now been found broken or leaving. It is quick, as it rearranges nothing. The second is for those
  // that still have some, every so often. Each gives null if there are no such jobs.
  std::unique_ptr<SpineSearch> first_search(Time now) { return search(now, false); }
  std::unique_ptr<SpineSearch> later_search(Time now) { return search(now, true); }
  // Call when the last of those has run to its end.
  void search_ended(Time now);

  // Whether the job is in a swap that may yet be undone.
  [[nodiscard]] bool may_go_back(const Reservation& job) const;
  // Whether the drain would close a port that a job has left in such a swap, or has yet to light again.
  [[nodiscard]] bool closes_way_back(Time now, const SetDrained& drain) const;

  // For a drain that has yet to commit: its search, and whether it needs one.
  [[nodiscard]] std::unique_ptr<SpineSearch> drain_search(const SetDrained& drain) const;
  [[nodiscard]] bool is_moved_by(const SetDrained& drain) const;

 private:
  struct Restart {
    Incarnation boot;
    Time asked_at;
  };
  // Its circuits are sorted, and name each duplex link once.
  struct Trouble {
    std::vector<Circuit> circuits;
    bool stands = false;  // A job that lacks circuits has a fault, though none of its own is broken.
    bool tried = false;
    // Once it has been tried twice: when the last search began, and the earliest and latest time for the
    // next.
    Time searched_at = kLongAgo;
    Time rested_at = kLongAgo;
    Time retry_at = kLongAgo;

    void renew(std::vector<Circuit> now, bool lacks);
  };
  struct Swap {
    std::ptrdiff_t unbuilt = 0;
    Time progress_at;
    Duration rest{};  // After the last one that failed.
    Time retry_at = kLongAgo;
  };
  struct Findings {
    std::vector<std::pair<Circuit, Time>> dark_since;  // Sorted.
    Trouble broken;
    Trouble leaving;
    Swap swap;
    Time went_back_at = kLongAgo;
  };

  void read_waiting_steps();
  void forget_restarts(Time now);
  void note_returns(Time now);
  [[nodiscard]] bool is_lit(const Circuit& link) const;
  [[nodiscard]] bool is_beyond_waiting(const Circuit& link) const;
  [[nodiscard]] bool is_leaving(const Circuit& link) const;
  [[nodiscard]] bool has_any_leaving(const Reservation& job) const;
  void judge(Time now, const Reservation& job, Findings& findings) const;
  [[nodiscard]] std::optional<Reservation> after_ended_moves(const Reservation& job) const;
  [[nodiscard]] bool is_going_back(Time now, const Reservation& job) const;
  [[nodiscard]] std::ptrdiff_t unbuilt_in(const Reservation& job) const;
  std::optional<Reservation> after_stuck_swap(Time now, const Reservation& job, Swap& swap) const;
  std::unique_ptr<SpineSearch> search(Time now, bool again);
  [[nodiscard]] bool is_on(const DrainSet& parts, std::span<const Circuit> circuits) const;
  [[nodiscard]] bool is_bound_for(const DrainSet& parts, const Reservation& job) const;

  LeaderView view_;
  const Reservations& all_;
  PortsUsed scheduled_;
  RequestId schedule_;  // Whose steps that holds, up to `steps_read_`.
  std::size_t steps_read_ = 0;
  DrainSet forced_;
  std::map<SpineId, Restart> restarts_;
  std::set<SpineId> away_;  // Those whose switches were out of use at the last look.
  // A growth restarts every switch, and the new ones may serve first. That is no reason to move a job.
  Time patient_until_ = kLongAgo;
  Time returned_at_ = kLongAgo;  // When a look last found one of them back.
  std::map<std::string, Findings> findings_;
  // These are of the search that is under way.
  std::vector<std::string> searched_;
  Trouble Findings::* searched_for_ = &Findings::broken;
  Time search_began_;
};

}  // namespace heliostat
