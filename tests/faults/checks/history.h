#pragma once

#include <map>
#include <set>

#include "fabric/wiring.h"
#include "faults/checks/reservation_check.h"
#include "faults/checks/steady_spines.h"
#include "faults/witness.h"

namespace heliostat::faults {

// What has truly committed, as the log check finds it out, and the wiring after each epoch. Fails the seed if
// a request commits twice or after it was refused, if a schedule commits against a pin or a drain, if a step
// follows the entry that replaced its schedule, or if the controller halts.
class History : public Witness {
 public:
  struct Step {
    Token term;
    Stage stage;
    Wiring wiring;
    std::map<SpineId, Incarnation> admitted;
  };

  explicit History(const Site& site);

  void received(Time now, Life to, NodeId from, const Message& message) override;
  void sent(Time now, Life from, NodeId to, const Message& message) override;
  void commit(Token term, std::string_view payload);
  // Both do nothing unless the request is a drain that still stands.
  [[nodiscard]] bool leaves_circuits(RequestId id) const;
  void forbid_refilling(RequestId id);

  [[nodiscard]] Epoch epoch() const { return Epoch(steps_.size() - 1); }
  [[nodiscard]] const Step& at(Epoch epoch) const { return steps_.at(epoch.value); }
  // Whether the circuit was in the wiring at any epoch of this range, ends included.
  [[nodiscard]] bool ever_had(const Circuit& circuit, Epoch first, Epoch last) const;
  // Whether nothing that has committed after `since` calls for the circuit to go dark.
  [[nodiscard]] bool keeps(const Circuit& circuit, Epoch since) const;

  // Both say whether the request is of a kind that takes effect through the log.
  static bool is_write(const OperatorRequest& request);
  [[nodiscard]] bool needs_commit(RequestId id) const { return unrefused_attempts_.contains(id); }
  [[nodiscard]] bool has(RequestId id) const { return requests_.contains(id); }
  // Whether every circuit that a committed request ends with has been in the wiring since. If nothing
  // has had the right to move them, they must all still be there.
  [[nodiscard]] bool carried_out(RequestId id) const;
  // What the last schedule ends with, if nothing has had the right to move it since.
  [[nodiscard]] std::vector<Circuit> standing_circuits() const;
  // The wiring while planning is paused, and all that the last schedule names until it is done.
  [[nodiscard]] std::vector<Circuit> operators_circuits() const;
  [[nodiscard]] Token term_of(RequestId id) const { return requests_.at(id).term; }
  [[nodiscard]] std::optional<RequestId> last_schedule() const { return last_schedule_; }
  [[nodiscard]] const std::set<Circuit>& pins() const { return pins_; }
  [[nodiscard]] const std::map<Drain, RequestId>& drains() const { return drains_; }
  [[nodiscard]] const ReservationCheck& reservations() const { return reservations_; }
  // Whether planning is paused, and other circuits hold every fibre that a pin or the last schedule still
  // needs.
  [[nodiscard]] bool waits_for_fibre() const;
  // The last schedule, and those that have asked for the pins, as their clients sent them.
  [[nodiscard]] std::vector<OperatorRequest> wiring_requests() const;

 private:
  struct Request {
    Token term;
    Epoch after;
    std::vector<Circuit> circuits;
  };

  [[nodiscard]] ReservationCheck::Limits limits_of_jobs(Token term) const;
  Step& next_epoch(Token term);
  [[nodiscard]] Schedule whole_schedule(RequestId id, const Schedule& last_steps) const;
  void require_clear_of_orders(RequestId id, const Schedule& schedule) const;
  void require_current(RequestId schedule) const;
  void add_request(RequestId id, Token term, std::vector<Circuit> circuits);

  const Site& site_;
  std::vector<Step> steps_;
  std::map<RequestId, int> unrefused_attempts_;
  std::map<RequestId, Request> requests_;
  std::map<RequestId, std::map<std::uint64_t, Schedule>> parts_;  // As their clients sent them.
  std::map<RequestId, OperatorRequest> sent_;                     // Likewise.
  std::optional<RequestId> last_schedule_;
  Schedule last_steps_;                // All of that one's, until the log says that it is done.
  bool last_schedule_stands_ = false;  // Planning has been paused since, and no pin added.
  bool paused_ = false;
  std::set<Circuit> pins_;
  std::map<Drain, RequestId> drains_;
  DrainSet called_safe_;
  SteadySpines steady_{site_.fabric.control};
  ReservationCheck reservations_{site_};
};

}  // namespace heliostat::faults
