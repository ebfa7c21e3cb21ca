#pragma once

#include <map>

#include "control/controller/reservations/reservation_checks.h"

namespace heliostat {

// One leader's care of the reservations: it runs their clock, ends them on time, and moves their circuits off
// whatever fails or is drained. It changes them only between operators' requests, so that neither is checked
// against a state that the other is about to change.
class ReservationKeeper {
 public:
  // `proposer` outlives this.
  ReservationKeeper(const LeaderView& view, Proposer& proposer, Time now)
      : view_(view),
        all_(view.state.reservations()),
        proposer_(proposer),
        clock_behind_(now - all_.book().clock),
        logged_(all_.book().clock) {}

  // Call only while no request is on its way into the log.
  void advance(Time now);
  // Whether a change of its own is. No request may be checked until then.
  [[nodiscard]] bool is_changing() const { return all_.book().clock < changed_; }

  [[nodiscard]] Checked<Entry> entry_for(Time now, const OperatorRequest& request) const;
  // Call last before proposing any request's entry. A drain has its reserved circuits moved ahead of it.
  Checked<> make_way_for(Time now, Entry& entry);

  // Of one that has committed. Empty while some circuit is dark, which `cursor` remembers.
  [[nodiscard]] std::optional<OperatorReply> outcome(Time now, const OperatorRequest& request,
                                                     std::size_t& cursor) const;
  // If `whole`, with their pairs and circuits, and with those that have ended.
  [[nodiscard]] std::vector<ReservationView> views(Time now, bool whole) const;
  [[nodiscard]] std::string explain(Time now, TorId src, TorId dst) const;

 private:
  [[nodiscard]] Time clock(Time now) const { return now - clock_behind_; }
  void log(Time now, ReservationBook change);
  std::vector<Circuit> find_broken(Time now);
  [[nodiscard]] ReservationView view_of(Time now, const Reservation& own, bool whole) const;

  LeaderView view_;
  const Reservations& all_;
  Proposer& proposer_;
  Duration clock_behind_;
  Time logged_;   // These two are the book's clock in the last entry of its own,
  Time changed_;  // and in the last that did more than tell the time.
  Time look_at_ = kLongAgo;
  Time move_at_ = kLongAgo;
  std::vector<std::pair<Circuit, Time>> dark_since_;  // Sorted.
};

}  // namespace heliostat
