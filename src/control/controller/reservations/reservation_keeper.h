#pragma once

#include "control/controller/reservations/book_clock.h"
#include "control/controller/reservations/job_watch.h"

namespace heliostat {

// One leader's care of the reservations: it runs their clock, ends them on time, and moves their circuits off
// whatever fails or is drained. It changes them only between operators' requests, so that neither is checked
// against a state that the other is about to change.
//
// One search for spines runs at a time, a slice in each turn. Requests that need none go on meanwhile, and
// any entry that could spoil its result makes it start again.
class ReservationKeeper {
 public:
  // `proposer` outlives this.
  ReservationKeeper(const LeaderView& view, Proposer& proposer, Time now)
      : view_(view),
        all_(view.state.reservations()),
        proposer_(proposer),
        watch_(view, now),
        clock_(view.site.fabric.control, now, all_.book().clock),
        logged_(all_.book().clock) {}

  // Call these two only while no request is on its way into the log. The first is as BookClock's. No job ends
  // for which `is_renewing` holds.
  void note_turn(Time now, bool takes_renewals) {
    if (!is_changing()) clock_.note_turn(now, takes_renewals);
  }
  void advance(Time now, const std::function<bool(const Reservation&)>& is_renewing = {});
  // Whether a change of its own is. No request may be checked until then.
  [[nodiscard]] bool is_changing() const { return all_.book().clock < changed_; }
  // A job that has nowhere else to go takes ports that a later step needs. Neither may then overtake the
  // other on its way into the log, so no step may start while the second holds.
  void set_steps_in_flight(bool any) { steps_in_flight_ = any; }
  [[nodiscard]] bool is_taking_steps_ports() const { return takes_steps_ports_ && is_changing(); }
  // When a search wants its next turn, or kNever.
  [[nodiscard]] Time next_slice(Time now) const;
  void note_restart(Time now, SpineId spine) { watch_.note_restart(now, spine); }
  void set_forced(DrainSet drains) { watch_.set_forced(std::move(drains)); }

  // Gives the request's search a turn. Returns whether it needs no more, so that the next two answer at once.
  bool prepare(Time now, const OperatorRequest& request);
  Checked<Entry> entry_for(Time now, const OperatorRequest& request);
  // Call last before proposing any request's entry. A drain has its reserved circuits moved ahead of it.
  Checked<> make_way_for(Time now, Entry& entry);
  // The request whose search holds up all others. Call the second if nobody waits for that any more.
  [[nodiscard]] std::optional<RequestId> searching_for() const {
    return search_ && search_->request ? std::optional(search_->request->id) : std::nullopt;
  }
  void drop_search() { search_.reset(); }

  // If `whole`, with their pairs and circuits. The second then has those that have ended too.
  [[nodiscard]] ReservationView view_of(Time now, const Reservation& own, bool whole) const;
  [[nodiscard]] std::vector<ReservationView> views(Time now, bool whole) const;
  // Of a change that has not been made: the jobs that it gives circuits, and then those that it ends.
  [[nodiscard]] std::vector<ReservationView> views_of(Time now, const ReservationBook& change) const;
  [[nodiscard]] std::string explain(Time now, TorId src, TorId dst) const;

 private:
  struct Search {
    std::unique_ptr<SpineSearch> steps;
    std::optional<OperatorRequest> request;  // Empty if it is the keeper's own.
    bool is_urgent = false;
    std::optional<Checked<ReservationBook>> result;
    bool outlasted_a_step = false;
  };

  [[nodiscard]] Time clock(Time now) const { return clock_.read(now); }
  void log(Time now, ReservationBook change);
  void look(Time now, const std::function<bool(const Reservation&)>& is_renewing);
  [[nodiscard]] bool takes_steps_ports(const ReservationBook& change) const;
  // Whether the request must wait, as it could take the ports to which a job would go back.
  [[nodiscard]] bool awaits_swap(Time now, const OperatorRequest& request) const;
  void take_slice(Time now, Search& search);
  // Of the request's search, which `start` makes if prepare() has not.
  Checked<ReservationBook> result_for(RequestId request,
                                      const std::function<std::unique_ptr<SpineSearch>()>& start);

  LeaderView view_;
  const Reservations& all_;
  Proposer& proposer_;
  JobWatch watch_;
  BookClock clock_;
  Time logged_;   // These two are the book's clock in the last entry of its own,
  Time changed_;  // and in the last that did more than tell the time.
  Time look_at_ = kLongAgo;
  Time slice_at_ = kLongAgo;
  bool are_refitted_ = false;  // To this leader's equipment.
  bool steps_in_flight_ = false;
  bool takes_steps_ports_ = false;  // The last change of its own.
  std::optional<Search> search_;
};

}  // namespace heliostat
